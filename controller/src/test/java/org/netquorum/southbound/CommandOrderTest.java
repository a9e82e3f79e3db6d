package org.netquorum.southbound;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.netquorum.model.ReservationRecord;
import org.netquorum.southbound.openflow.ControllerMessage.DeleteRule;
import org.netquorum.southbound.openflow.Dialect;

/** Switch 0 changes 2,000 rules/s, and 4,000 paths move. Durations are virtual time. */
class CommandOrderTest {
  private static final int PATH_COUNT = 4000;

  private final DataPlaneFixture fixture = DataPlaneFixture.start(SeededBug.NONE);
  private final FakeSwitch busy = fixture.getSwitch(0);

  private void moveAllPaths(int[] oldRoute, int[] newRoute) {
    busy.dialect = Dialect.OPEN_VSWITCH;
    fixture.restartWithCommandRate(busy, 2000);
    for (int count = 0; count < PATH_COUNT; count++) {
      fixture.reserve(null, 1, oldRoute);
    }
    measureMillisUntil(this::isConfirmed);
    fixture.events.runFor(2000);
    busy.executed.clear();
    for (int slot = 0; slot < PATH_COUNT; slot++) {
      fixture.reroute(slot, 1, newRoute);
    }
  }

  private boolean isConfirmed() {
    return fixture.records.values().stream().allMatch(ReservationRecord::isConfirmed);
  }

  private int measureMillisUntil(BooleanSupplier condition) {
    int millis = 0;
    for (; !condition.getAsBoolean(); millis += 10) {
      assertTrue(millis < 20_000, "the condition is still false");
      fixture.events.runFor(10);
    }
    return millis;
  }

  private int measureInstallMillis(int... route) {
    fixture.events.runFor(300);
    int slot = fixture.reserve(null, 1, route);
    return measureMillisUntil(() -> fixture.records.get(slot).isConfirmed());
  }

  @Test
  void requestOvertakesTheMovesOfItsIngress() {
    moveAllPaths(new int[] {0, 1, 2}, new int[] {0, 3, 2});
    int millis = measureInstallMillis(0, 3, 2);
    assertTrue(millis <= 450, millis + " ms");
  }

  @Test
  void requestOvertakesTheMovesOfItsTransitSwitch() {
    moveAllPaths(new int[] {1, 3, 2}, new int[] {1, 0, 2});
    int millis = measureInstallMillis(4, 0, 2);
    assertTrue(millis <= 200, millis + " ms");
  }

  @Test
  void additionsPrecedeDeletions() {
    moveAllPaths(new int[] {1, 3, 0}, new int[] {1, 2, 0});
    measureMillisUntil(this::isConfirmed);
    long earlyDeletionCount =
        busy.executed.subList(0, PATH_COUNT).stream().filter(DeleteRule.class::isInstance).count();
    assertEquals(0, earlyDeletionCount);
    fixture.events.runFor(5000);
    fixture.invariants.checkConverged();
  }
}
