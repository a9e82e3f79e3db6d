package org.netquorum.southbound.rules;

import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeMap;

/**
 * Holds back an IPv4 ingress rule until each overlapping match of a higher priority has a rule, so
 * that it never takes the packets of another reservation. A match is <em>uncovered</em> while it
 * has an unreleased reservation, and the switch has confirmed no rule at the match's priority.
 */
final class IngressOrder {
  /**
   * After a restart all matches are uncovered, and comparing each pair would take quadratic time.
   * Beyond this count an uncovered match is assumed to overlap. The replacement of a drop rule is
   * exempt, because it succeeds in a full table, where unrelated matches stay uncovered.
   */
  private static final int MAX_COMPARISON_COUNT = 256;

  /** By priority: the uncovered entries, oldest first, each with the entries that wait for it. */
  private final TreeMap<Integer, SequencedMap<IngressEntry, Set<IngressEntry>>> uncovered =
      new TreeMap<>();

  /** At most the priority of each IPv4 rule on the switch. */
  private int lowestPriority = Integer.MAX_VALUE;

  void setUncovered(IngressEntry entry, boolean isUncovered) {
    lowestPriority = Math.min(lowestPriority, entry.getMatch().getPriority());
    if (isUncovered) {
      addUncovered(entry);
    } else {
      removeUncovered(entry);
    }
  }

  boolean mayHaveWiderMatch(IngressEntry entry) {
    return entry.getMatch().getPriority() > lowestPriority;
  }

  private void addUncovered(IngressEntry entry) {
    uncovered
        .computeIfAbsent(entry.getMatch().getPriority(), _ -> new LinkedHashMap<>())
        .computeIfAbsent(entry, _ -> new LinkedHashSet<>());
  }

  private void removeUncovered(IngressEntry entry) {
    int priority = entry.getMatch().getPriority();
    Map<IngressEntry, Set<IngressEntry>> entries = uncovered.get(priority);
    Set<IngressEntry> waiters = entries == null ? null : entries.remove(entry);
    if (waiters != null) {
      uncovered.remove(priority, Map.of());
      waiters.forEach(IngressEntry::resumeUpdate);
    }
  }

  /**
   * Returns whether {@code entry} may add its rule; if not, wakes it when that may have changed.
   */
  boolean awaitNarrowerRules(IngressEntry entry, boolean replacesDropRule) {
    int comparisonCount = 0;
    // The entries that will be covered last come first, which keeps the number of wake-ups low.
    for (var entries : uncovered.tailMap(entry.getMatch().getPriority(), false).values()) {
      for (var narrower : entries.reversed().entrySet()) {
        if ((!replacesDropRule && ++comparisonCount > MAX_COMPARISON_COUNT)
            || narrower.getKey().getMatch().overlaps(entry.getMatch())) {
          if (narrower.getValue().isEmpty()) {
            narrower
                .getKey()
                .resumeUpdate(); // It may have omitted its drop rule for lack of a wider match.
          }
          narrower.getValue().add(entry);
          return false;
        }
      }
    }
    return true;
  }
}
