package org.netquorum.southbound.rules;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.netquorum.model.ManualScheduler;
import org.netquorum.model.MeterBurst;
import org.netquorum.southbound.SwitchContext;
import org.netquorum.southbound.openflow.FlowMatch;

class IngressOrderTest {
  private static final int MATCH_COUNT = 4000;

  private final RuleTable table =
      new RuleTable(
          0,
          new SwitchContext(
              new ManualScheduler(),
              null,
              () -> 1,
              null,
              MeterBurst.DEFAULT,
              null,
              null,
              null,
              null,
              null,
              null,
              null,
              null,
              null,
              null,
              null));
  private final IngressOrder order = new IngressOrder();
  private long matchReadCount;

  private List<IngressEntry> createUncoveredEntries(int vlan, boolean isConfirmed) {
    return IntStream.range(0, MATCH_COUNT)
        .mapToObj(address -> {
          IngressEntry entry =
              new IngressEntry(table, new FlowMatch(0, 0, vlan, 0, 0, address, 32)) {
                @Override
                FlowMatch getMatch() {
                  matchReadCount++;
                  return super.getMatch();
                }

                @Override
                boolean isUrgent() {
                  return isConfirmed || order.hasUrgentWaiter(this);
                }
              };
          order.setUncovered(entry, true);
          return entry;
        })
        .toList();
  }

  /** A comparison reads two matches, and an entry makes up to 256 before it uses the index. */
  @Test
  void repairReadsABoundedNumberOfMatchesPerRule() {
    List<IngressEntry> narrowEntries = createUncoveredEntries(7, false);
    for (IngressEntry wide : createUncoveredEntries(0, true)) {
      assertFalse(order.awaitNarrowerRules(wide, order.getNextSequence(), false));
    }
    assertTrue(narrowEntries.stream().allMatch(order::hasUrgentWaiter));
    assertTrue(matchReadCount <= 600L * MATCH_COUNT, "matchReadCount is " + matchReadCount);
  }
}
