package org.netquorum.reservation.state;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.util.Arrays;
import java.util.BitSet;
import org.junit.jupiter.api.Test;

/** No two links use one label, so a packet on a swapped cable matches no rule. */
class DistinctLabelsTest {
  private static final int[][] PATHS = {{0, 4, 8, 12, 16}, {2, 6, 10, 14, 18}};

  private final DecisionFixture fixture = new DecisionFixture(1_000_000);

  /** With this many paths, the cycles of the links overtake each other's starts. */
  @Test
  void labelsAreDistinctUntilHalfOfThemAreInUse() throws IOException {
    BitSet usedLabels = new BitSet();
    int pathCount = RecordStore.LINK_LABEL_COUNT / 2 / PATHS[0].length;
    for (int index = 0; index < pathCount; index++) {
      int[] links = PATHS[index % PATHS.length];
      Arrays.stream(fixture.state.findFreeLabels(links)).forEach(usedLabels::set);
      if (index == pathCount - 1) {
        ReplicaState loaded =
            DecisionFixture.readSnapshot(DecisionFixture.writeSnapshot(fixture.state)).getState();
        assertArrayEquals(fixture.state.findFreeLabels(links), loaded.findFreeLabels(links));
      }
      fixture.createRecord("r" + index, 1, links);
    }
    assertEquals(pathCount * PATHS[0].length, usedLabels.cardinality());
  }

  /** Release 0.3.0 started every link at label 16. */
  @Test
  void linksWithEqualCursorsGetDistinctLabels() {
    int[] links = PATHS[0];
    fixture.createRecordWithLabel("old", 16, links);

    assertArrayEquals(new int[] {17, 18, 19, 20, 21}, fixture.state.findFreeLabels(links));
  }

  @Test
  void labelOfAReplacedPathIsFreeForOtherLinks() {
    RecordStore store = fixture.state.store;
    int label = store.findFreeLinkLabel(0, _ -> false);
    store.takeLinkLabel(2, label);
    assertTrue(store.findFreeLinkLabel(0, _ -> false) > label);

    store.releaseLinkLabel(2, label);
    assertEquals(label, store.findFreeLinkLabel(0, _ -> false));
  }
}
