package org.netquorum.bench;

import java.time.Instant;
import java.time.temporal.ChronoUnit;

/** Microseconds since 1970, read from the wall clock once and monotonic from then on. */
final class MicrosClock {
  private static final long OFFSET_MICROS = measureOffset();

  private MicrosClock() {}

  static long getMicros() {
    return OFFSET_MICROS + System.nanoTime() / 1000;
  }

  /** Each sample underestimates the offset by the time between its two clock reads. */
  private static long measureOffset() {
    long offsetMicros = Long.MIN_VALUE;
    for (int sample = 0; sample < 20; sample++) {
      long wallMicros = ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now());
      offsetMicros = Math.max(offsetMicros, wallMicros - System.nanoTime() / 1000);
    }
    return offsetMicros;
  }
}
