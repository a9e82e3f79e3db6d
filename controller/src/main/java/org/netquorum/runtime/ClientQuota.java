package org.netquorum.runtime;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicIntegerArray;

/**
 * Counts the use of one resource. A connection or a source may hold only a multiple of what remains
 * free, so a busy client gets most of the resource, but never all of it.
 *
 * <p>Thread-safe and lock-free. Clients are counted in hash buckets, so two of them share a quota
 * with a probability of 1 in 65,536. Concurrent acquisitions may each exceed a bound by their own
 * amount.
 */
public final class ClientQuota {
  private static final int BUCKET_COUNT = 1 << 16;

  /** A source may hold this many times as much as one connection. */
  private static final int SOURCE_FACTOR = 8;

  private final int connectionFactor;
  private final AtomicInteger total = new AtomicInteger();
  private final AtomicIntegerArray sourceAmounts = new AtomicIntegerArray(BUCKET_COUNT);
  private final AtomicIntegerArray connectionAmounts = new AtomicIntegerArray(BUCKET_COUNT);

  /** A connection may hold {@code connectionFactor} times the amount that remains free. */
  public ClientQuota(int connectionFactor) {
    this.connectionFactor = connectionFactor;
  }

  /** Adds {@code amount} to the client's use, unless that exceeds its share of {@code capacity}. */
  public boolean tryAcquire(ClientId client, int amount, int capacity) {
    boolean fits =
        fitsShare(
            connectionFactor,
            capacity - total.get(),
            sourceAmounts.get(getSourceBucket(client)),
            connectionAmounts.get(getConnectionBucket(client)),
            amount);
    if (fits) {
      addAmount(client, amount);
    }
    return fits;
  }

  /** Returns whether a client that holds the given amounts may acquire {@code amount} more. */
  public static boolean fitsShare(
      int connectionFactor, int freeAmount, int sourceAmount, int connectionAmount, int amount) {
    long connectionShare = connectionFactor * ((long) freeAmount - amount);
    return freeAmount > 0
        && (sourceAmount == 0 || sourceAmount + amount <= SOURCE_FACTOR * connectionShare)
        && (connectionAmount == 0 || connectionAmount + amount <= connectionShare);
  }

  /** Adds {@code amount} without a check; a negative one returns what was acquired. */
  public void addAmount(ClientId client, int amount) {
    total.addAndGet(amount);
    sourceAmounts.addAndGet(getSourceBucket(client), amount);
    connectionAmounts.addAndGet(getConnectionBucket(client), amount);
  }

  public int getTotal() {
    return total.get();
  }

  private static int getSourceBucket(ClientId client) {
    return HashCommon.murmurHash3(client.sourceHash()) & (BUCKET_COUNT - 1);
  }

  private static int getConnectionBucket(ClientId client) {
    return (getSourceBucket(client) + client.port()) & (BUCKET_COUNT - 1);
  }
}
