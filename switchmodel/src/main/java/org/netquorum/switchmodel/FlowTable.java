package org.netquorum.switchmodel;

import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntMaps;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The rules of all flow tables of a switch. A lookup is a tuple space search: one hash probe for
 * each distinct set of masks in the table. A removed rule stays in the hash until it is evicted, so
 * that the flow cache can still forward by it.
 */
final class FlowTable {
  private static final int MAX_MEAN_GROUP_SIZE = 128;
  private static final long COOKIE_PREFIX_MASK = 0xffffL << 48;

  /** The rules of one table that have the same masks and ethertype. */
  private static final class Subtable {
    final int tableId;

    /** 0 if the rules match any. */
    final int etherType;

    final FlowMatch masks;
    int ruleCount;

    /** An upper bound, which a removal does not lower. */
    int maxPriority;

    Subtable(FlowRule rule) {
      tableId = rule.tableId;
      etherType = (int) rule.match.getValue(Field.ETHER_TYPE);
      masks = rule.match.clearValues();
    }
  }

  private final RuleHash rulesByMatch = new RuleHash();

  /** By descending {@code maxPriority}. */
  private final List<Subtable> subtables = new ArrayList<>(4);

  private int ruleCount;

  /** By the prefix of the cookie, with the table id in the low bits. */
  private final Long2IntOpenHashMap ruleCounts = new Long2IntOpenHashMap(1);

  /**
   * The rules by the low bits of their cookies; the size is a power of two. All switches share one
   * thread, so a listing in pages must not scan the table for each page.
   */
  private List<List<FlowRule>> cookieGroups = createGroups(1);

  int getRuleCount() {
    return ruleCount;
  }

  /** Adds a rule; its table must hold none with the same match and priority. */
  void addRule(FlowRule rule) {
    rulesByMatch.addRule(rule);
    Subtable subtable = getSubtable(rule);
    subtable.ruleCount++;
    if (rule.priority > subtable.maxPriority) {
      subtable.maxPriority = rule.priority;
      subtables.sort(Comparator.comparingInt(each -> -each.maxPriority));
    }
    addToGroup(rule);
    ruleCounts.addTo(createCountKey(rule), 1);
    if (++ruleCount > MAX_MEAN_GROUP_SIZE * cookieGroups.size()) {
      List<List<FlowRule>> previousGroups = cookieGroups;
      cookieGroups = createGroups(2 * cookieGroups.size());
      previousGroups.forEach(group -> group.forEach(this::addToGroup));
    }
  }

  /** Removes a rule from everything but the lookups of the flow cache. */
  void removeRule(FlowRule rule) {
    rule.isRemoved = true;
    List<FlowRule> group = getGroup(rule);
    FlowRule last = group.removeLast();
    if (last != rule) {
      last.indexInGroup = rule.indexInGroup;
      group.set(last.indexInGroup, last);
    }
    ruleCounts.addTo(createCountKey(rule), -1);
    ruleCount--;
  }

  /** Forgets a removed rule. */
  void evictRule(FlowRule rule) {
    rulesByMatch.removeRule(rule);
    Subtable subtable = getSubtable(rule);
    if (--subtable.ruleCount == 0) {
      subtables.remove(subtable);
    }
  }

  /** Returns the rule with exactly this table, priority and match. */
  @Nullable FlowRule findRule(int tableId, int priority, FlowMatch match) {
    int matchHash = match.hashCode();
    FlowRule rule = rulesByMatch.getChain(matchHash);
    while (rule != null
        && (rule.matchHash != matchHash
            || rule.isRemoved
            || rule.tableId != tableId
            || rule.priority != priority
            || !rule.match.equals(match))) {
      rule = rule.next;
    }
    return rule;
  }

  /** Returns the highest-priority rule of the table that {@code packet} matches. */
  @Nullable FlowRule matchPacket(int tableId, Packet packet, Lookup lookup) {
    FlowRule best = null;
    long etherType = packet.getField(Field.ETHER_TYPE);
    for (Subtable subtable : subtables) {
      if (best != null && best.priority >= subtable.maxPriority) {
        break;
      }
      if (subtable.tableId != tableId
          || (subtable.etherType != 0 && subtable.etherType != etherType)) {
        continue;
      }
      int matchHash = subtable.masks.hashPacket(packet);
      for (FlowRule rule = rulesByMatch.getChain(matchHash); rule != null; rule = rule.next) {
        if (rule.matchHash == matchHash
            && rule.tableId == tableId
            && (lookup == Lookup.CACHE ? rule.cachedMicros != FlowRule.NOT_CACHED : !rule.isRemoved)
            && (best == null || rule.priority > best.priority)
            && rule.match.matchesPacket(packet)) {
          best = rule;
        }
      }
    }
    return best;
  }

  /**
   * {@code filter} must reject every rule that differs from {@code cookie} in {@code cookieMask}.
   */
  List<FlowRule> selectRules(long cookie, long cookieMask, Predicate<FlowRule> filter) {
    List<FlowRule> selected = new ArrayList<>();
    long groupMask = cookieMask & (cookieGroups.size() - 1);
    for (int groupIndex = 0; groupIndex < cookieGroups.size(); groupIndex++) {
      if (((groupIndex ^ cookie) & groupMask) == 0) {
        for (FlowRule rule : cookieGroups.get(groupIndex)) {
          if (filter.test(rule)) {
            selected.add(rule);
          }
        }
      }
    }
    return selected;
  }

  List<FlowRule> listCachedRules() {
    List<FlowRule> cached = new ArrayList<>();
    rulesByMatch.forEachRule(rule -> {
      if (rule.cachedMicros != FlowRule.NOT_CACHED) {
        cached.add(rule);
      }
    });
    return cached;
  }

  List<FlowRule> selectRules(RuleFilter filter) {
    return selectRules(filter.cookie(), filter.cookieMask(), filter);
  }

  /** Visits no rule if {@code filter} tests only a table and a cookie prefix, as audits do. */
  int countRules(RuleFilter filter) {
    if (!filter.testsOnlyTableAndCookie() || (filter.cookieMask() & ~COOKIE_PREFIX_MASK) != 0) {
      return selectRules(filter).size();
    }
    int count = 0;
    for (Long2IntMap.Entry entry : Long2IntMaps.fastIterable(ruleCounts)) {
      if (filter.matchesTableAndCookie((int) entry.getLongKey(), entry.getLongKey())) {
        count += entry.getIntValue();
      }
    }
    return count;
  }

  private static long createCountKey(FlowRule rule) {
    return (rule.cookie & COOKIE_PREFIX_MASK) | rule.tableId;
  }

  private Subtable getSubtable(FlowRule rule) {
    long etherType = rule.match.getValue(Field.ETHER_TYPE);
    for (Subtable subtable : subtables) {
      if (subtable.tableId == rule.tableId
          && subtable.etherType == etherType
          && subtable.masks.hasSameMasks(rule.match)) {
        return subtable;
      }
    }
    subtables.add(new Subtable(rule));
    return subtables.getLast();
  }

  private static List<List<FlowRule>> createGroups(int groupCount) {
    return Stream.<List<FlowRule>>generate(ArrayList::new).limit(groupCount).toList();
  }

  private List<FlowRule> getGroup(FlowRule rule) {
    return cookieGroups.get((int) rule.cookie & (cookieGroups.size() - 1));
  }

  private void addToGroup(FlowRule rule) {
    List<FlowRule> group = getGroup(rule);
    rule.indexInGroup = group.size();
    group.add(rule);
  }
}
