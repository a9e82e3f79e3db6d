package org.netquorum.southbound;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;

import org.junit.jupiter.api.Test;
import org.netquorum.model.PortCounters;
import org.netquorum.southbound.openflow.Dialect;
import org.netquorum.southbound.openflow.SwitchMessage.Port;

/** OUTAGE-701: Open vSwitch states no speed for a device of 25 Gbit/s. */
class PhysicalPortLoadTest {
  @Test
  void countersOfAPortWithFeaturesButNoSpeedAwaitNoRevalidation() {
    DataPlaneFixture fixture = DataPlaneFixture.start(SeededBug.NONE);
    FakeSwitch target = fixture.getSwitch(0);
    target.dialect = Dialect.OPEN_VSWITCH;
    target.restart();
    fixture.connectAll();
    fixture.events.runFor(1000);
    for (int port : target.upByPort.keySet()) {
      target.sendPortStatus(new Port(port, true, true, 0, 0, /* hasFeatures= */ true));
    }
    fixture.getController(1).pollsLoad = true;
    fixture.events.runFor(1000);

    PortCounters counters = fixture.getController(1).lastCountersBySwitch.get(0);
    assertArrayEquals(new int[0], counters.virtualPorts());
    assertEquals(counters.requestNanos(), counters.countersNanos());
  }
}
