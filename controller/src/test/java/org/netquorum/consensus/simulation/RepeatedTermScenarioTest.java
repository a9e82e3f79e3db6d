package org.netquorum.consensus.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.netquorum.consensus.ConsensusOptions;
import org.netquorum.consensus.LogAdministration;

/**
 * A fault beyond {@code tolerated_rollbacks}: controllers 1 and 2 return to the first snapshot
 * while 3 is down, and repeat term 2. Only the term's id tells the two histories apart.
 */
class RepeatedTermScenarioTest {
  private final SimulatedCluster cluster =
      new SimulatedCluster(
          ClusterSettings.create(3)
              .withOptions(
                  options -> ConsensusOptions.create(options.localId(), options.members(), 0)),
          new RegisterWorkload(),
          new SplittableRandom(1));
  private final SimulatedController third = cluster.getController(3);

  @Test
  void controllerThatCommittedTheFirstHistoryStops() {
    repeatTerm(SimulatedController::killProcess);
    third.start();
    cluster.getEvents().runFor(5000);
    assertTrue(third.getExitReason().contains("the log has forked"), "the process did not exit");
    assertEquals(List.of(3), getStatus(2).forkedIds());
    assertTrue(cluster.getController(2).getLog().isReady());
  }

  @Test
  void controllerThatKnowsOfNoCommitTakesTheEntriesOfTheLeader() {
    repeatTerm(SimulatedController::crash);
    third.start();
    cluster.getEvents().runFor(5000);
    for (long index = 2; index <= getStatus(1).commitIndex(); index++) {
      assertEquals(cluster.getController(1).getWrittenEntry(index), third.getWrittenEntry(index));
    }
    assertTrue(cluster.areMembersReady());
  }

  @Test
  void leaderWhoseUncommittedLogContradictsItsFollowersStops() {
    repeatTerm(SimulatedController::crash);
    allowOnlyCandidate(3);
    cluster.getController(1).crash();
    third.start();
    cluster.getEvents().runFor(10_000);
    assertTrue(third.getExitReason().contains("the log has forked"), "the process did not exit");
  }

  private void repeatTerm(Consumer<SimulatedController> thirdFault) {
    allowOnlyCandidate(1);
    // Controller 3 joins last, so that both histories begin with the same kinds of entries.
    cluster.getNetwork().partition(List.of(3));
    cluster.getEvents().runFor(5000);
    cluster.getNetwork().heal();
    cluster.getEvents().runFor(2000);
    cluster.disableInvariants();
    thirdFault.accept(third);
    List.of(1, 2).forEach(id -> cluster.getController(id).restoreHost(0));
    cluster.getEvents().runFor(100);
    List.of(1, 2).forEach(id -> cluster.getController(id).start());
    cluster.getEvents().runFor(5000);
    assertEquals(List.of(2L, 2L), List.of(getStatus(1).term(), getStatus(3).term()));
  }

  private void allowOnlyCandidate(int id) {
    cluster
        .getNetwork()
        .setDropFilter((senderId, _, message) -> senderId != id && message.hasVoteRequest());
  }

  private LogAdministration.LogStatus getStatus(int id) {
    return cluster.getController(id).getAdministration().getStatus();
  }
}
