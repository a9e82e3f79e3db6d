package org.netquorum.reservation.state;

import org.junit.jupiter.api.Test;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;

class RequestHistoryTest {
  @Test
  void evictedTombstoneIsCoveredByTheHorizonAlsoAfterASnapshot() {
    RequestHistory history = new RequestHistory();
    history.add(-1, 77, 5, Outcome.NO_CAPACITY);
    for (int index = 0; index < RequestHistory.CAPACITY; index++) {
      history.add(index, RequestHistory.NO_TOMBSTONE, 6 + index, Outcome.APPLIED);
    }
    RequestHistory loaded = new RequestHistory();
    loaded.load(history.capture().get());
    assertNull(loaded.findOutcome(-1));
    assertEquals(Outcome.APPLIED, loaded.findOutcome(0));
    assertEquals(5, loaded.getTombstoneIndex(77));
  }
}
