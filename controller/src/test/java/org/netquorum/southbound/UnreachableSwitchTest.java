package org.netquorum.southbound;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import org.junit.jupiter.api.Test;

/** What the other switches of a path confirm while one of them is unreachable. */
class UnreachableSwitchTest {
  private final DataPlaneFixture fixture = DataPlaneFixture.start(SeededBug.NONE);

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
}
