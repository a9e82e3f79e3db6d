package org.netquorum.ownership;

import static org.junit.jupiter.api.Assertions.*;

import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.netquorum.api.Reason;
import org.netquorum.client.NetquorumException;
import org.netquorum.model.Member;
import org.netquorum.model.Owner;
import org.netquorum.ownership.SimulatedCluster.Node;

/** All durations are simulated time. */
class OwnershipManagerTest {
  private SimulatedCluster cluster;

  private void startCluster(int controllerCount, int regionCount, int switchCount) {
    cluster = new SimulatedCluster(controllerCount, regionCount, switchCount);
    advanceMillis(10_000);
    cluster.batchSizes.clear();
  }

  private void advanceMillis(long millis) {
    cluster.scheduler.advanceMillis(millis);
  }

  private int countChanges() {
    return cluster.batchSizes.stream().mapToInt(Integer::intValue).sum();
  }

  private void assertOwnersAreRunningAndConnected() {
    for (int index = 0; index < cluster.inventory.getSwitchCount(); index++) {
      Node owner = cluster.getOwnerNode(index);
      assertFalse(owner.stopped);
      assertEquals(owner.incarnation, cluster.state.getOwner(index).incarnation());
      assertTrue(cluster.getConnectedNodes(index).contains(owner));
    }
  }

  private void assertBalancedRegionalAndStable() {
    assertOwnersAreRunningAndConnected();
    int switchCount = cluster.inventory.getSwitchCount();
    for (int index = 0; index < switchCount; index++) {
      Member owner = cluster.members.get(cluster.getOwnerNode(index).id - 1);
      assertEquals(cluster.inventory.getSwitch(index).region(), owner.region());
    }
    double mean = (double) switchCount / cluster.nodes.size();
    for (Node node : cluster.nodes.values()) {
      assertEquals(mean, node.manager.getOwnedSwitchCount(), mean / 8);
    }
    cluster.batchSizes.clear();
    advanceMillis(10_000);
    assertEquals(0, countChanges());
  }

  private Reason readFailureReason(String switchId) {
    Throwable failure = assertThrows(CompletionException.class, () -> readOwner(switchId));
    return ((NetquorumException) failure.getCause()).getReason();
  }

  private Owner readOwner(String switchId) {
    var reply = new CompletableFuture<Owner>();
    new OwnerReader(cluster.scheduler, cluster.nodes.get(2), cluster.state, cluster)
        .readOwner(switchId, reply);
    advanceMillis(5_000);
    return reply.getNow(null);
  }

  @BeforeEach
  void startSmallCluster() {
    startCluster(9, 3, 900);
  }

  @Test
  void regionOfTheReferenceClusterFailsOverInOneCommandAndRebalancesGradually() {
    startCluster(48, 8, 30_000);
    assertBalancedRegionalAndStable();
    IntStream.rangeClosed(7, 12).forEach(id -> cluster.nodes.get(id).stopped = true);
    advanceMillis(200);
    assertOwnersAreRunningAndConnected();
    assertEquals(List.of(3_750), cluster.batchSizes);
    cluster.batchSizes.clear();
    IntStream.rangeClosed(7, 12).forEach(cluster::startNode);
    advanceMillis(40_000);
    assertTrue(Collections.max(cluster.batchSizes) <= 150);
    assertBalancedRegionalAndStable();
  }

  @Test
  void switchesThatConnectOverSecondsGetTheirFinalOwnersAtOnce() {
    cluster = new SimulatedCluster(9, 3, 900);
    for (Node node : cluster.nodes.values()) {
      IntStream.range(0, 900).forEach(node.manager::onSwitchDisconnected);
    }
    advanceMillis(5_000);
    cluster.batchSizes.clear();
    for (Node node : cluster.nodes.values()) {
      IntStream.range(0, 900)
          .filter(index -> cluster.getConnectedNodes(index).contains(node))
          .forEach(node.manager::onSwitchConnected);
      advanceMillis(400);
    }
    advanceMillis(1_500);
    assertEquals(1, cluster.batchSizes.size());
    assertBalancedRegionalAndStable();
  }

  @Test
  void switchesOfFailedControllersGetOwnersWhileOthersAreStillConnecting() {
    IntStream.rangeClosed(6, 9).forEach(id -> cluster.nodes.get(id).stopped = true);
    int[] orphaned =
        IntStream.range(0, 900).filter(index -> cluster.getOwnerNode(index).stopped).toArray();
    for (Node node : cluster.nodes.values()) {
      IntStream.of(orphaned).forEach(node.manager::onSwitchDisconnected);
    }
    advanceMillis(4_000);
    Node fallback = cluster.nodes.get(2);
    for (int count = 0; count < 10; count++) {
      fallback.manager.onSwitchConnected(orphaned[count]);
      advanceMillis(600);
      assertEquals(fallback, cluster.getOwnerNode(orphaned[count]));
    }
  }

  @Test
  void smallImbalanceIsNotRebalanced() {
    Node node = cluster.nodes.get(1);
    int[] moved =
        IntStream.range(0, 900)
            .filter(index -> cluster.getOwnerNode(index).equals(node))
            .limit(10)
            .toArray();
    IntStream.of(moved).forEach(node.manager::onSwitchDisconnected);
    advanceMillis(1_000);
    IntStream.of(moved).forEach(node.manager::onSwitchConnected);
    advanceMillis(10_000);
    assertEquals(moved.length, countChanges());
  }

  @Test
  void newLeaderReplacesTheOldLeaderOnly() {
    int expectedCount = cluster.nodes.get(1).manager.getOwnedSwitchCount();
    cluster.nodes.get(1).stopped = true;
    advanceMillis(2_000);
    cluster.electLeader(5);
    advanceMillis(200);
    assertOwnersAreRunningAndConnected();
    assertEquals(expectedCount, countChanges());
  }

  @Test
  void restartThatNoPeerNoticedStillEndsTheOldIncarnation() {
    cluster.startNode(4).ready = false;
    advanceMillis(300);
    assertOwnersAreRunningAndConnected();
    assertEquals(0, cluster.nodes.get(4).manager.getOwnedSwitchCount());
  }

  @Test
  void oneSidedConnectivityMovesNothing() {
    cluster.nodes.get(5).unheardIds.addAll(List.of(2, 3, 4, 6, 7, 8, 9));
    advanceMillis(10_000);
    cluster.nodes.get(1).unheardIds.addAll(List.of(2, 3, 4));
    advanceMillis(4_000);
    assertEquals(0, countChanges());
  }

  @Test
  void pauseLongerThanEveryTimeoutMovesNothing() {
    cluster.scheduler.skipMillis(60_000);
    advanceMillis(10_000);
    assertEquals(0, countChanges());
  }

  @Test
  void ownerThatStaysUnreadyIsReplaced() {
    cluster.nodes.get(4).ready = false;
    advanceMillis(4_000);
    assertEquals(0, countChanges());
    advanceMillis(2_000);
    assertEquals(0, cluster.nodes.get(4).manager.getOwnedSwitchCount());
  }

  @Test
  void switchMovesOnlyIfAnotherControllerIsConnected() {
    Node owner = cluster.getOwnerNode(7);
    List<Node> connected = cluster.getConnectedNodes(7);
    owner.manager.onSwitchDisconnected(7);
    advanceMillis(100);
    connected.forEach(node -> node.manager.onSwitchDisconnected(7));
    advanceMillis(10_000);
    assertEquals(0, countChanges());
    connected.getLast().manager.onSwitchConnected(7);
    advanceMillis(500);
    assertEquals(connected.getLast(), cluster.getOwnerNode(7));
  }

  @Test
  void unconnectedSwitchGetsAnInterimOwnerThatYieldsToAConnectedController() {
    List<Node> connected = cluster.getConnectedNodes(7);
    connected.forEach(node -> node.manager.onSwitchDisconnected(7));
    cluster.getOwnerNode(7).stopped = true;
    advanceMillis(2_000);
    assertTrue(cluster.getOwnerNode(7).stopped);
    advanceMillis(2_000);
    assertFalse(cluster.getOwnerNode(7).stopped);
    connected.getLast().manager.onSwitchConnected(7);
    advanceMillis(500);
    assertEquals(connected.getLast(), cluster.getOwnerNode(7));
  }

  @Test
  void drainingControllerHandsOverAllSwitchesDespiteLostCommands() {
    cluster.commandsToLose = 2;
    cluster.nodes.get(1).manager.setDraining(true);
    advanceMillis(10_000);
    assertEquals(0, cluster.nodes.get(1).manager.getOwnedSwitchCount());
    assertOwnersAreRunningAndConnected();
    cluster.nodes.get(1).manager.setDraining(false);
    advanceMillis(30_000);
    assertBalancedRegionalAndStable();
  }

  @Test
  void removedMemberLosesItsSwitches() {
    cluster.members.removeLast();
    advanceMillis(200);
    assertEquals(0, cluster.nodes.get(9).manager.getOwnedSwitchCount());
  }

  @Test
  void readNeedsBothQuorumsAndAKnownSwitch() {
    assertEquals(cluster.state.getOwner(7), readOwner("s7"));
    assertEquals(Reason.NOT_FOUND, readFailureReason("unknown"));
    cluster.writeQuorumAvailable = false;
    assertEquals(Reason.NO_QUORUM, readFailureReason("s7"));
    cluster.writeQuorumAvailable = true;
    cluster.readQuorumAvailable = false;
    assertEquals(Reason.NO_QUORUM, readFailureReason("s7"));
    assertEquals(Reason.NO_QUORUM, readFailureReason("unknown"));
  }
}
