package org.netquorum.reservation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.InputStream;
import java.util.HashSet;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.netquorum.api.Topology;
import org.netquorum.model.LinkState;
import org.netquorum.model.ReservationRecord;
import org.netquorum.reservation.state.ReservationStateMachine;
import org.netquorum.reservation.state.RestoredSnapshots;
import org.netquorum.reservation.wire.SnapshotHeader;

/** Restores and replaced switches issue no label twice. */
class IdentifierReuseTest {
  private static final String LINK = "a b 1000 10";
  private static final int BINDING_LABEL_COUNT = 1 << 19;
  private static final long RECOVERY_TIME_MICROS = 1_800_000_000_000_000L;

  private final ScriptedCluster cluster = new ScriptedCluster(LINK);
  private final Set<Integer> labels = new HashSet<>();

  /** {@code SharedRulesTest} covers the labels of shared rules. */
  @BeforeEach
  void usePerHopRules() {
    cluster.linkStates.mtuBytes = 0;
  }

  @Test
  void replacedSwitchContinuesItsLabelsAlsoWhenTheFirstDpidReturns() {
    for (long dpid : new long[] {1, 2, 1, 2}) {
      cluster.await(cluster.removeSwitch("a"));
      Topology.Builder topology = ScriptedCluster.createTopology(LINK).toBuilder();
      topology.getNodesBuilder(0).setDpid(dpid);
      cluster.await(cluster.loadTopology(topology.build()));
      assertReserveGetsNewLabels();
    }
  }

  @Test
  void eachRestoreSkipsLostLabelsAndConfirmsPathsAgain() throws IOException {
    assertReserveGetsNewLabels();
    long revision = cluster.getState().getRecord(0).revision();
    ByteString.Output backup = ByteString.newOutput();
    cluster.getState().captureSnapshot().writeTo(backup);
    assertReserveGetsNewLabels();
    for (int seed = 1; seed <= 3; seed++) {
      restoreBackup(backup.toByteString(), seed);
      assertFalse(cluster.getState().getRecord(0).isConfirmed());
      long restoredRevision = cluster.getState().getRecord(0).revision();
      assertTrue(restoredRevision > revision);
      reportLostLabels();
      assertReserveGetsNewLabels();
      assertTrue(cluster.getState().getRecord(0).isConfirmed());
      assertEquals(restoredRevision, cluster.getState().getRecord(0).confirmedRevision());
    }
  }

  @Test
  void acceptedDisksConfirmPathsAgainUnderANewRevision() {
    assertReserveGetsNewLabels();
    ReservationRecord confirmed = cluster.getState().getRecord(0);
    cluster.confirmsIngress = false;
    acceptDisks();

    ReservationRecord recovered = cluster.getState().getRecord(0);
    assertFalse(recovered.isConfirmed());
    assertTrue(recovered.confirmedRevision() < recovered.getCurrentPath().revision());
    assertTrue(recovered.revision() > confirmed.revision());
    assertFalse(recovered.matchesRevision(confirmed.revision()));
    cluster.confirmsIngress = true;
    cluster.advanceMillis(100);
    assertTrue(cluster.getState().getRecord(0).isConfirmed());
  }

  /** Part of SECURITY-611: any IPv4 reservation can deliver this label to the next switch. */
  @Test
  void noReservationGetsTheLabelOfASnapHeader() throws IOException {
    ByteString.Output backup = ByteString.newOutput();
    cluster.getState().captureSnapshot().writeTo(backup);
    restoreBackup(backup.toByteString(), 1);
    int firstLabel = 1 << 19;
    int snapLabel = 0xaaaa0;
    reportLostLabels(
        IntStream.range(firstLabel, 2 * firstLabel)
            .filter(label -> label != snapLabel && label != snapLabel + 1)
            .toArray());
    ReservationRecord record =
        cluster.await(cluster.reserve(1, "new", "a", "b", 1)).orElseThrow().record();
    assertEquals(snapLabel + 1, record.bindingLabel());
  }

  @Test
  void acceptedDisksAtVersion4KeepTheRulesOfRelease040() throws IOException {
    cluster.useFirstVersion();
    assertReserveGetsNewLabels();
    ReservationRecord confirmed = cluster.getState().getRecord(0);
    long eventNumber = cluster.getState().getState().getEvents().captureEvents().getLastNumber();
    acceptDisks();

    assertTrue(cluster.getState().getRecord(0).matchesRevision(confirmed.revision()));
    assertEquals(
        eventNumber, cluster.getState().getState().getEvents().captureEvents().getLastNumber());
  }

  @Test
  void releaseOfADownReservationNeedsItsSourceAfterAcceptedDisks() {
    cluster.await(cluster.reserve(1, "r", "a", "b", 1));
    cluster.setLinkState(0, LinkState.DOWN);
    cluster.advanceMillis(3000);
    assertTrue(cluster.getState().findRecord("r").hasRetiredAllPaths());
    cluster.confirmsIngress = false;
    acceptDisks();
    assertFalse(cluster.await(cluster.release("r")).orElseThrow().isTrafficStopped());
  }

  @Test
  void acceptedDisksSkipLabelsRevisionsAndWatchPositions() {
    assertReserveGetsNewLabels();
    ReservationRecord kept = cluster.getState().getRecord(0);
    labels.addAll(Set.of(kept.bindingLabel() + 1, kept.getCurrentPath().labels()[0] + 1));
    long logIndex = cluster.getState().getLastIndex();
    acceptDisks();
    reportLostLabels();
    assertReserveGetsNewLabels();
    assertTrue(cluster.getState().getRecord(1).revision() > RECOVERY_TIME_MICROS);
    assertEquals(RECOVERY_TIME_MICROS, cluster.getState().getInventory().getRevision());
    assertEquals(RECOVERY_TIME_MICROS, logIndex + cluster.getState().getWatchPositionOffset());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void reserveWaitsForTheLostLabelsOfItsSourceAndSkipsThem(boolean replacesSwitch)
      throws IOException {
    ByteString.Output backup = ByteString.newOutput();
    cluster.getState().captureSnapshot().writeTo(backup);
    restoreBackup(backup.toByteString(), 1);
    var reply = cluster.reserve(1, "early", "a", "b", 1);
    cluster.advanceMillis(20);
    assertFalse(reply.isDone());
    assertEquals(0, cluster.getState().getSlotLimit());
    reply.cancel(false);

    // The lost history issued every label but the first ten.
    int firstLabel = 1 << 19;
    reportLostLabels(IntStream.range(firstLabel + 10, 2 * firstLabel).toArray());
    cluster.reloadSnapshots();
    if (replacesSwitch) {
      cluster.await(cluster.removeSwitch("a"));
      Topology.Builder topology = ScriptedCluster.createTopology(LINK).toBuilder();
      topology.getNodesBuilder(0).setDpid(1);
      cluster.await(cluster.loadTopology(topology.build()));
      reportLostLabels();
    }
    ReservationRecord record =
        cluster.await(cluster.reserve(1, "new", "a", "b", 1)).orElseThrow().record();
    assertTrue(record.bindingLabel() < firstLabel + 10, () -> "label " + record.bindingLabel());
  }

  /** SECURITY-6. The switch has restarted, so it shows no rule of the lost reservation. */
  @ParameterizedTest
  @ValueSource(ints = {0, (1 << 19) - 1000})
  void lostLabelWithoutARuleDoesNotReturnAfterACycle(int backupCursor) throws IOException {
    restoreBackup(captureBackupWithCursor(backupCursor), 1);
    reportLostLabels();
    cluster.reloadSnapshots();
    // The cursor arrives at the first lost label again.
    loadSnapshot(captureBackupWithCursor(BINDING_LABEL_COUNT + backupCursor));
    assertEquals(
        BINDING_LABEL_COUNT + (backupCursor + 65_536) % BINDING_LABEL_COUNT, reserveLabel());
  }

  /** SECURITY-6. The labels after the newest listed one were acknowledged, but not installed. */
  @Test
  void labelsAfterTheNewestListedOneAreSkipped() throws IOException {
    ByteString backup = captureBackupWithCursor(0);
    restoreBackup(backup, 1);
    reportLostLabels();
    int uninstalledLabel = reserveLabel();

    restoreBackup(backup, 1);
    reportLostLabels(2 * BINDING_LABEL_COUNT - 5, uninstalledLabel - 1);
    cluster.reloadSnapshots();
    assertEquals(uninstalledLabel + 65_536, reserveLabel());
  }

  @Test
  void switchAndLinkThatTheBackupLacksSkipLabelsToo() throws IOException {
    assertReserveGetsNewLabels();
    ByteString.Output emptyBackup = ByteString.newOutput();
    new ReservationStateMachine(1).captureSnapshot().writeTo(emptyBackup);
    restoreBackup(emptyBackup.toByteString(), 1);
    cluster.await(cluster.loadTopology(ScriptedCluster.createTopology(LINK)));
    reportLostLabels();
    assertReserveGetsNewLabels();
  }

  @Test
  void returningSwitchSkipsTheLinkLabelOfItsStaleRuleAfterAWrap() throws IOException {
    assertReserveGetsNewLabels();
    ByteString.Output snapshot = ByteString.newOutput();
    cluster.getState().captureSnapshot().writeTo(snapshot);
    InputStream input = snapshot.toByteString().newInput();
    ByteString.Output wrapped = ByteString.newOutput();
    SnapshotHeader.parseDelimitedFrom(input).toBuilder()
        .setLinkLabelCursors(0, (1 << 19) - 16)
        .build()
        .writeDelimitedTo(wrapped);
    input.transferTo(wrapped);
    loadSnapshot(wrapped.toByteString());

    cluster.await(cluster.removeSwitch("a"));
    cluster.reloadSnapshots();
    cluster.await(cluster.loadTopology(ScriptedCluster.createTopology(LINK)));
    assertReserveGetsNewLabels();
  }

  /**
   * Shows why the assumptions need the senders of lost reservations to stop. Two restores skip the
   * same distance with a probability of 1 in 131,072.
   */
  @Test
  void labelThatNeitherBackupNorSwitchShowsCanRepeat() throws IOException {
    ByteString.Output backup = ByteString.newOutput();
    cluster.getState().captureSnapshot().writeTo(backup);
    restoreBackup(backup.toByteString(), 1);
    reportLostLabels();
    assertReserveGetsNewLabels();
    restoreBackup(backup.toByteString(), 1);
    reportLostLabels();
    ReservationRecord record =
        cluster.await(cluster.reserve(1, "new", "a", "b", 1)).orElseThrow().record();
    assertTrue(labels.contains(record.bindingLabel()));
  }

  private ByteString captureBackupWithCursor(int cursor) throws IOException {
    ByteString.Output snapshot = ByteString.newOutput();
    cluster.getState().captureSnapshot().writeTo(snapshot);
    InputStream input = snapshot.toByteString().newInput();
    ByteString.Output changed = ByteString.newOutput();
    SnapshotHeader.parseDelimitedFrom(input).toBuilder()
        .setBindingLabelCursors(cluster.getState().getInventory().findSwitch("a"), cursor)
        .build()
        .writeDelimitedTo(changed);
    input.transferTo(changed);
    return changed.toByteString();
  }

  private int reserveLabel() {
    return cluster
        .await(cluster.reserve(1, "new", "a", "b", 1))
        .orElseThrow()
        .record()
        .bindingLabel();
  }

  private void acceptDisks() {
    recoverAt(RECOVERY_TIME_MICROS);
  }

  private void recoverAt(long timeMicros) {
    long logIndex = cluster.getState().getLastIndex();
    cluster.leader.endLeadership();
    cluster.replicas.forEach(replica -> replica.state.skipLostIdentifiers(logIndex, timeMicros));
    cluster.leader.startLeadership();
  }

  private void restoreBackup(ByteString backup, long seed) throws IOException {
    loadSnapshot(RestoredSnapshots.convertSnapshot(backup, 1));
    recoverAt(RECOVERY_TIME_MICROS + seed);
  }

  private void loadSnapshot(ByteString snapshot) throws IOException {
    cluster.leader.endLeadership();
    for (ScriptedCluster.Replica replica : cluster.replicas) {
      replica.state.readSnapshot(snapshot.newInput()).run();
    }
    cluster.leader.startLeadership();
  }

  /** Acts as the owner of switch a. */
  private void reportLostLabels(int... lostLabels) {
    int switchIndex = cluster.getState().getInventory().findSwitch("a");
    assertTrue(cluster.getState().awaitsLostLabels(switchIndex));
    for (int count = 0; count < 100 && cluster.getState().awaitsLostLabels(switchIndex); count++) {
      cluster
          .replicas
          .getLast()
          .manager
          .getLostLabelListener()
          .onLostLabelsListed(switchIndex, lostLabels);
      cluster.advanceMillis(100);
    }
  }

  private void assertReserveGetsNewLabels() {
    ReservationRecord record =
        cluster.await(cluster.reserve(1, "r" + labels.size(), "a", "b", 1)).orElseThrow().record();
    assertTrue(labels.add(record.bindingLabel()), "repeated binding label");
    assertTrue(labels.add(record.getCurrentPath().labels()[0]));
  }
}
