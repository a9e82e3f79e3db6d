package org.netquorum.operations;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.netquorum.operations.Polling.waitUntil;

import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.netquorum.api.GetOwnerRequest;
import org.netquorum.api.LinkStatus;
import org.netquorum.api.ReservationState;
import org.netquorum.api.ViewRequest;
import org.netquorum.client.NetquorumClient;
import org.netquorum.emulator.ClusterFile;
import org.netquorum.local.FaultInjector;
import org.netquorum.local.LocalCluster;

@Tag("cluster")
class MinoritySwitchTest {
  /** The first switch of a region has its first three controllers as targets. */
  private static final List<String> MINORITY = List.of("c1", "c2", "c3");

  @Test
  void switchWhoseTargetsAreAllCutOffReachesTheMajority(@TempDir Path directory) throws Exception {
    Path topologyFile = Files.writeString(directory.resolve("topology.json"), TestCluster.TOPOLOGY);
    ClusterFile cluster = LocalCluster.start(directory, topologyFile, 7, null, _ -> {});
    try (NetquorumClient client = cluster.createClientBuilder().build()) {
      GetOwnerRequest request = GetOwnerRequest.newBuilder().setId("a").build();
      String oldOwnerId = client.getOwner(request).getController();
      assertTrue(MINORITY.contains(oldOwnerId), oldOwnerId);
      NetquorumClient oldOwner = connect(client, cluster, oldOwnerId);
      NetquorumClient majority = connect(client, cluster, "c7");

      new FaultInjector(directory).injectFault(FaultInjector.Fault.PARTITION, MINORITY);
      waitUntil(
          () -> majority.reserve(TestCluster.createRequest("r").build()).getState(),
          ReservationState.INSTALLED::equals);

      // The minority still reports the switch that it owned. One read can be stale after a pause;
      // a lost connection would keep all reads stale, since a minority cannot fence another.
      ViewRequest scope = ViewRequest.newBuilder().setSwitch("a").setPartial(true).build();
      var view =
          waitUntil(
              () -> oldOwner.getTopology(scope),
              reply -> !reply.getStaleSwitchesList().contains("a"));
      view.getLinksList().forEach(link -> assertEquals(LinkStatus.State.UP, link.getState()));
    } finally {
      LocalCluster.stop(directory);
    }
  }

  private static NetquorumClient connect(NetquorumClient client, ClusterFile cluster, String id) {
    return client.withController(
        URI.create(
            cluster.controllers().stream()
                .filter(entry -> entry.id().equals(id))
                .findFirst()
                .orElseThrow()
                .apiUrl()));
  }
}
