package org.netquorum.reservation.request;

import java.util.ArrayList;
import java.util.List;
import org.netquorum.reservation.PathPlanner;
import org.netquorum.runtime.Scheduler;

/**
 * The writes whose search needs links without a fresh state. Such a search is long, and overload is
 * a common cause, so it is repeated only after a backoff, or as soon as it is known to succeed.
 */
final class FreshViewWaits {
  private static final long POLL_NANOS = 10_000_000L;

  private record Wait(int[] links, long arrivalNanos, long deadlineNanos, Runnable retry) {}

  private final Scheduler scheduler;
  private final PathPlanner planner;
  private List<Wait> waits = new ArrayList<>();

  FreshViewWaits(Scheduler scheduler, PathPlanner planner) {
    this.scheduler = scheduler;
    this.planner = planner;
  }

  /**
   * Runs {@code retry} once, when all {@code links} are up for a write that had arrived by {@code
   * arrivalNanos}, or after {@code backoffNanos}.
   */
  void addWait(int[] links, long arrivalNanos, long backoffNanos, Runnable retry) {
    addWait(new Wait(links, arrivalNanos, scheduler.getNanos() + backoffNanos, retry));
  }

  private void addWait(Wait wait) {
    if (waits.isEmpty()) {
      scheduler.schedule(POLL_NANOS, this::pollWaits);
    }
    waits.add(wait);
  }

  private void pollWaits() {
    long nowNanos = scheduler.getNanos();
    List<Wait> polled = waits;
    waits = new ArrayList<>();
    for (Wait wait : polled) {
      if (nowNanos - wait.deadlineNanos() >= 0
          || planner.withAgesAt(wait.arrivalNanos()).areLinksUp(wait.links())) {
        wait.retry().run();
      } else {
        addWait(wait);
      }
    }
  }
}
