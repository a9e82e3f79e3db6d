package org.netquorum.consensus.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.netquorum.api.Reason;

/** Who leads next, and how long writes pause meanwhile. All durations are simulated. */
class SuccessionScenarioTest {
  /** Denver, Dallas, Chicago, Atlanta, Los Angeles, Seattle, New York and Miami. */
  private static final List<Integer> WAN_ORDER =
      Stream.of(13, 19, 25, 31, 37, 1, 43, 7)
          .flatMap(id -> SimulatedCluster.listIds(id, id + 5).stream())
          .toList();

  @ParameterizedTest(name = "c{0} to c{1} are killed, and c{2} wins")
  @CsvSource({"13, 13, 14", "13, 18, 19", "7, 7, 13", "43, 48, 13"})
  void firstLiveCandidateWinsWithin450Milliseconds(int leaderId, int lastKilledId, int expectedId) {
    Scenario scenario = createWanScenario(leaderId);
    long term = scenario.getStatus(expectedId).term();
    var origins = new ForwardingOrigins(scenario);
    origins.runWrites(200);
    SimulatedCluster.listIds(leaderId, lastKilledId)
        .forEach(id -> scenario.getController(id).crash());
    origins.runWrites(600);
    assertTrue(scenario.getController(expectedId).isLeader());
    assertEquals(term + 1, scenario.getStatus(expectedId).term());
    assertGapAtMost(450, origins);
  }

  @ParameterizedTest(name = "from c{0} to c{1}")
  @CsvSource({"13, 14", "1, 13", "7, 13", "13, 19", "1, 7", "7, 1"})
  void transferFailsNoWriteAndPausesThemForAtMost100Milliseconds(int leaderId, int successorId) {
    Scenario scenario = createWanScenario(leaderId);
    var origins = new ForwardingOrigins(scenario);
    origins.runWrites(200);
    var transfer = scenario.getAdministration(leaderId).transferLeadership(successorId);
    origins.runWrites(400);
    assertGapAtMost(100, origins);
    scenario.await(transfer);
    scenario.runFor(200);
    assertEquals(0, origins.countFailedWrites());
  }

  @Test
  void firstCandidateWinsAfterAnEvenSplitWhicheverTimerExpiresFirst() {
    Scenario scenario = createWanScenario(1);
    for (int split = 0; split < 12; split++) {
      scenario.network.partition(SimulatedCluster.listIds(1, 24));
      // Each split ends in another phase of the candidates' timers.
      scenario.runFor(2000 + 30 * split);
      scenario.network.heal();
      assertEquals(13, scenario.awaitLeader(WAN_ORDER));
      scenario.runFor(200);
    }
  }

  @Test
  void firstCandidateWinsAlthoughItTimesOutLast() {
    for (int seed = 1; seed <= 10; seed++) {
      Scenario scenario = new Scenario(ClusterSettings.create(5), seed);
      setCandidateOrder(scenario, List.of(5));
      scenario.runTraffic(1, 1, 20);
      scenario.network.setDropFilter(
          (_, receiverId, message) -> message.hasAppend() && receiverId < 4);
      scenario.runTraffic(1, 1, 25);
      scenario.getController(1).crash();
      assertEquals(5, scenario.awaitLeader(List.of(2, 3, 4, 5)));
    }
  }

  @Test
  void firstCandidateGetsTheEntriesThatItMissedFromItsVoters() {
    Scenario scenario = new Scenario(5);
    setCandidateOrder(scenario, List.of(5));
    scenario.network.setDropFilter(
        (_, receiverId, message) -> receiverId == 5 && Scenario.carriesEntries(message));
    long version = scenario.write(1);
    scenario.getController(1).crash();
    assertEquals(5, scenario.awaitLeader(List.of(2, 3, 4, 5)));
    assertEquals(version, scenario.read(5));
  }

  @Test
  void firstCandidateThatCannotWinDoesNotBlockTheOthers() {
    Scenario scenario = new Scenario(5);
    setCandidateOrder(scenario, List.of(5));
    scenario.network.setDropFilter(
        (_, receiverId, message) -> receiverId == 5 && message.hasVoteReply());
    scenario.getController(1).crash();
    scenario.write(scenario.awaitLeader(List.of(2, 3, 4)));
  }

  @Test
  void noWriteIsLostWhenOrdersDisagreeAndLeadersDieWithPartlySentEntries() {
    Scenario scenario = new Scenario(5);
    Random random = new Random(1);
    List<Integer> ids = new ArrayList<>(SimulatedCluster.listIds(1, 5));
    int[] tailCount = {0};
    for (int round = 0; round < 30; round++) {
      for (SimulatedController controller : scenario.cluster.getControllers()) {
        Collections.shuffle(ids, random);
        controller.getAdministration().setCandidateOrder(List.copyOf(ids));
      }
      int leaderId = scenario.awaitLeader(ids);
      scenario.network.setDropFilter((_, _, message) -> {
        tailCount[0] += message.getVoteReply().hasTail() ? 1 : 0;
        return Scenario.carriesEntries(message) && random.nextInt(3) == 0;
      });
      scenario.runTraffic(leaderId, ids.getFirst(), 50);
      scenario.getController(leaderId).crash();
      scenario.awaitLeader(ids);
      scenario.assertRecovers();
    }
    assertTrue(tailCount[0] > 0, "no voter passed entries to a candidate");
  }

  @Test
  void commandThatIsProposedDuringATransferIsCommitted() {
    Scenario scenario = new Scenario(5);
    var _ = scenario.getAdministration(1).transferLeadership(5);
    scenario.waitUntil(() -> scenario.getController(2).getLog().getLeaderId() == 0);
    assertEquals(5, scenario.getController(2).getLog().getProposalTargetId());
    assertEquals(scenario.write(2), scenario.read(5));
  }

  @Test
  void proposalsReturnToTheLeaderIfItsSuccessorDoesNotTakeOver() {
    Scenario scenario = new Scenario(5);
    var origins = new ForwardingOrigins(scenario);
    scenario.network.setDropFilter(
        (_, receiverId, message) -> receiverId == 5 && message.getAppend().hasHandover());
    var transfer = scenario.getAdministration(1).transferLeadership(5);
    origins.runWrites(40);
    assertEquals(5, scenario.getController(3).getLog().getProposalTargetId());
    scenario.awaitFailure(transfer, Reason.OUTCOME_UNKNOWN);
    scenario.runFor(200);
    assertTrue(scenario.getController(1).isLeader());
    assertEquals(0, origins.countFailedWrites());
  }

  @Test
  void controllerThatIsCutOffDuringATransferStopsExpectingTheSuccessor() {
    Scenario scenario = new Scenario(5);
    var _ = scenario.getAdministration(1).transferLeadership(5);
    scenario.waitUntil(() -> scenario.getController(2).getLog().getProposalTargetId() == 5);
    scenario.network.partition(List.of(2));
    scenario.runFor(600);
    assertFalse(scenario.getController(2).getLog().isReady());
    assertEquals("NO_QUORUM", scenario.startWrite(2).exceptionNow().getMessage());
  }

  /** A killed process closes its connections, which its peers notice within 25 to 50 ms. */
  private static Scenario createWanScenario(int leaderId) {
    Scenario scenario =
        new Scenario(ClusterSettings.createReference().withMaxDetectionMillis(50), leaderId);
    scenario.network.setRoundTripMillis(org.netquorum.view.SimulatedNetwork::getRoundTripMillis);
    setCandidateOrder(scenario, WAN_ORDER);
    scenario.await(scenario.getAdministration(1).transferLeadership(leaderId));
    scenario.runFor(300);
    return scenario;
  }

  private static void setCandidateOrder(Scenario scenario, List<Integer> ids) {
    scenario
        .cluster
        .getControllers()
        .forEach(controller -> controller.getAdministration().setCandidateOrder(ids));
  }

  private static void assertGapAtMost(long limitMillis, ForwardingOrigins origins) {
    long gapMillis = origins.getLongestGapMillis();
    assertTrue(gapMillis <= limitMillis, "write gap of " + gapMillis + " ms");
  }
}
