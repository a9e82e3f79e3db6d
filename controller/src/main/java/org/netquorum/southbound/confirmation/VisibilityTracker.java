package org.netquorum.southbound.confirmation;

import java.util.Comparator;
import java.util.PriorityQueue;

/** The switch thread's copy of the log index up to which reservation changes are visible. */
public final class VisibilityTracker {
  private record Wait(long logIndex, Runnable task) {}

  private final PriorityQueue<Wait> waits =
      new PriorityQueue<>(Comparator.comparingLong(Wait::logIndex));
  private long visibleIndex;

  public long getVisibleIndex() {
    return visibleIndex;
  }

  /** Runs {@code task} when {@code logIndex} becomes visible, unless it is visible already. */
  public void notifyWhenVisible(long logIndex, Runnable task) {
    if (logIndex > visibleIndex) {
      waits.add(new Wait(logIndex, task));
    }
  }

  public void onVisible(long index) {
    visibleIndex = Math.max(visibleIndex, index);
    while (!waits.isEmpty() && waits.element().logIndex() <= visibleIndex) {
      waits.remove().task().run();
    }
  }
}
