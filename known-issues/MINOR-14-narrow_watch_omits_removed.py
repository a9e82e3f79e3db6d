"""A topology watch of one link or one switch never sends REMOVED; it ends with NOT_FOUND after UP.

The switch s0 is removed with its links. With --control the watches cover the neighbor s1 and the network.
"""

from client_cluster import IS_CONTROL, Cluster, create_ring, run_java, run_script

SOURCE = """
void main(String[] arguments) throws Exception {
  NetquorumClient client = NetquorumClient.newBuilder(Stream.of(arguments).skip(1).map(URI::create).toList()).build();
  List<ViewRequest> scopes = Boolean.parseBoolean(arguments[0])
      ? List.of(ViewRequest.newBuilder().setSwitch("s1").build(), ViewRequest.getDefaultInstance())
      : List.of(ViewRequest.newBuilder().setSwitch("s1").setPort(2).build(),
          ViewRequest.newBuilder().setSwitch("s0").build());
  List<List<String>> histories = new ArrayList<>();
  for (ViewRequest scope : scopes) {
    List<String> history = new CopyOnWriteArrayList<>();
    histories.add(history);
    client.watchTopology(scope, view -> view.getLinksList().stream()
            .filter(link -> Set.of(link.getSource(), link.getTarget()).equals(Set.of("s0", "s1")))
            .forEach(link -> history.add(link.getState().name())))
        .getTermination()
        .whenComplete((_, failure) -> history.add("ended with " + NetquorumException.fromThrowable(failure).getReason()));
    while (history.isEmpty()) {
      Thread.sleep(50);
    }
  }
  client.removeSwitch(RemoveSwitchRequest.newBuilder().setId("s0").build());
  Thread.sleep(3000);
  IO.println("RESULT {\\"histories\\": \\"" + histories + "\\"}");
  System.exit(0);
}
"""


def run_test(directory):
    cluster = Cluster(directory / "cluster", create_ring())
    histories = run_java(directory, SOURCE, IS_CONTROL, *cluster.urls.values())["histories"]
    return histories.count("REMOVED") < 2, "both watches send REMOVED for the link s0-s1", histories


run_script(run_test)
