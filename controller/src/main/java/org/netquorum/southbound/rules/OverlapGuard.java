package org.netquorum.southbound.rules;

import java.util.stream.Stream;
import org.netquorum.southbound.openflow.FlowMatch;

/**
 * Keeps a wider match from taking the packets of a narrower reservation: a rule starts to take
 * packets only after the narrower matches that overlap it have rules, and it drops while the switch
 * refuses one of those. Overwriting a rule with a drop rule needs no free table entry.
 */
final class OverlapGuard {
  /** Whether the switch holds a rule at the priority of a match. */
  enum Coverage {
    /** No unreleased reservation has the match. */
    UNRESERVED,
    MISSING,
    /** Missing, and the switch has refused even the drop rule. */
    REFUSED,
    INSTALLED
  }

  private final MatchIndex<IngressEntry> reserved = new MatchIndex<>(IngressEntry::getMatch);
  private final MatchIndex<IngressEntry> missing = new MatchIndex<>(IngressEntry::getMatch);
  private final MatchIndex<IngressEntry> refused = new MatchIndex<>(IngressEntry::getMatch);
  private final ObsoleteRuleGuard obsoleteRuleGuard = new ObsoleteRuleGuard();
  private long nextSequence;

  ObsoleteRuleGuard getObsoleteRuleGuard() {
    return obsoleteRuleGuard;
  }

  /** Returns a number above that of all earlier calls. */
  long allocateSequence() {
    return nextSequence++;
  }

  /** Records a change of the coverage of {@code entry}, and wakes the entries that it concerns. */
  void update(IngressEntry entry, Coverage previous) {
    Coverage coverage = entry.getCoverage();
    reserved.setContained(entry, coverage != Coverage.UNRESERVED);
    missing.setContained(entry, coverage == Coverage.MISSING);
    refused.setContained(entry, coverage == Coverage.REFUSED);
    if (previous == Coverage.UNRESERVED) {
      // They may have omitted their drop rules for lack of a wider match.
      missing.findNarrower(entry.getMatch()).forEach(IngressEntry::run);
    }
    if (coverage != Coverage.MISSING) {
      findWider(entry.getMatch()).forEach(IngressEntry::onNarrowerMatchChanged);
    }
  }

  /** Matches of one priority never overlap. */
  boolean hasSeveralPriorities() {
    return reserved.getPriorityCount() > 1;
  }

  Stream<IngressEntry> findNarrower(FlowMatch match) {
    return reserved.findNarrower(match);
  }

  Stream<IngressEntry> findWider(FlowMatch match) {
    return reserved.findWider(match);
  }

  /**
   * Considers only the matches whose rule was missing before {@code sequence}, so that a stream of
   * new reservations cannot starve a wider one.
   */
  boolean hasMissingNarrowerMatch(FlowMatch match, long sequence) {
    return missing.findNarrower(match).anyMatch(entry -> entry.getMissingSequence() < sequence);
  }

  /** Returns whether packets of a refused narrower match reach the rule of {@code match}. */
  boolean hasRefusedNarrowerMatch(FlowMatch match) {
    return refused
        .findNarrower(match)
        .map(IngressEntry::getMatch)
        .anyMatch(narrower -> !isEnclosedAbove(narrower, match.getPriority()));
  }

  private boolean isEnclosedAbove(FlowMatch match, int priority) {
    return findWider(match)
        .takeWhile(entry -> entry.getMatch().getPriority() > priority)
        .anyMatch(
            entry -> entry.getCoverage() == Coverage.INSTALLED && entry.getMatch().contains(match));
  }
}
