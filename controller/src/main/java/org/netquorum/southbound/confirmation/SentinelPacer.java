package org.netquorum.southbound.confirmation;

import it.unimi.dsi.fastutil.longs.LongArrayFIFOQueue;
import java.util.concurrent.TimeUnit;
import org.netquorum.southbound.openflow.Pipeline;

/**
 * Divides the sentinels of one switch over time. Each expiry consumes a mature one, and its
 * replacement matures a second later, so a burst that consumed all would stall for that long.
 */
final class SentinelPacer {
  /** The age from which a sentinel expires at the end of the next round. */
  static final long MATURITY_NANOS =
      TimeUnit.SECONDS.toNanos(Pipeline.SENTINEL_TIMEOUT_SECONDS)
          + TimeUnit.MILLISECONDS.toNanos(5);

  /** Twice the number that avoids pacing, so the pool stays ahead of a rising rate. */
  private static final int SENTINELS_PER_RECENT_USE = 4;

  private final LongArrayFIFOQueue useNanos = new LongArrayFIFOQueue(0);

  void recordUse(long nowNanos) {
    useNanos.enqueue(nowNanos);
  }

  /** Returns the number of sentinels that the recent rate demands beyond the minimum. */
  int computeExtraCount(long nowNanos) {
    return SENTINELS_PER_RECENT_USE * countRecentUses(nowNanos);
  }

  /** The first half of the sentinels is free for a burst, and the second is spread evenly. */
  long computeDelayNanos(long nowNanos, int matureCount) {
    int useCount = countRecentUses(nowNanos);
    return useCount == 0 || matureCount > useCount
        ? 0
        : useNanos.lastLong() + MATURITY_NANOS / (matureCount + useCount) - nowNanos;
  }

  private int countRecentUses(long nowNanos) {
    while (!useNanos.isEmpty() && nowNanos - useNanos.firstLong() >= MATURITY_NANOS) {
      useNanos.dequeueLong();
    }
    return useNanos.size();
  }
}
