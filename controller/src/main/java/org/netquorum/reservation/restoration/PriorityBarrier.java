package org.netquorum.reservation.restoration;

import java.util.BitSet;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.netquorum.model.DemandOptions;

/**
 * Orders restorations across the controllers' shares. Every controller sees all failures and all
 * decisions, so it can delay its own records while a record of a higher priority is broken in any
 * share. The order only saves preemptions and switch time, so a priority that makes no progress
 * stops delaying the others.
 */
final class PriorityBarrier {
  /** Above one commit across a WAN. */
  private static final long PROGRESS_TIMEOUT_NANOS = 300_000_000L;

  /** By priority: the records on failed links whose restoration is not decided yet. */
  private final List<BitSet> pendingSlots =
      Stream.generate(BitSet::new).limit(DemandOptions.LOWEST_PRIORITY).toList();

  private final IntPredicate isBroken;
  private final LongSupplier nanoClock;

  /** The last time at which a pending record was restored, or none was pending. */
  private long progressNanos;

  private boolean isOpen = true;

  PriorityBarrier(IntPredicate isBroken, LongSupplier nanoClock) {
    this.isBroken = isBroken;
    this.nanoClock = nanoClock;
  }

  /** {@code priority} must not be the lowest. */
  void addSlot(int slot, int priority) {
    if (isOpen) {
      isOpen = false;
      progressNanos = nanoClock.getAsLong();
    }
    pendingSlots.get(priority).set(slot);
  }

  boolean containsSlot(int slot) {
    return !isOpen && pendingSlots.stream().anyMatch(slots -> slots.get(slot));
  }

  /** Records that the restoration of {@code slot} is decided. */
  void removeSlot(int slot) {
    pendingSlots.forEach(slots -> slots.clear(slot));
    progressNanos = nanoClock.getAsLong();
  }

  /** Returns the lowest priority that may be restored now. */
  int findLowestAdmittedPriority() {
    for (int priority = 0; !isOpen && priority < pendingSlots.size(); priority++) {
      BitSet slots = pendingSlots.get(priority);
      while (!slots.isEmpty() && !isBroken.test(slots.length() - 1)) {
        slots.clear(slots.length() - 1);
      }
      if (!slots.isEmpty() && nanoClock.getAsLong() - progressNanos < PROGRESS_TIMEOUT_NANOS) {
        return priority;
      }
      if (!slots.isEmpty()) {
        slots.clear();
        progressNanos = nanoClock.getAsLong();
      }
    }
    isOpen = true;
    return DemandOptions.LOWEST_PRIORITY;
  }
}
