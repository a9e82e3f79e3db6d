package org.netquorum.southbound.rules;

import org.netquorum.model.EncodedRecord;
import org.netquorum.model.Leg;
import org.netquorum.model.LegRole;
import org.netquorum.model.PathVersion;

/** The order in which missing rules and meters get the free entries of a switch. */
public enum EntryPriority {
  /** All other rules depend on it. */
  STATIC,
  /** Of a path whose confirmation is logged. */
  CONFIRMED,
  /** Of the current path of a reservation that was confirmed once, and has no confirmed path. */
  INTERRUPTED,
  NEW,
  /** See {@link CapacityProbe}. */
  PROBE;

  /** Returns the priority of the rules of {@code path}, which belongs to {@code leg}. */
  static EntryPriority of(Leg leg, PathVersion path) {
    PathVersion current = leg.getCurrentPath();
    return of(
        path.revision(),
        leg.confirmedRevision(),
        leg.paths().getFirst().revision(),
        current != null && current.revision() == path.revision());
  }

  public static EntryPriority of(EncodedRecord record, int path) {
    LegRole role = record.getPathRole(path);
    return of(
        record.getPathRevision(path),
        record.getConfirmedRevision(role),
        record.getPathRevision(record.findNextPath(role, record.getFirstPath())),
        record.isCurrentPath(path));
  }

  private static EntryPriority of(
      long pathRevision, long confirmedRevision, long oldestPathRevision, boolean isCurrent) {
    if (pathRevision <= confirmedRevision) {
      return CONFIRMED;
    }
    return confirmedRevision != 0 && oldestPathRevision > confirmedRevision && isCurrent
        ? INTERRUPTED
        : NEW;
  }

  boolean precedes(EntryPriority other) {
    return compareTo(other) < 0;
  }
}
