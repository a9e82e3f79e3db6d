package org.netquorum.reservation;

import java.util.function.IntPredicate;
import org.netquorum.model.LinkState;
import org.netquorum.model.LinkStateTable;

/**
 * The view as it would be if the links that {@code isExcluded} selects were down. It omits late
 * reports: the paths still work, so they must not move to a link that may have failed.
 */
record ChangedLinkStates(LinkStateTable view, IntPredicate isExcluded) implements LinkStateTable {
  @Override
  public LinkState getState(int directedLink) {
    return isExcluded.test(directedLink) ? LinkState.DOWN : view.getState(directedLink);
  }

  @Override
  @SuppressWarnings("ReferenceEquality")
  public LinkStateTable withAgesAt(long arrivalNanos) {
    LinkStateTable aged = view.withAgesAt(arrivalNanos);
    return aged == view ? this : new ChangedLinkStates(aged, isExcluded);
  }

  @Override
  public int getVerifiedMtuBytes(int directedLink) {
    return view.getVerifiedMtuBytes(directedLink);
  }

  @Override
  public long getChangeCount() {
    return view.getChangeCount();
  }

  @Override
  public boolean isCurrent() {
    return view.isCurrent();
  }
}
