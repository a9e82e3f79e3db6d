package org.netquorum.reservation.state;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.HashSet;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;

class HashIndexTest {
  private static final int VALUE_COUNT = 30_000;

  private final Random random = new Random(1);

  @Test
  void valuesWithEqualHashesAreFoundWhicheverIsRemovedFirst() {
    HashIndex index = new HashIndex();
    index.add(7, 0);
    index.add(7, 1);
    assertEquals(Set.of(0, 1), findCandidates(index, 7));
    index.remove(7, 0);
    assertEquals(Set.of(1), findCandidates(index, 7));
    index.add(7, 2);
    index.remove(7, 2);
    index.remove(7, 3);
    assertEquals(Set.of(1), findCandidates(index, 7));
    assertEquals(1, index.getSize());
  }

  @Test
  void indexAndItsCopyEqualSetsAfterIndependentChanges() {
    HashIndex original = new HashIndex();
    Set<Integer> originalValues = new HashSet<>();
    toggleValues(original, originalValues);
    HashIndex copy = original.copy();
    Set<Integer> copyValues = new HashSet<>(originalValues);
    toggleValues(original, originalValues);
    toggleValues(copy, copyValues);
    assertValues(originalValues, original);
    assertValues(copyValues, copy);
  }

  private void toggleValues(HashIndex index, Set<Integer> values) {
    for (int value : random.ints(2 * VALUE_COUNT, 0, VALUE_COUNT).toArray()) {
      if (values.remove(value)) {
        index.remove(computeHash(value), value);
      } else {
        values.add(value);
        index.add(computeHash(value), value);
      }
    }
  }

  private static void assertValues(Set<Integer> expected, HashIndex index) {
    assertEquals(expected.size(), index.getSize());
    for (int value = 0; value < VALUE_COUNT; value++) {
      assertEquals(
          expected.contains(value), findCandidates(index, computeHash(value)).contains(value));
    }
  }

  /** Three values share each hash. */
  private static long computeHash(int value) {
    return value / 3;
  }

  private static Set<Integer> findCandidates(HashIndex index, long hash) {
    Set<Integer> values = new HashSet<>();
    for (int bucket = index.findFirst(hash);
        bucket != HashIndex.NONE;
        bucket = index.findNext(hash, bucket)) {
      values.add(index.getValue(bucket));
    }
    return values;
  }
}
