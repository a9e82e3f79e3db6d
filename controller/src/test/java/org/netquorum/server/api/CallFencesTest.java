package org.netquorum.server.api;

import static org.junit.jupiter.api.Assertions.assertEquals;

import org.junit.jupiter.api.Test;
import org.netquorum.api.FenceToken;
import org.netquorum.runtime.WriteFence;

class CallFencesTest {
  @Test
  void retryOfOneCallNeedsNoPositionFromBeforeTheProcessStarted() {
    assertEquals(7, createAttempt(/* coversRetryAge= */ true).getSequenceBeforeRequest(8000));
  }

  @Test
  void retryThatHasOnlyAnAgeFromBeforeTheProcessStartedPrecedesAllWrites() {
    assertEquals(0, createAttempt(/* coversRetryAge= */ false).getSequenceBeforeRequest(8000));
  }

  /** The source has no position of any earlier time. */
  private static CallFences.Attempt createAttempt(boolean coversRetryAge) {
    var fence = new WriteFence(9, 9, 0, /* isFromCaller= */ true, /* firstSequence= */ 7);
    return new CallFences.Attempt(fence, FenceSource.WITHOUT_LOG, 1, 0, 0, coversRetryAge);
  }

  @Test
  void fenceCoversNoLogIndexThatTheControllerHasNotApplied() {
    String text = new FenceToken(0, /* logIndex= */ 1000, 2, 3, 4, 1, 5, true).formatText();

    assertEquals(
        new FenceToken(0, /* logIndex= */ 0, 2, 3, 4, 1, 5, true),
        new CallFences(FenceSource.WITHOUT_LOG).parseToken(text));
  }
}
