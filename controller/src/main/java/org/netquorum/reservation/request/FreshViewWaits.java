package org.netquorum.reservation.request;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.netquorum.model.Demand;
import org.netquorum.model.SwitchState;
import org.netquorum.reservation.PathPlanner;
import org.netquorum.runtime.Scheduler;

/**
 * The writes whose search needs links without a fresh state. Such a search is long, and overload is
 * a common cause, so it is repeated only as soon as it is known to succeed, or after a backoff if
 * it can succeed.
 */
final class FreshViewWaits {
  private static final long POLL_NANOS = 10_000_000L;

  private record Wait(
      Demand demand,
      int @Nullable [] links,
      long arrivalNanos,
      long backoffEndNanos,
      long deadlineNanos,
      Runnable retry) {}

  private final Scheduler scheduler;
  private final PathPlanner planner;
  private List<Wait> waits = new ArrayList<>();

  FreshViewWaits(Scheduler scheduler, PathPlanner planner) {
    this.scheduler = scheduler;
    this.planner = planner;
  }

  /**
   * Runs {@code retry} once, at the first of these events.
   *
   * <ul>
   *   <li>All {@code links} are up for a write that had arrived by {@code arrivalNanos}.
   *   <li>{@code backoffNanos} have passed, and both endpoints of {@code demand} may be usable.
   *   <li>{@code timeoutNanos} have passed.
   * </ul>
   *
   * @param links a path that lacks only a fresh view, or null if none is known. That of a service
   *     within one switch is empty.
   */
  void addWait(
      Demand demand,
      int @Nullable [] links,
      long arrivalNanos,
      long backoffNanos,
      long timeoutNanos,
      Runnable retry) {
    long nowNanos = scheduler.getNanos();
    addWait(
        new Wait(
            demand, links, arrivalNanos, nowNanos + backoffNanos, nowNanos + timeoutNanos, retry));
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
    waits = new ArrayList<>(polled.size());
    for (Wait wait : polled) {
      if (nowNanos - wait.deadlineNanos() >= 0 || maySucceed(wait, nowNanos)) {
        wait.retry().run();
      } else {
        addWait(wait);
      }
    }
  }

  private boolean maySucceed(Wait wait, long nowNanos) {
    int[] links = wait.links();
    if (links != null
        && links.length > 0
        && (isSilent(wait.demand().source(), links[0])
            || isSilent(wait.demand().destination(), links[links.length - 1]))) {
      return false;
    }
    return nowNanos - wait.backoffEndNanos() >= 0
        || (links != null && planner.withAgesAt(wait.arrivalNanos()).areLinksUp(links));
  }

  /**
   * Returns whether the switch at one end of {@code link} is unreachable, or stale without the late
   * report of a live owner that would give {@code link} a state.
   */
  private boolean isSilent(int switchIndex, int link) {
    return planner.getSwitchStates().getSwitchState(switchIndex) != SwitchState.REACHABLE
        && planner.getLinkStates().getReportedState(link).isUncertain();
  }
}
