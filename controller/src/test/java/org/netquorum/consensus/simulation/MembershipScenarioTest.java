package org.netquorum.consensus.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.netquorum.api.Reason;
import org.netquorum.consensus.core.ConsensusInspector;
import org.netquorum.consensus.core.ConsensusModule;
import org.netquorum.model.QuorumSize;
import org.netquorum.model.StateClass;

class MembershipScenarioTest {
  private final ClusterSettings settings = ClusterSettings.create(3).withSpares(4);
  private final Scenario scenario = new Scenario(settings);

  @Test
  void emptyControllersReplaceAllMembersIncludingTheLeader() {
    scenario.resize(3, 1);
    scenario.runTraffic(1, 2, 1000);
    long version = scenario.write(1);
    scenario.await(changeMembers(List.of(4, 5, 6, 7)));
    SimulatedCluster.listIds(1, 3).forEach(id -> scenario.getController(id).wipeDisk());

    scenario.awaitLeader(List.of(4, 5, 6, 7));
    scenario.runFor(300);
    assertEquals(version, scenario.read(7));
    assertEquals(
        settings.createMembers(List.of(4, 5, 6, 7)),
        scenario.getController(5).getLog().getMembers());
    assertEquals(
        new QuorumSize(3, 2),
        scenario.getAdministration(5).getQuorum(StateClass.RESERVATION).size());
  }

  @Test
  void writeQuorumIsLoweredWhileAChangeAwaitsAJoiningController() {
    scenario.resize(3, 1);
    scenario.getController(4).crash();
    var change = changeMembers(List.of(1, 2, 3, 4));
    scenario.runFor(100);
    scenario.getController(3).crash();
    var write = scenario.startWrite(2);
    scenario.await(scenario.startResize(2, 2, 2));
    scenario.await(write);
    assertFalse(change.isDone());

    scenario.getController(4).start();
    scenario.await(change);
    assertEquals(scenario.write(1), scenario.read(4));
  }

  @Test
  void changeIsAbandonedIfAJoiningControllerNeverCatchesUp() {
    scenario.getController(4).crash();
    var change = changeMembers(List.of(1, 2, 3, 4));
    scenario.runFor(100);
    scenario.awaitFailure(
        scenario
            .getAdministration(2)
            .pinQuorum(StateClass.RESERVATION, new QuorumSize(3, 1), "test"),
        Reason.OVERLOADED);
    scenario.write(3);
    assertEquals(
        "members are unchanged: [c4] did not catch up in time",
        scenario.awaitFailure(change, Reason.NO_QUORUM));
    scenario.runFor(300);
    assertEquals(3, scenario.getController(2).getLog().getMembers().size());
  }

  /**
   * The election needs all members. c1 refuses the shorter logs of c2 and c3, and its uncommitted
   * joint configuration needs the vote of c4, which holds a later term.
   */
  @Test
  void joiningControllerWithTheNewestLogEndsAnElection() {
    ConsensusModule firstLeader = (ConsensusModule) scenario.getController(1).getLog();
    scenario.network.setDropFilter((senderId, receiverId, message) ->
        ConsensusInspector.getVoterIds(firstLeader).contains(4)
            && (senderId == 1
                || receiverId == 1
                || (receiverId != 4 && Scenario.carriesEntries(message))));
    var _ = changeMembers(List.of(1, 4));
    int secondLeaderId = scenario.awaitLeader(List.of(2, 3));
    scenario.runFor(300);
    assertEquals(scenario.getStatus(secondLeaderId).lastIndex(), scenario.getStatus(4).lastIndex());
    scenario.getController(secondLeaderId).wipeDisk();
    scenario.getController(secondLeaderId == 2 ? 3 : 2).crash();

    scenario.assertRecovers();
  }

  @Test
  void removedControllersThatMissedTheChangeAnswerNoRead() {
    scenario.network.partition(List.of(3));
    scenario.await(changeMembers(List.of(1, 4, 5)));
    scenario.network.partition(List.of(2, 3));
    scenario.write(1);
    scenario.assertReadRefused(3);
    assertFalse(scenario.getController(2).isLeader() || scenario.getController(3).isLeader());
  }

  @Test
  void controllerThatMissedItsRemovalLearnsOfItFromItsPeers() {
    scenario.getController(3).killProcess();
    scenario.changeMembers(1, List.of(1, 2, 4));
    scenario.getController(3).start();
    scenario.waitUntil(() -> scenario.getStatus(3).noLeaderReason().contains("not a member"));
  }

  /** Its runtime record confirms the restarted process at once, however old its log is. */
  @Test
  void removedControllerVotesAgainOnlyOnceItHasCaughtUp() {
    scenario.changeMembers(1, List.of(1));
    scenario.getController(2).killProcess();
    scenario.write(1);
    scenario.network.setDropFilter((_, _, message) -> Scenario.carriesEntries(message));
    scenario.getController(2).start();
    var change =
        scenario
            .getAdministration(1)
            .changeMembers(scenario.cluster.getSettings().createMembers(List.of(1, 2)));
    scenario.runFor(3000);
    assertEquals(List.of(1), scenario.getController(1).getLog().getVoterIds());
    long version = scenario.write(1);

    scenario.network.setDropFilter(null);
    scenario.await(change);
    scenario.waitUntil(scenario.getController(2).getLog()::isReady);
    assertEquals(version, scenario.read(2));
  }

  @Test
  void laggingReaderDoesNotApplyANewLeaseToItsOldMembers() {
    scenario.resize(3, 1);
    scenario.network.setDropFilter(
        (_, receiverId, message) -> receiverId == 3 && Scenario.carriesEntries(message));
    scenario.await(changeMembers(List.of(1, 2, 3, 4, 5)));
    scenario.resize(4, 2);
    scenario.write(1);
    scenario.assertReadRefused(3);
  }

  @Test
  void changeDerivedFromOutdatedMembersIsRefused() {
    int leaderId = scenario.awaitLeader(List.of(1, 2, 3));
    int laggingId = leaderId % 3 + 1;
    scenario.network.setDropFilter(
        (_, receiverId, message) -> receiverId == laggingId && Scenario.carriesEntries(message));
    scenario.await(
        scenario
            .getAdministration(leaderId)
            .changeMembers(settings.createMembers(List.of(1, 2, 3, 4))));
    scenario.awaitFailure(
        scenario
            .getAdministration(laggingId)
            .changeMembers(settings.createMembers(List.of(1, 2, 3, 5))),
        Reason.OVERLOADED);
    assertEquals(
        settings.createMembers(List.of(1, 2, 3, 4)),
        scenario.getController(leaderId).getLog().getMembers());
  }

  @Test
  void emptyOrRepeatedMembersAreRefused() {
    assertEquals(
        "members must not be empty",
        scenario.awaitFailure(changeMembers(List.of()), Reason.INVALID_ARGUMENT));
    assertEquals(
        "member id 2 occurs twice",
        scenario.awaitFailure(changeMembers(List.of(1, 2, 2)), Reason.INVALID_ARGUMENT));
  }

  private CompletableFuture<Void> changeMembers(List<Integer> ids) {
    return scenario.getAdministration(2).changeMembers(settings.createMembers(ids));
  }
}
