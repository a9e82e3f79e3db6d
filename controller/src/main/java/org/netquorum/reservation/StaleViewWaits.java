package org.netquorum.reservation;

import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.netquorum.model.ReservationRecord;

/**
 * Bounds the time for which a restoration waits for links without a reported state. A reservation
 * that is marked down loses its bookings to new requests, so a failover must not cause that.
 */
final class StaleViewWaits {
  private static final long TIMEOUT_NANOS = AttemptPlanner.STALE_VIEW_TIMEOUT_NANOS;

  private record Wait(ReservationRecord record, long startNanos) {}

  private final Int2ObjectLinkedOpenHashMap<Wait> waitsBySlot = new Int2ObjectLinkedOpenHashMap<>();

  /** Records a search that failed on stale links, and returns whether {@code record} may wait. */
  boolean recordStaleSearch(ReservationRecord record, long nowNanos) {
    Wait wait = waitsBySlot.get(record.slot());
    if (wait == null || wait.record().revision() != record.revision()) {
      wait = new Wait(record, nowNanos);
      waitsBySlot.put(record.slot(), wait);
    }
    return nowNanos - wait.startNanos() < TIMEOUT_NANOS;
  }

  void forEachRecord(Consumer<ReservationRecord> action) {
    waitsBySlot.values().forEach(wait -> action.accept(wait.record()));
  }

  /** Ends the waits of the other records, so that their next failure has its own. */
  void retainIf(Predicate<ReservationRecord> isBroken) {
    waitsBySlot.values().removeIf(wait -> !isBroken.test(wait.record()));
  }
}
