package org.netquorum.southbound;

import static org.junit.jupiter.api.Assertions.assertTrue;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.netquorum.southbound.openflow.ControllerMessage.ModifyMeter;

/** All durations are in virtual time. */
class ResizePacingTest {
  private final DataPlaneFixture fixture = DataPlaneFixture.start(SeededBug.NONE);
  private final FakeSwitch source = fixture.getSwitch(0);

  /** The sender saturates a meter whose bucket each modification refills. */
  @ParameterizedTest
  @CsvSource({"2, 3, 1000", "2, 3, 1500", "2, 3, 20", "1, 100, 20", "1000, 1100, 20"})
  void repeatedResizesAdmitNoMoreThanWasBooked(long lowMbps, long highMbps, int periodMillis) {
    int slot = fixture.reserve(null, lowMbps, 0, 1);
    fixture.events.runFor(100);
    long bookedKilobits = 0;
    long admittedKilobits = 0;
    for (int millis = 0; millis < 60_000; millis++) {
      if (millis % periodMillis == 0) {
        fixture.resize(slot, millis / periodMillis % 2 == 0 ? highMbps : lowMbps);
      }
      fixture.events.runFor(1);
      bookedKilobits += fixture.records.get(slot).getCurrentPath().bookedMbps();
      admittedKilobits += source.meterRates.get(fixture.firstMeterId) / 1000;
    }
    admittedKilobits +=
        source.executed.stream()
            .mapToLong(
                command -> command instanceof ModifyMeter modify ? modify.burstKilobits() : 0)
            .sum();
    long burstKilobits = Math.max(600, 5 * highMbps);
    assertTrue(
        admittedKilobits <= 1.01 * bookedKilobits + 3 * burstKilobits,
        admittedKilobits + " of " + bookedKilobits + " kbit");
    fixture.events.runFor(2100);
    fixture.invariants.checkConverged();
  }

  @Test
  void occasionalResizesDoNotWait() {
    int slot = fixture.reserve(null, 2, 0, 1);
    for (int round = 0; round < 3; round++) {
      fixture.events.runFor(100_000);
      for (long bandwidthMbps : new long[] {3, 4, 2}) {
        fixture.resize(slot, bandwidthMbps);
        fixture.events.runFor(20);
        assertTrue(fixture.records.get(slot).isConfirmed());
      }
    }
  }

  @Test
  void seriesOfDecreasesIsCoalesced() {
    int slot = fixture.reserve(null, 101, 0, 1);
    for (long bandwidthMbps = 100; bandwidthMbps > 0; bandwidthMbps--) {
      fixture.events.runFor(20);
      fixture.resize(slot, bandwidthMbps);
    }
    fixture.events.runFor(2100);
    fixture.invariants.checkConverged();
    assertTrue(source.executed.size() <= 10, source.executed.toString());
  }
}
