package org.netquorum.reservation.request;

import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.netquorum.inventory.Inventory;
import org.netquorum.model.Demand;
import org.netquorum.model.ReservationRecord;
import org.netquorum.reservation.PathPlanner;
import org.netquorum.reservation.state.LinkBookings;
import org.netquorum.reservation.state.PathRequirement;
import org.netquorum.routing.SearchBudget;
import org.netquorum.runtime.WorkScheduler;

/**
 * The input of one search for a write. It runs on any thread.
 *
 * @param record the reservation that is resized, or null in a reserve
 */
record WriteSearch(
    LinkBookings bookings, Demand demand, long bandwidthMbps, @Nullable ReservationRecord record) {
  private static final int SHORT_SEARCH_SWITCH_COUNT = 512;

  /** Concurrent writes are assumed to take up to this fraction of a link's capacity. */
  private static final int CONTENDED_CAPACITY_DIVISOR = 50;

  boolean isBasedOn(Inventory inventory) {
    return bookings.getInventory().getRevision() == inventory.getRevision();
  }

  PathRequirement getRequirement() {
    return PathRequirement.ofRequest(demand, bandwidthMbps, record);
  }

  /** Returns null if the search visits too many switches. */
  PathPlanner.@Nullable Plan runShortSearch(WriteContext context) {
    int[] switchCount = {0};
    return runSearch(
        context,
        () -> {
          switchCount[0] += SearchBudget.SWITCHES_PER_CHECK;
          return switchCount[0] > SHORT_SEARCH_SWITCH_COUNT;
        });
  }

  /** Returns null if the search takes longer than {@link WorkScheduler#MAX_DELAY_NANOS}. */
  PathPlanner.@Nullable Plan runLongSearch(WriteContext context) {
    long deadlineNanos = context.stateThread().getNanos() + WorkScheduler.MAX_DELAY_NANOS;
    return runSearch(context, () -> context.stateThread().getNanos() > deadlineNanos);
  }

  private PathPlanner.@Nullable Plan runSearch(WriteContext context, BooleanSupplier isExhausted) {
    return SearchBudget.runWithinBudget(
        isExhausted,
        () -> context.planner().planPath(bookings, getRequirement(), this::getContendedMbps));
  }

  private long getContendedMbps(int link) {
    return bookings.getInventory().getCapacityMbps(link) / CONTENDED_CAPACITY_DIVISOR;
  }
}
