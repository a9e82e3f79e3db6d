package org.netquorum.reservation;

import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import org.netquorum.inventory.Inventory;
import org.netquorum.model.ReservationRecord;
import org.netquorum.reservation.ReservationCounters.Counter;
import org.netquorum.reservation.admission.PathSearch;
import org.netquorum.reservation.admission.RestorationSimulator;
import org.netquorum.reservation.state.LinkBookings;
import org.netquorum.reservation.state.PathRequirement;
import org.netquorum.reservation.wire.Route;
import org.netquorum.routing.PathResult;

/** Runs the searches of admission with the planner that origins use, and counts their results. */
public record LeaderPathSearch(PathPlanner planner, ReservationCounters counters)
    implements PathSearch {
  @Override
  public PathResult findPath(LinkBookings bookings, PathRequirement path) {
    PathResult result = planner.findBestPath(bookings, path);
    if (result instanceof PathResult.NoCapacity
        && planner.findBlockingSwitch(bookings, path) != null) {
      // This becomes a conflict, so the origin searches again, and its refusal names the switch.
      result = new PathResult.NoPath();
    }
    counters.increment(
        switch (result) {
          case PathResult.Found _, PathResult.FoundPair _ -> Counter.REPAIR_PATH;
          case PathResult.NoCapacity _ -> Counter.REPAIR_REFUSAL;
          case PathResult.NoPath _, PathResult.StaleView _ -> Counter.REPAIR_FAILED;
        });
    return result;
  }

  @Override
  public @Nullable Route findRoute(
      LinkBookings bookings,
      PathRequirement path,
      IntPredicate hasCapacity,
      boolean isRestoration) {
    return planner.findFreshRoute(bookings, path, hasCapacity, isRestoration);
  }

  @Override
  public List<Route> findRestorationRoutes(LinkBookings bookings, ReservationRecord record) {
    List<Route> routes = planner.planRestoration(bookings, record, _ -> 0).candidates();
    counters.increment(routes.isEmpty() ? Counter.REPAIR_FAILED : Counter.REPAIR_PATH);
    return routes;
  }

  @Override
  public RestorationSimulator.RouteSource createDetourSearch(
      Inventory base, Inventory changed, boolean isForced) {
    PathPlanner assumed = planner.assumeChange(base, changed);
    PathPlanner detours = isForced ? assumed : assumed.withoutFurtherDrains();
    return (bookings, record) -> detours.planRestoration(bookings, record, _ -> 0).candidates();
  }

  @Override
  public boolean areLinksUp(int[] links) {
    return planner.areLinksUp(links);
  }

  @Override
  public boolean isDamped(int link) {
    return planner.getLinkStates().isDamped(link);
  }

  @Override
  public int getVerifiedMtuBytes(int link) {
    return planner.getVerifiedMtuBytes(link);
  }

  @Override
  public void recordSkippedSearch() {
    counters.increment(Counter.REPAIR_SKIPPED);
  }
}
