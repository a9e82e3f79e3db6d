package org.netquorum.reservation.state;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.protobuf.InvalidProtocolBufferException;
import org.junit.jupiter.api.Test;
import org.netquorum.reservation.wire.StoredRequestMemory;

class RequestMemoryTest {
  private static final int WRITES_PER_SECOND = 2000;
  private static final int RETENTION_SECONDS = 900;

  private RequestMemory memory = new RequestMemory(RequestLimits.DEFAULT);
  private long sequence;

  @Test
  void promisedRateFitsTheSharedPartOfA2GibHeapAndNothingExpiresEarly()
      throws InvalidProtocolBufferException {
    int sharedCount =
        new MemoryBudget(2L << 30).getRequestMemoryCapacity(RequestLimits.DEFAULT) / 3 * 2;
    for (int second = 1; second <= RETENTION_SECONDS + 100; second++) {
      for (int count = 0; count < WRITES_PER_SECOND; count++) {
        sequence++;
        memory.addEntry(sequence % 3, computeKey(sequence), sequence, Outcome.APPLIED);
      }
      assertTrue(memory.getEntryCount() <= sharedCount, memory.getEntryCount() + " entries");
      if (second % 5 == 0) {
        memory.advanceTime(sequence, 4950);
        long oldestSequence = Math.max(1, sequence - RETENTION_SECONDS * WRITES_PER_SECOND);
        assertEquals(oldestSequence, memory.findSequence(computeKey(oldestSequence)));
      }
    }
    assertNull(memory.findOutcome(computeKey(1)));

    StoredRequestMemory stored = new RequestMemory(memory).capture();
    int entryCount = memory.getEntryCount();
    assertTrue(
        stored.getSerializedSize() < 16.1 * entryCount, stored.getSerializedSize() + " bytes");
    memory = new RequestMemory(RequestLimits.DEFAULT);
    memory.load(StoredRequestMemory.parseFrom(stored.toByteArray()));
    assertEquals(stored, memory.capture());
    assertEquals(
        entryCount, memory.getEntryCount(0) + memory.getEntryCount(1) + memory.getEntryCount(2));
    assertEquals(sequence - entryCount + 1, memory.getMinSequence());
    for (long number = memory.getMinSequence(); number <= sequence; number++) {
      assertEquals(number, memory.findSequence(computeKey(number)));
    }
  }

  @Test
  void copyIsIndependentOfItsOriginal() {
    memory.addEntry(7, 1, 10, Outcome.NO_PATH);
    RequestMemory copy = new RequestMemory(memory);
    copy.addEntry(7, 2, 11, Outcome.APPLIED);
    for (sequence = 12; !memory.isEmpty(); sequence++) {
      memory.advanceTime(sequence, 5000);
    }
    assertEquals(0, memory.getEntryCount(7));
    assertEquals(2, copy.getEntryCount(7));
    assertEquals(Outcome.NO_PATH, copy.findOutcome(1));
  }

  @Test
  void timeBeforeAnEntryDoesNotCountTowardItsAge() {
    memory.advanceTime(1, 0);
    memory.addEntry(7, 1, 2, Outcome.APPLIED);
    memory.advanceTime(3, 86_400_000);
    memory.advanceTime(4, 899_999);
    assertEquals(Outcome.APPLIED, memory.findOutcome(1));
  }

  @Test
  void repeatedKeyCountsOnce() {
    for (sequence = 1; sequence <= 1000; sequence++) {
      memory.addEntry(7, 1, sequence, Outcome.CANCELLED);
      memory.advanceTime(sequence, 5000);
    }
    assertEquals(1, memory.getEntryCount(7));
    assertEquals(1000, memory.findSequence(1));
  }

  private static long computeKey(long number) {
    return ReservationKeys.qualifyKey(number, 77);
  }
}
