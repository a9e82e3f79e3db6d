package org.netquorum.reservation.state;

import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import java.util.List;

/**
 * The reserves that the most recent releases with a {@code cancel_request_id} have named, whatever
 * their age. The {@link RequestMemory} holds all recent ones, whatever their number.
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

  boolean containsKey(long key) {
    return keys.contains(key);
  }

  /** Returns the keys, oldest first. */
  long[] copyKeys() {
    return keys.toLongArray();
  }

  void loadKeys(List<Long> stored) {
    keys.addAll(stored);
  }
}
