package org.netquorum.reservation;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import org.junit.jupiter.api.Test;

/** The cluster version of the reservation class follows a finalization by a decision. */
class ClusterVersionTest {
  private final ScriptedCluster cluster = new ScriptedCluster("a b 1000 10");

  @Test
  void versionRisesBeforeTheFirstWriteAfterTheFinalization() throws IOException {
    cluster.useFirstVersion();
    cluster.await(cluster.reserve(1, "before", "a", "b", 1));
    cluster.reloadSnapshots();
    assertVersion(4);

    cluster.finalizeUpgrade();
    cluster.await(cluster.reserve(1, "after", "a", "b", 1));
    assertVersion(5);
    cluster.reloadSnapshots();
    assertVersion(5);
  }

  @Test
  void nextLeaderRepeatsATruncatedRise() throws IOException {
    cluster.useFirstVersion();
    cluster.finalizeUpgrade();
    cluster.leader.endLeadership();
    cluster.leader.startLeadership();
    cluster.leader.endLeadership();
    assertEquals(1, cluster.leader.uncommittedEntries.size());
    cluster.leader.truncateUncommittedEntries();
    assertVersion(4);

    cluster.leader.startLeadership();
    cluster.leader.commitAllEntries();
    assertVersion(5);
  }

  private void assertVersion(int expectedVersion) {
    for (ScriptedCluster.Replica replica : cluster.replicas) {
      assertEquals(expectedVersion, replica.state.getState().getClusterVersion());
      assertEquals(expectedVersion, replica.state.copyState().getClusterVersion());
    }
  }
}
