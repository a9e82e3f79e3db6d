package org.netquorum.reservation.state;

import static org.junit.jupiter.api.Assertions.assertEquals;

import org.junit.jupiter.api.Test;

class IdIndexTest {
  @Test
  void idsWithEqualHashesAreFoundWhicheverIsRemovedFirst() {
    // A leading NUL leaves the hash at its initial value.
    String first = "a";
    String second = "\0a";
    assertEquals(ReservationKeys.hashId(first), ReservationKeys.hashId(second));
    IdIndex index = new IdIndex();
    index.add(first, 1);
    index.add(second, 2);
    assertEquals(1, index.findCandidateSlot(first));
    assertEquals(2, index.findCandidateSlot(second));

    index.remove(first, 1);
    assertEquals(IdIndex.NO_SLOT, index.findCandidateSlot(first));
    assertEquals(2, index.findCandidateSlot(second));

    index.add(first, 3);
    index.remove(second, 2);
    assertEquals(3, index.findCandidateSlot(first));
    assertEquals(1, index.getSize());
  }
}
