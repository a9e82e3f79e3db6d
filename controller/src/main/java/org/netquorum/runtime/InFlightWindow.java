package org.netquorum.runtime;

import it.unimi.dsi.fastutil.longs.LongArrayFIFOQueue;
import java.util.function.IntSupplier;

/**
 * Bounds the work of one class that has left a {@link WorkScheduler} and is not complete. The log
 * and the switch connections are FIFO queues that cannot shed, so an excess must wait before them,
 * where priorities apply (journal/work-scheduler.md). Not thread-safe.
 *
 * <p>The window is a base size plus the completions of the last {@link #TARGET_LATENCY_NANOS}. By
 * Little's law, that keeps a bottleneck busy at a latency just above the target, and classes share
 * it in proportion to their base sizes. While most recent items were late, the base is limited by
 * those completions too, so that it cannot keep a slow cluster busy with work that times out.
 *
 * <p>An item that a later one has overtaken is slow for a reason of its own, such as one busy
 * switch. Unless most recent items were late, such items do not count, up to a total of {@link
 * #BURST_FACTOR} windows. Until the completions are measured, that many bases may start at once.
 */
public final class InFlightWindow {
  public static final long TARGET_LATENCY_NANOS = WorkScheduler.MAX_DELAY_NANOS / 4;

  private static final long LATE_NANOS = TARGET_LATENCY_NANOS * 4 / 5;

  /** A late window has at most this many times the recent completions as its base. */
  private static final int LATE_BASE_FACTOR = 3;

  private static final int MIN_BASE_DIVISOR = 8;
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

  /** The start times of the items in flight that no completed item has overtaken. */
  private final LongArrayFIFOQueue backlogStartNanos = new LongArrayFIFOQueue();

  private long clockNanos = Long.MIN_VALUE;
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
    int recentCompletionCount = (int) (recentCreditNanos / TARGET_LATENCY_NANOS);
    int base = baseSize.getAsInt();
    if (recentLateSurplus > 0) {
      int lateBase =
          Math.clamp(
              (long) LATE_BASE_FACTOR * recentCompletionCount,
              Math.ceilDiv(base, MIN_BASE_DIVISOR),
              base);
      return lateBase + recentCompletionCount - inFlightCount;
    }
    int size = base + recentCompletionCount;
    boolean isMeasured = creditNanos[(position + 1) % BUCKET_COUNT] > 0;
    int maxBacklogCount = isMeasured ? size : Math.max(size, BURST_FACTOR * base);
    return Math.min(
        BURST_FACTOR * size - inFlightCount, maxBacklogCount - backlogStartNanos.size());
  }

  /** The item starts at the latest time that this window was given. */
  public void recordStart() {
    backlogStartNanos.enqueue(clockNanos);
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
    while (backlogStartNanos.size() > inFlightCount
        || (isCompleted
            && !backlogStartNanos.isEmpty()
            && backlogStartNanos.firstLong() < startNanos)) {
      backlogStartNanos.dequeueLong();
    }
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
    clockNanos = Math.max(clockNanos, nowNanos);
  }
}
