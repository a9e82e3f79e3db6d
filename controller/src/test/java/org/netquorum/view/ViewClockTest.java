package org.netquorum.view;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.netquorum.view.peer.ViewClock;

class ViewClockTest {
  @Test
  void encodedAgeIsRoundedUp() {
    assertEquals(2, ViewClock.encodeAgeMicros(1001, 0));
  }

  @Test
  void ageAfterALargeClockStepIsDecodedAsStale() {
    for (long minutes : new long[] {36, 72, 1_000_000}) {
      int ageMicros = ViewClock.encodeAgeMicros(Duration.ofMinutes(minutes).toNanos(), 0);
      assertTrue(
          ViewClock.decodeVerifiedNanos(0, ageMicros) < -ViewClock.MAX_AGE_NANOS,
          "step of " + minutes + " minutes");
    }
  }
}
