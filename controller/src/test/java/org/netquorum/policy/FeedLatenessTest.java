package org.netquorum.policy;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import org.junit.jupiter.api.Test;

class FeedLatenessTest {
  private final FeedLateness lateness = new FeedLateness();

  @Test
  void latenessPersistsOnlyOneWindowAfterATakeover() {
    addLateSamples(200, /* isInTakeover= */ true);
    addLateSamples(79, /* isInTakeover= */ false);
    assertTrue(lateness.isLastIntervalLate());
    assertEquals(0, lateness.getPersistentExcessNanos());
    addLateSamples(1, /* isInTakeover= */ false);
    assertEquals(100_000_000, lateness.getPersistentExcessNanos());
  }

  private void addLateSamples(int count, boolean isInTakeover) {
    for (int index = 0; index < count; index++) {
      lateness.addSample(500_000_000, isInTakeover);
    }
  }
}
