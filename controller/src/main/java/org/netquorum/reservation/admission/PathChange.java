package org.netquorum.reservation.admission;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.netquorum.model.PathVersion;
import org.netquorum.model.ReservationRecord;
import org.netquorum.reservation.state.Routes;
import org.netquorum.reservation.wire.Route;

/**
 * The steps that give a record the paths of a {@link Route}.
 *
 * @param swapsLegs whether the standby path first becomes the primary one
 * @param newLinks null if the primary path then stays
 * @param newStandbyLinks null if the standby path then stays or is retired
 */
record PathChange(
    boolean swapsLegs,
    int @Nullable [] newLinks,
    int @Nullable [] newStandbyLinks,
    boolean retiresStandby) {

  /** {@code record} is null in a reserve. */
  static PathChange of(@Nullable ReservationRecord record, Route route) {
    int[] links = Routes.getLinks(route);
    int[] standbyLinks = route.getStandbyLinksCount() == 0 ? null : Routes.getStandbyLinks(route);
    if (record == null || (standbyLinks == null && record.getStandbyPath() == null)) {
      return new PathChange(
          /* swapsLegs= */ false, links, standbyLinks, /* retiresStandby= */ false);
    }
    boolean swapsLegs =
        record.isPathConfirmed(/* isStandby= */ true) && hasLinks(record.getStandbyPath(), links);
    boolean keepsStandby =
        swapsLegs
            ? record.isPathConfirmed(/* isStandby= */ false)
                && hasLinks(record.getCurrentPath(), standbyLinks)
            : hasLinks(record.getStandbyPath(), standbyLinks);
    return new PathChange(
        swapsLegs,
        swapsLegs || hasLinks(record.getCurrentPath(), links) ? null : links,
        keepsStandby ? null : standbyLinks,
        /* retiresStandby= */ standbyLinks == null);
  }

  /** Returns the change that gives one path new rules on the same {@code links}. */
  static PathChange ofConversion(int[] links, boolean isStandby) {
    return new PathChange(
        /* swapsLegs= */ false,
        isStandby ? null : links,
        isStandby ? links : null,
        /* retiresStandby= */ false);
  }

  boolean addsPath() {
    return newLinks != null || newStandbyLinks != null;
  }

  int countNewHops() {
    return (newLinks == null ? 0 : newLinks.length)
        + (newStandbyLinks == null ? 0 : newStandbyLinks.length);
  }

  private static boolean hasLinks(@Nullable PathVersion path, int @Nullable [] links) {
    return path != null && Arrays.equals(path.links(), links);
  }
}
