package org.netquorum.server.watch;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertSame;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ChangeBufferTest {
  @Test
  void watchersShareADecodedChangeButNeverGetAnOlderOneFromTheCache() {
    ChangeBuffer<List<Integer>> buffer =
        new ChangeBuffer<>(4, 1000, data -> List.of(data[0]), _ -> 1);
    for (int index = 1; index < 10; index++) {
      buffer.allocateChange(index, 1)[0] = index;
      List<Integer> change = buffer.readChanges(index - 1, 0, index, 9).changes().getFirst();
      assertEquals(List.of(index), change);
      assertSame(change, buffer.readChanges(index - 1, 0, index, 9).changes().getFirst());
    }
  }

  @Test
  void readsWholeVisibleEntriesAndReportsAGap() {
    ChangeBuffer<String> buffer =
        new ChangeBuffer<>(4, 1000, data -> Character.toString(data[0]), _ -> 1);
    buffer.allocateChange(2, 1)[0] = 'a';
    buffer.allocateChange(3, 1)[0] = 'b';
    buffer.allocateChange(3, 1)[0] = 'c';
    buffer.allocateChange(5, 1)[0] = 'd';
    assertEquals(
        new ChangeBuffer.Batch<>(List.of("a", "b", "c"), 3, false), buffer.readChanges(1, 0, 9, 2));
    assertEquals(
        new ChangeBuffer.Batch<>(List.of("b", "c"), 4, false), buffer.readChanges(2, 0, 4, 10));
    buffer.allocateChange(6, 1)[0] = 'e';
    assertNull(buffer.readChanges(1, 0, 9, 10));
    assertEquals(4, buffer.readChanges(2, 0, 9, 10).changes().size());
    buffer.discardThrough(6);
    assertNull(buffer.readChanges(5, 0, 9, 10));
  }

  @Test
  void largeChangesEvictTheOldestBeforeTheCapacityIsReached() {
    ChangeBuffer<Integer> buffer = new ChangeBuffer<>(1000, 50_000, data -> data[0], _ -> 1);
    for (int index = 1; index <= 2500; index++) {
      buffer.allocateChange(index, 1000)[0] = index; // Its cell has 5,000 bytes.
    }
    assertNull(buffer.readChanges(2489, 0, 2500, 100));
    assertEquals(
        IntStream.rangeClosed(2491, 2500).boxed().toList(),
        buffer.readChanges(2490, 0, 2500, 100).changes());
  }

  @Test
  void largeEntryIsDecodedInPartsOfBoundedWeight() {
    ChangeBuffer<Integer> buffer = new ChangeBuffer<>(1000, 50_000, data -> data[0], _ -> 5);
    for (int value = 0; value < 5; value++) {
      buffer.allocateChange(2, 1)[0] = value;
    }
    assertEquals(new ChangeBuffer.Batch<>(List.of(0, 1), 1, true), buffer.readChanges(1, 0, 2, 5));
    assertEquals(new ChangeBuffer.Batch<>(List.of(2, 3), 1, true), buffer.readChanges(1, 2, 2, 5));
    assertEquals(new ChangeBuffer.Batch<>(List.of(4), 2, false), buffer.readChanges(1, 4, 2, 5));
  }
}
