package org.netquorum.reservation.event;

import com.google.protobuf.ByteString;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;
import org.netquorum.model.DecisionCause;

/**
 * The records whose latest disruption was a preemption. Another tenant can repeat a preemption, and
 * so the recovery from it, at any rate. The events of both belong to {@link EventClass#PREEMPTION},
 * where they displace neither the victim's writes nor its failures.
 */
final class PreemptedSlots {
  private final BitSet slots = new BitSet();

  /** Null if {@link #slots} has changed since its last capture. */
  private @Nullable ByteString captured;

  /** Returns whether a change of {@code cause} follows from an earlier disruption. */
  static boolean isRecovery(DecisionCause cause) {
    return cause == DecisionCause.RESTORATION_RETRY
        || cause == DecisionCause.PROTECTION
        || cause == DecisionCause.REOPTIMIZATION;
  }

  /** Registers the next event of {@code slot}, and returns its class. */
  EventClass registerEvent(int slot, EventKind kind, DecisionCause cause) {
    boolean wasPreempted = slots.get(slot);
    if (cause == DecisionCause.PREEMPTION || (wasPreempted && isRecovery(cause))) {
      if (!wasPreempted) {
        slots.set(slot);
        captured = null;
      }
      return EventClass.PREEMPTION;
    }
    // An edit is no disruption, and a new record reuses the slot of a released one.
    if (wasPreempted && (cause != DecisionCause.REQUEST || kind == EventKind.RESERVED)) {
      slots.clear(slot);
      captured = null;
    }
    return EventClass.classifyEvent(kind, cause);
  }

  ByteString captureSlots() {
    if (captured == null) {
      captured = ByteString.copyFrom(slots.toByteArray());
    }
    return captured;
  }

  /** Adds the result of {@link #captureSlots}. */
  void loadSlots(ByteString stored) {
    slots.or(BitSet.valueOf(stored.asReadOnlyByteBuffer()));
    captured = null;
  }
}
