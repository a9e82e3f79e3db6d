package org.netquorum.southbound.rules;

import java.util.concurrent.TimeUnit;

/**
 * Delays repeated rate changes of one reservation. Each change refills the meter's bucket, or with
 * a move brings a second meter, and so admits one burst more than was booked. That excess is repaid
 * by keeping the lower rate for a while before the next increase. It also expires at 1% of the
 * rate, so occasional resizes never wait.
 */
final class ResizePacer {
  /** Bounds the time to {@code INSTALLED}. It repays three default bursts at a step of 1 Mbit/s. */
  private static final long MAX_DELAY_NANOS = TimeUnit.SECONDS.toNanos(2);

  private static final double EXPIRY_FRACTION_OF_RATE = 0.01;
  private static final int BURSTS_ALLOWED_BEFORE_INCREASE = 1;

  /** Delaying a decrease repays nothing, so only a long series of decreases waits. */
  private static final int BURSTS_ALLOWED_BEFORE_DECREASE = 3;

  private double excessKilobits;
  private long updateNanos;

  /** Whether a change has been waiting since {@code updateNanos}. */
  private boolean waiting;

  /**
   * Returns the time until the meter may change from {@code rateKbps} and {@code burstKilobits} to
   * {@code newRateKbps}, or 0 if it may change now.
   */
  long requestChange(long nowNanos, long rateKbps, long burstKilobits, long newRateKbps) {
    if (!waiting) {
      expireExcess(nowNanos, rateKbps);
    }
    long allowedKilobits =
        burstKilobits
            * (newRateKbps > rateKbps
                ? BURSTS_ALLOWED_BEFORE_INCREASE
                : BURSTS_ALLOWED_BEFORE_DECREASE);
    double repaymentKbps = Math.max(0, newRateKbps - rateKbps) + rateKbps * EXPIRY_FRACTION_OF_RATE;
    long delayNanos =
        Math.clamp(
            (long) (1e9 * (excessKilobits - allowedKilobits) / repaymentKbps), 0, MAX_DELAY_NANOS);
    long remainingNanos = Math.max(0, updateNanos + delayNanos - nowNanos);
    waiting = remainingNanos > 0;
    if (!waiting) {
      excessKilobits = Math.min(excessKilobits, (double) allowedKilobits);
      updateNanos = nowNanos;
    }
    return remainingNanos;
  }

  /** The meter has the reserved rate, so no change is waiting. */
  void cancelChange() {
    waiting = false;
  }

  /** The meter had {@code previousRateKbps}, and now has a full bucket of {@code burstKilobits}. */
  void recordRefill(long nowNanos, long previousRateKbps, long burstKilobits) {
    expireExcess(nowNanos, previousRateKbps);
    excessKilobits += burstKilobits;
  }

  private void expireExcess(long nowNanos, long rateKbps) {
    if (excessKilobits > 0) {
      double elapsedSeconds = (nowNanos - updateNanos) / 1e9;
      excessKilobits =
          Math.max(0, excessKilobits - elapsedSeconds * rateKbps * EXPIRY_FRACTION_OF_RATE);
    }
    updateNanos = nowNanos;
  }
}
