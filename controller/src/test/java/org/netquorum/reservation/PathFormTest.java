package org.netquorum.reservation;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.netquorum.api.Node;
import org.netquorum.api.Topology;
import org.netquorum.model.LinkState;
import org.netquorum.model.ReservationRecord;
import org.netquorum.model.TableKind;

/** A path has shared segments exactly where its links and tables allow them. */
class PathFormTest {
  private final ScriptedCluster cluster =
      new ScriptedCluster("a b 1000 10", "b d 1000 10", "a c 1000 20", "c d 1000 20");

  @AfterEach
  void checkBookings() {
    cluster.replicas.forEach(replica -> new ExactBookings().check(replica.state));
  }

  @Test
  void pathOverALinkWithoutAFullSizeProbeHasOneLabelUntilItPasses() {
    cluster.linkStates.mtusBytesByLink.put(1, 0);
    cluster.await(cluster.reserve(1, "full", "a", "d", 999));
    cluster.await(cluster.reserve(1, "other", "a", "b", 1));
    cluster.advanceMillis(30_000);
    ReservationRecord before = getRecord("full");
    assertEquals(1, before.getCurrentPath().getPushedLabels().length);
    assertEquals(before.createdRevision(), before.revision());
    assertTrue(hasSegments("other"));

    cluster.confirmsIngress = false;
    cluster.linkStates.mtusBytesByLink.put(1, 1516);
    cluster.advanceMillis(1000);
    assertTrue(hasSegments("full"));
    assertEquals(2, getRecord("full").paths().size());
    assertArrayEquals(before.getCurrentPath().links(), getRecord("full").getCurrentPath().links());
    assertEquals(1000, cluster.getBookedMbps(0));

    cluster.confirmsIngress = true;
    cluster.advanceMillis(1000);
    long revision = getRecord("full").revision();
    cluster.advanceMillis(30_000);
    assertEquals(1, getRecord("full").paths().size());
    assertEquals(revision, getRecord("full").revision());
  }

  @Test
  void pathReturnsToOneLabelOnlyIfItsLinkKeepsFailingTheFullSizeProbe() {
    cluster.await(cluster.reserve(1, "r", "a", "d", 1));
    for (int count = 0; count < 3; count++) {
      cluster.linkStates.mtusBytesByLink.put(1, 0);
      cluster.advanceMillis(5000);
      assertEquals(getRecord("r").createdRevision(), getRecord("r").revision());
      cluster.linkStates.mtusBytesByLink.clear();
      cluster.advanceMillis(500);
    }
    cluster.linkStates.mtusBytesByLink.put(1, 0);
    cluster.setViewLate(true);
    cluster.advanceMillis(20_000);
    assertTrue(hasSegments("r"));
    cluster.setViewLate(false);
    cluster.advanceMillis(11_000);
    assertFalse(hasSegments("r"));
    assertEquals(0, cluster.getState().getSharedRules().getRuleCount());
  }

  /** LOSS-640. The path has one label, as after an upgrade from release 0.3.0. */
  @ParameterizedTest
  @CsvSource({
    "1512, false",
    "1526, true",
    "1604, false",
    "9004, false",
    "9026, false",
    "9242, true"
  })
  void pathKeepsOneLabelUnlessSegmentsCarryAllItsPackets(int mtuBytes, boolean converts) {
    cluster.linkStates.mtuBytes = 0;
    cluster.await(cluster.reserve(1, "r", "a", "d", 1));
    cluster.linkStates.mtuBytes = mtuBytes;
    cluster.advanceMillis(30_000);
    assertEquals(converts, hasSegments("r"));

    int firstLink = getRecord("r").getCurrentPath().links()[0];
    cluster.setLinkState(firstLink, LinkState.DOWN);
    cluster.advanceMillis(2000);
    assertNotEquals(firstLink, getRecord("r").getCurrentPath().links()[0]);
    assertEquals(converts, hasSegments("r"));
  }

  /** LOSS-640. Release 0.4.0 gave such a path segments. */
  @Test
  void linkThatHoldsOnlyOneLabelAboveJumboPacketsGetsNoSegments() {
    cluster.linkStates.mtuBytes = 9012;
    cluster.await(cluster.reserve(1, "earlier", "a", "d", 1));
    assertTrue(hasSegments("earlier"));
    cluster.linkStates.mtuBytes = 9004;
    cluster.await(cluster.reserve(1, "later", "a", "d", 1));
    assertFalse(hasSegments("later"));
    cluster.advanceMillis(11_000);
    assertFalse(hasSegments("earlier"));
  }

  @Test
  void unconfirmedConversionsAreLimited() {
    cluster.linkStates.mtuBytes = 0;
    IntStream.range(0, 600)
        .mapToObj(index -> cluster.reserve(1, "r" + index, "a", "d", 1))
        .toList()
        .forEach(cluster::await);
    cluster.confirmsIngress = false;
    cluster.linkStates.mtuBytes = 1526;
    cluster.advanceMillis(5000);
    assertEquals(256, countSegmentPaths());
    cluster.confirmsIngress = true;
    cluster.advanceMillis(2000);
    assertEquals(600, countSegmentPaths());
    assertEquals(3, cluster.getState().getSharedRules().getRuleCount());
  }

  @Test
  void sharedRuleCountsOnceAgainstMaxRules() {
    limitRules("b", 6);
    limitRules("d", 6);
    for (int index = 0; index < 100; index++) {
      cluster.await(cluster.reserve(1, "r" + index, "a", "d", 1));
    }
    assertEquals(100, cluster.getBookedMbps(0));
  }

  @Test
  void pathGetsItsOwnRulesIfTheSharedOnesDoNotFit() {
    // Three of these entries are headroom.
    limitRules("d", 4);
    cluster.await(cluster.reserve(1, "r", "a", "d", 1));
    cluster.advanceMillis(0);
    assertFalse(hasSegments("r"));
  }

  @Test
  void segmentPathReturnsToADestinationWithoutAFreeEntry() {
    cluster.await(cluster.reserve(1, "r", "a", "d", 1));
    limitRules("d", 0);
    cluster.setLinkState(0, LinkState.DOWN);
    cluster.setLinkState(2, LinkState.DOWN);
    cluster.advanceMillis(2000);
    assertTrue(getRecord("r").hasRetiredAllPaths());

    // A per-hop path would need an entry of its own.
    cluster.linkStates.mtusBytesByLink.put(2, 0);
    cluster.setLinkState(2, LinkState.UP);
    cluster.advanceMillis(5000);
    assertEquals(ReservationRecord.Phase.DOWN, getRecord("r").phase());

    cluster.linkStates.mtusBytesByLink.clear();
    cluster.advanceMillis(40_000);
    assertTrue(hasSegments("r"));
  }

  /** Leaves {@code freeCount} entries, the headroom included. */
  private void limitRules(String id, int freeCount) {
    int switchIndex = cluster.getState().getInventory().findSwitch(id);
    int bookedCount =
        cluster.getState().getBookings().getTables().getBookedCount(switchIndex, TableKind.RULES);
    Node.Builder node = Node.newBuilder().setId(id).setMaxRules(bookedCount + freeCount);
    cluster.await(cluster.loadTopology(Topology.newBuilder().addNodes(node).build()));
  }

  private long countSegmentPaths() {
    return cluster.getState().copyRecords().filter(record -> hasSegments(record.id())).count();
  }

  private boolean hasSegments(String id) {
    return getRecord(id).getCurrentPath().segments() != null;
  }

  private ReservationRecord getRecord(String id) {
    return cluster.getState().findRecord(id);
  }
}
