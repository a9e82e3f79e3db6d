package org.netquorum.reservation.request;

import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.netquorum.inventory.Inventory;
import org.netquorum.model.Demand;
import org.netquorum.model.ReservationRecord;
import org.netquorum.reservation.PathPlanner;
import org.netquorum.reservation.admission.PreemptiveSearch;
import org.netquorum.reservation.state.LinkBookings;
import org.netquorum.reservation.state.PathRequirement;
import org.netquorum.reservation.state.Resize;
import org.netquorum.reservation.state.Routes;
import org.netquorum.routing.PathResult;
import org.netquorum.routing.SearchBudget;
import org.netquorum.runtime.WorkScheduler;

/**
 * The input of one search for a write. It runs on any thread.
 *
 * @param resize null in a reserve
 * @param highestPriority that of the caller's token
 * @param ignoresUncertainLinks whether it prefers a preemption on fresh links to a stale view
 */
record WriteSearch(
    LinkBookings bookings,
    Demand demand,
    long bandwidthMbps,
    @Nullable Resize resize,
    int highestPriority,
    boolean ignoresUncertainLinks) {
  private static final int SHORT_SEARCH_SWITCH_COUNT = 512;

  /** Concurrent writes are assumed to take up to this fraction of a link's capacity. */
  private static final int CONTENDED_CAPACITY_DIVISOR = 50;

  boolean isBasedOn(Inventory inventory) {
    return bookings.getInventory().getRevision() == inventory.getRevision();
  }

  PathRequirement getRequirement() {
    return resize == null
        ? PathRequirement.ofRequest(demand, bandwidthMbps, null)
        : resize.getRequirement();
  }

  boolean mayPreempt() {
    return PreemptiveSearch.mayPreempt(bookings, getRequirement(), resize, highestPriority);
  }

  WriteSearch ignoreUncertainLinks() {
    return new WriteSearch(
        bookings,
        demand,
        bandwidthMbps,
        resize,
        highestPriority,
        /* ignoresUncertainLinks= */ true);
  }

  @Nullable ReservationRecord getRecord() {
    return resize == null ? null : resize.record();
  }

  /** Returns null if the search visits too many switches. */
  PathPlanner.@Nullable Plan runShortSearch(PathPlanner planner, boolean isDryRun) {
    return runSearch(planner, isDryRun, createShortBudget());
  }

  /** Returns a path that lacks only a fresh view, or null if a short search finds none. */
  int @Nullable [] findAwaitedLinks(PathPlanner planner) {
    int[] links =
        SearchBudget.runWithinBudget(
            createShortBudget(), () -> planner.findOptimisticLinks(bookings, getRequirement()));
    return links == null || planner.areLinksUp(links) ? null : links;
  }

  private static BooleanSupplier createShortBudget() {
    return SearchBudget.createSwitchBudget(SHORT_SEARCH_SWITCH_COUNT);
  }

  /** Returns null if the search takes longer than {@link WorkScheduler#MAX_DELAY_NANOS}. */
  PathPlanner.@Nullable Plan runLongSearch(
      PathPlanner planner, LongSupplier clock, boolean isDryRun) {
    long deadlineNanos = clock.getAsLong() + WorkScheduler.MAX_DELAY_NANOS;
    return runSearch(planner, isDryRun, () -> clock.getAsLong() > deadlineNanos);
  }

  private PathPlanner.@Nullable Plan runSearch(
      PathPlanner planner, boolean isDryRun, BooleanSupplier isExhausted) {
    return SearchBudget.runWithinBudget(
        isExhausted,
        () -> {
          PathPlanner.Plan plan =
              planner.planPath(bookings, getRequirement(), this::getContendedMbps);
          boolean needsPreemption =
              (isDryRun && plan.result() instanceof PathResult.NoCapacity)
                  || (ignoresUncertainLinks && plan.result() instanceof PathResult.StaleView);
          return needsPreemption && mayPreempt()
              ? previewPreemption(planner, plan, isDryRun)
              : plan;
        });
  }

  /**
   * Returns {@code refusal} if no preemption helps. The leader searches for a preemption itself,
   * but the reply to a dry run shows the route of this plan.
   */
  private PathPlanner.Plan previewPreemption(
      PathPlanner planner, PathPlanner.Plan refusal, boolean isDryRun) {
    PathRequirement path = getRequirement();
    PreemptiveSearch.Result found =
        new PreemptiveSearch()
            .findRoute(
                bookings,
                path,
                fits -> planner.findFreshRoute(bookings, path, fits, /* isRestoration= */ false));
    return found == null
        ? refusal
        : new PathPlanner.Plan(
            refusal.inventoryRevision(),
            isDryRun
                ? new PathResult.Found(Routes.getLinks(found.route()))
                : new PathResult.NoCapacity(new int[0]),
            isDryRun ? List.of(found.route()) : List.of(),
            /* blockingSwitchId= */ null,
            /* wideLinks= */ new int[0]);
  }

  private long getContendedMbps(int link) {
    return bookings.getInventory().getCapacityMbps(link) / CONTENDED_CAPACITY_DIVISOR;
  }
}
