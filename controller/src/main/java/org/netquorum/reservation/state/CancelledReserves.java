package org.netquorum.reservation.state;

import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import java.util.List;

/**
 * The reserves that the most recent releases with a {@code cancel_request_id} have named. They are
 * separate from the {@link RequestHistory}, which a busy cluster turns over in seconds, while TCP
 * can deliver the request of a dead client minutes later.
 */
final class CancelledReserves {
  static final int CAPACITY = 1 << 17;

  private final LongLinkedOpenHashSet keys;

  CancelledReserves() {
    keys = new LongLinkedOpenHashSet();
  }

  CancelledReserves(CancelledReserves original) {
    keys = original.keys.clone();
  }

  void addKey(long key) {
    keys.addAndMoveToLast(key);
    if (keys.size() > CAPACITY) {
      keys.removeFirstLong();
    }
  }

  boolean contains(String id, long callerRequestId) {
    return !keys.isEmpty() && keys.contains(computeKey(id, callerRequestId));
  }

  /** Returns the keys, oldest first. */
  long[] copyKeys() {
    return keys.toLongArray();
  }

  void loadKeys(List<Long> stored) {
    keys.addAll(stored);
  }

  static long computeKey(String id, long callerRequestId) {
    return ReservationKeys.hashValues(ReservationKeys.hashId(id), callerRequestId);
  }
}
