package org.netquorum.reservation.state;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LabelAllocatorTest {
  private static int allocateLabel(LabelAllocator allocator) {
    int label = allocator.findFreeLabel(0);
    allocator.takeLabel(0, label);
    return label;
  }

  @Test
  void wrappedScopeSkipsLabelsInUseAndReportsExhaustion() {
    LabelAllocator allocator =
        new LabelAllocator(16, 4, _ -> new IntOpenHashSet(new int[] {16, 18}));
    allocator.setScopeCount(1);
    assertArrayEquals(
        new int[] {16, 17, 18, 19, 17, 19},
        IntStream.range(0, 6).map(_ -> allocateLabel(allocator)).toArray());
    assertTrue(allocator.isExhausted(0));
    allocator.releaseLabel(0, 18);
    assertFalse(allocator.isExhausted(0));
    assertEquals(18, allocateLabel(allocator));
  }
}
