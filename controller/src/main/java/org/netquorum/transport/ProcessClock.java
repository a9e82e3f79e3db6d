package org.netquorum.transport;

import java.util.function.LongSupplier;

/**
 * The process-wide clock. It advances by the larger of the monotonic and the wall clock's progress,
 * so time spent in a system suspend, which the monotonic clock omits, still expires leases.
 */
public final class ProcessClock {
  /** Exceeds the wall clock's resolution plus the sampling error. */
  private static final long SKEW_TOLERANCE_NANOS = 3_000_000;

  private static final long MAX_SAMPLING_NANOS = 500_000;
  private static final ProcessClock SYSTEM =
      new ProcessClock(System::nanoTime, () -> System.currentTimeMillis() * 1_000_000);

  /** {@code skewNanos} is wall minus monotonic time; {@code offsetNanos} is added to the latter. */
  private record Calibration(long skewNanos, long offsetNanos) {}

  private final LongSupplier monotonicClock;
  private final LongSupplier wallClock;
  private volatile Calibration calibration;

  ProcessClock(LongSupplier monotonicClock, LongSupplier wallClock) {
    this.monotonicClock = monotonicClock;
    this.wallClock = wallClock;
    calibration = new Calibration(sampleSkewNanos(), 1 - monotonicClock.getAsLong());
  }

  /** Returns positive, nondecreasing time. */
  public static long getNanos() {
    return SYSTEM.readNanos();
  }

  long readNanos() {
    long monotonicNanos = monotonicClock.getAsLong();
    long skewNanos = wallClock.getAsLong() - monotonicNanos;
    Calibration current = calibration;
    if (Math.abs(skewNanos - current.skewNanos()) > SKEW_TOLERANCE_NANOS) {
      current = recalibrate();
    }
    return monotonicNanos + current.offsetNanos();
  }

  private synchronized Calibration recalibrate() {
    long skewNanos = sampleSkewNanos();
    long stepNanos = skewNanos - calibration.skewNanos();
    if (Math.abs(stepNanos) > SKEW_TOLERANCE_NANOS) {
      calibration = new Calibration(skewNanos, calibration.offsetNanos() + Math.max(0, stepNanos));
    }
    return calibration;
  }

  /** Retries if the thread was preempted between the two clocks, which would resemble a step. */
  private long sampleSkewNanos() {
    while (true) {
      long startNanos = monotonicClock.getAsLong();
      long wallNanos = wallClock.getAsLong();
      if (monotonicClock.getAsLong() - startNanos < MAX_SAMPLING_NANOS) {
        return wallNanos - startNanos;
      }
    }
  }
}
