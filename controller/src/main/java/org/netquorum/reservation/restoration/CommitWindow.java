package org.netquorum.reservation.restoration;

import java.util.function.IntSupplier;

/**
 * Bounds the undecided changes of one controller by their commit latency. Every replica applies
 * them in one sequence with the clients' writes, so each undecided change delays those.
 *
 * <p>As in FAST TCP, a round trip changes the size to {@code base + size * target / latency}, at
 * most to its double. The rate thus settles at {@code base / (latency - target)}: it is unlimited
 * below the target, never zero, and windows share a bottleneck in proportion to their base sizes
 * (journal/restoration-scheduler.md).
 */
final class CommitWindow {
  /** The undecided changes of all controllers. The leader is serial, and its queue is bounded. */
  private static final int MAX_CLUSTER_SIZE = 32_768;

  /** A size that was unused for this long says nothing about the capacity. */
  private static final long IDLE_NANOS = 250_000_000L;

  private static final long BACKLOG_NANOS_PER_BASE = 700_000_000L;
  private static final int MAX_BACKLOG_FACTOR = 4;

  private final IntSupplier baseSize;
  private final IntSupplier controllerCount;
  private final long targetLatencyNanos;
  private double size;
  private int undecidedCount;
  private long lastEndNanos;

  CommitWindow(IntSupplier baseSize, IntSupplier controllerCount, long targetLatencyNanos) {
    this.baseSize = baseSize;
    this.controllerCount = controllerCount;
    this.targetLatencyNanos = targetLatencyNanos;
  }

  /** See {@link #getMinFreeCount} for {@code backlogNanos}. */
  int getFreeCount(long nowNanos, long backlogNanos) {
    if (undecidedCount == 0 && nowNanos - lastEndNanos > IDLE_NANOS) {
      size = 0;
    }
    return Math.max((int) limitSize(size) - undecidedCount, getMinFreeCount(backlogNanos));
  }

  /**
   * The latency may have another cause, which must not keep paths broken for long. So the window
   * has a minimum that grows with {@code backlogNanos}, the time for which broken paths have
   * waited.
   */
  int getMinFreeCount(long backlogNanos) {
    double factor =
        Math.min(MAX_BACKLOG_FACTOR, 1 + (double) backlogNanos / BACKLOG_NANOS_PER_BASE);
    return (int) limitSize(factor * baseSize.getAsInt()) - undecidedCount;
  }

  private double limitSize(double requestedSize) {
    return Math.min(requestedSize, (double) MAX_CLUSTER_SIZE / controllerCount.getAsInt());
  }

  void recordProposal() {
    undecidedCount++;
  }

  /** Ends a change that is decided or lost. */
  void recordEnd(long proposalNanos, long nowNanos) {
    undecidedCount--;
    lastEndNanos = nowNanos;
    size = limitSize(Math.max(size, baseSize.getAsInt()));
    double targetRatio = (double) targetLatencyNanos / Math.max(1, nowNanos - proposalNanos);
    size += Math.min(1, baseSize.getAsInt() / size + targetRatio - 1);
  }
}
