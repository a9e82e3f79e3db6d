package org.netquorum.reservation.state;

import com.google.common.primitives.Ints;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.netquorum.inventory.Drains;
import org.netquorum.inventory.Inventory;
import org.netquorum.model.PathVersion;
import org.netquorum.model.ReservationRecord;
import org.netquorum.reservation.wire.Route;

/**
 * Converts a {@link Route} to and from arrays of directed links. No standby path is an empty array.
 */
public final class Routes {
  private static final int[] NO_LINKS = {};

  private Routes() {}

  public static Route createRoute(int[] links) {
    return createRoute(links, NO_LINKS);
  }

  public static Route createRoute(int[] links, int[] standbyLinks) {
    Route.Builder route = Route.newBuilder();
    for (int link : links) {
      route.addLinks(link);
    }
    for (int link : standbyLinks) {
      route.addStandbyLinks(link);
    }
    return route.build();
  }

  /** Returns whether {@code route} lists exactly the current paths of {@code record}. */
  public static boolean isCurrentRoute(ReservationRecord record, Route route) {
    PathVersion path = record.getCurrentPath();
    return path != null && route.equals(createRoute(path.links(), getStandbyLinks(record)));
  }

  public static int[] getLinks(Route route) {
    return WireValues.toArray(route.getLinksCount(), route::getLinks);
  }

  public static int[] getStandbyLinks(Route route) {
    return route.getStandbyLinksCount() == 0
        ? NO_LINKS
        : WireValues.toArray(route.getStandbyLinksCount(), route::getStandbyLinks);
  }

  public static int[] getStandbyLinks(ReservationRecord record) {
    PathVersion standby = record.getStandbyPath();
    return standby == null ? NO_LINKS : standby.links();
  }

  /** Returns the links of both paths. */
  public static int[] getAllLinks(Route route) {
    return Ints.concat(getLinks(route), getStandbyLinks(route));
  }

  /** Returns whether a candidate crosses a drain that the path of {@code record} does not. */
  public static boolean entersDrain(
      Inventory inventory, @Nullable ReservationRecord record, List<Route> candidates) {
    Drains drains = inventory.getDrains();
    if (drains.isEmpty()) {
      return false;
    }
    PathVersion path = record == null ? null : record.getCurrentPath();
    int[] currentLinks = path == null ? new int[0] : path.links();
    return candidates.stream()
        .anyMatch(route ->
            drains.crossesFurtherDrain(getLinks(route), currentLinks)
                || drains.crossesDrain(getStandbyLinks(route)));
  }
}
