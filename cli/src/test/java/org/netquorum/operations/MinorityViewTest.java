package org.netquorum.operations;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.netquorum.operations.Polling.waitUntil;

import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.io.TempDir;
import org.netquorum.api.LinkStatus;
import org.netquorum.api.Reason;
import org.netquorum.api.TopologyView;
import org.netquorum.api.ViewRequest;
import org.netquorum.client.NetquorumClient;
import org.netquorum.client.NetquorumException;
import org.netquorum.client.Watch;
import org.netquorum.emulator.ClusterFile;
import org.netquorum.emulator.EmulatorClient;
import org.netquorum.local.FaultInjector.Fault;

@Tag("cluster")
class MinorityViewTest {
  @Test
  void isolatedOwnerClaimsNothingThatTheMajorityMayHaveChanged(@TempDir Path directory)
      throws Exception {
    try (TestCluster cluster = new TestCluster(directory);
        EmulatorClient emulators = EmulatorClient.connect(ClusterFile.read(directory))) {
      cluster.waitUntilHealthy(TestCluster.CONTROLLERS);
      String ownerId = TestCluster.listOwners(cluster.client).get("a").getController();
      String majorityId = ownerId.equals("c1") ? "c2" : "c1";
      NetquorumClient minority = cluster.connect(ownerId).withSingleAttempt();
      NetquorumClient majority = cluster.connect(majorityId);
      ViewRequest unknown = ViewRequest.newBuilder().setSwitch("unknown").build();
      assertRefused(Reason.NOT_FOUND, () -> cluster.connect(ownerId).getTopology(unknown));

      cluster.injectFault(Fault.PARTITION, ownerId);
      waitUntil(
          () -> TestCluster.listOwners(majority).get("a"),
          owner -> !owner.getController().equals(ownerId));
      emulators.setSwitchUp("a", false).join();
      ViewRequest port = ViewRequest.newBuilder().setSwitch("a").setPort(1).build();
      waitUntil(
          () -> majority.getTopology(port),
          view -> view.getLinks(0).getState() != LinkStatus.State.UP);
      emulators.setSwitchUp("a", true).join();
      String token =
          waitUntil(
                  () -> majority.getTopology(port),
                  view -> view.getLinks(0).getState() == LinkStatus.State.UP)
              .getSessionToken();
      ViewRequest everything =
          ViewRequest.newBuilder().setPartial(true).setSessionToken(token).build();
      TopologyView isolatedView = waitUntil(() -> minority.getTopology(everything), _ -> true);
      assertTrue(isolatedView.getStaleSwitchesList().contains("a"), isolatedView.toString());

      CommandResult.runCommand(
              "topology", "remove-link", "d", "3", "--url", cluster.getUrl(majorityId))
          .assertSuccess();
      long removedNanos = System.nanoTime();
      assertRefused(Reason.STALE_VIEW, () -> minority.getTopology(unknown));
      assertRefused(
          Reason.STALE_VIEW,
          () -> minority.getTopology(port.toBuilder().setSessionToken(token).build()));
      double minAgeMillis = (System.nanoTime() - removedNanos) / 1e6;
      isolatedView = waitUntil(() -> minority.getTopology(everything), _ -> true);
      assertTrue(isolatedView.getInventoryAgeMs() > minAgeMillis, isolatedView.toString());

      CompletableFuture<TopologyView> resumed = new CompletableFuture<>();
      try (Watch _ = majority.watchTopology(everything, resumed::complete)) {
        TopologyView first = resumed.get(2, TimeUnit.MINUTES);
        assertEquals(List.of(true, 4), List.of(first.getReset(), first.getLinksCount()));
      }
    }
  }

  private static void assertRefused(Reason expected, Executable read) {
    assertEquals(expected, assertThrows(NetquorumException.class, read).getReason());
  }
}
