package org.netquorum.consensus.replica;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.netquorum.consensus.Timing.MILLISECOND;

import org.junit.jupiter.api.Test;
import org.netquorum.consensus.Timing;

class BatchExtensionTest {
  private static final long WAN_ROUND_TRIP_NANOS = 30 * MILLISECOND;

  private final BatchExtension extension = new BatchExtension(/* nowNanos= */ 0);
  private long nowNanos;
  private long deliveredBytes;

  private void deliverFor(long durationMillis, long bytesPerSecond, long roundTripNanos) {
    for (long endNanos = nowNanos + durationMillis * MILLISECOND; nowNanos < endNanos; ) {
      nowNanos += Timing.TICK_NANOS;
      deliveredBytes += bytesPerSecond * Timing.TICK_NANOS / 1_000_000_000;
      extension.updateRate(
          nowNanos,
          deliveredBytes,
          Timing.getBatchIntervalNanos(/* memberCount= */ 16, roundTripNanos),
          roundTripNanos);
    }
  }

  @Test
  void aThousandWritesPerSecondGetNoExtension() {
    deliverFor(5000, 200_000, WAN_ROUND_TRIP_NANOS);
    assertEquals(0, extension.getNanos());
  }

  @Test
  void theIntervalGrowsWithTheRateUpToItsMaximum() {
    deliverFor(5000, 900_000, WAN_ROUND_TRIP_NANOS);
    assertEquals(3e6, (double) extension.getNanos(), /* delta= */ 1000);
    deliverFor(200, 100_000_000, WAN_ROUND_TRIP_NANOS);
    assertEquals(9 * MILLISECOND, extension.getNanos());
  }

  @Test
  void aClusterInOneRegionGetsNoExtension() {
    deliverFor(5000, 100_000_000, /* roundTripNanos= */ MILLISECOND);
    assertEquals(0, extension.getNanos());
  }

  @Test
  void theExtensionEndsWithinASecondOfAPeak() {
    deliverFor(5000, 5_000_000, WAN_ROUND_TRIP_NANOS);
    deliverFor(1000, 200_000, WAN_ROUND_TRIP_NANOS);
    assertEquals(0, extension.getNanos());
  }
}
