package org.netquorum.runtime;

import java.util.function.IntSupplier;

/**
 * Bounds the work of one class that has left a {@link WorkScheduler} and is not complete. The log
 * and the switch connections are FIFO queues that cannot shed, so an excess must wait before them,
 * where priorities apply (journal/work-scheduler.md). Not thread-safe.
 *
 * <p>The window is a base size plus the completions of the last {@link #TARGET_LATENCY_NANOS}. By
 * Little's law, it therefore admits any steady rate whose mean latency is below that target, and it
 * doubles per round trip in a burst. At a higher latency L, the rate is the base size divided by (L
 * - target), so classes share a bottleneck in proportion to their base sizes.
 */
public final class InFlightWindow {
  public static final long TARGET_LATENCY_NANOS = WorkScheduler.MAX_DELAY_NANOS / 4;

  private static final int BUCKET_COUNT = 16;
  private static final long BUCKET_NANOS = TARGET_LATENCY_NANOS / BUCKET_COUNT;

  /**
   * A time without any completion counts as this many buckets at most. An election or a pause says
   * nothing about the capacity, and its backlog needs the previous window.
   */
  private static final int MAX_GAP_BUCKET_COUNT = BUCKET_COUNT / 4;

  private final IntSupplier baseSize;
  private final int[] completionCounts = new int[BUCKET_COUNT];
  private long currentBucket;
  private int position;
  private int gapBucketCount;
  private int recentCompletionCount;
  private int inFlightCount;

  public InFlightWindow(IntSupplier baseSize) {
    this.baseSize = baseSize;
  }

  /** Returns how many more items may start; negative if the window has shrunk. */
  public int getFreeCount(long nowNanos) {
    expireCompletions(nowNanos);
    return baseSize.getAsInt() + recentCompletionCount - inFlightCount;
  }

  public void recordStart() {
    inFlightCount++;
  }

  /** {@code isCompleted} is false for work that was given up, which proves no capacity. */
  public void recordEnd(long nowNanos, boolean isCompleted) {
    if (inFlightCount == 0) {
      throw new IllegalStateException("recordEnd has no matching recordStart");
    }
    inFlightCount--;
    if (isCompleted) {
      expireCompletions(nowNanos);
      gapBucketCount = 0;
      completionCounts[position]++;
      recentCompletionCount++;
    }
  }

  private void expireCompletions(long nowNanos) {
    long bucket = Math.floorDiv(nowNanos, BUCKET_NANOS);
    for (; currentBucket < bucket && gapBucketCount < MAX_GAP_BUCKET_COUNT; currentBucket++) {
      gapBucketCount++;
      position = (position + 1) % BUCKET_COUNT;
      recentCompletionCount -= completionCounts[position];
      completionCounts[position] = 0;
    }
    currentBucket = bucket;
  }
}
