package org.netquorum.reservation;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.netquorum.api.Reason;
import org.netquorum.api.RemoveLinkRequest;
import org.netquorum.model.LinkState;
import org.netquorum.reservation.inventory.InventoryUpdate;

/** Which drains a path may enter or keep (WRONG-680). */
class DrainAvoidanceTest {
  private ScriptedCluster cluster;

  @Test
  void removalTakesALongerDetourWithoutADrain() {
    reservePath("a b 10 1", "a b 10 2", "a b 10 3");
    startDrain("a", 2);
    cluster.linkStates.setLinkState(2, LinkState.DAMPED);
    cluster.await(removeFirstLink(/* isForced= */ false));
    assertEquals(4, getFirstLink());
  }

  @Test
  void onlyAForcedRemovalMovesAPathIntoADrain() {
    reservePath("a b 10 1", "a b 10 2");
    startDrain("a", 2);
    var error = cluster.assertRefused(Reason.NO_PATH, removeFirstLink(/* isForced= */ false));
    assertEquals(List.of("r"), error.getDetails().getDownIdsList());
    assertEquals(0, getFirstLink());

    assertEquals(
        List.of("r"), cluster.await(removeFirstLink(/* isForced= */ true)).impact().movedIds());
    assertEquals(2, getFirstLink());
  }

  @Test
  void leaderMovesNoLateReservationIntoADrain() {
    cluster = new ScriptedCluster("a b 10 1", "a b 10 2");
    startDrain("a", 2);
    cluster.replicas.getFirst().withholdsProposals = true;
    var removal = removeFirstLink(/* isForced= */ false);
    cluster.advanceMillis(10);
    cluster.replicas.getFirst().withholdsProposals = false;
    cluster.await(cluster.reserve(2, "r", "a", "b", 1));
    cluster.commit(cluster.withheldProposals.removeFirst());
    cluster.assertRefused(Reason.NO_PATH, removal);
  }

  @Test
  void restorationPrefersADampedLinkToADrain() {
    reservePath("a b 10 1", "a b 10 2", "a b 10 3");
    startDrain("a", 2);
    cluster.setLinkState(2, LinkState.DAMPED);
    cluster.setLinkState(0, LinkState.DOWN);
    cluster.advanceMillis(200);
    assertEquals(4, getFirstLink());
  }

  @Test
  void pathLeavesADrainedLinkAlthoughItCannotLeaveADrainedSwitch() {
    reservePath("a m 10 1", "a m 10 2", "m b 10 1");
    startDrain("m", 0);
    startDrain("a", 1);
    cluster.advanceMillis(2000);
    assertEquals(2, getFirstLink());
  }

  private void reservePath(String... links) {
    cluster = new ScriptedCluster(links);
    cluster.await(cluster.reserve(1, "r", "a", "b", 1));
  }

  private int getFirstLink() {
    return cluster.getState().findRecord("r").getFirstLink();
  }

  private void startDrain(String switchId, int port) {
    CompletableFuture<InventoryUpdate> reply = new CompletableFuture<>();
    cluster
        .replicas
        .getFirst()
        .manager
        .getInventoryLoader()
        .setDrained(switchId, port, true, cluster.takeFence(), reply);
    cluster.await(reply);
  }

  private CompletableFuture<InventoryUpdate> removeFirstLink(boolean isForced) {
    var request =
        RemoveLinkRequest.newBuilder().setSwitch("a").setPort(1).setForce(isForced).build();
    CompletableFuture<InventoryUpdate> reply = new CompletableFuture<>();
    cluster
        .replicas
        .getFirst()
        .manager
        .getInventoryLoader()
        .removeLink(request, cluster.takeFence(), reply);
    return reply;
  }
}
