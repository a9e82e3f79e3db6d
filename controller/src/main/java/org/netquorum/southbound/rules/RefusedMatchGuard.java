package org.netquorum.southbound.rules;

import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Keeps wider matches from forwarding the packets of a reservation for which the switch refuses
 * even a drop rule. Their rules are overwritten with drop rules, which needs no free table entry.
 */
final class RefusedMatchGuard {
  private static final class Refusal {
    final Set<IngressEntry> blockedEntries = new LinkedHashSet<>();

    /** The narrowest covered entry that contains the match. No packet reaches a lower priority. */
    @Nullable IngressEntry enclosingEntry;
  }

  private final TreeMap<Integer, Map<IngressEntry, Refusal>> refusalsByPriority = new TreeMap<>();
  private final TreeMap<Integer, Set<IngressEntry>> coveredByPriority = new TreeMap<>();

  /** {@code isCovered}: the entry has an unreleased reservation and a rule at its priority. */
  void setCovered(IngressEntry entry, boolean isCovered) {
    int priority = entry.getMatch().getPriority();
    Set<IngressEntry> entries =
        coveredByPriority.computeIfAbsent(priority, _ -> new LinkedHashSet<>());
    if (isCovered) {
      entries.add(entry);
    } else if (entries.remove(entry)) {
      for (var refusals : refusalsByPriority.tailMap(priority, false).values()) {
        refusals.forEach((refused, refusal) -> {
          if (entry.equals(refusal.enclosingEntry)) {
            resumeWiderEntries(refused, refusal);
          }
        });
      }
    }
  }

  void setRefused(IngressEntry entry, boolean isRefused) {
    int priority = entry.getMatch().getPriority();
    Map<IngressEntry, Refusal> refusals = refusalsByPriority.get(priority);
    Refusal refusal = refusals == null ? null : refusals.get(entry);
    if (isRefused && refusal == null) {
      refusal = new Refusal();
      refusalsByPriority.computeIfAbsent(priority, _ -> new LinkedHashMap<>()).put(entry, refusal);
      resumeWiderEntries(entry, refusal);
    } else if (!isRefused && refusals != null && refusal != null) {
      refusals.remove(entry);
      refusalsByPriority.remove(priority, Map.of());
      refusal.blockedEntries.forEach(IngressEntry::resumeUpdate);
    }
  }

  void onRefusedAgain(IngressEntry entry) {
    getBlockedEntries(entry).forEach(IngressEntry::onNarrowerMatchRefused);
  }

  boolean blocksWiderMatch(IngressEntry entry) {
    return !getBlockedEntries(entry).isEmpty();
  }

  private Set<IngressEntry> getBlockedEntries(IngressEntry entry) {
    Refusal refusal =
        refusalsByPriority.getOrDefault(entry.getMatch().getPriority(), Map.of()).get(entry);
    return refusal == null ? Set.of() : refusal.blockedEntries;
  }

  /** Returns whether {@code entry} may forward; if not, wakes it when that may have changed. */
  boolean awaitRefusedMatches(IngressEntry entry) {
    int priority = entry.getMatch().getPriority();
    for (var refusals : refusalsByPriority.tailMap(priority, false).values()) {
      for (var refusal : refusals.entrySet()) {
        IngressEntry enclosing = refusal.getValue().enclosingEntry;
        if ((enclosing == null || enclosing.getMatch().getPriority() <= priority)
            && refusal.getKey().getMatch().overlaps(entry.getMatch())) {
          refusal.getValue().blockedEntries.add(entry);
          return false;
        }
      }
    }
    return true;
  }

  private void resumeWiderEntries(IngressEntry refused, Refusal refusal) {
    refusal.enclosingEntry = null;
    int priority = refused.getMatch().getPriority();
    for (var entries : coveredByPriority.headMap(priority, false).reversed().values()) {
      for (IngressEntry wider : entries) {
        if (wider.getMatch().overlaps(refused.getMatch())) {
          wider.onNarrowerMatchRefused();
          if (wider.getMatch().contains(refused.getMatch())) {
            refusal.enclosingEntry = wider;
            return;
          }
        }
      }
    }
  }
}
