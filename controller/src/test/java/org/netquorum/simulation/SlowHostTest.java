package org.netquorum.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.netquorum.model.ExpectedFailures.expectFailure;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.netquorum.api.ClusterStatus;
import org.netquorum.api.ControllerStatus;
import org.netquorum.model.EventQueue;
import org.netquorum.model.OwnerTable;
import org.netquorum.runtime.ControllerThread;

/** Nine controllers in three regions, of which some become slow. */
@Tag("simulation")
class SlowHostTest {
  private static final int MEMBER_COUNT = 9;
  private static final int RATE_PER_SECOND = 100;
  private static final List<Integer> ALL_IDS =
      IntStream.rangeClosed(1, MEMBER_COUNT).boxed().toList();

  private final SimulatedDeployment deployment = OpenLoopLoad.createDeployment(MEMBER_COUNT, 3, 18);
  private final OpenLoopLoad load = new OpenLoopLoad(deployment);

  @BeforeEach
  void connectSwitches() {
    load.connectSwitches(_ -> ALL_IDS);
  }

  /** The lowest id of a region relays the log, and the highest one the view. */
  @ParameterizedTest
  @CsvSource({"delay, 0", "delay, 9", "throttle, 0", "throttle, 1"})
  void slowControllerLosesItsRolesAndDelaysNoOther(String fault, int idOrZeroForLeader) {
    load.runLoad(3_000, RATE_PER_SECOND);
    long calmMillis = OpenLoopLoad.computeP99Millis(load.awaitResults(_ -> true));
    int slowId = idOrZeroForLeader == 0 ? getLeaderId() : idOrZeroForLeader;
    if (fault.equals("delay")) {
      deployment.getNetwork().setExtraDelayMillis(slowId, 150);
    } else {
      throttleProcess(deployment.getHost(slowId).getProcess());
    }
    load.runLoad(3_000, RATE_PER_SECOND);
    long startNanos = deployment.getNanos();
    load.runLoad(3_000, RATE_PER_SECOND);

    long slowMillis =
        OpenLoopLoad.computeP99Millis(
            load.awaitResults(result -> result.startNanos() >= startNanos));
    assertTrue(slowMillis <= 1.5 * calmMillis, slowMillis + " ms after " + calmMillis + " ms");
    assertEquals(List.of(), OpenLoopLoad.selectFailures(load.awaitResults(_ -> true)));
    assertEquals(List.of(slowId), listDegradedIds());
    assertTrue(slowId != getLeaderId());
    ClusterStatus status = deployment.readStatus(slowId);
    assertFalse(status.getReady());
    assertTrue(status.getServing());
    ControllerStatus degraded = status.getControllers(slowId - 1);
    assertEquals(0, degraded.getOwnedSwitchCount());
    assertTrue(degraded.getDegradedReason().contains("extra delay"), degraded.toString());
  }

  @Test
  void degradedControllerVotesAndRegainsItsRolesWhenAMajorityNeedsIt() {
    deployment.getNetwork().setExtraDelayMillis(9, 150);
    deployment.runUntil(3_000, "c9 is degraded", () -> !deployment.getHost(9).isReady());
    IntStream.rangeClosed(1, 4).forEach(id -> deployment.getHost(id).killProcess());
    load.runLoad(3_000, 10);
    assertEquals(List.of(), OpenLoopLoad.selectFailures(load.awaitResults(_ -> true)));
    assertEquals(List.of(), listDegradedIds());
  }

  @Test
  void controllerThatIsTooSlowToAnnounceItLosesItsSwitches() {
    int slowId = getLeaderId() % MEMBER_COUNT + 1;
    deployment.getHost(slowId).getThread(ControllerThread.CONSENSUS).pause();
    deployment.getEvents().runFor(2_000);
    assertEquals(List.of(slowId), listDegradedIds());
    assertEquals(
        0, deployment.readStatus(getLeaderId()).getControllers(slowId - 1).getOwnedSwitchCount());
  }

  @Test
  void briefDelayMovesNoSwitch() {
    int slowId = getLeaderId() % MEMBER_COUNT + 1;
    List<Long> epochs = listEpochs();
    deployment.getNetwork().setExtraDelayMillis(slowId, 150);
    deployment.getEvents().runFor(900);
    deployment.getNetwork().setExtraDelayMillis(slowId, 0);
    deployment.getEvents().runFor(3_000);
    assertEquals(List.of(slowId), listDegradedIds());
    assertEquals(epochs, listEpochs());
  }

  @Test
  void delayThatFollowsTheLeadershipMovesItOnceAndMovesNoSwitch() {
    List<Long> epochs = listEpochs();
    int leaderId = getLeaderId();
    int changeCount = 0;
    for (int step = 0; step < 300; step++) {
      int currentId = deployment.findLeader().map(ControllerHost::getId).orElse(leaderId);
      changeCount += currentId == leaderId ? 0 : 1;
      deployment.getNetwork().setExtraDelayMillis(leaderId, 0);
      deployment.getNetwork().setExtraDelayMillis(currentId, 60);
      leaderId = currentId;
      deployment.getEvents().runFor(50);
    }
    assertEquals(1, changeCount);
    assertEquals(epochs, listEpochs());
  }

  @Test
  void verdictsStaySuspendedWhileTheirNumberOscillatesAroundTheLimit() {
    IntStream.rangeClosed(1, 3).forEach(id -> deployment.getHost(id).killProcess());
    deployment.getEvents().runFor(3_000);
    deployment.getNetwork().setExtraDelayMillis(9, 150);
    deployment.runUntil(3_000, "c9 is degraded", () -> !deployment.getHost(9).isReady());
    deployment.getHost(4).getProcess().pause();
    deployment.runUntil(3_000, "the majority needs c9", deployment.getHost(9)::isReady);
    deployment.getEvents().runFor(500);
    deployment.getHost(4).getProcess().resume();
    deployment.getEvents().runFor(3_000);
    assertEquals(List.of(), listDegradedIds());
    deployment.getEvents().runFor(4_000);
    assertEquals(List.of(9), listDegradedIds());
  }

  @Test
  void controllerThatBecomesDistantFromItsSwitchesLosesThemUntilItIsNearAgain() {
    int distantId = getLeaderId() % MEMBER_COUNT + 1;
    deployment.getNetwork().setSwitchDelayMillis(distantId, 600);
    deployment.getEvents().runFor(24_000);
    List<Long> epochs = listEpochs();
    deployment.getEvents().runFor(20_000);
    assertEquals(epochs, listEpochs());
    assertEquals(0, countOwnedSwitches(distantId));
    load.runLoad(1_000, RATE_PER_SECOND);
    List<OpenLoopLoad.Result> results = load.awaitResults(_ -> true);
    assertEquals(List.of(), OpenLoopLoad.selectFailures(results));
    // The load repeats a STALE_VIEW, so only the latency shows a brief one.
    long p99Millis = OpenLoopLoad.computeP99Millis(results);
    assertTrue(p99Millis < 600, p99Millis + " ms");

    deployment.getNetwork().setSwitchDelayMillis(distantId, 0);
    deployment.getEvents().runFor(12_000);
    assertTrue(countOwnedSwitches(distantId) > 0);
  }

  @Test
  void switchThatIsDistantFromAllControllersKeepsItsOwner() {
    List<Long> epochs = listEpochs();
    deployment.getNetwork().setExtraDelayMillis(ControlNetwork.getSwitchAddress(0), 600);
    deployment.getEvents().runFor(30_000);
    assertEquals(epochs, listEpochs());
  }

  @Test
  void hostThatIsSlowRepeatedlyLosesItsSwitchesOnce() {
    int slowId = getLeaderId() % MEMBER_COUNT + 1;
    List<Long> epochs = List.of();
    for (int episode = 0; episode < 2; episode++) {
      deployment.getEvents().runFor(episode * 16_000L);
      deployment.getNetwork().setExtraDelayMillis(slowId, 150);
      deployment.getEvents().runFor(3_000);
      deployment.getNetwork().setExtraDelayMillis(slowId, 0);
      assertEquals(0, countOwnedSwitches(slowId));
      epochs = episode == 0 ? listEpochs() : epochs;
    }
    List<Long> expectedEpochs = epochs;
    expectFailure(
        "OUTAGE-540",
        "switches moved again",
        () -> assertEquals(expectedEpochs, listEpochs(), "switches moved again"));
  }

  private int countOwnedSwitches(int id) {
    return deployment.readStatus(getLeaderId()).getControllers(id - 1).getOwnedSwitchCount();
  }

  private List<Long> listEpochs() {
    OwnerTable owners = deployment.getHost(getLeaderId()).getAssembly().getOwners();
    return IntStream.range(0, deployment.getDataPlane().getSwitches().size())
        .mapToObj(index -> owners.getOwner(index).epoch())
        .toList();
  }

  @Test
  void sharedSlownessDegradesNobody() {
    IntStream.rangeClosed(1, 6).forEach(id -> deployment.getNetwork().setExtraDelayMillis(id, 60));
    for (int second = 0; second < 6; second++) {
      deployment.getEvents().runFor(1_000);
      assertEquals(List.of(), listDegradedIds());
    }
  }

  @Test
  void feedsThatAreAllLateDelayReservesAndRefuseNone() {
    ALL_IDS.forEach(id -> deployment.getNetwork().setExtraDelayMillis(id, 120));
    deployment.getEvents().runFor(3_000);
    assertTrue(deployment.readStatus(1).getFreshLinkCount() < 18);
    load.runLoad(3_000, RATE_PER_SECOND);
    List<OpenLoopLoad.Result> results = load.awaitResults(_ -> true);
    assertEquals(List.of(), OpenLoopLoad.selectFailures(results));
    long p99Millis = OpenLoopLoad.computeP99Millis(results);
    assertTrue(p99Millis < 2_500, p99Millis + " ms");
  }

  @Test
  void controllerWhoseFeedStaysLateLosesItsSwitches() {
    int slowId = getLeaderId() % MEMBER_COUNT + 1;
    throttleSwitchThread(slowId, Integer.MAX_VALUE);
    deployment.runUntil(6_000, "it is degraded", () -> !deployment.getHost(slowId).isReady());
    deployment.getEvents().runFor(2_000);
    assertEquals(List.of(slowId), listDegradedIds());
    assertEquals(
        0, deployment.readStatus(getLeaderId()).getControllers(slowId - 1).getOwnedSwitchCount());
  }

  @Test
  void feedThatIsLateAsLongAsInATakeoverDegradesNobody() {
    throttleSwitchThread(9, 6);
    assertNobodyIsDegradedFor(10_000);
  }

  @ParameterizedTest
  @CsvSource({"1, 9", "4, 6"})
  void lateFeedsOfAllControllersOrOfARegionDegradeNobody(int firstId, int lastId) {
    IntStream.rangeClosed(firstId, lastId)
        .forEach(id -> throttleSwitchThread(id, Integer.MAX_VALUE));
    assertNobodyIsDegradedFor(12_000);
  }

  private void assertNobodyIsDegradedFor(long millis) {
    assertFalse(
        deployment
            .getEvents()
            .runUntil(
                millis, () -> !ALL_IDS.stream().allMatch(id -> deployment.getHost(id).isReady())));
  }

  /** Stops the switch thread for 400 of every 500 ms, which the failure detector tolerates. */
  private void throttleSwitchThread(int id, int periodCount) {
    if (periodCount > 0) {
      var thread = deployment.getHost(id).getThread(ControllerThread.SWITCH);
      thread.pause();
      deployment.getEvents().schedule(400 * EventQueue.MILLISECOND, thread::resume);
      deployment
          .getEvents()
          .schedule(500 * EventQueue.MILLISECOND, () -> throttleSwitchThread(id, periodCount - 1));
    }
  }

  @Test
  void pauseDegradesNobody() {
    deployment.getHost(9).getProcess().pause();
    deployment.getEvents().runFor(600);
    deployment.getHost(9).getProcess().resume();
    assertFalse(deployment.getEvents().runUntil(3_000, () -> !deployment.getHost(9).isReady()));
  }

  @Test
  void eachRelapseDoublesTheTimeWithoutRoles() {
    for (long holdMillis : List.of(10_000L, 20_000L)) {
      deployment.getNetwork().setExtraDelayMillis(9, 150);
      deployment.runUntil(3_000, "c9 is degraded", () -> !deployment.getHost(9).isReady());
      deployment.getNetwork().setExtraDelayMillis(9, 0);
      assertFalse(deployment.getEvents().runUntil(holdMillis, deployment.getHost(9)::isReady));
      deployment.runUntil(2_000, "c9 is ready", deployment.getHost(9)::isReady);
    }
    deployment.getEvents().runFor(6_000);
    assertTrue(deployment.readStatus(9).getControllers(8).getOwnedSwitchCount() > 0);
  }

  /** Lets the process run for 10 of every 100 ms, as a CPU quota does. */
  private void throttleProcess(SimulatedProcess process) {
    process.pause();
    deployment.getEvents().schedule(90 * EventQueue.MILLISECOND, process::resume);
    deployment.getEvents().schedule(100 * EventQueue.MILLISECOND, () -> throttleProcess(process));
  }

  private int getLeaderId() {
    return deployment.findLeader().orElseThrow().getId();
  }

  private List<Integer> listDegradedIds() {
    ClusterStatus status = deployment.readStatus(getLeaderId());
    return ALL_IDS.stream()
        .filter(id -> !status.getControllers(id - 1).getDegradedReason().isEmpty())
        .toList();
  }

  @Test
  void smallClockStepsDegradeNobody() {
    // After the restart, the shortest round trips exceed one step.
    ALL_IDS.forEach(id -> deployment.getNetwork().setExtraDelayMillis(id, 40));
    ALL_IDS.forEach(id -> deployment.getHost(id).killProcess());
    ALL_IDS.forEach(id -> deployment.getHost(id).startProcess());
    deployment.getEvents().runFor(10_000);
    int steppedId = getLeaderId() % MEMBER_COUNT + 1;
    for (int step = 0; step < 20; step++) {
      deployment.getHost(steppedId).getProcess().stepClock(70 * EventQueue.MILLISECOND);
      deployment.getEvents().runFor(310);
    }
    deployment.getEvents().runFor(3_000);
    assertEquals(List.of(), listDegradedIds());
  }
}
