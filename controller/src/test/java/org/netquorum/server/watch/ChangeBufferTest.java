package org.netquorum.server.watch;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertSame;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.netquorum.model.Grant;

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

  @Test
  void backlogHasTheLastIncludedChangeOfEachKeyAndIsReadInBoundedSteps() {
    int capacity = 20_000;
    ChangeBuffer<Integer> ring =
        new ChangeBuffer<>(capacity, Long.MAX_VALUE, data -> data[0], _ -> 1);
    WatchScope narrowScope = new WatchScope(Grant.UNRESTRICTED, "narrow");
    AtomicInteger decodeCount = new AtomicInteger();
    // The narrow scope lacks every third change, which therefore supersedes none.
    BiFunction<int[], WatchScope, Object> keyDecoder =
        (data, scope) -> {
          decodeCount.incrementAndGet();
          return scope.equals(narrowScope) && data[0] % 3 == 0 ? null : data[1];
        };
    Random random = new Random(1);
    List<Integer> keys = new ArrayList<>(List.of(0));
    for (int round = 0; round < 20; round++) {
      for (int count = random.nextInt(2 * capacity); count > 0; count--) {
        int[] cell = ring.allocateChange(keys.size(), 2);
        cell[0] = keys.size();
        cell[1] = random.nextInt(capacity / 2);
        keys.add(cell[1]);
      }
      int afterIndex = Math.max(0, keys.size() - 1 - random.nextInt(capacity));
      int throughIndex = random.nextInt(afterIndex, keys.size());
      List<Integer> expected = new ArrayList<>();
      Set<Integer> laterKeys = new HashSet<>();
      for (int index = throughIndex; index > afterIndex; index--) {
        if (index % 3 != 0 && laterKeys.add(keys.get(index))) {
          expected.add(index);
        }
      }

      List<Integer> changes = new ArrayList<>();
      ChangeBuffer.Backlog backlog = ring.findBacklog(afterIndex, throughIndex);
      while (backlog != null) {
        decodeCount.set(0);
        var next = ring.readBacklog(backlog, narrowScope, keyDecoder, /* targetWeight= */ 10);
        assertTrue(decodeCount.get() < 300, decodeCount + " keys decoded in one step");
        changes.addAll(next.batch().changes());
        backlog = next.remainder();
        assertEquals(backlog == null ? throughIndex : afterIndex, next.batch().throughIndex());
      }
      assertEquals(expected.reversed(), changes);
    }
  }
}
