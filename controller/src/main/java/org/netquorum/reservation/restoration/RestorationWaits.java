package org.netquorum.reservation.restoration;

import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.netquorum.model.ReservationRecord;
import org.netquorum.reservation.PathPlanner;

/**
 * Bounds the time for which a restoration waits for links without a reported state, for a flapping
 * link to return, or for the confirmation of a path that a switch may have accepted. A reservation
 * that is marked down loses its bookings to new requests, so neither a failover nor a flap must
 * cause that.
 */
final class RestorationWaits {
  private static final long TIMEOUT_NANOS = PathPlanner.STALE_VIEW_TIMEOUT_NANOS;

  private record Wait(ReservationRecord record, long startNanos) {}

  private final Int2ObjectLinkedOpenHashMap<Wait> waitsBySlot = new Int2ObjectLinkedOpenHashMap<>();

  /** Records a search without a usable result, and returns whether {@code record} may wait. */
  boolean recordFailedSearch(ReservationRecord record, long nowNanos) {
    return recordFailedSearch(record, nowNanos, /* extraNanos= */ 0);
  }

  /** Waits {@code extraNanos} longer. */
  boolean recordFailedSearch(ReservationRecord record, long nowNanos, long extraNanos) {
    Wait wait = waitsBySlot.get(record.slot());
    if (wait == null || !record.hasSamePathSince(wait.record())) {
      wait = new Wait(record, nowNanos);
      waitsBySlot.put(record.slot(), wait);
    }
    return nowNanos - wait.startNanos() < TIMEOUT_NANOS + extraNanos;
  }

  boolean hasExpired(ReservationRecord record, long nowNanos) {
    Wait wait = waitsBySlot.get(record.slot());
    return wait != null
        && record.hasSamePathSince(wait.record())
        && nowNanos - wait.startNanos() >= TIMEOUT_NANOS;
  }

  boolean containsSlot(int slot) {
    return waitsBySlot.containsKey(slot);
  }

  void forEachRecord(Consumer<ReservationRecord> action) {
    waitsBySlot.values().forEach(wait -> action.accept(wait.record()));
  }

  /** Ends the waits of the other records, so that their next failure has its own. */
  void retainIf(Predicate<ReservationRecord> isBroken) {
    waitsBySlot.values().removeIf(wait -> !isBroken.test(wait.record()));
  }
}
