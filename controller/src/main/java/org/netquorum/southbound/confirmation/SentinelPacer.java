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
  private boolean isPairComplete = true;

  void recordUse(long nowNanos) {
    isPairComplete = countRecentUses(nowNanos) > 0 && !isPairComplete;
    useNanos.enqueue(nowNanos);
  }

  /** Returns the number of sentinels that the recent rate demands. */
  int computeDemandedCount(long nowNanos) {
    return SENTINELS_PER_RECENT_USE * countRecentUses(nowNanos);
  }

  /**
   * The first half of the sentinels is free for a burst. The second is spread until the next one
   * matures, in pairs, since a confirmation needs two.
   */
  long computeDelayNanos(long nowNanos, int matureCount) {
    int useCount = countRecentUses(nowNanos);
    if (!isPairComplete || useCount == 0 || matureCount > useCount) {
      return 0;
    }
    long spanNanos = useNanos.firstLong() + MATURITY_NANOS - useNanos.lastLong();
    return useNanos.lastLong() + spanNanos / (Math.ceilDiv(matureCount, 2) + 1) - nowNanos;
  }

  private int countRecentUses(long nowNanos) {
    while (!useNanos.isEmpty() && nowNanos - useNanos.firstLong() >= MATURITY_NANOS) {
      useNanos.dequeueLong();
    }
    return useNanos.size();
  }
}
