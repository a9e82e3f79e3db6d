package org.netquorum.reservation.state;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.lang.ref.Reference;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.netquorum.model.Demand;
import org.netquorum.model.EncodedRecord;
import org.netquorum.model.PathVersion;
import org.netquorum.model.RecordBuffer;
import org.netquorum.model.ReservationRecord;
import org.netquorum.model.TrafficMatch;
import org.netquorum.reservation.wire.StoredRecord;

class RecordPagesTest {
  private static final int SLOT_COUNT = 500;

  private final Random random = new Random(1);
  private final RecordPages pages = new RecordPages();
  private final TreeMap<Integer, StoredRecord> expected = new TreeMap<>();

  @Test
  void recordsOfAnySizeReadAsTheyWereWritten() {
    changeRecords(5000);
    for (int hopCount : new int[] {8100, 8200, 30_000}) {
      setRecord(createRecord(hopCount % SLOT_COUNT, hopCount));
    }
    changeRecords(100);

    for (int slot = 0; slot < SLOT_COUNT; slot++) {
      ReservationRecord record = getRecord(slot);
      assertEquals(expected.get(slot), record == null ? null : WireValues.encodeRecord(record));
    }
    assertNull(getRecord(-1));
    assertNull(getRecord(10 * SLOT_COUNT));
  }

  @Test
  void overlappingCopiesKeepTheirRecordsWhileAllSlotsChange() {
    changeRecords(5000);
    List<StoredRecord> firstExpected = List.copyOf(expected.values());
    Stream<ReservationRecord> first = pages.copyRecords(SLOT_COUNT);
    changeRecords(5000);
    List<StoredRecord> secondExpected = List.copyOf(expected.values());
    Stream<ReservationRecord> second = pages.copyRecords(SLOT_COUNT);
    changeRecords(5000);

    assertEquals(secondExpected, second.map(WireValues::encodeRecord).toList());
    changeRecords(5000);
    assertEquals(firstExpected, first.map(WireValues::encodeRecord).toList());
  }

  @Test
  void neitherAnUnreadCopyNorManyReadOnesMakeThePagesGrow() {
    changeRecords(5000);
    int recordCount = expected.size();
    Stream<ReservationRecord> unread = pages.copyRecords(SLOT_COUNT);
    int pageCount = 0;
    for (int round = 0; round < 50; round++) {
      Stream<ReservationRecord> copy = pages.copyRecords(SLOT_COUNT);
      changeRecords(2000);
      assertFalse(copy.toList().isEmpty());
      pageCount = round == 5 ? pages.getPageCount() : pageCount;
    }

    assertTrue(pages.getPageCount() <= pageCount + 1, "page count " + pages.getPageCount());
    assertEquals(recordCount, unread.toList().size());
  }

  @Test
  void closedCopiesRetainNoCellsEvenWhileTheyAreReachable() {
    List<Object> readers = new ArrayList<>();
    changeRecords(20_000);
    int pageCount = pages.getPageCount();
    try {
      for (int round = 0; round < 50; round++) {
        try (Stream<ReservationRecord> copy = pages.copyRecords(SLOT_COUNT)) {
          readers.add(copy.iterator());
        }
        changeRecords(2000);
      }
    } finally {
      Reference.reachabilityFence(readers);
    }
    assertTrue(pages.getPageCount() <= pageCount + 1, "page count " + pages.getPageCount());
  }

  @Test
  void growingRecordsLeaveNoPagesOfTheirEarlierLengths() {
    for (int hopCount = 1; hopCount <= 400; hopCount += 7) {
      for (int slot = 0; slot < 4 * SLOT_COUNT; slot++) {
        setRecord(createRecord(slot, 100 + hopCount));
      }
    }

    RecordPages packed = new RecordPages();
    expected
        .keySet()
        .forEach(slot -> packed.setRecord(slot, pages.viewRecord(slot, new EncodedRecord())));
    assertTrue(
        pages.getPageCount() <= 2.5 * packed.getPageCount(),
        pages.getPageCount() + " pages for the records of " + packed.getPageCount());
  }

  @Test
  void copiesOfBothKindsKeepTheirRecordsAcrossCompactions() {
    List<Runnable> checks = new ArrayList<>();
    for (int change = 0; change < 30_000; change++) {
      // The lengths sweep up and down, so each phase frees cells that the next cannot use.
      int hopCount = 101 + Math.abs(change % 10_000 - 5000) / 4;
      setRecord(createRecord(random.nextInt(SLOT_COUNT), hopCount));
      if (change % 997 == 0) {
        List<StoredRecord> records = List.copyOf(expected.values());
        Stream<ReservationRecord> copy = pages.copyRecords(SLOT_COUNT);
        RecordPages clone = pages.copy();
        checks.add(() -> {
          assertEquals(records, copy.map(WireValues::encodeRecord).toList());
          for (int count = 0; count < SLOT_COUNT; count++) {
            clone.setRecord(
                SLOT_COUNT, new RecordBuffer().encode(createRecord(SLOT_COUNT, 101 + count)));
          }
          assertEquals(
              records, clone.copyRecords(SLOT_COUNT).map(WireValues::encodeRecord).toList());
        });
      }
      if (checks.size() > 3) {
        checks.removeFirst().run();
      }
    }

    assertEquals(
        List.copyOf(expected.values()),
        pages.copyRecords(SLOT_COUNT).map(WireValues::encodeRecord).toList());
  }

  private ReservationRecord getRecord(int slot) {
    EncodedRecord record = pages.viewRecord(slot, new EncodedRecord());
    return record == null ? null : record.decode();
  }

  private void changeRecords(int count) {
    for (int change = 0; change < count; change++) {
      int slot = random.nextInt(SLOT_COUNT);
      if (random.nextInt(4) == 0) {
        pages.setRecord(slot, null);
        expected.remove(slot);
      } else {
        setRecord(createRecord(slot, 1 + random.nextInt(12)));
      }
    }
  }

  private void setRecord(ReservationRecord record) {
    pages.setRecord(record.slot(), new RecordBuffer().encode(record));
    expected.put(record.slot(), WireValues.encodeRecord(record));
  }

  private ReservationRecord createRecord(int slot, int hopCount) {
    int[] fields = random.ints(7).toArray();
    TrafficMatch match =
        new TrafficMatch(
            fields[0], fields[1], fields[2], fields[3], fields[4], fields[5], fields[6]);
    return new ReservationRecord(
        "é😀".repeat(random.nextInt(3)) + random.nextInt(100_000),
        slot,
        random.nextLong(),
        new Demand(
            random.nextInt(),
            random.nextInt(),
            random.nextLong(),
            random.nextBoolean() ? match : null),
        random.nextInt(),
        ReservationRecord.Phase.values()[random.nextInt(3)],
        random.nextInt(),
        random.nextLong(),
        random.nextLong(),
        random.nextLong(),
        Stream.generate(() ->
                new PathVersion(
                    random.nextLong(),
                    random.ints(hopCount).toArray(),
                    random.ints(hopCount).toArray(),
                    random.nextInt()))
            .limit(hopCount > 100 ? 1 : random.nextInt(4))
            .toList(),
        random.nextLong(),
        random.nextLong(),
        hopCount);
  }
}
