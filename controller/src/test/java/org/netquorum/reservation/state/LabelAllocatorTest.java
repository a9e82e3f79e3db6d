package org.netquorum.reservation.state;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assertions.fail;

import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LabelAllocatorTest {
  @Test
  void legacyLabelIgnoresPreviousScopes() {
    LabelAllocator allocator =
        new LabelAllocator(
            16, 8, _ -> new IntOpenHashSet(), scope -> scope == 1 ? new int[] {0} : new int[0]);
    allocator.setScopeCount(2);
    allocator.takeLabel(0, 16);

    assertEquals(17, allocator.findFreeLabel(1));
    assertEquals(16, allocator.findLegacyLabel(1));
  }

  private static int allocateLabel(LabelAllocator allocator) {
    int label = allocator.findFreeLabel(0);
    allocator.takeLabel(0, label);
    return label;
  }

  @Test
  void neitherLoadingNorCopyingAWrappedScopeScansTheRecords() {
    LabelAllocator original = new LabelAllocator(16, 4, _ -> fail("scan of the original"));
    original.loadCursors(new int[] {4});
    original.loadLabel(0, 16);
    LabelAllocator copy = new LabelAllocator(16, 4, _ -> fail("scan of the copy"));
    copy.copyFrom(original);
    original.releaseLabel(0, 16);
    assertEquals(17, allocateLabel(copy));
    assertEquals(16, allocateLabel(original));
    assertEquals(17, allocateLabel(original));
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
