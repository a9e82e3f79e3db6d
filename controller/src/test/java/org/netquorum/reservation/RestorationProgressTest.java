package org.netquorum.reservation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.netquorum.model.LinkState;
import org.netquorum.model.ReservationRecord;
import org.netquorum.model.ReservationRecord.Phase;
import org.netquorum.model.SwitchCondition;
import org.netquorum.model.TableKind;
import org.netquorum.reservation.ReservationCounters.Counter;
import org.netquorum.reservation.inventory.InventoryUpdate;
import org.netquorum.reservation.request.WriteRequest;
import org.netquorum.reservation.wire.Request;

/** A reservation that can be restored is restored, whatever blocks others. */
class RestorationProgressTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void pathOverItsDelayBoundMovesAlthoughTheControllerOfItsShareIsNotReady(int stalledId) {
    ScriptedCluster cluster = new ScriptedCluster("a b 1000 1", "a b 1000 2");
    for (int slot = 0; slot < 3; slot++) {
      reservePath(cluster, "r" + slot, "a", "b", 1, slot + 1 == stalledId ? 10 : 1000);
    }
    cluster.replicas.get(stalledId - 1).ready = false;
    CompletableFuture<InventoryUpdate> reply = new CompletableFuture<>();
    cluster
        .replicas
        .get(stalledId % 3)
        .manager
        .getInventoryLoader()
        .loadTopology(ScriptedCluster.createTopology("a b 1000 500"), cluster.takeFence(), reply);
    cluster.await(reply);
    cluster.advanceMillis(1500);
    assertEquals(List.of(2L, 1L), List.of(cluster.getBookedMbps(0), cluster.getBookedMbps(1)));
  }

  @Test
  void backlogOfSearchesWithoutAPathDoesNotDelayAnotherFailure() {
    ScriptedCluster cluster = new ScriptedCluster("a b 100000 1", "c d 10 1", "c d 10 2");
    for (int index = 0; index < 3000; index++) {
      cluster.reserve(1 + index % 3, "r" + index, "a", "b", 1);
      cluster.advanceMillis(index % 500 == 0 ? 1 : 0);
    }
    cluster.await(cluster.reserve(1, "movable", "c", "d", 1));
    cluster.setLinkState(0, LinkState.DOWN);
    // The second link fails during the 300th failed search.
    long[] failedSearchCount = {0};
    cluster.linkStates.lookupListener =
        () -> {
          long count = cluster.sumCounter(Counter.RESTORE_NO_PATH);
          if (count >= 300 && failedSearchCount[0] < 300) {
            cluster.setLinkState(1, LinkState.DOWN);
          }
          if (cluster.getBookedMbps(2) == 0) {
            failedSearchCount[0] = count;
          }
          cluster.pauseMillis(count > 0 ? 1 : 0);
        };
    for (int count = 0; count < 100_000 && cluster.getBookedMbps(2) == 0; count++) {
      cluster.advanceMillis(1);
    }
    assertEquals(1, cluster.getBookedMbps(2));
    assertTrue(failedSearchCount[0] < 600, () -> failedSearchCount[0] + " failed searches");
  }

  @Test
  void pathLeavesASuspectLinkOnceItCanAndNeverBecomesDown() {
    ScriptedCluster cluster = new ScriptedCluster("a b 10 1", "a b 10 2");
    reservePath(cluster, "r", "a", "b", 10, 1000);
    reservePath(cluster, "other", "a", "b", 10, 1000);
    long expectedRevision = getRecord(cluster, "r").revision();
    cluster.setLinkState(0, LinkState.SUSPECT);
    cluster.advanceMillis(10_000);
    assertEquals(expectedRevision, getRecord(cluster, "r").revision());

    cluster.await(cluster.release("other"));
    cluster.confirmsIngress = false;
    cluster.advanceMillis(1000);
    assertEquals(List.of(10L, 10L), List.of(cluster.getBookedMbps(0), cluster.getBookedMbps(1)));
    cluster.confirmsIngress = true;
    cluster.advanceMillis(100);
    assertEquals(List.of(0L, 10L), List.of(cluster.getBookedMbps(0), cluster.getBookedMbps(1)));
  }

  @Test
  void pathOnASuspectLinkProposesNoMoveIntoADrain() {
    ScriptedCluster cluster = new ScriptedCluster("a b 10 1", "a b 10 2");
    reservePath(cluster, "r", "a", "b", 1, 1000);
    setDrained(cluster, /* port= */ 2, /* isDrained= */ true);
    cluster.setLinkState(0, LinkState.SUSPECT);
    cluster.advanceMillis(10_000);
    assertEquals(0, cluster.sumCounter(Counter.RESTORE_CONFLICT));
    assertEquals(1, cluster.getBookedMbps(0));

    setDrained(cluster, /* port= */ 2, /* isDrained= */ false);
    cluster.advanceMillis(1000);
    assertEquals(List.of(0L, 1L), List.of(cluster.getBookedMbps(0), cluster.getBookedMbps(1)));
  }

  private static void setDrained(ScriptedCluster cluster, int port, boolean isDrained) {
    CompletableFuture<InventoryUpdate> reply = new CompletableFuture<>();
    cluster
        .replicas
        .getFirst()
        .manager
        .getInventoryLoader()
        .setDrained("a", port, isDrained, cluster.takeFence(), reply);
    cluster.await(reply);
  }

  @Test
  void changeThatTheLeaderKeepsRefusingIsRepeatedAtABoundedRate() {
    ScriptedCluster cluster = new ScriptedCluster("a b 10 1");
    reservePath(cluster, "r", "a", "b", 1, 1000);
    cluster.leaderSeesAllLinksUp = true;
    cluster.setLinkState(0, LinkState.DOWN);
    cluster.advanceMillis(10_000);
    long conflictCount = cluster.sumCounter(Counter.RESTORE_CONFLICT);
    // Without a bound, each commit of 5 ms has one. The other controllers take the record over too.
    assertTrue(conflictCount > 0 && conflictCount < 400, () -> conflictCount + " conflicts");

    cluster.leaderSeesAllLinksUp = false;
    cluster.advanceMillis(400);
    assertEquals(Phase.DOWN, getRecord(cluster, "r").phase());
  }

  /** Only the leader sees that x lacks room for segments, and b for a rule of the path's own. */
  @Test
  void brokenPathThatTheLeaderKeepsRefusingBecomesDown() {
    ScriptedCluster cluster =
        new ScriptedCluster("a b 10 1", "a x 10 2", "x b 10 2", "x c 10 1", "x d 10 1", "x e 10 1");
    reservePath(cluster, "r", "a", "b", 1, 1000);
    limitTable(cluster, "b", /* freeCount= */ 0);
    limitTable(cluster, "x", /* freeCount= */ 1);
    cluster.confirmsIngress = false;
    cluster.setLinkState(0, LinkState.DOWN);
    cluster.advanceMillis(3000);
    assertEquals(Phase.DOWN, getRecord(cluster, "r").phase());
  }

  @Test
  void detourReturnsToItsShorterPathIfItKeepsAnotherReservationDown() {
    ScriptedCluster cluster = createRing(600);
    assertEquals(Phase.ACTIVE, getRecord(cluster, "tight").phase());
    assertEquals(600, cluster.getBookedMbps(0));
  }

  @Test
  void detourThatBlocksNothingStays() {
    ScriptedCluster cluster = createRing(400);
    assertEquals(Phase.ACTIVE, getRecord(cluster, "tight").phase());
    assertEquals(0, cluster.getBookedMbps(0));
  }

  @Test
  void detourMovesOnlyOnceItsDestinationAcceptsRules() {
    ScriptedCluster cluster =
        new ScriptedCluster(
            "a x 1000 100", "x b 1000 100", "b m 1000 100", "m a 1000 500", "b d 2000 1");
    reservePath(cluster, "tight", "m", "x", 600, 200);
    reservePath(cluster, "detour", "a", "d", 600, 1000);
    setOutageLinkStates(cluster, LinkState.DOWN);
    int destination = cluster.getState().getInventory().findSwitch("d");
    cluster.linkStates.setCondition(destination, SwitchCondition.REFUSED_RULE);
    cluster.confirmsIngress = false;
    setOutageLinkStates(cluster, LinkState.UP);
    assertEquals(1, getRecord(cluster, "detour").paths().size());
    assertEquals(0, cluster.getBookedMbps(0));

    cluster.linkStates.setCondition(destination, null);
    cluster.confirmsIngress = true;
    cluster.advanceMillis(3000);
    assertEquals(Phase.ACTIVE, getRecord(cluster, "tight").phase());
  }

  /** Returns the ring a-x-b-m after an outage of x, during which a-x-b has moved to a-m-b. */
  private static ScriptedCluster createRing(long detourMbps) {
    ScriptedCluster cluster =
        new ScriptedCluster("a x 1000 100", "x b 1000 100", "b m 1000 100", "m a 1000 500");
    reservePath(cluster, "tight", "m", "x", 600, 200);
    reservePath(cluster, "detour", "a", "b", detourMbps, 1000);
    setOutageLinkStates(cluster, LinkState.DOWN);
    setOutageLinkStates(cluster, LinkState.UP);
    return cluster;
  }

  private static void setOutageLinkStates(ScriptedCluster cluster, LinkState state) {
    cluster.setLinkState(0, state);
    cluster.setLinkState(1, state);
    cluster.advanceMillis(3000);
  }

  @ParameterizedTest
  @CsvSource({"UP, false", "DAMPED, false", "STALE, true", "UNREACHABLE, true", "DOWN, true"})
  void delayedProposalMarksAPathDownUnlessItsLinkIsRepaired(
      LinkState linkState, boolean expectsChange) {
    ScriptedCluster cluster = new ScriptedCluster("a m 10 1", "m b 10 1");
    reservePath(cluster, "r", "a", "b", 1, 1000);
    long revision = getRecord(cluster, "r").revision();
    cluster.replicas.forEach(replica -> replica.withholdsProposals = true);
    cluster.setLinkState(1, LinkState.DOWN);
    cluster.advanceMillis(300);
    cluster.setLinkState(1, linkState);
    cluster.advanceMillis(10_000);

    cluster.commit(cluster.withheldProposals.getFirst());
    cluster.advanceMillis(100);

    ReservationRecord record = getRecord(cluster, "r");
    assertEquals(expectsChange ? Phase.DOWN : Phase.ACTIVE, record.phase());
    assertEquals(expectsChange, record.revision() != revision);
  }

  /** Asserts the symptom of the known issue OUTAGE-53. */
  @Test
  void delayedProposalMarksARepairedPathDownIfTheViewIsStale() {
    ScriptedCluster cluster = new ScriptedCluster("a m 10 1", "m b 10 1");
    reservePath(cluster, "r", "a", "b", 1, 1000);
    cluster.replicas.forEach(replica -> replica.withholdsProposals = true);
    for (LinkState state : List.of(LinkState.DOWN, LinkState.UP, LinkState.STALE)) {
      cluster.setLinkState(1, state);
      cluster.advanceMillis(300);
    }
    assertEquals(Phase.ACTIVE, getRecord(cluster, "r").phase());
    cluster.commit(cluster.withheldProposals.getFirst());
    cluster.advanceMillis(100);
    assertEquals(Phase.DOWN, getRecord(cluster, "r").phase(), "OUTAGE-53 is fixed; expect ACTIVE");
    cluster.replicas.forEach(replica -> replica.withholdsProposals = false);
    cluster.setLinkState(1, LinkState.UP);
    cluster.advanceMillis(10_000);
    assertEquals(Phase.ACTIVE, getRecord(cluster, "r").phase());
  }

  @Test
  void workingPathStaysAlthoughAFullTableRefusesItsReplacement() {
    ScriptedCluster cluster = new ScriptedCluster("a b 10 1", "a b 100 2");
    reservePath(cluster, "r", "a", "b", 1, 1000);
    cluster.confirmsIngress = false;
    cluster.resize("r", 50);
    cluster.advanceMillis(100);
    cluster.linkStates.setCondition(
        cluster.getState().getInventory().findSwitch("b"), SwitchCondition.REFUSED_RULE);

    cluster.advanceMillis(10_000);
    assertEquals(Phase.ACTIVE, getRecord(cluster, "r").phase());
    assertEquals(2, getRecord(cluster, "r").paths().size());
  }

  private static void limitTable(ScriptedCluster cluster, String switchId, int freeCount) {
    int switchIndex = cluster.getState().getInventory().findSwitch(switchId);
    int bookedCount =
        cluster.getState().getBookings().getTables().getBookedCount(switchIndex, TableKind.RULES);
    cluster
        .replicas
        .getLast()
        .manager
        .getTableLimitListener()
        .onTableLimitLearned(switchIndex, TableKind.RULES, bookedCount + freeCount);
    cluster.advanceMillis(50);
  }

  private static ReservationRecord getRecord(ScriptedCluster cluster, String id) {
    return cluster.getState().findRecord(id);
  }

  private static void reservePath(
      ScriptedCluster cluster,
      String id,
      String source,
      String destination,
      long bandwidthMbps,
      long maxDelayMicros) {
    var endpoints = new WriteRequest.Endpoints(source, destination, maxDelayMicros, null);
    cluster.await(cluster.submit(1, Request.Kind.RESERVE, id, 0, bandwidthMbps, endpoints));
  }
}
