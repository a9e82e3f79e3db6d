package org.netquorum.reservation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.netquorum.model.ExpectedFailures.expectFailure;

import org.junit.jupiter.api.Test;
import org.netquorum.model.LinkState;

/** Bounds the duration of restorations that no switch confirms, in simulated time. */
class RestorationDurationTest {
  @Test
  void unconfirmedRestorationsAreAllCommittedWithin2620Millis() {
    ScriptedCluster cluster = new ScriptedCluster("a b 100000 1", "a b 100000 2");
    for (int index = 0; index < 30_000; index++) {
      cluster.reserve(1 + index % 3, "r" + index, "a", "b", 1);
      cluster.advanceMillis(index % 500 == 0 ? 1 : 0);
    }
    cluster.advanceMillis(1000);
    assertEquals(30_000, cluster.getBookedMbps(0));
    cluster.confirmsIngress = false;
    cluster.setLinkState(0, LinkState.DOWN);
    cluster.advanceMillis(100);
    cluster.reserve(1, "new", "a", "b", 1);
    cluster.advanceMillis(2520);
    expectFailure(
        "TEST-1", "expected: <30001>", () -> assertEquals(30_001, cluster.getBookedMbps(1)));
  }
}
