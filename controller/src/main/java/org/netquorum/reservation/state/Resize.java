package org.netquorum.reservation.state;

import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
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
 *     one that the demand asks for, but leaves a missing one to restoration unless the edit sets
 *     the protection.
 */
public record Resize(
    ReservationRecord stored,
    ReservationRecord record,
    long bandwidthMbps,
    DemandEdit edit,
    boolean needsStandby) {
  /** A {@code bandwidthMbps} of 0 keeps the bandwidth. */
  public static Resize of(ReservationRecord stored, long bandwidthMbps, DemandEdit edit) {
    ReservationRecord record = edit.applyTo(stored);
    return new Resize(
        stored,
        record,
        bandwidthMbps == 0 ? stored.bandwidthMbps() : bandwidthMbps,
        edit,
        record.demand().isProtected()
            && stored.getCurrentPath() != null
            && (stored.getStandbyPath() != null || edit.protection() != null));
  }

  public PathRequirement getRequirement() {
    PathRequirement path =
        needsStandby
            ? PathRequirement.ofPair(record, bandwidthMbps, List.of())
            : PathRequirement.ofRequest(record.demand(), bandwidthMbps, record);
    return path.withStoredRecord(stored, edit.reroutes() ? List.of() : listRetainedPaths());
  }

  private List<PathVersion> listRetainedPaths() {
    List<PathVersion> paths = record.listCurrentPaths();
    return retiresStandby() ? paths.subList(0, 1) : paths;
  }

  /** Returns whether the record has a standby path that its demand no longer asks for. */
  public boolean retiresStandby() {
    return !needsStandby && record.getStandbyPath() != null;
  }

  public boolean keepsPath(LinkBookings bookings) {
    return bookings.fitsCurrentPath(record, bandwidthMbps) && mayKeepPath(bookings.getInventory());
  }

  /** Returns whether it adds no path if the links that {@code hasBandwidth} accepts have room. */
  public boolean keepsPath(Inventory inventory, IntPredicate hasBandwidth) {
    return mayKeepPath(inventory)
        && listRetainedPaths().stream()
            .allMatch(path -> Arrays.stream(path.links()).allMatch(hasBandwidth));
  }

  private boolean mayKeepPath(Inventory inventory) {
    PathVersion path = record.getCurrentPath();
    PathVersion standby = needsStandby ? record.getStandbyPath() : null;
    if (path == null || edit.reroutes() || (needsStandby && standby == null)) {
      return false;
    }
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
