package org.netquorum.model;

import static org.junit.jupiter.api.Assertions.assertEquals;

import com.google.common.collect.TreeMultimap;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SlotMultimapTest {
  private static final int KEY_COUNT = 5;

  private final Random random = new Random(1);

  @ParameterizedTest
  @ValueSource(ints = {3, 40, 3000})
  void copiesEqualANaiveMultimapWhileTheirSetsGrowAndShrink(int slotCount) {
    SlotMultimap original = new SlotMultimap();
    TreeMultimap<Integer, Integer> expectedOriginal = TreeMultimap.create();
    for (int round = 0; round < 10; round++) {
      SlotMultimap copy = original.copy();
      TreeMultimap<Integer, Integer> expectedCopy = TreeMultimap.create(expectedOriginal);
      changeSlots(original, expectedOriginal, slotCount, round % 2 == 0 ? 0.9 : 0.02);
      changeSlots(copy, expectedCopy, slotCount, 0.5);
      assertSlots(expectedOriginal, original);
      assertSlots(expectedCopy, copy);
    }
  }

  private void changeSlots(
      SlotMultimap actual,
      TreeMultimap<Integer, Integer> expected,
      int slotCount,
      double additionShare) {
    for (int count = 0; count < 4 * KEY_COUNT * slotCount; count++) {
      int key = random.nextInt(KEY_COUNT);
      int slot = random.nextInt(slotCount);
      if (random.nextDouble() < additionShare) {
        actual.addSlot(key, slot);
        expected.put(key, slot);
      } else {
        actual.removeSlot(key, slot);
        expected.remove(key, slot);
      }
    }
  }

  private static void assertSlots(TreeMultimap<Integer, Integer> expected, SlotMultimap actual) {
    for (int key = -1; key < 2 * KEY_COUNT; key++) {
      List<Integer> slots = new ArrayList<>();
      actual.forEachSlot(key, slots::add);
      assertEquals(List.copyOf(expected.get(key)), slots.stream().sorted().toList());
      assertEquals(slots.size(), actual.getSize(key));
    }
  }
}
