package org.netquorum.southbound.rules;

import org.netquorum.model.PathVersion;
import org.netquorum.model.ReservationRecord;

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

  /** Returns the priority of the rules of {@code path}. */
  static EntryPriority of(ReservationRecord record, PathVersion path) {
    long confirmedRevision = record.confirmedRevision();
    if (path.revision() <= confirmedRevision) {
      return CONFIRMED;
    }
    return confirmedRevision != 0
            && record.paths().getFirst().revision() > confirmedRevision
            && record.phase() == ReservationRecord.Phase.ACTIVE
            && record.paths().getLast().revision() == path.revision()
        ? INTERRUPTED
        : NEW;
  }

  boolean precedes(EntryPriority other) {
    return compareTo(other) < 0;
  }
}
