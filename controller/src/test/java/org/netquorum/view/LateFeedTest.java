package org.netquorum.view;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertSame;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.netquorum.view.SimulatedNetwork.MILLISECOND;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.netquorum.model.LinkState;
import org.netquorum.model.LinkStateTable;

/** What the search of a request at controller 3 may use while the feed of controller 2 is late. */
class LateFeedTest {
  /** Both of its switches belong to controller 2. */
  private static final int LINK = 5;

  private final SimulatedViews cluster = new SimulatedViews(1, 1, 3, 4);
  private final LinkStateTable table = cluster.getView(3).getLinkStates();

  @BeforeEach
  void waitForFreshViews() {
    cluster.network.runMillis(1000);
  }

  @Test
  void freshTableServesRequestsItself() {
    assertSame(table, table.withAgesAt(getLocalNanos()));
  }

  @Test
  void feedThatIsAlwaysStaleDelaysARequestOnlyByItsLateness() {
    delayFeed(600);
    long arrivalNanos = getLocalNanos();
    assertEquals(LinkState.STALE, getStateForRequest(arrivalNanos));
    cluster.network.runMillis(500);
    assertEquals(LinkState.STALE, cluster.getState(3, LINK));
    assertEquals(LinkState.UP, getStateForRequest(arrivalNanos));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 300, 600, 900, 1500})
  void requestNeverUsesALinkThatFailedTheAgeBoundBeforeItsArrival(int delayMillis) {
    delayFeed(delayMillis);
    cluster.toggleLink(LINK);
    cluster.network.runMillis(500);
    long arrivalNanos = getLocalNanos();
    for (int step = 0; step < 400; step++) {
      assertNotEquals(LinkState.UP, getStateForRequest(arrivalNanos));
      cluster.network.runMillis(5);
    }
    assertEquals(LinkState.DOWN, getStateForRequest(arrivalNanos));
  }

  @Test
  void feedOfAFailedOwnerIsStaleForEarlierRequestsToo() {
    long arrivalNanos = getLocalNanos();
    cluster.network.setPartition(id -> id == 2);
    cluster.network.runMillis(800);
    assertEquals(LinkState.STALE, getStateForRequest(arrivalNanos));
  }

  @Test
  void pausedTableIsCurrentOnlyForEarlierRequests() {
    long arrivalNanos = getLocalNanos();
    cluster.network.getNode(3).pause(1000 * MILLISECOND);
    cluster.network.runMillis(600);
    assertTrue(table.withAgesAt(arrivalNanos).isCurrent());
    assertFalse(table.withAgesAt(getLocalNanos()).isCurrent());
  }

  private void delayFeed(int delayMillis) {
    cluster.network.getNode(2).extraDelayNanos = delayMillis * MILLISECOND;
    cluster.network.runMillis(4000);
  }

  private long getLocalNanos() {
    return cluster.network.getNode(3).getNanos();
  }

  private LinkState getStateForRequest(long arrivalNanos) {
    return table.withAgesAt(arrivalNanos).getState(2 * LINK);
  }
}
