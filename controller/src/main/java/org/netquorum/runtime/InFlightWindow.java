package org.netquorum.runtime;

import java.util.function.IntSupplier;

/**
 * Bounds the work of one class that has left a {@link WorkScheduler} and is not complete. The log
 * and the switch connections are FIFO queues that cannot shed, so an excess must wait before them,
 * where priorities apply (journal/work-scheduler.md). Not thread-safe.
 *
 * <p>The window is a base size plus the completions of the last {@link #TARGET_LATENCY_NANOS}. By
 * Little's law, that keeps a bottleneck busy at a latency just above the target, and classes share
 * it in proportion to their base sizes. Unless most recent items were late, the window is {@link
 * #BURST_FACTOR} times as large. A burst then starts at once, and a minority of slow items, such as
 * those for one busy switch, does not delay the others.
 */
public final class InFlightWindow {
  public static final long TARGET_LATENCY_NANOS = WorkScheduler.MAX_DELAY_NANOS / 4;

  private static final long LATE_NANOS = TARGET_LATENCY_NANOS * 4 / 5;
  private static final int BURST_FACTOR = 6;
  private static final int BUCKET_COUNT = 16;
  private static final long BUCKET_NANOS = TARGET_LATENCY_NANOS / BUCKET_COUNT;

  /**
   * A time in which items are in flight but none ends counts as this many buckets at most. An
   * election or a pause says nothing about the capacity, and its backlog needs the previous window.
   */
  private static final int MAX_GAP_BUCKET_COUNT = BUCKET_COUNT / 4;

  private final IntSupplier baseSize;

  /** Each completion adds the target latency and its fixed delay. */
  private final long[] creditNanos = new long[BUCKET_COUNT];

  /** The late items minus the items that completed in time. */
  private final int[] lateSurpluses = new int[BUCKET_COUNT];

  private long currentBucket = Long.MIN_VALUE;
  private int position;
  private int gapBucketCount;
  private long recentCreditNanos;
  private int recentLateSurplus;
  private int inFlightCount;

  public InFlightWindow(IntSupplier baseSize) {
    this.baseSize = baseSize;
  }

  /** Returns how many more items may start; negative if the window has shrunk. */
  public int getFreeCount(long nowNanos) {
    expireBuckets(nowNanos);
    int factor = recentLateSurplus > 0 ? 1 : BURST_FACTOR;
    int recentCompletionCount = (int) (recentCreditNanos / TARGET_LATENCY_NANOS);
    return factor * (baseSize.getAsInt() + recentCompletionCount) - inFlightCount;
  }

  public void recordStart() {
    inFlightCount++;
  }

  /** {@code isCompleted} is false for work that was given up, which proves no capacity. */
  public void recordEnd(long startNanos, long nowNanos, boolean isCompleted) {
    recordEnd(startNanos, nowNanos, isCompleted, /* fixedDelayNanos= */ 0);
  }

  /**
   * {@code fixedDelayNanos} is a part of the latency that does not depend on the load. It does not
   * make the item late, and the window grows by the items that such a delay keeps in flight.
   */
  public void recordEnd(long startNanos, long nowNanos, boolean isCompleted, long fixedDelayNanos) {
    if (inFlightCount == 0) {
      throw new IllegalStateException("recordEnd has no matching recordStart");
    }
    expireBuckets(nowNanos);
    inFlightCount--;
    gapBucketCount = 0;
    int completionCount = isCompleted ? 1 : 0;
    long addedNanos = completionCount * (TARGET_LATENCY_NANOS + fixedDelayNanos);
    creditNanos[position] += addedNanos;
    recentCreditNanos += addedNanos;
    int lateSurplus = nowNanos - startNanos - fixedDelayNanos > LATE_NANOS ? 1 : -completionCount;
    lateSurpluses[position] += lateSurplus;
    recentLateSurplus += lateSurplus;
  }

  private void expireBuckets(long nowNanos) {
    long bucket = Math.floorDiv(nowNanos, BUCKET_NANOS);
    int gapLimit = inFlightCount == 0 ? BUCKET_COUNT : MAX_GAP_BUCKET_COUNT;
    for (; currentBucket < bucket && gapBucketCount < gapLimit; currentBucket++) {
      gapBucketCount++;
      position = (position + 1) % BUCKET_COUNT;
      recentCreditNanos -= creditNanos[position];
      creditNanos[position] = 0;
      recentLateSurplus -= lateSurpluses[position];
      lateSurpluses[position] = 0;
    }
    // Threads read the clock before they take the scheduler's lock, so nowNanos can decrease.
    currentBucket = Math.max(currentBucket, bucket);
  }
}
