package org.netquorum.consensus.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.netquorum.consensus.simulation.SimulatedCluster.listIds;

import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.netquorum.consensus.ConsensusOptions;
import org.netquorum.consensus.log.Vote;
import org.netquorum.model.Member;

/** What the runtime record lets a restarted process do, and what the status says otherwise. */
class RestartScenarioTest {
  @Test
  void eachProcessOfABareMajorityRestartsWithoutAnOperator() {
    Scenario scenario = new Scenario(7);
    listIds(5, 7).forEach(id -> scenario.getController(id).crash());
    for (int id : listIds(1, 4)) {
      long version = scenario.write(id);
      long incarnation = scenario.getController(id).getLog().getIncarnation();
      long startMillis = scenario.getMillis();
      scenario.restartControllers(List.of(id), SimulatedController::killProcess);
      scenario.waitUntil(scenario.getController(id).getLog()::isReady);
      assertTrue(scenario.getMillis() - startMillis < 1000);
      assertNotEquals(incarnation, scenario.getController(id).getLog().getIncarnation());
      assertEquals(version, scenario.read(id));
    }
  }

  @Test
  void configuredAddressesOverrideTheLogOnlyOnAControllerThatHasMoved() {
    List<Integer> editedIds = new ArrayList<>();
    UnaryOperator<Member> editor =
        member ->
            editedIds.contains(member.id())
                ? new Member(member.id(), member.region(), "edited" + member.id(), 1, 2, 3)
                : member;
    Scenario scenario =
        new Scenario(
            ClusterSettings.create(3)
                .withOptions(options ->
                    ConsensusOptions.create(
                        options.localId(), options.members().stream().map(editor).toList(), null)));
    List<Member> logged = scenario.getController(1).getLog().getMembers();
    listIds(2, 3).forEach(id -> scenario.getController(id).killProcess());

    editedIds.add(2);
    scenario.restartControllers(List.of(1), SimulatedController::killProcess);
    scenario.runFor(500);
    assertEquals(logged, scenario.getController(1).getLog().getMembers());

    editedIds.add(1);
    scenario.restartControllers(List.of(1), SimulatedController::killProcess);
    scenario.runFor(500);
    assertEquals(
        logged.stream().map(editor).toList(), scenario.getController(1).getLog().getMembers());
  }

  @Test
  void restartedProcessIsNotReadyBeforeItHasCaughtUp() {
    // After the longer downtime, the leader also reports the process as stalled.
    assertCatchesUpBeforeItIsReady(500);
    assertCatchesUpBeforeItIsReady(1000);
  }

  private static void assertCatchesUpBeforeItIsReady(long downtimeMillis) {
    Scenario scenario = new Scenario(3);
    scenario.getController(3).killProcess();
    scenario.runTraffic(1, 2, downtimeMillis);
    long version = scenario.write(1);
    scenario.getController(3).start();
    scenario.waitUntil(scenario.getController(3).getLog()::isReady);
    assertTrue(scenario.getController(3).getLog().getAppliedIndex() > version);
  }

  @Test
  void bootWhoseEntryIsCoveredByASnapshotGetsAnother() {
    Scenario scenario = new Scenario(3);
    long lastIndex = scenario.getStatus(1).lastIndex();
    scenario.network.setDropFilter(
        (_, receiverId, message) -> receiverId == 3 && Scenario.carriesEntries(message));
    scenario.restartControllers(List.of(3), SimulatedController::crash);
    scenario.waitUntil(() -> scenario.getStatus(1).lastIndex() > lastIndex);
    scenario.runTraffic(1, 2, 3000);
    assertTrue(scenario.getStatus(3).snapshotIndex() > lastIndex);
    scenario.assertRecovers();
  }

  /** No acknowledgement of a peer makes this leader count its own again once it is confirmed. */
  @Test
  void onlyMemberAnswersReadsAfterAReboot() {
    Scenario scenario = new Scenario(1);
    for (int rebootCount = 0; rebootCount < 20; rebootCount++) {
      long version = scenario.write(1);
      scenario.restartControllers(List.of(1), SimulatedController::crash);
      scenario.waitUntil(scenario.getController(1).getLog()::isReady);
      assertEquals(version, scenario.read(1));
    }
  }

  @Test
  void restartedProcessInheritsNoLease() {
    Scenario scenario = new Scenario(3);
    scenario.resize(3, 1);
    scenario.network.partition(List.of(3));
    scenario.read(3);
    scenario.restartControllers(List.of(3), SimulatedController::killProcess);
    scenario.waitUntil(() -> scenario.getStatus(3).confirmed());
    scenario.assertReadRefused(3);
  }

  @Test
  void diskWithoutARecordedEntryStaysUnconfirmedAcrossRestarts() {
    Scenario scenario = new Scenario(3);
    scenario.getController(2).takeBackup();
    scenario.network.partition(List.of(3));
    scenario.write(1);
    scenario.network.partition(List.of(1));
    scenario.restartControllers(List.of(2), host -> host.restoreDataDirectory(1));
    scenario.assertNoLeader(List.of(2, 3));
    scenario.restartControllers(List.of(2), SimulatedController::killProcess);
    scenario.assertNoLeader(List.of(2, 3));
    scenario.assertReadRefused(3);
    assertReason(
        scenario,
        List.of(2, 3),
        "after a restart the election waits for c1; c2 lost data.*can lose acknowledged writes");
    scenario.assertRecovers();
  }

  @Test
  void recordOfAnUnconfirmedBootDoesNotCount() {
    Scenario scenario = new Scenario(3);
    scenario.network.partition(List.of(2));
    scenario.restartControllers(List.of(2), SimulatedController::restoreBackup);
    scenario.runFor(100);
    scenario.restartControllers(List.of(2), SimulatedController::killProcess);
    scenario.runFor(100);
    assertFalse(scenario.getStatus(2).confirmed());
  }

  @Test
  void diskWithoutTheRecordedVoteIsUnconfirmed() {
    Scenario scenario = new Scenario(3);
    scenario.network.partition(List.of(1));
    scenario.restartControllers(
        List.of(1), host -> host.editDisk(disk -> disk.vote = new Vote(disk.vote.term(), 0, 0)));
    scenario.runFor(100);
    assertFalse(scenario.getStatus(1).confirmed());
  }

  @Test
  void killAtAnyMomentOfReplacingADivergentLogIsNoRollback() {
    for (int delayMillis = 0; delayMillis < 400; delayMillis += 2) {
      Scenario scenario = new Scenario(ClusterSettings.create(3), delayMillis);
      scenario.network.partition(List.of(1));
      scenario.runTraffic(1, 1, 50);
      scenario.write(scenario.awaitLeader(List.of(2, 3)));
      scenario.getController(1).degradeDisk(40, 0);
      scenario.network.heal();
      scenario.runFor(delayMillis);
      scenario.network.partition(List.of(1));
      scenario.restartControllers(List.of(1), SimulatedController::killProcess);
      scenario.runFor(100);
      assertTrue(scenario.getStatus(1).confirmed(), "killed after " + delayMillis + " ms");
    }
  }

  @Test
  void killWhileASnapshotReplacesEntriesOfALaterTermIsNoRollback() {
    var limits = new ConsensusOptions.Limits(5000, 1500, 6000, 16);
    Scenario scenario =
        new Scenario(ClusterSettings.create(5).withOptions(options -> options.withLimits(limits)));
    long lastIndex = scenario.getStatus(1).lastIndex();
    scenario.network.setDropFilter((senderId, _, message) ->
        Scenario.carriesEntries(message) || (message.hasVoteRequest() && senderId != 2));
    for (int count = 0; count < 300; count++) {
      var _ = scenario.startWrite(1);
      scenario.runFor(1);
    }

    // c2 wins the next term, and only its own disk gets the first entry of that term.
    scenario.network.partition(List.of(1));
    scenario.awaitLeader(List.of(2));
    scenario.waitUntil(() -> !scenario.getController(1).isLeader());
    scenario.network.partition(List.of(2));
    scenario.getController(5).killProcess();
    scenario.network.setDropFilter(
        (senderId, _, message) -> message.hasVoteRequest() && senderId != 1);
    scenario.write(scenario.awaitLeader(List.of(1)));

    // c5 takes a snapshot within the first term as it catches up. After a restart it has no earlier
    // entry, so it sends that snapshot to c2.
    scenario.network.setDropFilter(null);
    scenario.getController(5).start();
    scenario.waitUntil(scenario.getController(5).getLog()::isReady);
    scenario.runFor(300);
    scenario.restartControllers(List.of(5), SimulatedController::killProcess);
    scenario.waitUntil(scenario.getController(5).getLog()::isReady);
    scenario.await(scenario.getAdministration(1).transferLeadership(5));
    scenario.network.heal();
    scenario.waitUntil(() -> scenario.getController(2).getDurableSnapshotIndex() > lastIndex);

    scenario.network.partition(List.of(2));
    scenario.restartControllers(List.of(2), SimulatedController::killProcess);
    scenario.runFor(100);
    assertTrue(scenario.getStatus(2).confirmed(), "the restart counted as a rollback");
    scenario.assertRecovers();
  }

  @Test
  void everySurvivorNamesTheRemedyAfterOneOfABareMajorityReboots() {
    Scenario scenario = new Scenario(7);
    listIds(5, 7).forEach(id -> scenario.getController(id).crash());
    scenario.restartControllers(List.of(4), SimulatedController::crash);
    scenario.runFor(5000);
    assertReason(
        scenario,
        listIds(1, 4),
        "after a restart the election waits for c5, c6, c7; a rollback of c4 cannot .*accept-disks.*");
    scenario.await(scenario.getAdministration(2).acceptDisks());
    assertEquals("", scenario.getStatus(2).noLeaderReason());
    scenario.assertRecovers();
  }

  @Test
  void everyControllerNamesAMajorityOfLostDisks() {
    Scenario scenario = new Scenario(3);
    scenario.restartControllers(List.of(2, 3), SimulatedController::wipeDisk);
    scenario.runFor(5000);
    assertReason(
        scenario, listIds(1, 3), "too many disks have lost data .c2, c3.; restore a backup.*");
  }

  @Test
  void minorityNamesTheControllersThatItNeeds() {
    Scenario scenario = new Scenario(5);
    scenario.network.partition(List.of(1, 2));
    scenario.runFor(2000);
    assertReason(scenario, List.of(1, 2), "no majority .* reconnect c3, c4, c5");
  }

  private static void assertReason(Scenario scenario, List<Integer> ids, String expectedPattern) {
    for (int id : ids) {
      String reason = scenario.getStatus(id).noLeaderReason();
      assertTrue(reason.matches(expectedPattern), "c" + id + ": " + reason);
    }
  }
}
