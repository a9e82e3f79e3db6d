package org.netquorum.southbound;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.netquorum.model.ReservationRecord;
import org.netquorum.model.ReservationRecord.Phase;
import org.netquorum.model.StoppedPathListener.StoppedPath;

/** What the other switches of a path confirm while one of them is unreachable. */
class UnreachableSwitchTest {
  private final DataPlaneFixture fixture = DataPlaneFixture.start(SeededBug.NONE);

  @Test
  void firstHopStopsAVisibleReleaseForItsIngressAndNoLaterOwnerUndoesThat() {
    int slot = fixture.reserve(null, 100, 0, 1, 2);
    fixture.events.runFor(2000);
    fixture.getSwitch(0).setSilent(true);
    fixture.visibleLimit = fixture.log.size();
    fixture.deactivate(slot, Phase.RELEASED);
    fixture.events.runFor(6000);
    assertEquals(1, fixture.getSwitch(1).listRules().size());
    assertEquals(Set.of(), fixture.getController(2).stoppedPaths);

    fixture.visibleLimit = Long.MAX_VALUE;
    fixture.events.runFor(3000);
    ReservationRecord record = fixture.records.get(slot);
    var expected = Set.of(new StoppedPath(slot, record.revision(), record.createdRevision()));
    assertEquals(List.of(), fixture.getSwitch(1).listRules());
    assertEquals(expected, fixture.getController(2).stoppedPaths);

    int commandCount = fixture.getSwitch(1).executed.size();
    fixture.assignOwner(1, 3);
    fixture.events.runFor(5000);
    assertEquals(commandCount, fixture.getSwitch(1).executed.size());
    assertEquals(expected, fixture.getController(3).stoppedPaths);
  }

  @Test
  void unreachableFirstHopReportsNothing() {
    int slot = fixture.reserve(null, 100, 0, 1, 2);
    fixture.events.runFor(2000);
    fixture.getSwitch(0).setSilent(true);
    fixture.getSwitch(1).setSilent(true);
    fixture.deactivate(slot, Phase.RELEASED);
    fixture.events.runFor(20_000);
    assertEquals(Set.of(), fixture.getController(2).stoppedPaths);
  }

  /** A restore leaves such a record: unconfirmed, although its ingress rule is in place. */
  @Test
  void listedIngressRuleIsNotConfirmedWithoutItsHops() {
    int slot = fixture.reserve(null, 100, 0, 1, 2);
    fixture.getSwitch(0).commandListener =
        () -> fixture.getSwitch(0).setSilent(!fixture.getSwitch(0).rules.isEmpty());
    fixture.events.runFor(200);
    assertFalse(fixture.getSwitch(0).rules.isEmpty());
    assertFalse(fixture.records.get(slot).isConfirmed());

    fixture.getSwitch(0).commandListener = () -> {};
    fixture.getSwitch(1).restart();
    fixture.assignOwner(0, 3);
    fixture.events.runFor(100);
    fixture.getSwitch(0).setSilent(false);
    fixture.events.runFor(5000);
    assertFalse(fixture.records.get(slot).isConfirmed());

    fixture.connectAll();
    fixture.events.runFor(5000);
    assertTrue(fixture.records.get(slot).isConfirmed());
  }

  @Test
  void destinationStopsAVisibleReleaseOfOneLinkAndNoLaterOwnerUndoesThat() {
    int slot = fixture.reserve(null, 1, 0, 1);
    fixture.events.runFor(2000);
    fixture.getSwitch(0).setSilent(true);
    fixture.visibleLimit = fixture.log.size();
    fixture.deactivate(slot, Phase.RELEASED);
    fixture.events.runFor(6000);
    assertEquals(1, fixture.getSwitch(1).listRules().size());

    fixture.visibleLimit = Long.MAX_VALUE;
    fixture.events.runFor(3000);
    assertEquals(List.of(), fixture.getSwitch(1).listRules());
    assertEquals(Set.of(), fixture.getController(2).stoppedPaths);

    int commandCount = fixture.getSwitch(1).executed.size();
    fixture.assignOwner(1, 3);
    fixture.events.runFor(5000);
    assertEquals(commandCount, fixture.getSwitch(1).executed.size());
  }
}
