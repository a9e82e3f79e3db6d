package org.netquorum.consensus.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.netquorum.api.Reason;
import org.netquorum.model.VersionRange;

/** Changes of the cluster version. No handshake and no check of a data directory intervenes. */
class UpgradeScenarioTest {
  private static final VersionRange OLD_RELEASE = new VersionRange(4, 4);
  private static final VersionRange NEW_RELEASE = new VersionRange(4, 5);

  private final Map<Integer, VersionRange> releasesById = new HashMap<>();
  private final Scenario scenario =
      new Scenario(
          ClusterSettings.create(3)
              .withSpares(1)
              .withOptions(options ->
                  options
                      .withLimits(ClusterSettings.SMALL_LIMITS)
                      .withSupportedVersions(
                          releasesById.getOrDefault(options.localId(), OLD_RELEASE))));

  @Test
  void finalizationNamesEachMemberThatIsOldOrSilent() {
    installRelease(NEW_RELEASE, 1);
    scenario.getController(3).killProcess();
    scenario.runFor(300);
    assertEquals(
        "version 5 needs the support of every member, but c2 supports only version 4, c3 does not answer; upgrade, start or remove those",
        scenario.awaitFailure(
            scenario.getAdministration(2).finalizeUpgrade(0), Reason.INVALID_ARGUMENT));
    assertVersion(4, 1, 2);
  }

  @Test
  void memberThatWasRolledBackPreventsTheFinalization() {
    installRelease(NEW_RELEASE, 1, 2, 3);
    installRelease(OLD_RELEASE, 3);
    scenario.awaitFailure(
        scenario.getAdministration(1).finalizeUpgrade(5), Reason.INVALID_ARGUMENT);
    assertVersion(4, 1, 2, 3);
  }

  @Test
  void repeatedFinalizationSucceedsAndTheVersionNeverDecreases() {
    finalizeUpgrade();
    scenario.getController(3).killProcess();
    scenario.runFor(300);
    scenario.await(scenario.getAdministration(2).finalizeUpgrade(0));
    scenario.awaitFailure(
        scenario.getAdministration(2).finalizeUpgrade(4), Reason.INVALID_ARGUMENT);
    assertVersion(5, 1, 2);
  }

  @Test
  void versionSurvivesSnapshotsRebootsWipedDisksAndMembershipChanges() {
    finalizeUpgrade();
    long finalizedIndex = scenario.getStatus(1).lastIndex();
    scenario.runTraffic(1, 2, 3000);
    assertTrue(scenario.getStatus(1).snapshotIndex() > finalizedIndex);
    scenario.restartControllers(List.of(1, 2, 3), SimulatedController::crash);
    scenario.assertRecovers();
    scenario.restartControllers(List.of(3), SimulatedController::wipeDisk);
    scenario.assertRecovers();
    installRelease(new VersionRange(5, 6), 4);
    scenario.changeMembers(1, List.of(1, 2, 3, 4));
    assertVersion(5, 1, 2, 3, 4);
  }

  @Test
  void oldMemberWithAWipedDiskExitsBeforeItStoresAnything() {
    finalizeUpgrade();
    scenario.cluster.allowOneExit(3);
    releasesById.put(3, OLD_RELEASE);
    scenario.restartControllers(List.of(3), SimulatedController::wipeDisk);
    assertEquals(
        OLD_RELEASE.describeExclusion("c3", 5), scenario.awaitExit(scenario.getController(3)));
    assertEquals(0, scenario.getStatus(3).lastIndex());
    assertEquals(4, scenario.getController(3).getStoredVersion());
    installRelease(NEW_RELEASE, 3);
    assertVersion(5, 1, 2, 3);
  }

  @Test
  void wipedMemberWhoseReleaseHasDroppedTheClusterVersionExits() {
    installRelease(NEW_RELEASE, 1, 2);
    scenario.cluster.allowOneExit(3);
    var laterRelease = new VersionRange(5, 6);
    releasesById.put(3, laterRelease);
    scenario.restartControllers(List.of(3), SimulatedController::wipeDisk);
    assertEquals(
        laterRelease.describeExclusion("c3", 4), scenario.awaitExit(scenario.getController(3)));
    assertEquals(0, scenario.getStatus(3).lastIndex());
  }

  @Test
  void oldControllerCannotJoin() {
    finalizeUpgrade();
    scenario.cluster.allowOneExit(4);
    scenario.awaitFailure(
        scenario
            .getAdministration(1)
            .changeMembers(scenario.cluster.getSettings().createMembers(List.of(1, 2, 3, 4))),
        Reason.NO_QUORUM);
    assertEquals(OLD_RELEASE.describeExclusion("c4", 5), scenario.getController(4).getExitReason());
    assertEquals(List.of(1, 2, 3), scenario.getController(1).getLog().getVoterIds());
  }

  @Test
  void truncatedFinalizationLeavesTheRollbackPossible() {
    installRelease(NEW_RELEASE, 1, 2, 3);
    scenario.network.setDropFilter((_, _, message) -> Scenario.carriesEntries(message));
    var finalization = scenario.getAdministration(1).finalizeUpgrade(5);
    scenario.runFor(50);
    assertEquals(5, scenario.getController(1).getStoredVersion());
    assertFalse(finalization.isDone());
    scenario.network.partition(List.of(1));
    scenario.network.setDropFilter(null);
    scenario.write(scenario.awaitLeader(List.of(2, 3)));
    scenario.assertRecovers();
    assertVersion(4, 1, 2, 3);
  }

  /** Restarts one controller after another, and then makes controller 1 the leader. */
  private void installRelease(VersionRange release, int... ids) {
    for (int id : ids) {
      releasesById.put(id, release);
      scenario.restartControllers(List.of(id), SimulatedController::killProcess);
      scenario.assertRecovers();
    }
    scenario.await(scenario.getAdministration(1).transferLeadership(1));
    scenario.write(1);
    scenario.runFor(300);
  }

  private void finalizeUpgrade() {
    installRelease(NEW_RELEASE, 1, 2, 3);
    assertVersion(4, 1, 2, 3);
    scenario.await(scenario.getAdministration(2).finalizeUpgrade(0));
    assertVersion(5, 1, 2, 3);
  }

  private void assertVersion(int expectedVersion, int... ids) {
    scenario.write(1);
    scenario.runFor(300);
    for (int id : ids) {
      SimulatedController controller = scenario.getController(id);
      assertEquals(expectedVersion, controller.getLog().getClusterVersion(), "log of c" + id);
      assertEquals(expectedVersion, controller.getStoredVersion(), "storage of c" + id);
    }
  }
}
