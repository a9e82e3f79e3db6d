package org.netquorum.consensus.replication;

import org.netquorum.consensus.Timing;

/**
 * Measures whether one log index needs longer than a timeout to reach another. It counts ticks, so
 * a pause of this process is no lag.
 */
public final class LagTimer {
  private final long timeoutTicks;
  private long awaitedIndex;
  private long waitedTicks;
  private boolean late;

  public LagTimer(long timeoutNanos) {
    timeoutTicks = timeoutNanos / Timing.TICK_NANOS;
  }

  /** A late index stays late until it reaches a {@code targetIndex} within the timeout. */
  public void onTick(long index, long targetIndex) {
    boolean reached = index >= awaitedIndex;
    late = ++waitedTicks >= timeoutTicks || (late && !reached);
    if (reached) {
      awaitedIndex = targetIndex;
      waitedTicks = 0;
    }
  }

  public boolean isLate() {
    return late;
  }
}
