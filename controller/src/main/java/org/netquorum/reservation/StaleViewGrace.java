package org.netquorum.reservation;

import java.util.LinkedHashMap;
import org.netquorum.model.ReservationRecord;

/**
 * Bounds the time for which a restoration waits for a stale view. A reservation that is marked down
 * loses its bookings to new requests, so a short pause of an owner must not cause that.
 */
final class StaleViewGrace {
  private static final long GRACE_NANOS = AttemptPlanner.STALE_VIEW_TIMEOUT_NANOS;

  /** Exceeds the time between two searches for one record, so that its wait does not restart. */
  private static final long RETENTION_NANOS = 60_000_000_000L;

  private record Key(int slot, long revision) {}

  private final LinkedHashMap<Key, Long> firstSearchNanos = new LinkedHashMap<>();

  /** Records a search that failed on stale links, and returns whether {@code record} may wait. */
  boolean recordStaleSearch(ReservationRecord record, long nowNanos) {
    while (!firstSearchNanos.isEmpty()
        && nowNanos - firstSearchNanos.firstEntry().getValue() > RETENTION_NANOS) {
      firstSearchNanos.pollFirstEntry();
    }
    Key key = new Key(record.slot(), record.revision());
    return nowNanos - firstSearchNanos.computeIfAbsent(key, _ -> nowNanos) < GRACE_NANOS;
  }
}
