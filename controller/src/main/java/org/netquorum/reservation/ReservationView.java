package org.netquorum.reservation;

import java.util.List;
import org.netquorum.inventory.Inventory;
import org.netquorum.model.Demand;
import org.netquorum.model.DownReason;
import org.netquorum.model.Leg;
import org.netquorum.model.LegRole;
import org.netquorum.model.PathVersion;
import org.netquorum.model.ReservationRecord;
import org.netquorum.reservation.state.Routes;
import org.netquorum.reservation.wire.Route;

/**
 * A reservation as a reply shows it.
 *
 * @param installed whether the ingress switch is known to reflect the record's revision
 * @param delayMicros the delay of the current path, or 0 without one
 */
public record ReservationView(
    ReservationRecord record, Inventory inventory, boolean installed, long delayMicros) {
  public ReservationView(ReservationRecord record, Inventory inventory, boolean installed) {
    this(record, inventory, installed, computeDelayMicros(record, inventory));
  }

  /**
   * Returns the unconfirmed view of a release whose record was deleted with its source switch. Only
   * {@code id} and {@code revision} are still known.
   */
  public static ReservationView createAbandonedRelease(String id, long revision) {
    ReservationRecord record =
        new ReservationRecord(
            id,
            /* slot= */ -1,
            /* createdRevision= */ 0,
            new Demand(/* source= */ -1, /* destination= */ -1, /* maxDelayMicros= */ 0, null),
            /* bindingLabel= */ 0,
            ReservationRecord.Phase.RELEASED,
            /* bandwidthMbps= */ 0,
            revision,
            /* confirmedRevision= */ 0,
            /* modifiedIndex= */ 0,
            List.of(),
            /* awaitedRevision= */ 0,
            /* supersededRevision= */ 0,
            /* lastHopCount= */ 0);
    return new ReservationView(record, Inventory.EMPTY, /* installed= */ false);
  }

  /** Returns the view of the reservation that a dry run would have created on {@code route}. */
  public static ReservationView createPreview(
      String id, Demand demand, long bandwidthMbps, Route route, Inventory inventory) {
    Leg primary = createPreviewLeg(LegRole.FORWARD_PRIMARY, Routes.getLinks(route), bandwidthMbps);
    ReservationRecord record =
        new ReservationRecord(
            id,
            /* slot= */ -1,
            /* createdRevision= */ 0,
            demand,
            /* bindingLabel= */ 0,
            /* reverseBindingLabel= */ 0,
            ReservationRecord.Phase.ACTIVE,
            DownReason.NONE,
            bandwidthMbps,
            /* revision= */ 0,
            /* modifiedIndex= */ 0,
            /* changedAtMillis= */ 0,
            route.getStandbyLinksCount() == 0
                ? List.of(primary)
                : List.of(
                    primary,
                    createPreviewLeg(
                        LegRole.FORWARD_STANDBY, Routes.getStandbyLinks(route), bandwidthMbps)),
            /* awaitedRevision= */ 0,
            /* supersededRevision= */ 0,
            route.getLinksCount());
    return new ReservationView(record, inventory, /* installed= */ false);
  }

  private static Leg createPreviewLeg(LegRole role, int[] links, long bandwidthMbps) {
    return new Leg(
        role,
        /* isActive= */ true,
        /* confirmedRevision= */ 0,
        List.of(new PathVersion(/* revision= */ 0, links, new int[links.length], bandwidthMbps)));
  }

  public boolean isPreview() {
    return record.revision() == 0;
  }

  public static long computeDelayMicros(ReservationRecord record, Inventory inventory) {
    PathVersion path = record.getCurrentPath();
    return path == null ? 0 : inventory.getPathDelayMicros(path.links());
  }

  /** Returns whether the ingress of a released record is known to forward none of its traffic. */
  public boolean isTrafficStopped() {
    return installed || record.hasRetiredAllPaths();
  }
}
