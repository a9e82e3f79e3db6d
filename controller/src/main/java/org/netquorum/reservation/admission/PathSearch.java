package org.netquorum.reservation.admission;

import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import org.netquorum.inventory.Inventory;
import org.netquorum.model.ReservationRecord;
import org.netquorum.reservation.state.LinkBookings;
import org.netquorum.reservation.state.PathRequirement;
import org.netquorum.reservation.wire.Route;
import org.netquorum.routing.PathResult;

/** The searches for proposals that have lost a race, in the leader's view. Thread-safe. */
public interface PathSearch {
  PathResult findPath(LinkBookings bookings, PathRequirement path);

  /**
   * Returns the best route across links that {@code hasCapacity} accepts, or null. Only a
   * restoration may cross a drain.
   */
  @Nullable Route findRoute(
      LinkBookings bookings, PathRequirement path, IntPredicate hasCapacity, boolean isRestoration);

  /** Returns an empty list if there is no path. */
  List<Route> findRestorationRoutes(LinkBookings bookings, ReservationRecord record);

  /**
   * Returns the search of restoration in the network after a change of {@code base}. Only that of a
   * forced change enters a drain.
   */
  RestorationSimulator.RouteSource createDetourSearch(
      Inventory base, Inventory changed, boolean isForced);

  /** Returns whether fresh reports show each of the directed {@code links} as up. */
  boolean areLinksUp(int[] links);

  /** Returns whether the directed {@code link} has flapped recently, also while it is down. */
  boolean isDamped(int link);

  /** Returns the size of the largest probe that has crossed the directed {@code link}, or 0. */
  int getVerifiedMtuBytes(int link);

  /** Counts a proposal that is left to its origin because the leader's searches are too slow. */
  void recordSkippedSearch();
}
