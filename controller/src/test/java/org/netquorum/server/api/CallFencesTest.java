package org.netquorum.server.api;

import static org.junit.jupiter.api.Assertions.assertEquals;

import org.junit.jupiter.api.Test;
import org.netquorum.api.FenceToken;

class CallFencesTest {
  @Test
  void fenceCoversNoLogIndexThatTheControllerHasNotApplied() {
    String text = new FenceToken(0, /* logIndex= */ 1000, 2, 3, 4, 1, 5).formatText();

    assertEquals(
        new FenceToken(0, /* logIndex= */ 0, 2, 3, 4, 1, 5),
        new CallFences(FenceSource.WITHOUT_LOG).parseToken(text));
  }
}
