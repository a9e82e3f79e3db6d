package org.netquorum.reservation.state;

import java.util.List;
import java.util.function.Predicate;
import org.netquorum.model.ReservationRecord;
import org.netquorum.model.TableKind;
import org.netquorum.reservation.state.AccessPortBookings.PortDirection;

/** Why the last chunk of an inventory change, or an earlier one, had no effect. */
public sealed interface InventoryRefusal {
  /** The chunk is out of sequence or based on an older inventory; the origin computes again. */
  record Conflict() implements InventoryRefusal {}

  /**
   * An element, or a reservation that ends at one of {@code busySwitches}, has a write after the
   * fence.
   */
  record Superseded(List<Integer> busySwitches) implements InventoryRefusal {}

  record Overbooked(int directedLink) implements InventoryRefusal {}

  /** A table of the switch would book {@code bookedCount} entries, above its declared limit. */
  record TableOverbooked(String switchId, TableKind kind, int limit, int bookedCount)
      implements InventoryRefusal {}

  record AccessPortOverbooked(PortDirection direction, long capacityMbps)
      implements InventoryRefusal {}

  /** Confirmations that writes are awaiting may end {@code cause}, which {@code hasEnded} tests. */
  record ReleaseUnconfirmed(InventoryRefusal cause, Predicate<ReplicaState> hasEnded)
      implements InventoryRefusal {}

  /** An added link would use the egress port of {@code record}. */
  record EgressPortInUse(ReservationRecord record, int switchIndex, int port)
      implements InventoryRefusal {}

  /** An added link would use the source port of a removed link whose paths are not all retired. */
  record PortInUse(int removedLink) implements InventoryRefusal {}

  record TenantInUse(String name, int reservationCount) implements InventoryRefusal {}

  /** {@code records} start or end at a switch that would be removed. */
  record SwitchInUse(List<ReservationRecord> records) implements InventoryRefusal {}
}
