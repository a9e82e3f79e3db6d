package org.netquorum.reservation.admission;

import com.google.common.primitives.Ints;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;
import org.netquorum.model.PathVersion;
import org.netquorum.reservation.state.LinkBookings;
import org.netquorum.reservation.state.PathRequirement;
import org.netquorum.reservation.state.Routes;
import org.netquorum.reservation.wire.Route;

/**
 * The traffic that switches may still send for a lost history, and that no booking shows. Any
 * thread may use it.
 *
 * @param maxMbps returns its upper bound on a directed link, or on another of the {@link
 *     LostTrafficResources} that was traced
 */
record LostTraffic(LinkBookings bookings, IntToLongFunction maxMbps) {
  /** Returns whether {@code path} needs bandwidth on the forward {@code link} that it may use. */
  private boolean blocksLink(int link, PathRequirement path) {
    return blocksDirection(link, path.bandwidthMbps(), path.heldPaths())
        || (path.isBidirectional()
            && blocksDirection(link ^ 1, path.bandwidthMbps(), path.heldReversePaths()));
  }

  boolean blocksAnyLink(int[] links, PathRequirement path) {
    return Arrays.stream(links).anyMatch(link -> blocksLink(link, path));
  }

  boolean blocksAnyRoute(List<Route> routes, PathRequirement path) {
    return routes.stream().anyMatch(route -> blocksAnyLink(Routes.getAllLinks(route), path));
  }

  /** Returns the best route on which {@code path} fits beside this traffic, or null. */
  @Nullable Route findRoute(PathSearch search, PathRequirement path) {
    return findRoute(search, path, link -> bookings.canAddPath(link, path));
  }

  /** Returns the best route of links that pass {@code fits} and are not blocked, or null. */
  @Nullable Route findRoute(PathSearch search, PathRequirement path, IntPredicate fits) {
    return search.findRoute(
        bookings,
        path,
        link -> fits.test(link) && !blocksLink(link, path),
        /* isRestoration= */ false);
  }

  private boolean blocksDirection(int link, long bandwidthMbps, List<PathVersion> heldPaths) {
    // A candidate is not validated yet.
    long lostMbps =
        link >= 0 && link < bookings.getInventory().getDirectedLinkCount()
            ? maxMbps.applyAsLong(link)
            : 0;
    return lostMbps > 0
        && !bookings.hasCapacity(link, bandwidthMbps + lostMbps, heldPaths)
        && getHeldMbps(link, heldPaths) < bandwidthMbps;
  }

  /** Returns the booking on {@code link} that a new path shares with {@code heldPaths}. */
  static long getHeldMbps(int link, List<PathVersion> heldPaths) {
    return heldPaths.stream()
        .filter(held -> Ints.contains(held.links(), link))
        .mapToLong(PathVersion::bookedMbps)
        .max()
        .orElse(0);
  }
}
