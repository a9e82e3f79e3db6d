package org.netquorum.reservation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.netquorum.model.DemandOptions;
import org.netquorum.model.LinkState;
import org.netquorum.model.ReservationRecord.Phase;
import org.netquorum.reservation.ReservationCounters.Counter;
import org.netquorum.reservation.request.WriteRequest;
import org.netquorum.reservation.wire.Request;

/** The order, the pace and the retries of restoration, in simulated time. */
class RestorationSchedulingTest {
  private ScriptedCluster cluster;
  private int reservationCount;

  /** {@code ends} names the source and the destination, such as "ab". */
  private CompletableFuture<Optional<ReservationView>> submitReserve(
      String ends, long bandwidthMbps, DemandOptions options) {
    return cluster.submit(
        2,
        Request.Kind.RESERVE,
        "r" + reservationCount++,
        0,
        bandwidthMbps,
        new WriteRequest.Endpoints(ends.substring(0, 1), ends.substring(1), 1000, null, options));
  }

  private void reservePaths(int count, String ends, long bandwidthMbps, DemandOptions options) {
    for (int index = 0; index < count; index++) {
      submitReserve(ends, bandwidthMbps, options);
      cluster.advanceMillis(index % 100 == 0 ? 10 : 0);
    }
    cluster.advanceMillis(200);
  }

  private void reservePaths(int count, String ends, long bandwidthMbps, int priority) {
    reservePaths(count, ends, bandwidthMbps, DemandOptions.DEFAULT.withPriority(priority));
  }

  /** The link is down for 300 ms of every 600 ms. */
  private void startFlapping(int linkIndex, LinkState upState) {
    boolean[] isDown = {true};
    cluster.setLinkState(linkIndex, LinkState.DOWN);
    cluster.scheduler.repeat(
        300_000_000L,
        () -> {
          isDown[0] = !isDown[0];
          cluster.setLinkState(linkIndex, isDown[0] ? LinkState.DOWN : upState);
        });
  }

  /** Link 0 has 6,000 paths and the detour 1, and link 2 has 600 paths and the detour 3. */
  private void createSlowCluster() {
    cluster =
        new ScriptedCluster("a b 9000 1", "a b 9000 2", "c d 9000 1", "c d 9000 2", "x y 9000 1");
    reservePaths(6000, "ab", 1, 4);
    reservePaths(600, "cd", 1, 4);
    // About 1,000 moves per second, with their confirmations.
    cluster.leader.commitNanosPerByte = 15_000;
  }

  private long measureWriteMillis() {
    long startNanos = cluster.scheduler.getNanos();
    cluster.await(submitReserve("xy", 1, DemandOptions.DEFAULT));
    return (cluster.scheduler.getNanos() - startNanos) / 1_000_000;
  }

  @Test
  void lastingFailurePrecedesTheMovesOffAFlappingLink() {
    createSlowCluster();
    cluster.linkStates.flappingLinks.add(0);
    startFlapping(0, LinkState.DAMPED);
    cluster.advanceMillis(700);
    cluster.setLinkState(2, LinkState.DOWN);
    cluster.advanceMillis(1200);
    assertEquals(600, cluster.getBookedMbps(3));
    assertTrue(cluster.getBookedMbps(1) < 3000, () -> cluster.getBookedMbps(1) + " moves");
  }

  @Test
  void movesOffAFlappingLinkCompleteAndDelayNoWrite() {
    createSlowCluster();
    cluster.linkStates.flappingLinks.add(0);
    startFlapping(0, LinkState.DAMPED);
    for (int count = 0; count < 200 && cluster.getBookedMbps(0) > 0; count++) {
      cluster.advanceMillis(50);
      long writeMillis = measureWriteMillis();
      assertTrue(writeMillis < 600, () -> writeMillis + " ms");
    }
    assertEquals(6000, cluster.getBookedMbps(1));
  }

  @Test
  void linkThatReturnsAndFailsAgainIsPacedBeforeItIsDamped() {
    createSlowCluster();
    startFlapping(0, LinkState.UP);
    cluster.advanceMillis(2500);
    long writeMillis = measureWriteMillis();
    assertTrue(writeMillis < 600, () -> writeMillis + " ms");
    assertTrue(cluster.getBookedMbps(0) > 0);
  }

  @Test
  void dampedLinkThatStaysDownPrecedesAFlappingOne() {
    createSlowCluster();
    cluster.linkStates.flappingLinks.addAll(List.of(0, 2));
    cluster.confirmsIngress = false;
    startFlapping(0, LinkState.DAMPED);
    cluster.advanceMillis(1900);
    cluster.setLinkState(2, LinkState.DOWN);
    cluster.advanceMillis(2000);
    assertEquals(600, cluster.getBookedMbps(3));
  }

  @Test
  void slowCommitsCauseNoDuplicateProposals() {
    cluster = new ScriptedCluster("a b 9000 1", "a b 9000 2");
    reservePaths(6000, "ab", 1, 4);
    cluster.leader.commitNanos = 500_000_000L;
    reservePaths(1, "ab", 1, 4);
    cluster.advanceMillis(1000);
    cluster.setLinkState(0, LinkState.DOWN);
    cluster.advanceMillis(8000);
    assertEquals(6001, cluster.getBookedMbps(1));
    assertEquals(0, cluster.sumCounter(Counter.RESTORE_OUTDATED));
  }

  @Test
  void commitLatencyWithAnotherCauseDoesNotThrottleBrokenPaths() {
    cluster = new ScriptedCluster("a b 90000 1", "a b 90000 2");
    reservePaths(12_000, "ab", 1, 4);
    cluster.leader.commitNanos = 600_000_000L;
    cluster.setLinkState(0, LinkState.DOWN);
    cluster.advanceMillis(3200);
    assertEquals(12_000, cluster.getBookedMbps(1));
  }

  @Test
  void changeOfTheSharesCausesNoDuplicateProposals() {
    createSlowCluster();
    cluster.setLinkState(0, LinkState.DOWN);
    cluster.advanceMillis(100);
    cluster.linkStates.degradedIds.add(2);
    cluster.advanceMillis(12_000);
    assertEquals(6000, cluster.getBookedMbps(1));
    // Only the 1,368 changes that were undecided at that time can be repeated.
    long duplicateCount = cluster.sumCounter(Counter.RESTORE_OUTDATED);
    assertTrue(duplicateCount <= 1368, () -> duplicateCount + " duplicates");
  }

  @Test
  void briefSuspicionDuringSlowCommitsChangesNoShare() {
    createSlowCluster();
    cluster.setLinkState(0, LinkState.DOWN);
    cluster.advanceMillis(1500);
    cluster.suspectController(2);
    cluster.advanceMillis(500);
    cluster.linkStates.suspectedIds.clear();
    cluster.advanceMillis(10_000);
    assertEquals(6000, cluster.getBookedMbps(1));
    assertEquals(0, cluster.sumCounter(Counter.RESTORE_OUTDATED));
  }

  @Test
  void degradedControllerLeavesItsShareToTheOthers() {
    cluster = new ScriptedCluster("a b 9000 1", "a b 9000 2");
    reservePaths(30, "ab", 1, 4);
    cluster.linkStates.degradedIds.add(2);
    cluster.advanceMillis(500);
    cluster.setLinkState(0, LinkState.DOWN);
    cluster.advanceMillis(100);
    assertEquals(30, cluster.getBookedMbps(1));
    assertEquals(0, cluster.sumCounter(Counter.RESTORE_OUTDATED));
  }

  @Test
  void unconfirmedPathToAnUnreachableEndpointGetsNoSearch() {
    cluster = new ScriptedCluster("a b 9000 1", "a b 9000 2");
    cluster.confirmsIngress = false;
    reservePaths(30, "ab", 1, 4);
    cluster.setReachable("b", false);
    cluster.setLinkState(0, LinkState.UNREACHABLE);
    cluster.setLinkState(1, LinkState.UNREACHABLE);
    cluster.advanceMillis(5000);
    assertEquals(0, cluster.sumCounter(Counter.RESTORE_NO_PATH));
  }

  /** OUTAGE-171. Each visit of a record reads the state of its link. */
  @Test
  void unreachableLinkCausesNoVisitsOfConfirmedPaths() {
    cluster = new ScriptedCluster("a b 9000 1");
    reservePaths(1000, "ab", 1, 4);
    cluster.advanceMillis(2000);
    int[] lookupCount = {0};
    cluster.linkStates.lookupListener = () -> lookupCount[0]++;
    cluster.setLinkState(0, LinkState.UNREACHABLE);
    cluster.advanceMillis(3000);
    assertTrue(lookupCount[0] < 1000, lookupCount[0] + " lookups");
  }

  /** OUTAGE-720. The paths of priority 7 cannot confirm, so no preemption corrects the order. */
  @ParameterizedTest
  @ValueSource(ints = {300, 301, 302})
  void repairedLinkGoesToTheHighestPriorityInAnyShare(int bulkCount) {
    cluster = new ScriptedCluster("a b 9000 1", "a b 300 2");
    reservePaths(bulkCount, "ab", 1, 7);
    reservePaths(1, "ab", 200, 0);
    cluster.setLinkState(1, LinkState.DOWN);
    cluster.setLinkState(0, LinkState.DOWN);
    cluster.advanceMillis(3000);
    cluster.confirmsIngress = false;
    // The controller of the highest priority learns of the repair late.
    ScriptedCluster.Replica lateReplica = cluster.replicas.get(bulkCount % 3);
    lateReplica.ready = false;
    cluster.setLinkState(1, LinkState.UP);
    cluster.advanceMillis(150);
    lateReplica.ready = true;
    cluster.advanceMillis(600);
    assertEquals(Phase.ACTIVE, cluster.getState().findRecord("r" + bulkCount).phase());
    assertEquals(300, cluster.getBookedMbps(1));
  }

  @Test
  void hopelessHighPriorityDelaysARepairOnlyBriefly() {
    cluster = new ScriptedCluster("a b 9000 1", "c d 9000 1", "x y 10 1");
    reservePaths(300, "ab", 1, 0);
    reservePaths(30, "cd", 1, 7);
    cluster.setLinkState(0, LinkState.DOWN);
    cluster.setLinkState(1, LinkState.DOWN);
    startFlapping(2, LinkState.UP);
    cluster.advanceMillis(3000);
    cluster.setLinkState(1, LinkState.UP);
    cluster.advanceMillis(700);
    assertEquals(30, cluster.getBookedMbps(1));
  }

  /** OUTAGE-908. The victim r0 never confirms, so the winner r1 stays broken. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void waitingWinnerDelaysLowerPrioritiesOnlyBriefly(boolean hasReleases) {
    cluster = new ScriptedCluster("a b 100 1", "a b 100 2", "c d 9000 1", "c d 9000 2");
    cluster.leaderRepairs = true;
    reservePaths(1, "ab", 100, 7);
    reservePaths(1, "ab", 100, 0);
    reservePaths(100, "cd", 1, 4);
    cluster.confirmsIngress = false;
    cluster.setLinkState(1, LinkState.DOWN);
    cluster.advanceMillis(50);
    cluster.setLinkState(2, LinkState.DOWN);
    for (int index = 0; index < 20; index++) {
      if (hasReleases) {
        cluster.release("r" + (2 + index));
      }
      cluster.advanceMillis(50);
    }
    for (int index = 22; index < 102; index++) {
      assertEquals(2 * 3, cluster.getState().findRecord("r" + index).getFirstLink(), "r" + index);
    }
  }

  /** 30 reservations are down, since link 1 is full with r0 and r1. */
  private void createFullDetour(int downPriority) {
    cluster = new ScriptedCluster("a b 9000 1", "a b 100 2", "x y 9000 1");
    cluster.setLinkState(0, LinkState.DOWN);
    reservePaths(2, "ab", 50, 4);
    cluster.setLinkState(0, LinkState.UP);
    reservePaths(30, "ab", 10, downPriority);
  }

  /** OUTAGE-722. */
  @Test
  void failedSearchWaitsForBandwidthOnItsBlockingLink() {
    createFullDetour(4);
    cluster.setLinkState(0, LinkState.DOWN);
    cluster.advanceMillis(3000);
    long searchCount = cluster.sumCounter(Counter.RESTORE_NO_PATH);
    for (int count = 0; count < 20; count++) {
      reservePaths(1, "xy", 1, 4);
      cluster.release("r" + (reservationCount - 1));
    }
    assertEquals(searchCount, cluster.sumCounter(Counter.RESTORE_NO_PATH));

    cluster.await(cluster.release("r0"));
    cluster.advanceMillis(150);
    assertEquals(100, cluster.getBookedMbps(1));
  }

  /** OUTAGE-722. Only the leader knows that the victims cannot confirm. */
  @Test
  void refusedPreemptionBacksOffAlthoughLinksChangeAndThenSucceeds() {
    createFullDetour(1);
    cluster.setReachable("a", false);
    cluster.setLinkState(0, LinkState.DOWN);
    startFlapping(2, LinkState.UP);
    cluster.advanceMillis(15_000);
    long sequence = cluster.getState().getLastSequence();
    cluster.advanceMillis(10_000);
    long decisionCount = cluster.getState().getLastSequence() - sequence;
    // Two controllers repeat each change every 4.8 s.
    assertTrue(decisionCount > 0 && decisionCount <= 180, () -> decisionCount + " decisions");

    cluster.setReachable("a", true);
    cluster.advanceMillis(6000);
    assertEquals(Phase.DOWN, cluster.getState().findRecord("r0").phase());
  }

  /** OUTAGE-723. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void unprotectableReservationsDelayNoOtherStandbyPath(boolean isFirstSearchSlow) {
    cluster =
        new ScriptedCluster(
            "a b 9000 1", "a b 9000 2", "c d 10 1", "c d 10 2", "c d 10 3", "x y 10 1");
    DemandOptions options = DemandOptions.DEFAULT.withProtection(DemandOptions.Protection.STANDBY);
    reservePaths(900, "ab", 1, options.withPriority(1));
    reservePaths(3, "cd", 1, options);
    cluster.setLinkState(1, LinkState.DOWN);
    if (!isFirstSearchSlow) {
      cluster.advanceMillis(3000);
      startFlapping(5, LinkState.UP);
    }
    cluster.setLookupsPerMillisecond(5);
    cluster.advanceMillis(3000);
    cluster.setLinkState(3, LinkState.DOWN);
    cluster.advanceMillis(5000);
    assertEquals(3, cluster.getBookedMbps(4));
  }
}
