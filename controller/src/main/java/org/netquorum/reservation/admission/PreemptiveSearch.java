package org.netquorum.reservation.admission;

import static org.netquorum.model.DemandOptions.LOWEST_PRIORITY;

import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.netquorum.reservation.state.LinkBookings;
import org.netquorum.reservation.state.PathRequirement;
import org.netquorum.reservation.wire.Route;

/** Finds the path that fits once reservations of lower priorities have left it. Any thread. */
public final class PreemptiveSearch {
  private PreemptiveSearch() {}

  /** Returns false if no reservation has a lower priority than {@code path}. */
  public static boolean mayHaveVictims(LinkBookings bookings, PathRequirement path) {
    return IntStream.rangeClosed(path.getPriority() + 1, LOWEST_PRIORITY)
        .anyMatch(bookings::isPriorityInUse);
  }

  /**
   * Returns the path whose highest victim has the lowest priority, or null.
   *
   * @param search returns the best path across the links that its argument accepts, or null
   */
  public static @Nullable Route findRoute(
      LinkBookings bookings, PathRequirement path, Function<IntPredicate, @Nullable Route> search) {
    // Beyond the lowest priority, only the bandwidth that is being released counts.
    for (int priority = LOWEST_PRIORITY + 1; priority > path.getPriority(); priority--) {
      int victimPriority = priority;
      Route route =
          priority > LOWEST_PRIORITY || bookings.isPriorityInUse(priority)
              ? search.apply(link -> bookings.fitsAfterPreemption(link, path, victimPriority))
              : null;
      if (route != null) {
        return route;
      }
    }
    return null;
  }
}
