package org.netquorum.reservation.state;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;

import org.junit.jupiter.api.Test;

class RequestHistoryTest {
  @Test
  void outcomeOutlastsTheRetriesOfAClientAtTheReferenceRate() {
    RequestHistory history = new RequestHistory();
    for (long index = 1; index <= 15 * 20_000; index++) {
      history.add(index, RequestHistory.NO_ID, index, index, index, Outcome.APPLIED);
    }
    assertEquals(Outcome.APPLIED, history.findOutcome(1));
  }

  @Test
  void evictedFenceIsCoveredByTheHorizonAlsoAfterASnapshot() {
    RequestHistory history = new RequestHistory();
    history.add(-1, 77, 3, 5, 5, Outcome.NO_CAPACITY);
    for (int index = 0; index < RequestHistory.CAPACITY; index++) {
      history.add(index, RequestHistory.NO_ID, 4, 6 + index, 6 + index, Outcome.APPLIED);
    }
    RequestHistory loaded = new RequestHistory();
    loaded.load(history.capture().get());
    assertNull(loaded.findOutcome(-1));
    assertEquals(Outcome.APPLIED, loaded.findOutcome(0));
    assertEquals(5, loaded.getFenceSequence(77));
    assertEquals(3, loaded.getLastWriteIndex(77));
  }

  @Test
  void lastWriteIndexIsExactAcrossAMultipleOf2To32() {
    RequestHistory history = new RequestHistory();
    long boundary = 1L << 36;
    history.add(1, 77, boundary - 1, boundary, 0, Outcome.APPLIED);
    history.add(2, 78, boundary + 1, boundary + 9, 0, Outcome.APPLIED);
    assertEquals(boundary - 1, history.getLastWriteIndex(77));
    assertEquals(boundary + 1, history.getLastWriteIndex(78));
  }
}
