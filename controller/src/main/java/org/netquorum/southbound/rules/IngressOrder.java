package org.netquorum.southbound.rules;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.netquorum.southbound.openflow.FlowMatch;

/**
 * Holds back an IPv4 ingress rule until each overlapping match of a higher priority has a rule, so
 * that it never takes the packets of another reservation. A match is <em>uncovered</em> while it
 * has an unreleased reservation, and the switch has confirmed no rule at the match's priority.
 *
 * <p>A rule waits only for the matches that were uncovered when its wait began, so a stream of new
 * reservations cannot starve it. {@link RefusedMatchGuard} takes over a match that the switch
 * refuses.
 */
final class IngressOrder {
  /**
   * After a restart all matches are uncovered, and comparing each pair would take quadratic time.
   * Beyond this count an uncovered match is assumed to overlap. The replacement of a drop rule is
   * exempt, because it succeeds in a full table, where unconverted rules stay uncovered. An urgent
   * entry assumes it only of urgent ones, and looks up the others in an index.
   */
  private static final int MAX_COMPARISON_COUNT = 256;

  private record Uncovered(IngressEntry entry, long sequence, Set<IngressEntry> waiters) {}

  /** Two matches overlap if they are equal under the wildcards of both, which gives their key. */
  private static final class OverlapIndex {
    /** Includes the matches that have been covered since. */
    final Map<FlowMatch, List<Long>> sequencesByKey = new HashMap<>();

    long endSequence;
  }

  /** By the priority of the uncovered matches, and then by that of their keys. */
  private final Map<Integer, Map<Integer, OverlapIndex>> indexes = new HashMap<>();

  private final Map<IngressEntry, Uncovered> uncoveredByEntry = new HashMap<>();

  /** By priority, and then by sequence number. */
  private final TreeMap<Integer, TreeMap<Long, Uncovered>> uncovered = new TreeMap<>();

  /** The uncovered entries for which an urgent entry has waited. */
  private final Set<IngressEntry> urgentlyAwaited = new HashSet<>();

  private long nextSequence;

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

  boolean hasUrgentWaiter(IngressEntry entry) {
    return urgentlyAwaited.contains(entry);
  }

  /** Returns a number above the sequence number of each match that is uncovered now. */
  long getNextSequence() {
    return nextSequence;
  }

  private void addUncovered(IngressEntry entry) {
    if (!uncoveredByEntry.containsKey(entry)) {
      Uncovered added = new Uncovered(entry, nextSequence++, new LinkedHashSet<>());
      uncoveredByEntry.put(entry, added);
      uncovered
          .computeIfAbsent(entry.getMatch().getPriority(), _ -> new TreeMap<>())
          .put(added.sequence(), added);
    }
  }

  private void removeUncovered(IngressEntry entry) {
    Uncovered removed = uncoveredByEntry.remove(entry);
    if (removed != null) {
      urgentlyAwaited.remove(entry);
      uncovered.computeIfPresent(
          entry.getMatch().getPriority(),
          (_, entries) -> {
            entries.remove(removed.sequence());
            return entries.isEmpty() ? null : entries;
          });
      if (!uncovered.containsKey(entry.getMatch().getPriority())) {
        indexes.remove(entry.getMatch().getPriority());
      }
      removed.waiters().forEach(IngressEntry::resumeUpdate);
    }
  }

  /**
   * Returns whether {@code entry} may add its rule; if not, wakes it when that may have changed.
   *
   * @param sequenceLimit the result of {@link #getNextSequence} when the wait began
   */
  boolean awaitNarrowerRules(IngressEntry entry, long sequenceLimit, boolean replacesDropRule) {
    Uncovered narrower = findAwaited(entry, sequenceLimit, replacesDropRule);
    if (narrower != null && entry.isUrgent() && !narrower.entry().isUrgent()) {
      narrower = promoteOverlapping(entry.getMatch(), sequenceLimit);
    }
    if (narrower == null) {
      return true;
    }
    if (narrower.waiters().isEmpty()) {
      // It may have omitted its drop rule for lack of a wider match.
      narrower.entry().resumeUpdate();
    }
    narrower.waiters().add(entry);
    return false;
  }

  private @Nullable Uncovered findAwaited(
      IngressEntry entry, long sequenceLimit, boolean replacesDropRule) {
    int comparisonCount = 0;
    // The entries that will be covered last come first, which keeps the number of wake-ups low.
    for (var entries : uncovered.tailMap(entry.getMatch().getPriority(), false).values()) {
      for (Uncovered narrower : entries.headMap(sequenceLimit).reversed().values()) {
        if ((!replacesDropRule && ++comparisonCount > MAX_COMPARISON_COUNT)
            || narrower.entry().getMatch().overlaps(entry.getMatch())) {
          return narrower;
        }
      }
    }
    return null;
  }

  /** Makes exactly the narrower matches that overlap {@code match} urgent. Returns one, or null. */
  private @Nullable Uncovered promoteOverlapping(FlowMatch match, long sequenceLimit) {
    Uncovered last = null;
    for (var group : uncovered.tailMap(match.getPriority(), false).entrySet()) {
      TreeMap<Long, Uncovered> entries = group.getValue();
      FlowMatch key = match.applyWildcardsOf(entries.firstEntry().getValue().entry().getMatch());
      OverlapIndex index =
          indexes
              .computeIfAbsent(group.getKey(), _ -> new HashMap<>())
              .computeIfAbsent(key.getPriority(), _ -> new OverlapIndex());
      for (Uncovered added : entries.tailMap(index.endSequence).values()) {
        index
            .sequencesByKey
            .computeIfAbsent(
                added.entry().getMatch().applyWildcardsOf(key), _ -> new ArrayList<>(1))
            .add(added.sequence());
      }
      index.endSequence = nextSequence;
      for (Long sequence : index.sequencesByKey.getOrDefault(key, List.of())) {
        Uncovered narrower = entries.get(sequence);
        if (narrower != null && sequence < sequenceLimit) {
          last = narrower;
          if (urgentlyAwaited.add(narrower.entry())) {
            narrower.entry().resumeUpdate();
          }
        }
      }
    }
    return last;
  }
}
