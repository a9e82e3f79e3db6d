package org.netquorum.ownership;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.netquorum.inventory.Inventory;
import org.netquorum.model.Member;
import org.netquorum.ownership.wire.ControllerLoad;

/** The plans for 30,000 switches and 48 controllers in 8 regions, with one round per second. */
class AssignmentPlannerTest {
  private static final int REGION_COUNT = 8;
  private static final int REGION_SIZE = 6;
  private static final int SWITCH_COUNT = 30_000;

  private final OwnershipStateMachine owners = new OwnershipStateMachine();
  private final int[] ingressCounts = new int[SWITCH_COUNT];
  private AssignmentPlanner planner =
      new AssignmentPlanner(/* leaderId= */ 0, owners, index -> ingressCounts[index]);
  private final List<ControllerStatus> statuses = new ArrayList<>();
  private final Inventory inventory;
  private long roundCount;

  /** A switch connects to two controllers of its region and to one of the next. */
  AssignmentPlannerTest() {
    for (int id = 1; id <= REGION_COUNT * REGION_SIZE; id++) {
      statuses.add(
          new ControllerStatus(
              new Member(id, "r" + (id - 1) / REGION_SIZE, "host", 0, 0, 0),
              ControllerStatus.State.STABLE,
              1,
              new BitSet()));
    }
    var random = new Random(1);
    List<Inventory.Switch> switches = new ArrayList<>();
    for (int index = 0; index < SWITCH_COUNT; index++) {
      int region = index % REGION_COUNT;
      int position = random.nextInt(REGION_SIZE);
      switches.add(new Inventory.Switch("s" + index, index + 1L, "r" + region));
      connectSwitch(index, region, position);
      connectSwitch(index, region, position + random.nextInt(1, REGION_SIZE));
      connectSwitch(index, region + 1, position);
    }
    inventory = new Inventory(0, switches, new int[0], new int[0], new long[0], new int[0]);
  }

  @Test
  void regionOfTheReferenceClusterFailsOverInOneCommandAndRebalancesGradually() {
    applyRounds(10);
    assertBalancedRegionalAndStable();

    setSecondRegion(ControllerStatus.State.FAILED);
    assertEquals(List.of(3_750), applyRounds(1));
    assertOwnersAreRunningAndConnected();

    setSecondRegion(ControllerStatus.State.STABLE);
    assertTrue(Collections.max(applyRounds(35)) <= 150);
    assertBalancedRegionalAndStable();
  }

  @Test
  void rebalancingMovesABoundedNumberOfRulesAndEachLargerSwitchAlone() {
    Arrays.fill(ingressCounts, 200);
    ingressCounts[1] = 50_000;
    applyRounds(10);
    setSecondRegion(ControllerStatus.State.FAILED);
    applyRounds(1);

    setSecondRegion(ControllerStatus.State.STABLE);
    List<Integer> batchSizes = applyRounds(100);
    assertEquals(50, Collections.max(batchSizes));
    assertTrue(batchSizes.contains(1));
    assertBalancedRegionalAndStable();
  }

  @Test
  void switchDoesNotKeepReturningToControllersThatLoseItsConnection() {
    applyRounds(10);
    List<ControllerStatus> faultyControllers =
        statuses.subList(0, REGION_SIZE).stream()
            .filter(status -> status.connectedSwitches().get(0))
            .toList();
    for (int second = 0; second < 170; second++) {
      // Both controllers of the region reconnect as soon as they no longer own the switch.
      faultyControllers.forEach(status ->
          status
              .connectedSwitches()
              .set(0, status.member().id() != owners.getOwner(0).controllerId()));
      applyRounds(1);
    }
    // Each gets it at once after the first loss, and 60 s after the second.
    assertTrue(owners.getOwner(0).epoch() <= 11, "epoch " + owners.getOwner(0).epoch());
    assertEquals("r1", getOwnerStatus(0).member().region());

    assertFalse(planner.isDue(inventory, (roundCount + 1) * 1_000_000_000L));
    roundCount += 120;
    assertTrue(planner.isDue(inventory, roundCount * 1_000_000_000L));
    applyRounds(1);
    assertBalancedRegionalAndStable();
  }

  @Test
  void rebalancingWaitsForTheTakeoverOfItsTarget() {
    failAndReturnSecondRegion();
    setLoad(1, ControllerLoad.newBuilder().setTakeoverIndex(roundCount));
    applyRounds(60);
    assertEquals(150, countSwitchesOfSecondRegion());
    setLoad(1, ControllerLoad.newBuilder().setTakeoverIndex(roundCount));
    applyRounds(5);
    assertEquals(300, countSwitchesOfSecondRegion());
  }

  /** OUTAGE-920. */
  @Test
  void controllerThatSkipsAnAssignmentThroughASnapshotStillGetsSwitches() {
    failAndReturnSecondRegion();
    applyRounds(1);
    setLoad(1, ControllerLoad.newBuilder().setTakeoverIndex(roundCount));
    long reportedIndex = roundCount;
    applyRounds(1);
    assertEquals(300, countSwitchesOfSecondRegion());

    // The second batch loses its connections and leaves, so the region's snapshot lacks it.
    List<ControllerStatus> region = statuses.subList(REGION_SIZE, 2 * REGION_SIZE);
    IntStream.range(0, SWITCH_COUNT)
        .filter(index -> owners.getOwner(index).index() > reportedIndex)
        .forEach(index -> region.forEach(status -> status.connectedSwitches().clear(index)));
    long skippedIndex = roundCount;
    applyRounds(20);
    assertTrue(
        IntStream.range(0, SWITCH_COUNT)
            .noneMatch(index -> owners.getOwner(index).index() == skippedIndex));
    assertTrue(countSwitchesOfSecondRegion() > 250);
  }

  @Test
  void rebalancingMovesOneBatchPerThirtySecondsWhileCommitsAreLate() {
    failAndReturnSecondRegion();
    setLoad(1, ControllerStatus.UNKNOWN_LOAD.toBuilder().setCommitsLate(true));
    assertEquals(List.of(), applyRounds(30));
    applyRounds(40);
    assertEquals(300, countSwitchesOfSecondRegion());
    setLoad(1, ControllerStatus.UNKNOWN_LOAD.toBuilder());
    applyRounds(35);
    assertBalancedRegionalAndStable();
  }

  @Test
  void overloadedOwnerIsRelievedWhileCommitsAreLateUnlessTheTargetsFeedIsLate() {
    failAndReturnSecondRegion();
    setLoad(2, ControllerStatus.UNKNOWN_LOAD.toBuilder().setOverloaded(true));
    setLoad(1, ControllerStatus.UNKNOWN_LOAD.toBuilder().setFeedLate(true));
    assertEquals(List.of(), applyRounds(5));
    setLoad(1, ControllerStatus.UNKNOWN_LOAD.toBuilder().setCommitsLate(true));
    assertEquals(List.of(150, 150), applyRounds(2));
  }

  @Test
  void slowOwnerIsDrainedInBatchesThatWaitForLateTargetsAndKeepsTheRestWhenItRecovers() {
    applyRounds(10);
    setLoad(0, ControllerStatus.UNKNOWN_LOAD.toBuilder().setFeedLate(true));
    setState(0, ControllerStatus.State.SLOW);
    assertEquals(List.of(), applyRounds(2));
    assertEquals(List.of(208), applyRounds(2));
    setState(0, ControllerStatus.State.DEGRADED);
    assertEquals(List.of(), applyRounds(5));

    setLoad(0, ControllerStatus.UNKNOWN_LOAD.toBuilder());
    setState(0, ControllerStatus.State.LAGGING);
    applyRounds(3);
    assertEquals(0, countSwitches(1));
  }

  @Test
  void switchOfAConnectingNetworkWaitsForAControllerOfItsRegion() {
    statuses.subList(0, REGION_SIZE).forEach(status -> status.connectedSwitches().clear());
    statuses.getLast().connectedSwitches().clear(0, 400);
    // One more connection in every 500 ms keeps the network connecting for 10 s.
    long nowNanos = 0;
    for (int step = 0; step < 20; step++) {
      statuses.getLast().connectedSwitches().set(REGION_COUNT * step + REGION_COUNT - 1);
      nowNanos += 500_000_000;
      AssignmentRound round = planner.planRound(inventory, statuses, List.of(), nowNanos);
      owners.apply(++roundCount, round.encodeCommand(roundCount - 1));
    }
    assertEquals(1, owners.getOwner(1).epoch());
    assertEquals(0, owners.getOwner(0).epoch());
  }

  @Test
  void leaderHandsItsSwitchesToItsRegionWhileCommitsAreLateUnlessTheRegionIsSmall() {
    applyRounds(10);
    planner = new AssignmentPlanner(/* leaderId= */ 7, owners, _ -> 0);
    setLoad(1, ControllerStatus.UNKNOWN_LOAD.toBuilder().setCommitsLate(true));
    planner.onLeaderChanged(roundCount * 1_000_000_000L);
    assertEquals(List.of(), applyRounds(14));
    applyRounds(5);
    assertEquals(0, countSwitches(7));
    assertEquals(3_750, countSwitchesOfSecondRegion());

    setLoad(1, ControllerStatus.UNKNOWN_LOAD.toBuilder());
    setState(7, ControllerStatus.State.FAILED);
    setState(8, ControllerStatus.State.FAILED);
    applyRounds(20);
    assertTrue(countSwitches(7) > 625);
  }

  private long countSwitches(int controllerId) {
    return IntStream.range(0, SWITCH_COUNT)
        .filter(index -> owners.getOwner(index).controllerId() == controllerId)
        .count();
  }

  private void failAndReturnSecondRegion() {
    applyRounds(10);
    setSecondRegion(ControllerStatus.State.FAILED);
    applyRounds(20);
    setSecondRegion(ControllerStatus.State.STABLE);
  }

  private long countSwitchesOfSecondRegion() {
    return IntStream.range(0, SWITCH_COUNT)
        .filter(index -> getOwnerStatus(index).member().region().equals("r1"))
        .count();
  }

  private void setLoad(int region, ControllerLoad.Builder load) {
    statuses
        .subList(region * REGION_SIZE, (region + 1) * REGION_SIZE)
        .replaceAll(status ->
            new ControllerStatus(
                status.member(),
                status.state(),
                status.incarnation(),
                status.connectedSwitches(),
                status.distantSwitches(),
                load.build()));
  }

  private void setState(int index, ControllerStatus.State state) {
    ControllerStatus status = statuses.get(index);
    statuses.set(
        index,
        new ControllerStatus(
            status.member(), state, status.incarnation(), status.connectedSwitches()));
  }

  private void connectSwitch(int switchIndex, int region, int position) {
    statuses
        .get(region % REGION_COUNT * REGION_SIZE + position % REGION_SIZE)
        .connectedSwitches()
        .set(switchIndex);
  }

  private void setSecondRegion(ControllerStatus.State state) {
    statuses
        .subList(REGION_SIZE, 2 * REGION_SIZE)
        .replaceAll(status ->
            new ControllerStatus(
                status.member(), state, status.incarnation() + 1, status.connectedSwitches()));
  }

  /** Returns the number of switches that each command has moved. */
  private List<Integer> applyRounds(int count) {
    List<Integer> batchSizes = new ArrayList<>();
    for (int index = 0; index < count; index++) {
      AssignmentRound round =
          planner.planRound(inventory, statuses, List.of(), ++roundCount * 1_000_000_000L);
      if (round.getChangeCount() > 0) {
        owners.apply(roundCount, round.encodeCommand(roundCount - 1));
        batchSizes.add(round.getChangeCount());
      }
    }
    return batchSizes;
  }

  private ControllerStatus getOwnerStatus(int switchIndex) {
    return statuses.get(owners.getOwner(switchIndex).controllerId() - 1);
  }

  private void assertOwnersAreRunningAndConnected() {
    for (int index = 0; index < SWITCH_COUNT; index++) {
      assertTrue(getOwnerStatus(index).isRunning(owners.getOwner(index).incarnation()));
      assertTrue(getOwnerStatus(index).connectedSwitches().get(index));
    }
  }

  private void assertBalancedRegionalAndStable() {
    assertOwnersAreRunningAndConnected();
    int[] ownedCounts = new int[statuses.size()];
    for (int index = 0; index < SWITCH_COUNT; index++) {
      Member owner = getOwnerStatus(index).member();
      assertEquals(inventory.getSwitch(index).region(), owner.region());
      ownedCounts[owner.id() - 1]++;
    }
    double mean = (double) SWITCH_COUNT / statuses.size();
    Arrays.stream(ownedCounts).forEach(count -> assertEquals(mean, count, mean / 8));
    assertEquals(List.of(), applyRounds(10));
  }
}
