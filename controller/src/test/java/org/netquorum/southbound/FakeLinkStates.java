package org.netquorum.southbound;

import java.util.HashMap;
import java.util.Map;
import java.util.function.IntConsumer;
import org.netquorum.model.LinkState;
import org.netquorum.model.LinkStateTable;

/** The view of one controller, in which links are up until a test changes them. */
final class FakeLinkStates implements LinkStateTable {
  IntConsumer failureListener = _ -> {};

  /** While false, the last reports stay, and no link has a fresh one. */
  boolean isFresh = true;

  private final Map<Integer, LinkState> statesByLinkIndex = new HashMap<>();
  private long changeCount;

  void setState(int directedLink, LinkState state) {
    statesByLinkIndex.put(directedLink >> 1, state);
    changeCount++;
    if (state == LinkState.DOWN) {
      failureListener.accept(directedLink);
    }
  }

  @Override
  public LinkState getState(int directedLink) {
    return isFresh ? getReportedState(directedLink) : LinkState.STALE;
  }

  @Override
  public LinkState getReportedState(int directedLink) {
    return statesByLinkIndex.getOrDefault(directedLink >> 1, LinkState.UP);
  }

  @Override
  public long getChangeCount() {
    return changeCount;
  }

  @Override
  public boolean isCurrent() {
    return true;
  }
}
