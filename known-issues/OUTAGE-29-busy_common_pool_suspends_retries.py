"""A Java call neither fails over nor ends at its timeout while the application uses the common ForkJoinPool.

One follower is killed. The application runs 20 s of CompletableFuture.runAsync tasks, and meanwhile makes three
reserves with a timeout of 3 s. With --control the same tasks run on an executor of their own.
"""
import time

from client_cluster import IS_CONTROL, Cluster, create_ring, run_java, run_script

SOURCE = """
void main(String[] arguments) throws Exception {
  List<URI> urls = Stream.of(arguments).skip(1).map(URI::create).toList();
  NetquorumClient client = NetquorumClient.newBuilder(urls).build().withTimeout(Duration.ofSeconds(3));
  client.withController(urls.getFirst()).withTimeout(Duration.ofSeconds(15)).getStatus();
  int threadCount = ForkJoinPool.getCommonPoolParallelism();
  Executor executor =
      Boolean.parseBoolean(arguments[0]) ? Executors.newFixedThreadPool(threadCount) : ForkJoinPool.commonPool();
  for (int index = 0; index < threadCount; index++) {
    CompletableFuture.runAsync(() -> {
      try {
        Thread.sleep(20_000);
      } catch (InterruptedException _) {
      }
    }, executor);
  }
  long maxMillis = 0;
  String slowestResult = "";
  for (int index = 0; index < 3; index++) {
    long startNanos = System.nanoTime();
    String result;
    try {
      result = client.reserve(ReserveRequest.newBuilder().setId("r" + index).setSource("s0").setDestination("s1")
          .setBandwidthMbps(1).setMaxDelayUs(1000).build()).getState().name();
    } catch (NetquorumException failure) {
      result = failure.getReason().name();
    }
    long elapsedMillis = (System.nanoTime() - startNanos) / 1_000_000;
    IO.println(result + " after " + elapsedMillis + " ms");
    if (elapsedMillis > maxMillis) {
      maxMillis = elapsedMillis;
      slowestResult = result;
    }
  }
  IO.println("RESULT {\\"millis\\": " + maxMillis + ", \\"result\\": \\"" + slowestResult + "\\"}");
  System.exit(0);
}
"""


def run_test(directory):
    cluster = Cluster(directory / "cluster", create_ring())
    follower = cluster.get_followers()[0]
    cluster.run_command("local", "fault", "kill", follower)
    time.sleep(3)
    urls = [cluster.urls[each] for each in sorted(cluster.urls, key=lambda each: each == follower)]
    result = run_java(directory, SOURCE, IS_CONTROL, *urls)
    return (result["millis"] > 6000, "each reserve is INSTALLED, or ends within its timeout of 3,000 ms",
            f"the slowest ended with {result['result']} after {result['millis']} ms")


run_script(run_test)
