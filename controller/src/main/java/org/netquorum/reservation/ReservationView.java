package org.netquorum.reservation;

import org.netquorum.inventory.Inventory;
import org.netquorum.model.PathVersion;
import org.netquorum.model.ReservationRecord;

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

  public static long computeDelayMicros(ReservationRecord record, Inventory inventory) {
    PathVersion path = record.getCurrentPath();
    return path == null ? 0 : inventory.getPathDelayMicros(path.links());
  }

  /**
   * Returns whether the ingress of a released record is known to forward none of its traffic. A
   * restore discards the confirmation of a {@code DOWN} record, which may have had a path since the
   * backup.
   */
  public boolean isTrafficStopped() {
    return installed || (record.paths().isEmpty() && record.retiredRevision() != 0);
  }
}
