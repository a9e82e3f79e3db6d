package org.netquorum.southbound;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.netquorum.model.ReservationRecord.Phase;
import org.netquorum.southbound.openflow.ControllerMessage.AddRule;
import org.netquorum.southbound.openflow.ControllerMessage.Command;
import org.netquorum.southbound.openflow.Dialect;
import org.netquorum.southbound.openflow.PurgeRules;

/** Regression tests of SECURITY-610, in virtual time. */
class FlowCachePurgeTest {
  private final DataPlaneFixture fixture = DataPlaneFixture.startWithFlowCacheLag();
  private final FakeSwitch source = fixture.getSwitch(0);
  private List<Integer> indexesAtLastChange = List.of();

  @ParameterizedTest
  @CsvSource({
    "3.1.0, true, 5, 1",
    "3.1.0, true, 4, 0",
    "3.1.0, false, 5, 0",
    "3.1.3, true, 5, 0",
    "3.2.0, true, 5, 1",
    "3.3.0, true, 5, 0",
    "unknown, true, 5, 1"
  })
  void onlyADefectiveDatapathGetsAPurgeRule(
      String version, boolean isUserspace, int clusterVersion, int expectedCount) {
    fixture.clusterVersion = clusterVersion;
    restartSource(version, isUserspace);
    assertEquals(expectedCount, listIndexes().size());
  }

  @Test
  void everyConfirmationFollowsAPurgeBehindItsChange() {
    restartSource("3.1.0", /* isUserspace= */ true);
    int listingCount = source.listingCount;
    source.commandListener = () -> indexesAtLastChange = listIndexes();
    for (int round = 0; round < PurgeRules.COUNT; round++) {
      int slot = fixture.reserve(null, 1, 0, 1);
      assertPurgedAtConfirmation(slot);
      fixture.reroute(slot, 1, 0, 2, 1);
      assertPurgedAtConfirmation(slot);
    }
    assertEquals(listingCount, source.listingCount);
  }

  @Test
  void newOwnerPurgesWhatItsPredecessorMayHaveLeft() {
    restartSource("3.1.0", /* isUserspace= */ true);
    List<Integer> indexes = listIndexes();
    fixture.assignOwner(0, 2);
    fixture.events.runFor(3000);
    assertEquals(List.of(indexes.getFirst() + 1), listIndexes());
  }

  @Test
  void purgesDoNotCycleWithinOneRevalidation() {
    restartSource("3.1.0", /* isUserspace= */ true);
    source.tables.model.setExtraFlowCount(300_000);
    long purgeCount = countPurges();
    for (int count = 0; count < 100; count++) {
      fixture.reserve(null, 1, 0, 1);
      fixture.events.runFor(5);
    }
    assertTrue(countPurges() - purgeCount < PurgeRules.COUNT / 2);
    fixture.events.runFor(10_000);
    fixture.invariants.checkConverged();
  }

  @Test
  void refusedPurgeRuleDelaysNoRelease() {
    int slot = fixture.reserve(null, 1, 0, 1);
    source.staticRefusal = FlowCachePurgeTest::isPurge;
    restartSource("3.1.0", /* isUserspace= */ true);
    fixture.deactivate(slot, Phase.RELEASED);
    fixture.events.runFor(3000);
    assertEquals(List.of(), List.copyOf(fixture.records.values()));
    assertTrue(fixture.getController(1).conditions.toString().contains("refused a rule"));
  }

  private void assertPurgedAtConfirmation(int slot) {
    for (int millis = 0; millis < 3000 && !fixture.records.get(slot).isConfirmed(); millis++) {
      fixture.events.runFor(1);
    }
    assertTrue(fixture.records.get(slot).isConfirmed());
    assertEquals(1, listIndexes().size());
    assertNotEquals(indexesAtLastChange, listIndexes());
  }

  private void restartSource(String version, boolean isUserspace) {
    source.dialect = Dialect.OPEN_VSWITCH;
    source.openVSwitchVersion = version;
    source.hasUserspaceDatapath = isUserspace;
    source.restart();
    fixture.connectAll();
    fixture.events.runFor(3000);
  }

  private static boolean isPurge(Command command) {
    return command instanceof AddRule add && PurgeRules.findIndex(add.rule().getKey()) >= 0;
  }

  private long countPurges() {
    return source.executedStaticCommands.stream().filter(FlowCachePurgeTest::isPurge).count();
  }

  private List<Integer> listIndexes() {
    return source.tables.listAllRules().stream()
        .map(rule -> PurgeRules.findIndex(rule.getKey()))
        .filter(index -> index >= 0)
        .toList();
  }
}
