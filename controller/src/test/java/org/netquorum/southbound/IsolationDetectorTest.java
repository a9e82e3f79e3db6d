package org.netquorum.southbound;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.netquorum.model.ManualScheduler;
import org.netquorum.runtime.PeerHealth;
import org.netquorum.southbound.session.IsolationDetector;

class IsolationDetectorTest {
  private List<Integer> voterIds = List.of(1, 2, 3);
  private boolean isDisconnected;

  @Test
  void removedControllerIsIsolatedUntilItIsAddedAgain() {
    PeerHealth allAlive =
        new PeerHealth() {
          @Override
          public boolean isAlive(int controllerId) {
            return true;
          }

          @Override
          public long getRoundTripNanos(int controllerId) {
            return 0;
          }
        };
    ManualScheduler scheduler = new ManualScheduler();
    List<Boolean> reports = new ArrayList<>();
    new IsolationDetector(
            1, () -> voterIds, allAlive, () -> false, reports::add, () -> isDisconnected = true)
        .start(scheduler);
    scheduler.advanceMillis(4000);
    assertEquals(List.of(), reports);
    assertFalse(isDisconnected);

    voterIds = List.of(2, 3);
    scheduler.advanceMillis(4000);
    assertEquals(List.of(true), reports);
    assertTrue(isDisconnected);

    voterIds = List.of(1, 2, 3);
    scheduler.advanceMillis(500);
    assertEquals(List.of(true, false), reports);
  }
}
