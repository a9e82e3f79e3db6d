package org.netquorum.reservation.state;

import java.util.List;
import org.netquorum.inventory.Inventory;
import org.netquorum.model.DemandEdit;
import org.netquorum.model.PathVersion;
import org.netquorum.model.ReservationRecord;

/**
 * One resize, edit or reroute of one record. The origin and the leader each derive it from their
 * own version of the record.
 *
 * @param record has the edited demand, and still the earlier bandwidth and paths
 * @param needsStandby whether it fails unless the record then has a standby path. It never removes
 *     one that the demand asks for, but leaves a missing one to restoration.
 */
public record Resize(
    ReservationRecord record, long bandwidthMbps, DemandEdit edit, boolean needsStandby) {
  /** A {@code bandwidthMbps} of 0 keeps the bandwidth. */
  public static Resize of(ReservationRecord stored, long bandwidthMbps, DemandEdit edit) {
    ReservationRecord record = edit.applyTo(stored);
    return new Resize(
        record,
        bandwidthMbps == 0 ? stored.bandwidthMbps() : bandwidthMbps,
        edit,
        record.demand().isProtected()
            && stored.getCurrentPath() != null
            && (stored.getStandbyPath() != null || !stored.demand().isProtected()));
  }

  public PathRequirement getRequirement() {
    return needsStandby
        ? PathRequirement.ofPair(
            record, bandwidthMbps, edit.reroutes() ? List.of() : record.listCurrentPaths())
        : PathRequirement.ofRequest(record.demand(), bandwidthMbps, record);
  }

  /** Returns whether the record has a standby path that its demand no longer asks for. */
  public boolean retiresStandby() {
    return !needsStandby && record.getStandbyPath() != null;
  }

  public boolean keepsPath(LinkBookings bookings) {
    PathVersion path = record.getCurrentPath();
    PathVersion standby = needsStandby ? record.getStandbyPath() : null;
    if (path == null
        || edit.reroutes()
        || (needsStandby && standby == null)
        || !bookings.fitsCurrentPath(record, bandwidthMbps)) {
      return false;
    }
    Inventory inventory = bookings.getInventory();
    return !edit.constrainsPath()
        || (meetsDemand(inventory, path) && (standby == null || meetsDemand(inventory, standby)));
  }

  private boolean meetsDemand(Inventory inventory, PathVersion path) {
    return inventory.getPathDelayMicros(path.links()) <= record.demand().maxDelayMicros()
        && ExcludedLinks.findFirst(inventory, record.demand(), path.links()) < 0;
  }

  /** Returns whether it succeeds even if no path is found. Restoration then finds one later. */
  public boolean isPathOptional() {
    return !edit.reroutes() && record.canResizeWithoutPath(bandwidthMbps);
  }
}
