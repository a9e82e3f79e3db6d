package org.netquorum.southbound;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.netquorum.model.LinkState;
import org.netquorum.model.ReservationRecord.Phase;
import org.netquorum.southbound.openflow.ControllerMessage.AddMeter;
import org.netquorum.southbound.openflow.ControllerMessage.ModifyMeter;
import org.netquorum.southbound.openflow.FlowRule;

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

  /** Regression test of SECURITY-617: each of these edits gets a new meter with a full bucket. */
  @Test
  void movesWithResizesAdmitNoMoreThanWasBooked() {
    int slot = fixture.reserve(null, 1, 0, 2, 1);
    int durationMillis = 20_000;
    int editCount = 0;
    long admittedKilobits = 0;
    for (int millis = 0; millis < durationMillis; millis++) {
      if (fixture.records.get(slot).isConfirmed()) {
        editCount++;
        fixture.reroute(slot, 1 + editCount % 2, 0, 2 + editCount % 2, 1);
      }
      fixture.events.runFor(1);
      for (FlowRule rule : source.listRules()) {
        admittedKilobits += source.meterRates.get(rule.meterId()) / 1000;
      }
    }
    admittedKilobits += 600 * source.executed.stream().filter(AddMeter.class::isInstance).count();
    assertTrue(editCount > 10, editCount + " edits");
    assertTrue(admittedKilobits <= 1.01 * 2 * durationMillis + 4 * 600, admittedKilobits + " kbit");
  }

  /** Asserts the symptom of the known issue MINOR-9. Each new meter starts full. */
  @Test
  void loopOfReleaseAndReserveGainsABurstPerRound() {
    for (int round = 0; round < 20; round++) {
      int slot = fixture.reserve(null, 1, 0, 1);
      fixture.events.runFor(25);
      assertTrue(fixture.records.get(slot).isConfirmed());
      fixture.deactivate(slot, Phase.RELEASED);
      fixture.events.runFor(25);
    }
    assertEquals(20, source.executed.stream().filter(AddMeter.class::isInstance).count());
  }

  @Test
  void moveFromAFailedPathIsNotPaced() {
    int slot = fixture.reserve(null, 2, 0, 2, 1);
    for (long bandwidthMbps : new long[] {3, 4, 2}) {
      fixture.events.runFor(50);
      fixture.resize(slot, bandwidthMbps);
    }
    fixture.events.runFor(50);
    fixture.getController(1).linkStates.setState(fixture.inventory.findLink(0, 3), LinkState.DOWN);
    fixture.reroute(slot, 3, 0, 3, 1);
    fixture.events.runFor(50);
    assertTrue(fixture.records.get(slot).isConfirmed());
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
