package org.netquorum.policy;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.netquorum.operations.Polling.waitUntil;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.netquorum.api.GetOwnerRequest;
import org.netquorum.api.Quorum;
import org.netquorum.api.Reason;
import org.netquorum.api.SetQuorumRequest;
import org.netquorum.client.NetquorumClient;
import org.netquorum.client.NetquorumException;
import org.netquorum.emulator.ClusterFile;
import org.netquorum.local.FaultInjector;
import org.netquorum.local.FaultInjector.Fault;
import org.netquorum.local.LocalCluster;

/** Five controller processes: c1 to c3 in one region, c4 and c5 in a distant one. */
@Tag("cluster")
@Timeout(300)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class QuorumClusterTest {
  private static final String TOPOLOGY =
      """
      {"nodes": [{"id": "a", "region": "east"}, {"id": "b", "region": "west"}],
       "links": [{"source": "a", "target": "b", "capacity_mbps": 1000, "delay_us": 10}]}
      """;
  private static final String WAN =
      """
      {"regions": ["east", "west"], "round_trip_ms": [[1, 50], [50, 1]]}
      """;

  private Path directory;
  private ClusterFile cluster;
  private NetquorumClient client;

  @BeforeAll
  void startCluster(@TempDir Path temporaryDirectory) throws IOException {
    directory = temporaryDirectory.resolve("cluster");
    Path topologyFile = Files.writeString(temporaryDirectory.resolve("topology.json"), TOPOLOGY);
    Path wanFile = Files.writeString(temporaryDirectory.resolve("wan.json"), WAN);
    cluster = LocalCluster.start(directory, topologyFile, 5, wanFile, _ -> {});
    client = cluster.createClientBuilder().build();
  }

  @AfterAll
  void stopCluster() throws IOException {
    client.close();
    LocalCluster.stop(directory);
  }

  @Test
  void readsRaiseTheWriteQuorumAndAFailureLowersIt() throws Exception {
    Callable<Quorum> readAndGetQuorum =
        () -> {
          Stream.generate(() ->
                  connect("c4").getOwnerAsync(GetOwnerRequest.newBuilder().setId("a").build()))
              .limit(10)
              .toList()
              .forEach(NetquorumClient::await);
          return getQuorum("c4", "ownership");
        };
    Quorum raised = waitUntil(readAndGetQuorum, quorum -> quorum.getWriteQuorum() == 4);
    assertEquals(2, raised.getReadQuorum());
    assertTrue(raised.getReason().contains("reads/s"), raised.getReason());

    FaultInjector faults = new FaultInjector(directory);
    faults.injectFault(Fault.KILL, List.of("c2"));
    Quorum lowered = waitUntil(readAndGetQuorum, quorum -> quorum.getWriteQuorum() == 3);
    assertTrue(lowered.getReason().contains("of 5 controllers were live"), lowered.getReason());
    assertTrue(connect("c4").getQuorums().getHistoryList().contains(raised));
    faults.injectFault(Fault.RESTART, List.of("c2"));
    waitUntil(() -> connect("c2").getStatus().getReady(), ready -> ready);
  }

  @Test
  void weakPinReachesEveryControllerAndSurvivesARestart() throws Exception {
    for (ClusterFile.ControllerEntry controller : cluster.controllers()) {
      assertEquals(
          2, connect(controller.id()).setQuorum(createPin("topology", 2, 4)).getWriteQuorum());
    }
    FaultInjector faults = new FaultInjector(directory);
    faults.injectFault(Fault.KILL, List.of("c5"));
    faults.injectFault(Fault.RESTART, List.of("c5"));
    Quorum pinned = waitUntil(() -> getQuorum("c5", "topology"), quorum -> !quorum.getAdaptive());
    assertEquals(List.of(2, 4), List.of(pinned.getWriteQuorum(), pinned.getReadQuorum()));

    client.setQuorum(SetQuorumRequest.newBuilder().setClass_("topology").setAdaptive(true).build());
    waitUntil(() -> getQuorum("c5", "topology"), quorum -> quorum.getWriteQuorum() == 5);
  }

  @Test
  void unsafeSizesAreRefusedWithTheInequality() {
    Map.of(
            "W >= M", createPin("reservation", 2, 4),
            "W + R > N", createPin("ownership", 3, 2),
            "1 <= R <= N", createPin("load", 1, 6),
            "class \"links\"", createPin("links", 3, 3),
            "set either both quorums or adaptive", createPin("load", 1, 0))
        .forEach((expected, request) -> {
          NetquorumException error =
              assertThrows(NetquorumException.class, () -> client.setQuorum(request));
          assertEquals(Reason.INVALID_ARGUMENT, error.getReason());
          assertTrue(error.getMessage().contains(expected), error.getMessage());
        });
  }

  private static SetQuorumRequest createPin(String className, int write, int read) {
    return SetQuorumRequest.newBuilder()
        .setClass_(className)
        .setWriteQuorum(write)
        .setReadQuorum(read)
        .build();
  }

  private NetquorumClient connect(String controllerId) {
    return client.withController(URI.create(cluster.getController(controllerId).apiUrl()));
  }

  private Quorum getQuorum(String controllerId, String className) {
    return connect(controllerId).getQuorums().getQuorumsList().stream()
        .filter(quorum -> quorum.getClass_().equals(className))
        .findFirst()
        .orElseThrow();
  }
}
