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
  /** By priority: the records whose restoration is not decided yet. */
  private final List<BitSet> pendingSlots =
      Stream.generate(BitSet::new).limit(DemandOptions.LOWEST_PRIORITY).toList();

  private final IntPredicate isBroken;
  private final LongSupplier nanoClock;
  private final LongSupplier progressTimeoutNanos;

  /**
   * The last time at which a record of the highest pending priority was restored, or none was
   * pending.
   */
  private long progressNanos;

  private boolean isOpen = true;

  PriorityBarrier(
      IntPredicate isBroken, LongSupplier nanoClock, LongSupplier progressTimeoutNanos) {
    this.progressTimeoutNanos = progressTimeoutNanos;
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

  private boolean containsSlot(int slot) {
    return !isOpen && pendingSlots.stream().anyMatch(slots -> slots.get(slot));
  }

  /** Returns whether the change of the record in {@code slot} ends its wait. */
  boolean onRecordChanged(int slot) {
    if (!containsSlot(slot) || isBroken.test(slot)) {
      return false;
    }
    if (pendingSlots.stream()
        .filter(slots -> !slots.isEmpty())
        .findFirst()
        .orElseThrow()
        .get(slot)) {
      progressNanos = nanoClock.getAsLong();
    }
    pendingSlots.forEach(slots -> slots.clear(slot));
    return true;
  }

  /** Returns whether no priority has been delayed for {@code durationNanos}. */
  boolean hasBeenOpenFor(long durationNanos) {
    return findLowestAdmittedPriority() == DemandOptions.LOWEST_PRIORITY
        && nanoClock.getAsLong() - progressNanos >= durationNanos;
  }

  /** Returns the lowest priority that may be restored now. */
  int findLowestAdmittedPriority() {
    for (int priority = 0; !isOpen && priority < pendingSlots.size(); priority++) {
      BitSet slots = pendingSlots.get(priority);
      while (!slots.isEmpty() && !isBroken.test(slots.length() - 1)) {
        slots.clear(slots.length() - 1);
      }
      if (!slots.isEmpty()
          && nanoClock.getAsLong() - progressNanos < progressTimeoutNanos.getAsLong()) {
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
