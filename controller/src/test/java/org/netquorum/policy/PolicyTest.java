package org.netquorum.policy;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.netquorum.model.StateClass.LOAD;
import static org.netquorum.model.StateClass.OWNERSHIP;
import static org.netquorum.model.StateClass.RESERVATION;
import static org.netquorum.model.StateClass.TOPOLOGY;
import static org.netquorum.policy.SimulatedPolicies.ATLANTA;
import static org.netquorum.policy.SimulatedPolicies.DENVER;
import static org.netquorum.policy.SimulatedPolicies.MIAMI;
import static org.netquorum.policy.SimulatedPolicies.NEW_YORK;
import static org.netquorum.policy.SimulatedPolicies.SEATTLE;
import static org.netquorum.policy.SimulatedPolicies.getRegion;
import static org.netquorum.policy.SimulatedPolicies.listIds;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.netquorum.model.QuorumSize;
import org.netquorum.model.StateClass;
import org.netquorum.policy.SimulatedLog.State;
import org.netquorum.policy.SimulatedPolicies.Change;
import org.netquorum.policy.wire.DemandReport;
import org.netquorum.policy.wire.PolicyMessage;

/** All times are simulated. */
class PolicyTest {
  private static final QuorumSize MAJORITY = new QuorumSize(25, 24);
  private static final QuorumSize NEAREST_PEER = new QuorumSize(47, 2);
  private static final int OBSERVER_ID = 20;
  private static final int SETTLING_MILLIS = 3000;

  private SimulatedPolicies cluster = new SimulatedPolicies(1, DENVER, 100);
  private long phaseStartMillis;

  @Test
  void regionOfTheLogOverridesThatOfTheConfiguration() {
    cluster = new SimulatedPolicies(1, DENVER, 100, "renamed");

    runPhase(7400, 400, 5000);

    assertEquals(NEAREST_PEER, cluster.getSize(OBSERVER_ID, RESERVATION));
  }

  @Test
  void reportWithANegativeCountDoesNotStopTheLeader() {
    runPhase(7400, 400, 5000);
    cluster.sendToLeader(
        OBSERVER_ID,
        PolicyMessage.newBuilder()
            .setReport(DemandReport.newBuilder().setReservationReads(Integer.MIN_VALUE))
            .build()
            .toByteArray());

    runPhase(7400, 400, 5000);

    assertEquals(NEAREST_PEER, cluster.getSize(OBSERVER_ID, RESERVATION));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 3, 4, 5, 6, 7})
  void eachOfTheFivePhasesCausesAtMostOneChangePerClass(int lostRegion) {
    cluster = new SimulatedPolicies(lostRegion, DENVER, 100);
    cluster.ownerReadsPerSecond = 240;
    runPhase(240, 14_000, 5000);
    int[] survivorIds =
        IntStream.rangeClosed(1, 48).filter(id -> getRegion(id) != lostRegion).toArray();

    runPhase(7400, 400, 15_000);
    assertOneChange(RESERVATION, 47, 47, survivorIds);
    assertNoChange(survivorIds, OWNERSHIP, TOPOLOGY, LOAD);

    runPhase(240, 14_000, 15_000);
    assertOneChange(RESERVATION, 25, 25, survivorIds);
    assertNoChange(survivorIds, OWNERSHIP, TOPOLOGY, LOAD);

    cluster.eventsPerSecond = 40_000;
    cluster.queueingMillis = 20;
    cluster.viewAgeMillis = 310;
    runPhase(240, 14_000, 15_000);
    for (int id : survivorIds) {
      // A sample that holds only the first milliseconds of the storm adds the step (3, 1).
      assertTrue(listChanges(id, TOPOLOGY).size() <= 2);
      assertEquals(new QuorumSize(1, 1), cluster.getSize(id, TOPOLOGY));
    }
    assertNoChange(survivorIds, RESERVATION, OWNERSHIP, LOAD);

    cluster.eventsPerSecond = 0;
    cluster.queueingMillis = 2;
    cluster.viewAgeMillis = 220;
    cluster.ownershipBatchesPerSecond = 5;
    killRegion(lostRegion);
    runPhase(7400, 400, 15_000);
    assertOneChange(RESERVATION, 37, 40, survivorIds);
    assertOneChange(OWNERSHIP, 37, 40, survivorIds);
    assertOneChange(TOPOLOGY, 3, 3, survivorIds);
    assertNoChange(survivorIds, LOAD);

    long backMillis = restartRegion(lostRegion);
    runPhase(7400, 400, 80_000);
    assertOneChangeAfter(backMillis, RESERVATION, 47, 47, survivorIds);
    assertOneChangeAfter(backMillis, OWNERSHIP, 45, 45, survivorIds);
    assertOneChangeAfter(backMillis, TOPOLOGY, 48, 48, survivorIds);
    assertNoChange(survivorIds, LOAD);
    assertEquals(List.of(DENVER), cluster.getLeaderRegions());
  }

  @Test
  void lossOfTheLeadersRegionLowersWOnce() {
    runPhase(7400, 400, 5000);
    listIds(DENVER).forEach(id -> cluster.scheduleState(id, 0, State.DOWN));
    cluster.runMillis(300);
    cluster.log.electLeader(1);
    runPhase(7400, 400, 15_000);
    assertOneChange(RESERVATION, 37, 40, OBSERVER_ID);
  }

  @Test
  void oneFailureRestoresTheSlackAndKeepsReadsInTheRegion() {
    runPhase(7400, 400, 5000);
    cluster.scheduleState(48, 0, State.DOWN);
    runPhase(7400, 400, 30_000);
    assertOneChange(RESERVATION, 45, 45, OBSERVER_ID);
    assertTrue(listChanges(OBSERVER_ID, RESERVATION).getFirst().millis() - phaseStartMillis < 1000);
  }

  @Test
  void writeQuorumFollowsDurableProgressAndNotHeartbeats() {
    runPhase(7400, 400, 5000);
    List.of(1, 48).forEach(id -> cluster.scheduleState(id, 0, State.STALLED));
    runPhase(7400, 400, 30_000);
    assertOneChange(RESERVATION, 43, 44, OBSERVER_ID);
  }

  @Test
  void drainingLeaderWaitsForALiveControllerThatIsNotDraining() {
    int leaderId = cluster.log.leaderIds.getLast();
    cluster.scheduleState(48, 0, State.STALLED);
    cluster.draining = id -> id != 48;
    runPhase(0, 0, 5000);
    assertEquals(List.of(leaderId), cluster.log.leaderIds);
    cluster.scheduleState(48, 0, State.LIVE);
    runPhase(0, 0, 5000);
    assertEquals(List.of(leaderId, 48), cluster.log.leaderIds);
  }

  @Test
  void controllerThatNeverReturnsDelaysTheRaiseByABoundedTime() {
    killRegion(NEW_YORK);
    runPhase(7400, 400, 15_000);
    listIds(NEW_YORK).skip(1).forEach(id -> cluster.scheduleState(id, 0, State.LIVE));
    runPhase(7400, 400, 40_000);
    assertOneChangeAfter(15_000, RESERVATION, 43, 46, OBSERVER_ID);
  }

  @Test
  void changeOfLeaderKeepsTheSize() {
    runPhase(7400, 400, 5000);
    cluster.log.electLeader(14);
    runPhase(7400, 400, 5000);
    assertEquals(List.of(), listChanges(OBSERVER_ID, RESERVATION));
  }

  @Test
  void noConstantMixOscillatesAtAnyRate() {
    for (int rate : new int[] {5, 100, 5000}) {
      for (int readPercent : new int[] {20, 25, 30, 35, 40, 45, 50, 55, 70, 90}) {
        double readsPerSecond = rate * readPercent / 100.0;
        runPhase(readsPerSecond, rate - readsPerSecond, 5000);
        runPhase(readsPerSecond, rate - readsPerSecond, 20_000);
        List<Change> changes = listChanges(OBSERVER_ID, RESERVATION);
        assertTrue(changes.size() <= 1, changes + " at " + rate + "/s, " + readPercent + "% reads");
      }
    }
  }

  @Test
  void workloadThatAlternatesEveryTwoSecondsIsDamped() {
    for (int cycle = 0; cycle < 30; cycle++) {
      runPhase(5000, 0, 2000);
      runPhase(0, 5000, 2000);
    }
    int changeCount = cluster.listChanges(OBSERVER_ID, RESERVATION, 1000).size();
    assertTrue(changeCount <= 20, changeCount + " changes for 60 phases");
  }

  @Test
  void keepsTheMajorityWithoutReadDemandOrAfterOneBurst() {
    runPhase(0, 1000, 10_000);
    runPhase(0, 0, 2000);
    runPhase(30_000, 0, 100);
    runPhase(0, 0, 10_000);
    assertEquals(List.of(), cluster.listChanges(OBSERVER_ID, RESERVATION, 1000));
  }

  @Test
  void keepsTheMajorityAndTheLeaderWhenAllControllersAreNear() {
    cluster.distanceFactor = 0.01;
    runPhase(10_000, 100, 70_000);
    assertEquals(List.of(), cluster.listChanges(OBSERVER_ID, RESERVATION, 1000));
    assertEquals(List.of(DENVER), cluster.getLeaderRegions());
    cluster.log.setSize(RESERVATION, NEAREST_PEER);
    runPhase(10_000, 100, SETTLING_MILLIS);
    assertEquals(MAJORITY, cluster.getSize(OBSERVER_ID, RESERVATION));
  }

  @Test
  void returnsToTheMajorityWhenReadsStop() {
    runPhase(30, 0, SETTLING_MILLIS);
    assertEquals(new QuorumSize(43, 6), cluster.getSize(OBSERVER_ID, RESERVATION));
    runPhase(0, 0, 5600);
    assertEquals(MAJORITY, cluster.getSize(OBSERVER_ID, RESERVATION));
  }

  @Test
  void writeBudgetLimitsTheRaise() {
    cluster = new SimulatedPolicies(1, DENVER, 40);
    runPhase(10_000, 100, 10_000);
    assertEquals(MAJORITY, cluster.getSize(OBSERVER_ID, RESERVATION));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 3, 4, 5, 6, 7})
  void leaderMovesOnceToDenverWhileRegionsBeginTheirLoadInTurn(int leaderRegion) {
    cluster = new SimulatedPolicies(leaderRegion, leaderRegion, 100);
    cluster.runMillis(20_000);
    List<Integer> waitingRegions = new ArrayList<>(IntStream.range(0, 8).boxed().toList());
    Collections.shuffle(waitingRegions, cluster.random);
    cluster.hasClients = id -> !waitingRegions.contains(getRegion(id));
    while (!waitingRegions.isEmpty()) {
      waitingRegions.removeLast();
      runPhase(0, 500 * (8 - waitingRegions.size()), 4000);
    }
    assertEquals(List.of(leaderRegion, DENVER), cluster.getLeaderRegions());
    runPhase(0, 4000, 60_000);
    runPhase(4000, 100, 70_000);
    assertEquals(List.of(leaderRegion, DENVER), cluster.getLeaderRegions());
  }

  @Test
  void leaderLeavesAtlantaWithinThreeSecondsOfLoadFromAllRegions() {
    cluster = new SimulatedPolicies(1, ATLANTA, 100);
    cluster.runMillis(10_000);
    runPhase(0, 4000, SETTLING_MILLIS);
    assertEquals(List.of(ATLANTA, DENVER), cluster.getLeaderRegions());
  }

  @Test
  void leaderMovesOnceToTheOnlyRegionThatWritesAndStaysThroughPauses() {
    cluster.hasClients = id -> getRegion(id) == MIAMI;
    for (int cycle = 0; cycle < 2; cycle++) {
      runPhase(0, 1000, 70_000);
      runPhase(0, 0, 70_000);
    }
    assertEquals(2, cluster.getLeaderRegions().size());
    assertTrue(List.of(MIAMI, ATLANTA).contains(cluster.getLeaderRegions().getLast()));
  }

  @Test
  void leaderAdaptsToALastingLossOfARegion() {
    runPhase(0, 1000, 5000);
    killRegion(SEATTLE);
    killRegion(6);
    runPhase(0, 1000, 55_000);
    assertEquals(List.of(DENVER), cluster.getLeaderRegions());
    runPhase(0, 1000, 30_000);
    assertEquals(2, cluster.getLeaderRegions().size());
  }

  @Test
  void firstRankedSurvivorIsNotMovedAfterItsElection() {
    runPhase(0, 4000, 5000);
    electFirstRankedSurvivor(id -> id == cluster.log.leaderIds.getFirst());
    runPhase(0, 4000, 90_000);
    assertEquals(List.of(DENVER, DENVER), cluster.getLeaderRegions());
  }

  @Test
  void firstRankedSurvivorIsNotMovedAfterTheLossOfTheLeadersRegion() {
    runPhase(0, 4000, 5000);
    electFirstRankedSurvivor(id -> getRegion(id) == DENVER);
    runPhase(0, 4000, 90_000);
    assertEquals(2, cluster.getLeaderRegions().size());
  }

  @Test
  void everyControllerGetsOneRankingWithoutDrainingAndStalledControllers() {
    cluster.draining = id -> id == 14;
    cluster.scheduleState(15, 0, State.STALLED);
    cluster.runMillis(3000);
    cluster.log.candidateOrders.clear();
    cluster.runMillis(1000);
    assertEquals(48, cluster.log.candidateOrders.size());
    cluster.log.candidateOrders.forEach(
        order -> assertEquals(List.of(13, 16, 17, 18), order.subList(0, 4)));
  }

  @Test
  void controllersAgreeOnTheFirstLeaderWithinOneSecondOfTheirStart() {
    cluster.log.electLeader(0);
    cluster.runMillis(800);
    cluster.log.candidateOrders.clear();
    cluster.runMillis(200);
    assertEquals(
        Collections.nCopies(48, 13),
        cluster.log.candidateOrders.stream().map(List::getFirst).toList());
  }

  @Test
  void drainingLeaderChoosesTheBestRegionAndNotTheNearestPeer() {
    cluster = new SimulatedPolicies(1, SEATTLE, 100);
    cluster.runMillis(3000);
    cluster.draining = id -> id == 1;
    cluster.runMillis(1000);
    assertEquals(List.of(SEATTLE, DENVER), cluster.getLeaderRegions());
  }

  @Test
  void leaderStaysOnASaturatedMachine() {
    cluster.distanceFactor = 0.01;
    cluster.queueingMillis = 30;
    for (int period = 0; period < 6; period++) {
      Arrays.setAll(cluster.hostDelayMillis, _ -> cluster.random.nextDouble(20));
      // The leader's region has the most work, so its round trips are the longest.
      listIds(cluster.getLeaderRegions().getLast())
          .forEach(id -> cluster.hostDelayMillis[id] += 10);
      runPhase(0, 1000, 30_000);
    }
    assertEquals(List.of(DENVER), cluster.getLeaderRegions());
  }

  @Test
  void tenureGrowsWithRepeatedChangesOfLeaderAndIsResetByALongOne() {
    long second = 1_000_000_000;
    LeaderHoldDown holdDown = LeaderHoldDown.NONE;
    List<Long> minimumSeconds = new ArrayList<>();
    for (long changeSecond : new long[] {0, 10, 50, 210, 510, 1110}) {
      holdDown = holdDown.observeLeader(holdDown.leaderId() + 1, changeSecond * second);
      minimumSeconds.add(holdDown.minimumNanos() / second);
    }
    assertEquals(List.of(10L, 40L, 160L, 300L, 300L, 10L), minimumSeconds);
  }

  @Test
  void installationsOutweighAsManyReads() {
    runPhase(2000, 2000, 10_000);
    assertEquals(MAJORITY, cluster.getSize(OBSERVER_ID, RESERVATION));
  }

  @Test
  void fewOwnerReadsLeaveFailoversMoreSlackThanMany() {
    cluster.runMillis(1000);
    cluster.ownerReadsPerSecond = 30;
    runPhase(0, 0, 10_000);
    assertOneChange(OWNERSHIP, 43, 43, OBSERVER_ID);
    cluster.ownerReadsPerSecond = 3000;
    runPhase(0, 0, 10_000);
    assertOneChange(OWNERSHIP, 47, 47, OBSERVER_ID);
  }

  @Test
  void lateViewShrinksWAndWidensRUntilItIsClearlyTimely() {
    cluster.runMillis(3000);
    for (int cycle = 0; cycle < 3; cycle++) {
      cluster.viewAgeMillis = 410;
      cluster.runMillis(2000);
      cluster.viewAgeMillis = 350;
      cluster.runMillis(3000);
      assertEquals(new QuorumSize(1, 2), cluster.getSize(OBSERVER_ID, TOPOLOGY));
      assertEquals(new QuorumSize(1, 1), cluster.getSize(OBSERVER_ID, LOAD));
    }
    cluster.viewAgeMillis = 220;
    runPhase(0, 0, 5000);
    assertOneChange(TOPOLOGY, 48, 48, OBSERVER_ID);
  }

  @Test
  void intermittentlyLateViewIsHeldAsLate() {
    cluster.runMillis(3000);
    for (int cycle = 0; cycle < 8; cycle++) {
      cluster.viewAgeMillis = 410;
      cluster.runMillis(2000);
      cluster.viewAgeMillis = 220;
      cluster.runMillis(3000);
    }
    assertEquals(3, cluster.listChanges(OBSERVER_ID, TOPOLOGY, 3000).size());
    runPhase(0, 0, 40_000);
    assertOneChangeAfter(27_000, TOPOLOGY, 48, 48, OBSERVER_ID);
  }

  private void runPhase(double readsPerSecond, double writesPerSecond, long durationMillis) {
    cluster.readsPerSecond = readsPerSecond;
    cluster.writesPerSecond = writesPerSecond;
    phaseStartMillis = cluster.getMillis();
    cluster.runMillis(durationMillis);
  }

  private void electFirstRankedSurvivor(IntPredicate failed) {
    List<Integer> order = cluster.log.candidateOrders.getLast();
    IntStream.rangeClosed(1, 48)
        .filter(failed)
        .forEach(id -> cluster.scheduleState(id, 0, State.DOWN));
    cluster.runMillis(300);
    cluster.log.electLeader(
        order.stream().filter(id -> !failed.test(id)).findFirst().orElseThrow());
  }

  /** The failures are detected over 300 ms. */
  private void killRegion(int region) {
    listIds(region)
        .forEach(id -> cluster.scheduleState(id, cluster.random.nextInt(300), State.DOWN));
  }

  /** Each controller connects after 1 to 5 s. Returns the time until the last one is confirmed. */
  private long restartRegion(int region) {
    long backMillis = 0;
    for (int id : listIds(region).toArray()) {
      long liveMillis = cluster.random.nextInt(5500, 13_600);
      cluster.scheduleState(id, cluster.random.nextInt(1000, 5000), State.CATCHING_UP);
      cluster.scheduleState(id, liveMillis, State.LIVE);
      backMillis = Math.max(backMillis, liveMillis);
    }
    return backMillis;
  }

  private List<Change> listChanges(int id, StateClass stateClass) {
    return cluster.listChanges(id, stateClass, phaseStartMillis);
  }

  private void assertNoChange(int[] ids, StateClass... stateClasses) {
    for (int id : ids) {
      for (StateClass stateClass : stateClasses) {
        assertEquals(List.of(), listChanges(id, stateClass), stateClass + " at c" + id);
      }
    }
  }

  private void assertOneChange(StateClass stateClass, int minWrite, int maxWrite, int... ids) {
    assertOneChangeAfter(0, stateClass, minWrite, maxWrite, ids);
  }

  /** Asserts one change in the last phase, at most 3 s after {@code triggerMillis} into it. */
  private void assertOneChangeAfter(
      long triggerMillis, StateClass stateClass, int minWrite, int maxWrite, int... ids) {
    for (int id : ids) {
      List<Change> changes = listChanges(id, stateClass);
      String message = stateClass + " at c" + id + " after " + phaseStartMillis + " ms: " + changes;
      assertEquals(1, changes.size(), message);
      Change change = changes.getFirst();
      assertTrue(change.size().write() >= minWrite && change.size().write() <= maxWrite, message);
      assertTrue(change.millis() - phaseStartMillis - triggerMillis <= SETTLING_MILLIS, message);
    }
  }
}
