package org.netquorum.southbound.rules;

import org.netquorum.model.ReservationRecord;

/**
 * Delays the confirmation of a reservation while the switch holds an overlapping rule of a higher
 * priority whose reservation was released earlier. That rule would take the packets.
 */
final class ObsoleteRuleGuard {
  private final MatchIndex<IngressEntry> obsolete = new MatchIndex<>(IngressEntry::getMatch);
  private final MatchIndex<IngressEntry> waiting = new MatchIndex<>(IngressEntry::getMatch);

  /** Records whether {@code entry} has a rule but no unreleased reservation. */
  void setObsolete(IngressEntry entry, boolean isObsolete) {
    obsolete.setContained(entry, isObsolete);
    if (isObsolete) {
      return;
    }
    for (IngressEntry wider : waiting.findWider(entry.getMatch()).toList()) {
      waiting.setContained(wider, false);
      wider.onObsoleteRuleRemoved();
    }
  }

  /**
   * Returns whether {@code record} of {@code entry} must wait; if so, notifies the entry later.
   * Later releases do not count, so that a stream of them cannot starve a wider reservation.
   */
  boolean awaitsDeletion(IngressEntry entry, ReservationRecord record) {
    boolean mustWait =
        obsolete.getPriorityCount() > 0
            && !entry.getMatch().isMpls()
            && obsolete
                .findNarrower(entry.getMatch())
                .anyMatch(narrower -> narrower.wasReleasedBefore(record.createdRevision()));
    if (mustWait) {
      waiting.setContained(entry, true);
    }
    return mustWait;
  }
}
