package org.netquorum.reservation.state;

import org.netquorum.inventory.Inventory;
import org.netquorum.model.DemandEdit;
import org.netquorum.model.PathVersion;
import org.netquorum.model.ReservationRecord;

/**
 * One resize, edit or reroute of one record. The origin and the leader each derive it from their
 * own version of the record.
 *
 * @param record has the edited demand, and still the earlier bandwidth and paths
 */
public record Resize(ReservationRecord record, long bandwidthMbps, DemandEdit edit) {
  /** A {@code bandwidthMbps} of 0 keeps the bandwidth. */
  public static Resize of(ReservationRecord stored, long bandwidthMbps, DemandEdit edit) {
    return new Resize(
        edit.applyTo(stored), bandwidthMbps == 0 ? stored.bandwidthMbps() : bandwidthMbps, edit);
  }

  public boolean keepsPath(LinkBookings bookings) {
    PathVersion path = record.getCurrentPath();
    if (path == null || edit.reroutes() || !bookings.fitsCurrentPath(record, bandwidthMbps)) {
      return false;
    }
    Inventory inventory = bookings.getInventory();
    return !edit.constrainsPath()
        || (inventory.getPathDelayMicros(path.links()) <= record.demand().maxDelayMicros()
            && ExcludedLinks.findFirst(inventory, record.demand(), path.links()) < 0);
  }

  /** Returns whether it succeeds even if no path is found. Restoration then finds one later. */
  public boolean isPathOptional() {
    return !edit.reroutes() && record.canResizeWithoutPath(bandwidthMbps);
  }
}
