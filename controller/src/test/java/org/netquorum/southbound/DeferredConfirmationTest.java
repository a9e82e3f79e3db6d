package org.netquorum.southbound;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.netquorum.model.LinkState;
import org.netquorum.southbound.openflow.Dialect;

/** The confirmations of a mass restoration follow its rules, in virtual time. */
class DeferredConfirmationTest {
  private static final int PATH_COUNT = 100;
  private static final int UNDEFERRED_COUNT = 32;

  private final DataPlaneFixture fixture = DataPlaneFixture.startWithFlowCacheLag();
  private final FakeSwitch source = fixture.getSwitch(0);
  private final FakeController owner = fixture.getController(1);

  @BeforeEach
  void installPathsAndFailTheirSecondLink() {
    source.dialect = Dialect.OPEN_VSWITCH;
    source.restart();
    fixture.connectAll();
    fixture.events.runFor(3000);
    IntStream.range(0, PATH_COUNT).forEach(_ -> fixture.reserve(null, 1, 0, 1, 4));
    fixture.events.runFor(3000);
    assertEquals(PATH_COUNT, countConfirmedRecords());
    setSecondLinkState(LinkState.DOWN);
  }

  private void setSecondLinkState(LinkState state) {
    owner.linkStates.setState(fixture.inventory.findLink(1, 4 + 1), state);
  }

  private long countConfirmedRecords() {
    return fixture.records.values().stream().filter(record -> record.isConfirmed()).count();
  }

  private void moveAllPaths() {
    IntStream.range(0, PATH_COUNT).forEach(slot -> fixture.reroute(slot, 1, 0, 2, 4));
    fixture.events.runFor(150);
    assertEquals(
        PATH_COUNT,
        fixture.records.values().stream()
            .flatMap(record -> source.tables.streamRules(record.createdRevision()))
            .filter(rule -> rule.outPort() == 2 + 1)
            .count());
  }

  @Test
  void burstIsConfirmedAfterItsLastRule() {
    moveAllPaths();
    assertEquals(UNDEFERRED_COUNT, countConfirmedRecords());
    fixture.events.runFor(400);
    assertEquals(PATH_COUNT, countConfirmedRecords());
  }

  @Test
  void pathOnALinkWithoutSpareBandwidthIsFreedAtOnce() {
    owner.fullLinks.add(fixture.inventory.findLink(0, 1 + 1));
    moveAllPaths();
    assertEquals(PATH_COUNT, countConfirmedRecords());
  }

  @Test
  void movesOffAWorkingPathAreConfirmedAtOnce() {
    setSecondLinkState(LinkState.UP);
    moveAllPaths();
    assertEquals(PATH_COUNT, countConfirmedRecords());
  }

  @Test
  void burstThatContinuesDefersEachConfirmationForALimitedTime() {
    for (int slot = 0; slot < PATH_COUNT; slot++) {
      fixture.reroute(slot, 1, 0, 2, 4);
      fixture.events.runFor(50);
    }
    assertTrue(fixture.records.get(PATH_COUNT - 30).isConfirmed());
    assertFalse(fixture.records.get(PATH_COUNT - 20).isConfirmed());
  }

  @Test
  void restartOfTheSourceLosesNoDeferredConfirmation() {
    moveAllPaths();
    source.restart();
    fixture.connectAll();
    fixture.events.runFor(3000);
    assertEquals(PATH_COUNT, countConfirmedRecords());
  }
}
