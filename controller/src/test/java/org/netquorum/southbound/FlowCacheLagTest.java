package org.netquorum.southbound;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.netquorum.model.FlowCacheLag;
import org.netquorum.model.ReservationRecord;
import org.netquorum.model.ReservationRecord.Phase;
import org.netquorum.reservation.wire.StoredSwitchAttributes;

/** A confirmation follows its rule change by the lag of the flow cache, in virtual time. */
class FlowCacheLagTest {
  private static final int LAG_MILLIS = FlowCacheLag.DEFAULT.millis();
  private static final int WRITE_MILLIS = 30;

  private final DataPlaneFixture fixture = DataPlaneFixture.startWithFlowCacheLag();
  private final FakeSwitch source = fixture.getSwitch(0);
  private final int slot = fixture.reserve(null, 100, 0, 1);

  private boolean isConfirmed() {
    ReservationRecord record = fixture.records.get(slot);
    return record == null || record.isConfirmed();
  }

  private void assertConfirmedAfterLag() {
    assertConfirmedAfter(LAG_MILLIS);
  }

  @Test
  void rulesChangeAtOnceAndAreConfirmedAfterTheLag() {
    fixture.events.runFor(WRITE_MILLIS);
    assertEquals(1, source.rules.size());
    assertConfirmedAfterLag();

    fixture.reroute(slot, 100, 0, 2, 1);
    fixture.events.runFor(WRITE_MILLIS);
    assertEquals(3, source.listRules().getFirst().outPort());
    assertConfirmedAfterLag();

    fixture.deactivate(slot, Phase.RELEASED);
    fixture.events.runFor(WRITE_MILLIS);
    assertEquals(0, source.rules.size());
    assertConfirmedAfterLag();
  }

  @Test
  void resizeWaitsOnlyAfterARecentRuleChange() {
    fixture.events.runFor(WRITE_MILLIS);
    fixture.resize(slot, 50);
    fixture.events.runFor(WRITE_MILLIS);
    assertConfirmedAfterLag();
    fixture.resize(slot, 20);
    fixture.events.runFor(WRITE_MILLIS);
    assertTrue(isConfirmed());
  }

  @Test
  void meterOfAMovedRuleRisesOnlyAfterCachedFlowsHaveLeftTheEarlierPath() {
    fixture.events.runFor(1000);
    fixture.reroute(slot, 100, 0, 2, 1);
    fixture.events.runFor(WRITE_MILLIS);
    fixture.resize(slot, 200);
    fixture.events.runFor(LAG_MILLIS - 2 * WRITE_MILLIS);
    assertEquals(List.of(100_000L), List.copyOf(source.meterRates.values()));
    fixture.events.runFor(3 * WRITE_MILLIS);
    assertEquals(List.of(200_000L), List.copyOf(source.meterRates.values()));
    assertTrue(isConfirmed());
  }

  private void commitLag(int switchIndex, int lagMillis) {
    fixture.commitAttributes(
        StoredSwitchAttributes.newBuilder()
            .setSwitchIndex(switchIndex)
            .setFlowCacheLagMs(lagMillis));
  }

  private void assertConfirmedAfter(int millis) {
    fixture.events.runFor(millis - WRITE_MILLIS);
    assertFalse(isConfirmed());
    fixture.events.runFor(2 * WRITE_MILLIS);
    assertTrue(isConfirmed());
  }

  @ParameterizedTest
  @ValueSource(ints = {50, 2000})
  void lagOfTheIngressSwitchReplacesThatOfTheClusterForEveryOwner(int lagMillis) {
    fixture.events.runFor(1000);
    commitLag(0, lagMillis);
    commitLag(1, 3000);
    for (int ownerId = 1; ownerId <= DataPlaneFixture.CONTROLLER_COUNT; ownerId++) {
      fixture.assignOwner(0, ownerId);
      fixture.events.runFor(5000);
      fixture.reroute(slot, 100, 0, ownerId + 1, 1);
      assertConfirmedAfter(lagMillis + WRITE_MILLIS / 2);
    }
  }

  @ParameterizedTest
  @CsvSource({"0, 400", "2000, 2000"})
  void waitThatHasBegunFollowsARaisedLagButNoLoweredOne(int lagMillis, int expectedMillis) {
    fixture.events.runFor(100);
    commitLag(0, lagMillis);
    assertConfirmedAfter(expectedMillis - 100 + WRITE_MILLIS / 2);
  }

  @Test
  void laterChangeIsNotConfirmedBeforeAnEarlierOneWhoseLagWasLonger() {
    fixture.events.runFor(100);
    commitLag(0, 0);
    fixture.resize(slot, 50);
    assertConfirmedAfter(LAG_MILLIS - 100 + WRITE_MILLIS / 2);
  }

  @Test
  void newOwnerWaitsForTheRuleChangeOfItsPredecessor() {
    fixture.events.runFor(WRITE_MILLIS);
    fixture.getController(1).scheduler.setPaused(true);
    fixture.assignOwner(0, 2);
    fixture.events.runFor(WRITE_MILLIS);
    assertConfirmedAfterLag();
  }
}
