"""After a controller restart, a Java client's load reads hang for good.

The client polls with withSingleAttempt(), and has 3,000 getLoadAsync calls queued, as for one read per
switch of a region, when its controller is killed. The queued reads fail at once, each inside the
completion of the previous one, until the stack overflows. No later read of that client completes.

--control queues 300 calls.
"""

import client_cluster as harness

SOURCE = r"""
void main(String[] arguments) throws Exception {
  ViewRequest scope = ViewRequest.newBuilder().setSwitch("s0").build();
  try (NetquorumClient client = NetquorumClient.newBuilder(List.of(URI.create(arguments[0]))).build();
      NetquorumClient otherClient = NetquorumClient.newBuilder(List.of(URI.create(arguments[0]))).build()) {
    client.getLoad(scope);
    List<CompletableFuture<LoadView>> reads = Stream.generate(() -> client.withSingleAttempt().getLoadAsync(scope))
        .limit(Integer.parseInt(arguments[4])).toList();
    if (new ProcessBuilder(arguments[1], "local", "fault", "restart", arguments[3], "--directory", arguments[2])
        .start().waitFor() != 0) {
      throw new IllegalStateException("local fault restart failed");
    }
    Thread.sleep(5_000);
    otherClient.getLoad(scope);
    String outcome = client.withTimeout(Duration.ofSeconds(5)).getLoadAsync(scope)
        .handle((_, _) -> "completes").completeOnTimeout("hangs", 20, TimeUnit.SECONDS).join();
    IO.println("RESULT {\"pending_count\": %d, \"outcome\": \"%s\"}"
        .formatted(reads.stream().filter(read -> !read.isDone()).count(), outcome));
  }
}
"""


def test(directory):
    cluster = harness.Cluster(directory / "cluster", harness.create_ring())
    follower = cluster.get_followers()[0]
    result = harness.run_java(directory, SOURCE, cluster.urls[follower], harness.LAUNCHER, cluster.directory, follower,
                              300 if harness.IS_CONTROL else 3_000)
    return (result["outcome"] == "hangs", "all reads complete, also a new one after the restart",
            f"{result['pending_count']} reads are pending, and a new read with a timeout of 5 s {result['outcome']}")


harness.run_script(test)
