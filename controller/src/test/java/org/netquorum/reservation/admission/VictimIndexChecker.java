package org.netquorum.reservation.admission;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertSame;
import static org.netquorum.model.DemandOptions.LOWEST_PRIORITY;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.netquorum.reservation.state.ReplicaState;

/** Compares a {@link VictimIndex} that follows a state with one that has just read it. */
public final class VictimIndexChecker {
  private final ReplicaState state;
  private final int[] links;
  private final VictimIndex index;
  private final List<LinkVictims> initialVictims;

  public VictimIndexChecker(ReplicaState state) {
    this.state = state;
    links = IntStream.range(0, state.getInventory().getDirectedLinkCount()).toArray();
    index = new VictimIndex(state, VictimIndexChecker::isResponsive);
    index.loadLinks(links);
    initialVictims = Arrays.stream(links).mapToObj(index::getVictims).toList();
  }

  private static boolean isResponsive(int switchIndex) {
    return switchIndex != 0;
  }

  public void assertCurrentWithoutReloading() {
    var expectedIndex = new VictimIndex(state.copy(), VictimIndexChecker::isResponsive);
    expectedIndex.loadLinks(links);
    index.loadLinks(links);
    for (int link : links) {
      LinkVictims expected = expectedIndex.getVictims(link);
      LinkVictims actual = index.getVictims(link);
      assertSame(initialVictims.get(link), actual);
      assertEquals(expected.getRetiringMbps(), actual.getRetiringMbps());
      for (int priority = 0; priority <= LOWEST_PRIORITY; priority++) {
        assertEquals(expected.getReservedMbps(priority), actual.getReservedMbps(priority));
        assertEquals(expected.getKeys(priority, false), actual.getKeys(priority, false));
        assertEquals(expected.getKeys(priority, true), actual.getKeys(priority, true));
      }
    }
  }
}
