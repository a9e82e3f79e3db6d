package org.netquorum.model;

/**
 * The bucket size of ingress meters: {@code millis} of the rate, and at least {@code minKilobits}.
 */
public record MeterBurst(int millis, int minKilobits) {
  /** The minimum holds one 64 KiB packet of segmentation offload, which Linux meters as a whole. */
  public static final MeterBurst DEFAULT = new MeterBurst(5, 600);

  public MeterBurst {
    // Open vSwitch refills a bucket once per millisecond.
    requireRange("meter_burst_ms", millis, 1, 1000);
    // A packet that is larger than the bucket never passes.
    requireRange("meter_min_burst_kbit", minKilobits, 16, 1_000_000);
  }

  public long computeKilobits(long rateKbps) {
    return Math.max(rateKbps * millis / 1000, minKilobits);
  }

  private static void requireRange(String key, int value, int minimum, int maximum) {
    if (value < minimum || value > maximum) {
      throw new IllegalArgumentException(
          key + " " + value + " must be in the range " + minimum + " to " + maximum);
    }
  }
}
