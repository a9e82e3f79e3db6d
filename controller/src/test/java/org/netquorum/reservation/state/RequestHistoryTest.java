package org.netquorum.reservation.state;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;

import org.junit.jupiter.api.Test;

class RequestHistoryTest {
  private static final int CAPACITY = 524_288;
  private static final int MIN_APPLIED_COUNT = 131_072;

  @Test
  void outcomeOutlastsTheRetriesOfAClientAtTheReferenceRate() {
    RequestHistory history = new RequestHistory(RequestLimits.DEFAULT);
    for (long index = 1; index <= 15 * 20_000; index++) {
      history.add(index, RequestHistory.NO_ID, index, index, index, Outcome.APPLIED);
    }
    assertEquals(Outcome.APPLIED, history.findOutcome(1));
  }

  @Test
  void evictedFenceIsCoveredByTheHorizonAlsoAfterASnapshot() {
    RequestHistory history = new RequestHistory(RequestLimits.DEFAULT);
    history.add(-1, 77, 3, 5, 5, Outcome.NO_CAPACITY);
    for (int index = 0; index < CAPACITY; index++) {
      history.add(index, RequestHistory.NO_ID, 4, 6 + index, 6 + index, Outcome.APPLIED);
    }
    RequestHistory loaded = new RequestHistory(RequestLimits.DEFAULT);
    loaded.load(history.capture().get());
    assertNull(loaded.findOutcome(-1));
    assertEquals(Outcome.APPLIED, loaded.findOutcome(0));
    assertEquals(5, loaded.getFenceSequence(77));
    assertEquals(3, loaded.getLastWriteIndex(77));
  }

  @Test
  void lastWriteIndexIsExactAcrossAMultipleOf2To32() {
    RequestHistory history = new RequestHistory(RequestLimits.DEFAULT);
    long boundary = 1L << 36;
    history.add(1, 77, boundary - 1, boundary, 0, Outcome.APPLIED);
    history.add(2, 78, boundary + 1, boundary + 9, 0, Outcome.APPLIED);
    assertEquals(boundary - 1, history.getLastWriteIndex(77));
    assertEquals(boundary + 1, history.getLastWriteIndex(78));
  }

  @Test
  void lastAppliedRequestsOutlastAnyNumberOfRefusalsInACopyAndASnapshot() {
    RequestHistory history = new RequestHistory(RequestLimits.DEFAULT);
    int appliedCount = MIN_APPLIED_COUNT + 10;
    for (long key = 1; key <= appliedCount + CAPACITY; key++) {
      history.add(
          key, 77, key, key, key, key <= appliedCount ? Outcome.APPLIED : Outcome.NOT_FOUND);
    }
    RequestHistory loaded = new RequestHistory(RequestLimits.DEFAULT);
    loaded.load(new RequestHistory(history).capture().get());
    assertNull(loaded.findOutcome(10, 77));
    assertNull(loaded.findOutcome(11, 78));
    assertEquals(Outcome.APPLIED, loaded.findOutcome(11, 77));
    assertEquals(11, loaded.getOutcomeSequence(11, 77));

    loaded.add(-1, 77, 1 << 20, 1 << 20, 1 << 20, Outcome.APPLIED);
    assertNull(loaded.findOutcome(11, 77));
    assertEquals(Outcome.APPLIED, loaded.findOutcome(12, 77));
  }
}
