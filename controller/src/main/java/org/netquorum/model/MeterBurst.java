package org.netquorum.model;

/**
 * The bucket size of ingress meters: {@code millis} of the rate, and at least {@code minKilobits}.
 */
public record MeterBurst(int millis, int minKilobits) {
  private static final int MAX_MIN_KILOBITS = 1_000_000;

  /** The minimum holds one 64 KiB packet of segmentation offload, which Linux meters as a whole. */
  public static final MeterBurst DEFAULT = new MeterBurst(5, 600);

  public MeterBurst {
    // Open vSwitch refills a bucket once per millisecond.
    requireRange("meter_burst_ms", millis, 1, 1000);
    // A packet that is larger than the bucket never passes.
    requireRange("meter_min_burst_kbit", minKilobits, 16, MAX_MIN_KILOBITS);
  }

  public long computeKilobits(long rateKbps) {
    return Math.max(rateKbps * millis / 1000, minKilobits);
  }

  /**
   * Returns the bucket size of a transit meter behind {@code pathCount} ingress meters. It holds
   * their bursts with the labels, which add at most half, up to {@link #MAX_MIN_KILOBITS}.
   */
  public long computeKilobits(long rateKbps, int pathCount) {
    return computeKilobits(rateKbps) + Math.min(3L * pathCount * minKilobits / 2, MAX_MIN_KILOBITS);
  }

  private static void requireRange(String key, int value, int minimum, int maximum) {
    if (value < minimum || value > maximum) {
      throw new IllegalArgumentException(
          key + " " + value + " must be in the range " + minimum + " to " + maximum);
    }
  }
}
