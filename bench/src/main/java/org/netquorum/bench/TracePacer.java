package org.netquorum.bench;

/**
 * Defers the traces of a large failure until its restoration has slowed down, and then spreads
 * them. They run on the threads of the emulated switches, and would delay what they measure. A late
 * trace can only overstate a time, if a later write has moved the path again.
 */
final class TracePacer {
  private static final int MIN_OUTAGE_COUNT = 1000;
  private static final long MAX_DEFERRAL_MICROS = 5_000_000;
  private static final int MIN_TRACES_PER_POLL = 250;
  private static final int MAX_POLL_COUNT = 40;

  /** 0 while traces are not paced. */
  private int outageCount;

  private boolean isDeferring;
  private long startMicros;
  private int lastChangedCount;

  void start(int outageCount, long nowMicros) {
    this.outageCount = outageCount < MIN_OUTAGE_COUNT ? 0 : outageCount;
    isDeferring = true;
    startMicros = nowMicros;
    lastChangedCount = 0;
  }

  /** Another failure or a repair will change the paths, so they must be traced at once. */
  void stop() {
    outageCount = 0;
  }

  /** {@code changedCount} outages have an ingress rule that no trace has seen. */
  void recordProgress(int changedCount, long nowMicros) {
    boolean hasStalled = changedCount <= lastChangedCount && 2 * changedCount > outageCount;
    isDeferring &= !hasStalled && nowMicros - startMicros < MAX_DEFERRAL_MICROS;
    lastChangedCount = changedCount;
  }

  /** Returns the limit for one poll. */
  int getMaxTraceCount() {
    if (outageCount == 0) {
      return Integer.MAX_VALUE;
    }
    return isDeferring ? 0 : Math.max(MIN_TRACES_PER_POLL, outageCount / MAX_POLL_COUNT);
  }
}
