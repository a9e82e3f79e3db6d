package org.netquorum.southbound;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import org.junit.jupiter.api.Test;
import org.netquorum.southbound.openflow.FlowMatch;
import org.netquorum.southbound.openflow.TestRules;

/** After a restore, an owner reports the binding labels that only its switch knows. */
class LostLabelListingTest {
  @Test
  void ruleOfALostReservationStaysUntilItsLabelIsLogged() {
    DataPlaneFixture fixture = DataPlaneFixture.start(SeededBug.NONE);
    fixture.reserve(null, 100, 0, 1);
    fixture.events.runFor(2000);
    FlowMatch lost = FlowMatch.ofLabel(0, 600_000);
    fixture.getSwitch(0).rules.put(lost, TestRules.createRule(lost, 1, 0, 5002, 3));
    FakeController owner = fixture.getController(2);
    owner.unlistedSwitches.add(0);
    fixture.assignOwner(0, 2);
    fixture.events.runFor(2000);
    assertArrayEquals(new int[] {600_000}, owner.listedLostLabels.get(0));
    assertTrue(fixture.getSwitch(0).rules.containsKey(lost));

    owner.unlistedSwitches.clear();
    fixture.events.runFor(2000);
    assertFalse(fixture.getSwitch(0).rules.containsKey(lost));
  }
}
