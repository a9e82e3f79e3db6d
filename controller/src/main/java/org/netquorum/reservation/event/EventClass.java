package org.netquorum.reservation.event;

import java.util.List;
import org.netquorum.model.DecisionCause;
import org.netquorum.model.VersionRange;

/**
 * The events that share a limit, and so can displace only each other. That limit grows with the
 * number of records, since the size of a failure does. Ordinals are stored on disk.
 */
enum EventClass {
  /** Changes of the inventory, drains and tokens. */
  OPERATOR(1, 0, 1),
  /** {@link EventKind#LINK_FAILED}. */
  LINK_FAILURE(1, 0, 1),
  /** Changes of reservations that no application's write caused. */
  RESTORATION(2, 160, 64),
  /** Applications' writes, and in cluster version 4 also preemptions. */
  REQUEST(2, 64, 32),
  /** From cluster version 5 on, the events that {@link PreemptedSlots} selects. */
  PREEMPTION(1, 16, 8);

  static final List<EventClass> ALL = List.of(values());

  /** From cluster version 5 on, for 25,000 events of protected paths with UUIDs as their ids. */
  private static final long MIN_RESERVATION_BYTES = 3 << 20;

  private final long minBytes;
  private final long bytesPerRecord;
  private final long maxBytes;

  EventClass(long minMebibytes, long bytesPerRecord, long maxMebibytes) {
    minBytes = minMebibytes << 20;
    this.bytesPerRecord = bytesPerRecord;
    maxBytes = maxMebibytes << 20;
  }

  /** Returns the class of an event that is not in {@link #PREEMPTION}. */
  static EventClass classifyEvent(EventKind kind, DecisionCause cause) {
    if (!kind.isOfReservation()) {
      return kind == EventKind.LINK_FAILED ? LINK_FAILURE : OPERATOR;
    }
    return cause == DecisionCause.REQUEST || cause == DecisionCause.PREEMPTION
        ? REQUEST
        : RESTORATION;
  }

  /** Returns whether a ring of this class may hold an event of {@code kind} and {@code cause}. */
  boolean mayHoldEvent(EventKind kind, DecisionCause cause, boolean isTenantRing) {
    boolean isPreemption = cause == DecisionCause.PREEMPTION;
    return this == PREEMPTION
        ? kind.isOfReservation() && (isPreemption || PreemptedSlots.isRecovery(cause))
        : this == classifyEvent(kind, cause) && !(isPreemption && isTenantRing);
  }

  /** Returns whether the events are in {@link TenantRings}. */
  boolean hasTenantRings(int clusterVersion) {
    return bytesPerRecord > 0 && clusterVersion >= VersionRange.SECOND_VERSION;
  }

  /** Returns the limit for events of any size. */
  long computeLimitBytes(int peakRecordCount, int clusterVersion) {
    if (this == PREEMPTION) {
      return hasTenantRings(clusterVersion) ? computeBaseLimitBytes(peakRecordCount) : 0;
    }
    return Math.max(
        computeBaseLimitBytes(peakRecordCount),
        hasTenantRings(clusterVersion) ? MIN_RESERVATION_BYTES : 0);
  }

  /** Returns the limit that {@link TenantRings} exceed only for large events. */
  long computeBaseLimitBytes(int peakRecordCount) {
    return Math.clamp(bytesPerRecord * peakRecordCount, minBytes, maxBytes);
  }
}
