package org.netquorum.switchmodel;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class FlowTableTest {
  private static final int PAGE_MASK = 63;

  @Test
  void countsByCookieFollowAdditionsAndRemovals() {
    FlowTable table = new FlowTable();
    for (int label = 16; label < 1000; label++) {
      table.addRule(createRule(label % 2, label, ((label % 3L) << 62) | label));
    }
    table.selectRules(0, 0, rule -> rule.getInLabel() % 5 == 0).forEach(table::removeRule);
    for (long cookieMask : new long[] {0, 1L << 62, 0xffffL << 48, PAGE_MASK}) {
      for (int tableId : new int[] {0, 1, OpenFlow.ALL_TABLES}) {
        var filter =
            new RuleFilter(
                tableId, FlowMatch.ANY, 1L << 63, cookieMask, OpenFlow.ANY, OpenFlow.ANY);
        assertEquals(table.selectRules(0, 0, filter).size(), table.countRules(filter));
      }
    }
  }

  @Test
  void listingInPagesVisitsEachRuleOnce() {
    FlowTable table = new FlowTable();
    List<FlowRule> rules = new ArrayList<>();
    for (int label = 16; label < 20_000; label++) {
      rules.add(createRule(0, label, /* cookie= */ label));
    }
    rules.forEach(table::addRule);
    Set<FlowRule> expected = new HashSet<>(rules);
    for (int index = 0; index < rules.size(); index += 3) {
      table.removeRule(rules.get(index));
      expected.remove(rules.get(index));
    }

    AtomicInteger visitCount = new AtomicInteger();
    List<FlowRule> listed = new ArrayList<>();
    for (int pageIndex = 0; pageIndex <= PAGE_MASK; pageIndex++) {
      long cookie = pageIndex;
      listed.addAll(
          table.selectRules(
              cookie,
              PAGE_MASK,
              rule -> {
                visitCount.incrementAndGet();
                return (rule.cookie & PAGE_MASK) == cookie;
              }));
    }
    assertEquals(expected, Set.copyOf(listed));
    assertEquals(expected.size(), visitCount.get());
  }

  @Test
  void newestRuleOfAMatchWinsAfterTheHashHasGrown() {
    FlowTable table = new FlowTable();
    List<FlowRule> newestRules = new ArrayList<>();
    for (int label = 16; label < 2000; label++) {
      FlowRule replaced = createRule(0, label, /* cookie= */ 1);
      FlowRule newest = createRule(0, label, /* cookie= */ 2);
      replaced.cachedMicros = 1;
      newest.cachedMicros = 2;
      table.addRule(replaced);
      table.removeRule(replaced);
      table.addRule(newest);
      if (label % 2 == 0) {
        table.evictRule(replaced);
      }
      newestRules.add(newest);
    }
    for (FlowRule rule : newestRules) {
      assertEquals(rule, table.findRule(0, 1, rule.match));
      assertEquals(
          rule, table.matchPacket(0, new Packet().pushLabel(rule.getInLabel()), Lookup.CACHE));
    }
    assertNull(table.matchPacket(0, new Packet().pushLabel(2000), Lookup.TABLES));
    assertEquals(newestRules.size() * 3 / 2, table.listCachedRules().size());
  }

  private static FlowRule createRule(int tableId, int label, long cookie) {
    return new FlowRule(
        tableId, 1, FlowMatch.ANY.withField(Field.MPLS_LABEL, label), cookie, new byte[0]);
  }
}
