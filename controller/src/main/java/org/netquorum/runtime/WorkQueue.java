package org.netquorum.runtime;

import static org.netquorum.runtime.WorkScheduler.MAX_DELAY_NANOS;

import java.util.List;
import java.util.Objects;

/**
 * The waiting items of one {@link WorkClass}. Clients take turns, so only the items of the busiest
 * clients grow old enough to be shed. Not thread-safe.
 *
 * <p>An item may wait for {@link WorkScheduler#MAX_DELAY_NANOS}, which absorbs bursts and
 * elections. While shedding continues, the queue only adds latency, so the permitted delay falls by
 * half of the elapsed time, down to {@link #MIN_DELAY_NANOS}.
 */
final class WorkQueue<T> {
  private static final long MIN_DELAY_NANOS = MAX_DELAY_NANOS / 32;

  /** An overload has ended once nothing was shed for this long. */
  private static final long RECOVERY_NANOS = MAX_DELAY_NANOS / 2;

  /** One connection may fill four fifths of the capacity. */
  private static final int CONNECTION_FACTOR = 4;

  private record Entry<T>(T item, long enqueueNanos) {}

  private final FairQueue<Entry<T>> entries = new FairQueue<>();
  private final int capacity;
  private int size;
  private boolean isOverloaded;
  private long overloadStartNanos;
  private long lastShedNanos;

  WorkQueue(int capacity) {
    this.capacity = capacity;
  }

  int getSize() {
    return size;
  }

  /** Returns false if {@code client} already has its share of the capacity. */
  boolean tryAdd(ClientId client, T item, long nowNanos) {
    if (!ClientQuota.fitsShare(
        CONNECTION_FACTOR,
        capacity - size,
        entries.getSourceSize(client),
        entries.getConnectionSize(client),
        /* amount= */ 1)) {
      return false;
    }
    entries.add(client, new Entry<>(item, nowNanos));
    size++;
    return true;
  }

  /** Requires that the queue is not empty. */
  T removeNext() {
    size--;
    return Objects.requireNonNull(entries.poll(_ -> true)).item();
  }

  /** Moves the items that have waited too long to {@code shedItems}. */
  void removeExpired(long nowNanos, List<T> shedItems) {
    isOverloaded &= nowNanos - lastShedNanos < RECOVERY_NANOS;
    long overloadNanos = isOverloaded ? lastShedNanos - overloadStartNanos : 0;
    long delayLimitNanos = Math.max(MIN_DELAY_NANOS, MAX_DELAY_NANOS - overloadNanos / 2);
    int previousSize = size;
    entries.removeOldestWhile(
        entry -> nowNanos - entry.enqueueNanos() > delayLimitNanos,
        entry -> {
          size--;
          shedItems.add(entry.item());
        });
    if (size < previousSize) {
      overloadStartNanos = isOverloaded ? overloadStartNanos : nowNanos;
      lastShedNanos = nowNanos;
      isOverloaded = true;
    }
  }
}
