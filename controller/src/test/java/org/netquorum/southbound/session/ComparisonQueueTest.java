package org.netquorum.southbound.session;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ComparisonQueueTest {
  private final List<ComparisonQueue.Key> startedKeys = new ArrayList<>();
  private final ComparisonQueue queue = new ComparisonQueue(startedKeys::add);

  private void requestComparisons(int standbyId, boolean isSuspect) {
    for (int switchIndex = 0; switchIndex < 100; switchIndex++) {
      queue.requestComparison(new ComparisonQueue.Key(switchIndex, standbyId), isSuspect);
    }
  }

  private void endComparisons() {
    for (int index = 0; index < startedKeys.size(); index++) {
      queue.endComparison(startedKeys.get(index));
    }
  }

  @Test
  void newConnectionsAreComparedAtALimitedRate() {
    requestComparisons(1, /* isSuspect= */ false);
    endComparisons();
    assertEquals(24, startedKeys.size());
    queue.onSecondElapsed();
    endComparisons();
    assertEquals(48, startedKeys.size());
  }

  @Test
  void suspectConnectionsGoFirstAtAnyRateButAtMostEightAtOnce() {
    requestComparisons(1, /* isSuspect= */ false);
    requestComparisons(2, /* isSuspect= */ true);
    assertEquals(8, startedKeys.size());
    endComparisons();
    assertEquals(
        List.of(2),
        startedKeys.subList(8, 108).stream()
            .map(ComparisonQueue.Key::standbyId)
            .distinct()
            .toList());
  }
}
