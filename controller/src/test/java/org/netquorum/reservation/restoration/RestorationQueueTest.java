package org.netquorum.reservation.restoration;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** In these tests, a switch has as many records as its index. */
class RestorationQueueTest {
  private static List<Integer> removeSlots(RestorationQueue queue, int count) {
    return Stream.generate(queue::removeNextSlot).limit(count).toList();
  }

  @Test
  void priorityPrecedesTheSizeOfTheIngress() {
    RestorationQueue queue = new RestorationQueue(source -> source);
    queue.addSlot(/* priority= */ 4, /* group= */ 0, /* source= */ 5, /* slot= */ 0);
    queue.addSlot(/* priority= */ 4, /* group= */ 0, /* source= */ 9, /* slot= */ 1);
    queue.addSlot(/* priority= */ 4, /* group= */ 1, /* source= */ 5, /* slot= */ 2);
    queue.addSlot(/* priority= */ 1, /* group= */ 1, /* source= */ 2, /* slot= */ 3);
    queue.addSlot(/* priority= */ 4, /* group= */ 1, /* source= */ 9, /* slot= */ 4);
    assertEquals(List.of(3, 1, 4, 0, 2), removeSlots(queue, 5));
    assertTrue(queue.isEmpty());
  }

  @Test
  void busyIngressDoesNotStarveAnotherGroup() {
    RestorationQueue queue = new RestorationQueue(source -> source);
    IntStream.range(0, 1000)
        .forEach(slot -> queue.addSlot(/* priority= */ 4, /* group= */ 0, /* source= */ 9, slot));
    queue.addSlot(/* priority= */ 4, /* group= */ 1, /* source= */ 1, /* slot= */ 1000);
    assertTrue(removeSlots(queue, 32).contains(1000));
  }

  @Test
  void groupsAlternateWithoutARecordCounter() {
    RestorationQueue queue = new RestorationQueue(null);
    IntStream.range(0, 6)
        .forEach(slot -> queue.addSlot(/* priority= */ 0, slot / 3, /* source= */ slot, slot));
    assertEquals(List.of(0, 3, 1, 4, 2, 5), removeSlots(queue, 6));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void eachAdditionIsRemovedOnceAndByPriority(int seed) {
    Random random = new Random(seed);
    RestorationQueue queue = new RestorationQueue(source -> source);
    Map<Integer, Integer> prioritiesBySlot = new HashMap<>();
    for (int step = 0; step < 20_000 || !queue.isEmpty(); step++) {
      if (step < 20_000 && (queue.isEmpty() || random.nextInt(3) > 0)) {
        int slot = random.nextInt(200);
        int priority = random.nextInt(3);
        queue.addSlot(priority, random.nextInt(5), random.nextInt(10), slot);
        prioritiesBySlot.putIfAbsent(slot, priority);
      } else {
        int expectedPriority = Collections.min(prioritiesBySlot.values());
        assertEquals(expectedPriority, queue.getHighestPriority());
        assertEquals(expectedPriority, prioritiesBySlot.remove(queue.removeNextSlot()));
      }
      assertEquals(prioritiesBySlot.size(), queue.getSize());
    }
  }
}
