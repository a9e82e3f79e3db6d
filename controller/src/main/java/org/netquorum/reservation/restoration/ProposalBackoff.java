package org.netquorum.reservation.restoration;

import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Objects;
import org.netquorum.reservation.wire.Restore;

/**
 * Repeats a change that had no effect at exponentially growing intervals. The leader can refuse one
 * for reasons that no search sees, such as holds, unreachable victims or full tables.
 */
final class ProposalBackoff {
  private static final long MIN_DELAY_NANOS = 300_000_000L;
  private static final long MAX_DELAY_NANOS = 16 * MIN_DELAY_NANOS;

  private record Attempt(int hash, long startNanos, long delayNanos) {}

  private final Int2ObjectOpenHashMap<Attempt> attemptsBySlot = new Int2ObjectOpenHashMap<>();

  /** Returns false if an equal change with equal {@code blockingLinks} is too recent. */
  boolean tryStartAttempt(Restore.Change change, IntList blockingLinks, long nowNanos) {
    int hash = Objects.hash(change, blockingLinks);
    Attempt last = attemptsBySlot.get(change.getSlot());
    boolean isRepeated = last != null && last.hash() == hash;
    if (isRepeated && getRemainingNanos(change.getSlot(), nowNanos) > 0) {
      return false;
    }
    long delayNanos =
        last == null ? MIN_DELAY_NANOS : Math.min(2 * last.delayNanos(), MAX_DELAY_NANOS);
    attemptsBySlot.put(change.getSlot(), new Attempt(hash, nowNanos, delayNanos));
    return true;
  }

  long getRemainingNanos(int slot, long nowNanos) {
    Attempt last = attemptsBySlot.get(slot);
    return last == null ? 0 : last.startNanos() + last.delayNanos() - nowNanos;
  }

  void removeSlot(int slot) {
    if (!attemptsBySlot.isEmpty()) {
      attemptsBySlot.remove(slot);
    }
  }
}
