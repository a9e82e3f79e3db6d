package org.netquorum.reservation;

import org.netquorum.inventory.Inventory;
import org.netquorum.model.ReservationRecord;

/**
 * A reservation as a reply shows it.
 *
 * @param installed whether the ingress switch is known to reflect the record's revision
 */
public record ReservationView(ReservationRecord record, Inventory inventory, boolean installed) {
  /** Returns whether the ingress of a released record is known to forward none of its traffic. */
  public boolean isTrafficStopped() {
    return installed || record.paths().isEmpty();
  }
}
