package org.netquorum.southbound.rules;

import static org.junit.jupiter.api.Assertions.assertEquals;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.netquorum.inventory.Inventory;
import org.netquorum.model.DemandOptions.Payload;
import org.netquorum.model.HandoffTable;
import org.netquorum.model.LabelRule;
import org.netquorum.southbound.openflow.Dialect;
import org.netquorum.southbound.openflow.Pipeline;

class HopRuleTest {
  /** Regression test of SECURITY-612, for the reservations that release 0.4.0 has stored. */
  @ParameterizedTest
  @CsvSource({
    "ETHERNET, 0x1000a, true",
    "ETHERNET, 0xfffb, true",
    "IPV4, 0xfffffffb, true",
    "ETHERNET, 0xfeff, false",
    "IPV4, 0x1000a, false",
    "IPV4, 0, false"
  })
  void egressRuleDropsIfItCannotNameItsPort(Payload payload, long port, boolean expectsDrop) {
    LabelRule rule =
        new LabelRule(0, LabelRule.ANY_LINK, 16, 1, new LabelRule.Deliver((int) port, payload));
    Pipeline pipeline = Pipeline.forSwitch(Dialect.OPEN_VSWITCH, 254, HandoffTable.DEFAULT);
    assertEquals(
        expectsDrop, HopRule.ofShared(rule).toFlowRule(pipeline, Inventory.EMPTY).isDropRule());
  }
}
