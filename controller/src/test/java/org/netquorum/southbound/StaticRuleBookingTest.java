package org.netquorum.southbound;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.netquorum.inventory.Inventory;
import org.netquorum.model.HandoffTable;
import org.netquorum.model.SentinelBudget;
import org.netquorum.model.TableKind;
import org.netquorum.model.VersionRange;
import org.netquorum.southbound.openflow.Dialect;
import org.netquorum.southbound.openflow.IsolationRules;
import org.netquorum.southbound.openflow.Pipeline;
import org.netquorum.southbound.rules.StaticRules;

class StaticRuleBookingTest {
  /** Admission does not know the dialect, so it books these on every switch. */
  private static final int ETHERNET_RULE_COUNT = 5;

  private static final int PURGE_RULE_COUNT = 1;

  @ParameterizedTest
  @EnumSource
  void admissionBooksTheStaticRulesTheSentinelsTheGatesAndOneForDiscovery(Dialect dialect) {
    List<Inventory.Switch> switches =
        List.of(
            new Inventory.Switch("a", 1, "r"),
            new Inventory.Switch("b", 2, "r"),
            new Inventory.Switch("c", 3, "r"));
    var inventory =
        new Inventory(
            1, switches, new int[] {0, 1, 0, 2}, new int[] {1, 1, 2, 1}, new long[2], new int[2]);
    Pipeline pipeline = Pipeline.forSwitch(dialect, 254, HandoffTable.DEFAULT);
    for (int switchIndex = 0; switchIndex < switches.size(); switchIndex++) {
      assertEquals(
          StaticRules.compute(
                      pipeline,
                      inventory,
                      switchIndex,
                      List.of(),
                      Set.of(),
                      VersionRange.SECOND_VERSION)
                  .size()
              + IsolationRules.createHostFilters().size()
              + PURGE_RULE_COUNT
              + 1
              + inventory.getOutgoingLinks(switchIndex).length
              + (dialect == Dialect.OPEN_VSWITCH ? 0 : ETHERNET_RULE_COUNT)
              + SentinelBudget.MIN_COUNT,
          TableKind.RULES.countStaticEntries(inventory, switchIndex));
    }
  }
}
