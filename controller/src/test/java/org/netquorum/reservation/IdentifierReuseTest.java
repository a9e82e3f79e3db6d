package org.netquorum.reservation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.netquorum.api.Topology;
import org.netquorum.model.ReservationRecord;
import org.netquorum.reservation.state.RestoredSnapshots;

/** Restores and replaced switches issue no label twice. */
class IdentifierReuseTest {
  private static final String LINK = "a b 1000 10";

  private final ScriptedCluster cluster = new ScriptedCluster(LINK);
  private final Set<Integer> labels = new HashSet<>();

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
      ByteString restored = RestoredSnapshots.convertSnapshot(backup.toByteString(), seed);
      cluster.leader.endLeadership();
      for (ScriptedCluster.Replica replica : cluster.replicas) {
        replica.state.readSnapshot(restored.newInput()).run();
      }
      cluster.leader.startLeadership();
      assertFalse(cluster.getState().getRecord(0).isSettled());
      assertReserveGetsNewLabels();
      assertEquals(revision, cluster.getState().getRecord(0).retiredRevision());
    }
  }

  @Test
  void acceptedDisksSkipLabelsRevisionsAndWatchPositions() {
    long timeMicros = 1_800_000_000_000_000L;
    assertReserveGetsNewLabels();
    ReservationRecord kept = cluster.getState().getRecord(0);
    labels.addAll(Set.of(kept.bindingLabel() + 1, kept.getCurrentPath().labels()[0] + 1));
    long logIndex = cluster.getState().getLastIndex();
    cluster.leader.endLeadership();
    cluster.replicas.forEach(replica -> replica.state.skipLostIdentifiers(logIndex, timeMicros));
    cluster.leader.startLeadership();
    assertReserveGetsNewLabels();
    assertTrue(cluster.getState().getRecord(1).revision() > timeMicros);
    assertEquals(timeMicros, cluster.getState().getInventory().getRevision());
    assertEquals(timeMicros, logIndex + cluster.getState().getWatchPositionOffset());
  }

  private void assertReserveGetsNewLabels() {
    ReservationRecord record =
        cluster.await(cluster.reserve(1, "r" + labels.size(), "a", "b", 1)).orElseThrow().record();
    assertTrue(labels.add(record.bindingLabel()));
    assertTrue(labels.add(record.getCurrentPath().labels()[0]));
  }
}
