package org.netquorum.consensus.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.netquorum.consensus.simulation.SimulatedCluster.listIds;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.netquorum.api.Reason;
import org.netquorum.consensus.ConsensusOptions;
import org.netquorum.consensus.configuration.MembershipLowerBound;
import org.netquorum.consensus.log.LogPositions;
import org.netquorum.consensus.wire.AdminRequest;
import org.netquorum.consensus.wire.Announcement;
import org.netquorum.consensus.wire.Command;
import org.netquorum.consensus.wire.CommittedMembership;
import org.netquorum.consensus.wire.MemberRecord;
import org.netquorum.consensus.wire.Origin;
import org.netquorum.consensus.wire.PeerMessage;
import org.netquorum.consensus.wire.Proposals;
import org.netquorum.consensus.wire.ReadRequest;
import org.netquorum.consensus.wire.ReplicaStatus;

/** Controllers that keep running, or return, after their removal. */
class RemovedMemberScenarioTest {
  private static final List<Integer> FOUNDER_IDS = listIds(1, 3);

  /** The revocation list that a controller reads at its next start. */
  private final Set<Integer> revokedIds = new HashSet<>();

  @Test
  void removedControllerIsObeyedInNothingAndGetsOnlyTheMembership() {
    Scenario scenario = new Scenario(4);
    scenario.changeMembers(1, FOUNDER_IDS);
    var status = scenario.getStatus(1);
    List<PeerMessage> received = new ArrayList<>();
    scenario.network.setDropFilter(
        (_, receiverId, message) -> receiverId == 4 && received.add(message));
    var laterPosition = LogPositions.createPosition(status.term() + 1, 1000);
    for (PeerMessage.Builder message :
        List.of(
            PeerMessage.newBuilder().setReadRequest(ReadRequest.newBuilder().addKeys(Scenario.KEY)),
            PeerMessage.newBuilder()
                .setTerm(status.term())
                .setProposals(Proposals.newBuilder().addCommands(Command.getDefaultInstance())),
            PeerMessage.newBuilder()
                .setTerm(status.term())
                .setAdminRequest(AdminRequest.newBuilder().setTransferTargetId(2)),
            PeerMessage.newBuilder().setTerm(status.term() + 1),
            PeerMessage.newBuilder()
                .setAnnouncement(Announcement.newBuilder().setReplacement(laterPosition)),
            createForgedMembership(scenario))) {
      deliverMessage(scenario, 4, message);
      scenario.runFor(200);
    }
    assertEquals(status, scenario.getStatus(1));
    assertTrue(scenario.getController(1).isLeader());
    assertFalse(received.isEmpty());
    for (PeerMessage message : received) {
      assertTrue(message.getAnnouncement().hasMembership());
      assertEquals("", message.getAnnouncement().getMembership().getLogSecret());
      assertEquals("", message.getAnnouncement().getMembership().getMemberSecret().getValue());
      assertEquals(
          1, message.getAnnouncement().toBuilder().clearSecretProof().getAllFields().size());
      assertFalse(message.getOrigin().hasCommitted());
    }
  }

  /** c4 has a certificate, but was never added. It replays the proof that c1 sends to it. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void controllerThatNeverHeldTheLogCannotForgeAMembership(boolean isIsolated) {
    Scenario scenario = new Scenario(ClusterSettings.create(3).withSpares(1));
    PeerMessage.Builder forged = createForgedMembership(scenario);
    scenario.network.setDropFilter((senderId, receiverId, message) -> {
      if (senderId == 1 && receiverId == 4) {
        assertEquals("", message.getAnnouncement().getMembership().getLogSecret());
        forged.getAnnouncementBuilder().setSecretProof(message.getAnnouncement().getSecretProof());
      }
      return false;
    });
    if (isIsolated) {
      List.of(2, 3).forEach(id -> scenario.getController(id).killProcess());
    }
    scenario.restartControllers(List.of(1), SimulatedController::crash);

    assertMembershipIgnored(scenario, forged);
    scenario.assertRecovers();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 4})
  void removedControllerCannotForgeAMembershipForAnIsolatedMember(int leaderId) {
    Scenario scenario = new Scenario(4);
    scenario.changeMembers(1, FOUNDER_IDS);
    scenario.changeMembers(1, listIds(1, 4)); // c4 learns the secret of its first removal.
    scenario.await(scenario.getAdministration(1).transferLeadership(leaderId));
    scenario.write(1);
    StringBuilder receivedBytes = new StringBuilder();
    scenario.network.setDropFilter((_, receiverId, message) -> {
      if (receiverId == 4) {
        receivedBytes.append(message.toByteString().toString(StandardCharsets.ISO_8859_1));
      }
      return false;
    });
    scenario.changeMembers(1, FOUNDER_IDS);
    scenario.runFor(3000);
    String secret =
        scenario.getController(1).getRecords().getMembership().getMemberSecret().getValue();
    assertEquals(-1, receivedBytes.indexOf(secret), "c4 received the newest secret");
    List.of(2, 3, 4).forEach(id -> scenario.getController(id).killProcess());

    assertMembershipIgnored(scenario, createForgedMembership(scenario));
    scenario.restartControllers(List.of(1), SimulatedController::wipeDisk);
    assertMembershipIgnored(scenario, createForgedMembership(scenario));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void departedControllerCannotForgeAMembershipAfterTheRecordWasDeleted(boolean wasMember) {
    Scenario scenario = new Scenario(ClusterSettings.create(wasMember ? 4 : 3).withSpares(2));
    if (wasMember) {
      scenario.changeMembers(1, FOUNDER_IDS);
      scenario.runFor(300);
    } else {
      failAddition(scenario);
    }
    PeerMessage.Builder forged = createForgedMembership(scenario);
    scenario.cluster.getControllers().forEach(SimulatedController::crash);
    scenario
        .getController(1)
        .getRecords()
        .restoreMembership(CommittedMembership.getDefaultInstance());
    scenario.getController(1).start();
    scenario.runFor(300);

    assertMembershipIgnored(scenario, forged);
    scenario.assertRecovers();
  }

  @Test
  void controllerWhoseAdditionFailedCannotForgeAMembership() {
    Scenario scenario = new Scenario(ClusterSettings.create(3).withSpares(2));
    failAddition(scenario);
    scenario.getController(4).killProcess();

    assertMembershipIgnored(scenario, createForgedMembership(scenario));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void controllerWhoseAdditionWasTruncatedCannotForgeAMembership(boolean wasMember) {
    Scenario scenario = new Scenario(ClusterSettings.create(3).withSpares(1));
    if (wasMember) {
      scenario.changeMembers(1, listIds(1, 4));
      scenario.changeMembers(1, FOUNDER_IDS);
    }
    scenario.await(scenario.getAdministration(1).transferLeadership(2));
    scenario.write(2);
    scenario.runFor(3000);
    scenario.network.partition(List.of(2, 4));
    var _ =
        scenario
            .getAdministration(2)
            .changeMembers(scenario.cluster.getSettings().createMembers(listIds(1, 4)));
    scenario.runFor(3000);
    scenario.getController(4).killProcess();
    scenario.network.heal();
    scenario.runFor(3000);
    List.of(2, 3).forEach(id -> scenario.getController(id).killProcess());

    assertMembershipIgnored(scenario, createForgedMembership(scenario));
  }

  /** c3 knows only the failed addition of c4, and two later secrets exist. */
  @Test
  void laggingControllerFollowsAMemberWhoseFirstAdditionFailed() {
    Scenario scenario = new Scenario(ClusterSettings.create(3).withSpares(2));
    failAddition(scenario);
    scenario.getController(3).killProcess();
    scenario.changeMembers(1, listIds(1, 4));
    failAddition(scenario);
    scenario.changeMembers(1, List.of(1, 3, 4));
    long version = scenario.write(1);
    List.of(1, 2).forEach(id -> scenario.getController(id).crash());
    scenario.getController(3).start();
    scenario.waitUntil(scenario.getController(3).getLog()::isReady);
    assertEquals(version, scenario.read(3));
  }

  @Test
  void outsiderCannotForgeAMembershipInAnUpgradedCluster() {
    Scenario scenario = new Scenario(ClusterSettings.create(3).withSpares(1).withoutLogSecret());

    assertMembershipIgnored(scenario, createForgedMembership(scenario));
    scenario.changeMembers(1, listIds(1, 4));
    scenario.assertRecovers();
  }

  /**
   * c4 is in the configuration file of c1, as a founder or as a controller that was never added.
   */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void revokedControllerCannotForgeAMembershipForAnEmptyHost(boolean wasMember) {
    Scenario scenario =
        new Scenario(createRevokingSettings(wasMember ? 4 : 3).withSpares(wasMember ? 0 : 1));
    if (wasMember) {
      scenario.changeMembers(1, FOUNDER_IDS);
    }
    PeerMessage.Builder forged = createForgedMembership(scenario);
    revokedIds.add(4);
    replaceIsolatedHost(scenario);

    assertMembershipIgnored(scenario, forged);
    deliverMessage(scenario, 4, PeerMessage.newBuilder().setTerm(1000));
    scenario.runFor(200);
    assertTrue(scenario.getStatus(1).term() < 1000);
    List.of(2, 3).forEach(id -> scenario.getController(id).start());
    scenario.waitUntil(scenario.getController(1).getLog()::isReady);
    scenario.write(1);
  }

  @Test
  void controllerThatIsRevokedWhileTheMembersRunIsNotAddedAgain() {
    Scenario scenario =
        new Scenario(
            ClusterSettings.create(4).withOptions(options -> options.withRevokedIds(revokedIds)));
    scenario.changeMembers(1, FOUNDER_IDS);
    revokedIds.add(4);

    var addition =
        scenario
            .getAdministration(2)
            .changeMembers(scenario.cluster.getSettings().createMembers(listIds(1, 4)));
    assertEquals(
        "c4 is revoked, and cannot be a member again",
        scenario.awaitFailure(addition, Reason.INVALID_ARGUMENT));
  }

  /** The log and the membership record of c1 still name c4 as a member. */
  @Test
  void revokedControllerCannotForgeAMembershipForAMemberThatMissedTheRemoval() {
    Scenario scenario = new Scenario(createRevokingSettings(5));
    scenario.getController(1).killProcess();
    int leaderId = scenario.awaitLeader(listIds(2, 5));
    scenario.changeMembers(leaderId, List.of(1, 2, 3, 5));
    long version = scenario.write(scenario.awaitLeader(List.of(2, 3, 5)));
    PeerMessage.Builder forged = createForgedMembership(scenario);
    listIds(2, 5).forEach(id -> scenario.getController(id).killProcess());
    revokedIds.add(4);
    scenario.getController(1).start();
    scenario.runFor(300);

    assertMembershipIgnored(scenario, forged);
    List.of(2, 3, 5).forEach(id -> scenario.getController(id).start());
    scenario.waitUntil(scenario.getController(1).getLog()::isReady);
    assertEquals(version, scenario.read(1));
  }

  /**
   * Shows why the assumptions need the revocation: c1 gets the same announcement if c4 has replaced
   * the founders, and must then follow it.
   */
  @Test
  void emptyHostBelievesAnyControllerThatIsNotRevoked() {
    Scenario scenario = new Scenario(ClusterSettings.create(3).withSpares(1));
    PeerMessage.Builder forged = createForgedMembership(scenario);
    replaceIsolatedHost(scenario);

    deliverMessage(scenario, 4, forged);
    scenario.runFor(300);
    assertEquals(
        forged.getAnnouncement().getMembership(),
        scenario.getController(1).getRecords().getMembership());
  }

  @Test
  void emptyHostJoinsAlthoughAllControllersOfItsConfigurationAreRevoked() {
    Scenario scenario =
        new Scenario(
            ClusterSettings.create(3)
                .withSpares(2)
                .withOptions(options ->
                    options.localId() > 3
                        ? options
                        : ConsensusOptions.create(
                                options.localId(), options.members().subList(0, 3), null)
                            .withRevokedIds(Set.copyOf(revokedIds))));
    scenario.changeMembers(1, List.of(1, 4, 5));
    long version = scenario.write(1);
    revokedIds.addAll(List.of(2, 3));
    scenario.getController(1).restoreHost(0);
    scenario.restartControllers(List.of(1), SimulatedController::wipeDisk);

    scenario.waitUntil(scenario.getController(1).getLog()::isReady);
    assertEquals(version, scenario.read(1));
  }

  @Test
  void removedControllerCannotAcceptDisksAfterAReboot() {
    Scenario scenario = new Scenario(4);
    scenario.changeMembers(1, FOUNDER_IDS);
    scenario.getController(3).crash();
    scenario.restartControllers(List.of(1, 2), SimulatedController::crash);
    scenario.runFor(3000);
    var _ = scenario.getAdministration(4).acceptDisks();
    scenario.assertNoLeader(FOUNDER_IDS);
  }

  @Test
  void invalidMembershipOfAMemberClosesItsConnection() {
    Scenario scenario = new Scenario(3);
    for (PeerMessage.Builder message :
        List.of(
            createAnnouncement(100, 0),
            createAnnouncement(Long.MAX_VALUE, 1000),
            PeerMessage.newBuilder().setTerm(Long.MAX_VALUE))) {
      assertThrows(UncheckedIOException.class, () -> deliverMessage(scenario, 2, message));
    }
    scenario.write(1);
  }

  /** c4 knows only that c3 was removed, and c3 is the only other member that still runs. */
  @Test
  void laggingControllerFollowsAMemberThatWasAddedAgain() {
    Scenario scenario = new Scenario(4);
    scenario.changeMembers(1, List.of(1, 2, 4));
    scenario.getController(4).killProcess();
    scenario.changeMembers(1, List.of(1, 3, 4));
    long version = scenario.write(1);
    List.of(1, 2).forEach(id -> scenario.getController(id).crash());
    scenario.getController(4).start();
    scenario.waitUntil(scenario.getController(4).getLog()::isReady);
    assertEquals(version, scenario.read(4));
  }

  @Test
  void restoredHostsLearnOfTheirRemovalBeforeTheyElect() {
    Scenario scenario = replaceFounders();
    scenario.restartControllers(FOUNDER_IDS, host -> host.restoreHost(1));
    scenario.assertNoLeader(FOUNDER_IDS);
    assertTrue(scenario.getStatus(1).noLeaderReason().contains("not a member"));
    scenario.write(4);
  }

  @Test
  void restoredHostsBelieveAMemberThatWasAddedAgain() {
    Scenario scenario = new Scenario(4);
    scenario.changeMembers(1, FOUNDER_IDS);
    scenario.runFor(1000);
    scenario.cluster.getControllers().forEach(SimulatedController::takeBackup);
    scenario.changeMembers(1, List.of(4));
    scenario.write(scenario.awaitLeader(List.of(4)));
    scenario.restartControllers(FOUNDER_IDS, host -> host.restoreHost(1));
    scenario.assertNoLeader(FOUNDER_IDS);
    assertTrue(scenario.getStatus(1).noLeaderReason().contains("not a member"));
    scenario.write(4);
  }

  @Test
  void restoredHostsThatForkedBehindAPartitionAreReportedAndStop() {
    Scenario scenario = replaceFounders();
    long version = scenario.write(4);
    scenario.cluster.disableInvariants();
    scenario.network.partition(FOUNDER_IDS);
    scenario.runFor(100);
    scenario.restartControllers(FOUNDER_IDS, host -> host.restoreHost(1));
    scenario.waitUntil(scenario.getController(1).getLog()::isReady);
    scenario.runFor(3000);
    scenario.network.heal();
    for (int id : FOUNDER_IDS) {
      assertTrue(scenario.awaitExit(scenario.getController(id)).contains("the log has forked"));
    }
    scenario.runFor(5000);
    assertEquals(FOUNDER_IDS, scenario.getStatus(5).forkedIds());
    assertEquals(version, scenario.read(5));
    scenario.runFor(60_000);
    assertEquals(List.of(), scenario.getStatus(5).forkedIds());
  }

  /** The survivors cannot prove the secret that the fork appends after its own removal. */
  @Test
  void forkThatRemovedAMemberIsReportedOnBothSides() {
    Scenario scenario = replaceFounders();
    long version = scenario.write(4);
    scenario.cluster.disableInvariants();
    scenario.network.partition(FOUNDER_IDS);
    scenario.runFor(100);
    scenario.restartControllers(FOUNDER_IDS, host -> host.restoreHost(1));
    scenario.waitUntil(scenario.getController(1).getLog()::isReady);
    scenario.changeMembers(1, List.of(1, 2));
    scenario.runFor(3000);
    scenario.network.heal();
    scenario.runFor(5000);

    assertEquals(listIds(4, 6), scenario.getStatus(1).forkedIds());
    assertTrue(scenario.getStatus(5).forkedIds().containsAll(List.of(1, 2)));
    assertEquals(version, scenario.read(5));
  }

  private ClusterSettings createRevokingSettings(int memberCount) {
    return ClusterSettings.create(memberCount)
        .withOptions(options -> options.withRevokedIds(Set.copyOf(revokedIds)));
  }

  /** Starts c1 without a log and a membership record, while no other controller runs. */
  private static void replaceIsolatedHost(Scenario scenario) {
    List.of(2, 3, 4).forEach(id -> scenario.getController(id).killProcess());
    scenario.getController(1).restoreHost(0);
    scenario.restartControllers(List.of(1), SimulatedController::wipeDisk);
    scenario.runFor(300);
  }

  /** c4 gets the log, but the addition of c5 times out. */
  private static void failAddition(Scenario scenario) {
    scenario.getController(5).killProcess();
    scenario.awaitFailure(
        scenario
            .getAdministration(1)
            .changeMembers(scenario.cluster.getSettings().createMembers(listIds(1, 5))),
        Reason.NO_QUORUM);
    scenario.runFor(300);
    assertTrue(new MembershipLowerBound(scenario.getController(4).getRecords()).hasSecret());
  }

  /** The configuration files of the founders name only the founders. */
  private static Scenario replaceFounders() {
    Scenario scenario =
        new Scenario(
            ClusterSettings.create(3)
                .withSpares(3)
                .withOptions(options ->
                    options.localId() > 3
                        ? options
                        : ConsensusOptions.create(
                            options.localId(), options.members().subList(0, 3), null)));
    scenario.cluster.getControllers().forEach(SimulatedController::takeBackup);
    scenario.changeMembers(1, listIds(4, 6));
    scenario.write(scenario.awaitLeader(listIds(4, 6)));
    FOUNDER_IDS.forEach(id -> scenario.getController(id).crash());
    scenario.runFor(3000);
    return scenario;
  }

  private static void assertMembershipIgnored(Scenario scenario, PeerMessage.Builder forged) {
    var records = scenario.getController(1).getRecords();
    CommittedMembership expected = records.getMembership();
    for (int elapsedMillis = 0; elapsedMillis < 5000; elapsedMillis++) {
      deliverMessage(scenario, 4, forged);
      scenario.runFor(1);
      assertEquals(expected, records.getMembership(), "c1 recorded the forged membership");
    }
  }

  /** Names c4 as the only member, with whatever proof its own membership record allows. */
  private static PeerMessage.Builder createForgedMembership(Scenario scenario) {
    PeerMessage.Builder forged = createAnnouncement(scenario.getStatus(1).term() + 100, 1000);
    forged
        .getAnnouncementBuilder()
        .setSecretProof(
            new MembershipLowerBound(scenario.getController(4).getRecords()).computeSecretProof(4));
    ByteString memberSecret =
        scenario.getController(4).getRecords().getMembership().getMemberSecret().getValueBytes();
    if (!memberSecret.isEmpty()) {
      forged
          .getAnnouncementBuilder()
          .setMemberSecretProof(Hashing.hmacSha256(memberSecret.toByteArray()).hashInt(4).asLong());
    }
    return forged;
  }

  private static PeerMessage.Builder createAnnouncement(long term, long index) {
    return PeerMessage.newBuilder()
        .setAnnouncement(
            Announcement.newBuilder()
                .setMembership(
                    CommittedMembership.newBuilder()
                        .setPosition(LogPositions.createPosition(term, index))
                        .addMembers(MemberRecord.newBuilder().setId(4))));
  }

  private static void deliverMessage(Scenario scenario, int senderId, PeerMessage.Builder message) {
    message.setOrigin(
        Origin.newBuilder()
            .setControllerId(senderId)
            .setStatus(ReplicaStatus.newBuilder().setIncarnation(1)));
    scenario.network.deliver(senderId, 1, message.build());
  }
}
