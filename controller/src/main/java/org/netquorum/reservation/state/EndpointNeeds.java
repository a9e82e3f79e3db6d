package org.netquorum.reservation.state;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.netquorum.inventory.Inventory;
import org.netquorum.model.Demand;
import org.netquorum.model.ReservationRecord;
import org.netquorum.model.TableKind;
import org.netquorum.model.TrafficMatch;
import org.netquorum.reservation.state.AccessPortBookings.PortDirection;

/** Sums what the directions of one write need of the tables and access ports at its ends. */
final class EndpointNeeds {
  private record TableKey(int switchIndex, TableKind kind) {}

  /** The bandwidth after and before the write, and what the write adds to the booking. */
  private record PortNeed(long requiredMbps, long reservedMbps, long addedMbps) {
    PortNeed add(PortNeed other) {
      return new PortNeed(
          requiredMbps + other.requiredMbps,
          reservedMbps + other.reservedMbps,
          addedMbps + other.addedMbps);
    }
  }

  private final LinkBookings bookings;
  private final Inventory inventory;
  private final long bandwidthMbps;
  private final Map<PortDirection, PortNeed> portNeeds = new LinkedHashMap<>();
  private final Map<TableKey, Integer> entryCounts = new LinkedHashMap<>();

  EndpointNeeds(LinkBookings bookings, long bandwidthMbps) {
    this.bookings = bookings;
    this.bandwidthMbps = bandwidthMbps;
    inventory = bookings.getInventory();
  }

  void addNewDirection(Demand direction) {
    addPorts(direction, null);
    addEntry(direction.source(), TableKind.RULES);
    if (direction.match() == null || direction.match().inPort() == 0) {
      entryCounts.merge(
          new TableKey(direction.source(), TableKind.RULES),
          bookings
              .getTables()
              .countUnbookedPortRules(direction.source(), direction.match() != null),
          Integer::sum);
    }
    addEntry(direction.source(), TableKind.METERS);
    addEntry(direction.destination(), TableKind.RULES);
    if (direction.isProtected()) {
      addEntry(direction.source(), TableKind.METERS);
      addEntry(direction.destination(), TableKind.RULES);
    }
  }

  /** {@code direction} is a result of {@link ReservationRecord#listDirections}. */
  void addDirection(ReservationRecord direction, boolean addsPath) {
    Demand demand = direction.demand();
    addPorts(demand, direction);
    if (!addsPath) {
      return;
    }
    if (direction.phase() == ReservationRecord.Phase.DOWN
        && direction.paths().stream()
            .anyMatch(path -> path.revision() > direction.confirmedRevision())) {
      // Until its eviction is confirmed, the next path would be evicted too, and so on without end.
      addMeterIfOverbooked(demand.source());
      addMeterIfOverbooked(demand.destination());
    }
    if (direction.listHeldPaths().size() == 1) {
      addEntry(demand.source(), TableKind.METERS);
    }
    // Shared egress rules need no further entry, but an overbooked switch may have refused those of
    // an unconfirmed path.
    if ((!direction.legs().getFirst().sharesEgress() || bookings.isOverbooked(demand.destination()))
        && !direction.holdsConfirmedSegments()
        && direction.paths().stream()
            .filter(path -> path.links().length > 0)
            .mapToInt(path -> inventory.getTarget(path.links()[path.links().length - 1]))
            .anyMatch(lastSwitch -> lastSwitch == demand.destination())) {
      addEntry(demand.destination(), TableKind.RULES);
    }
  }

  private void addEntry(int switchIndex, TableKind kind) {
    entryCounts.merge(new TableKey(switchIndex, kind), 1, Integer::sum);
  }

  private void addMeterIfOverbooked(int switchIndex) {
    if (bookings.getTables().isOverbooked(switchIndex, TableKind.METERS)) {
      addEntry(switchIndex, TableKind.METERS);
    }
  }

  private void addPorts(Demand demand, @Nullable ReservationRecord record) {
    TrafficMatch match = demand.match();
    if (match != null) {
      addPort(new PortDirection(demand.source(), match.inPort(), /* isInbound= */ true), record);
      addPort(
          new PortDirection(demand.destination(), match.egressPort(), /* isInbound= */ false),
          record);
    }
  }

  private void addPort(PortDirection port, @Nullable ReservationRecord record) {
    if (port.getCapacityMbps(inventory) != AccessPortBookings.NO_CAPACITY_LIMIT) {
      long heldMbps = record == null ? 0 : AccessPortBookings.getHeldMbps(record, port, inventory);
      portNeeds.merge(
          port,
          new PortNeed(
              bandwidthMbps,
              record == null ? 0 : record.bandwidthMbps(),
              Math.max(0, bandwidthMbps - heldMbps)),
          PortNeed::add);
    }
  }

  /** {@code isMove} allows the use of the headroom. */
  List<SwitchShortage> listShortages(boolean isMove) {
    List<SwitchShortage> shortages = new ArrayList<>(0);
    AccessPortBookings ports = bookings.getAccessPorts();
    portNeeds.forEach((port, need) -> {
      long capacityMbps = port.getCapacityMbps(inventory);
      if (need.addedMbps() > Math.max(0, capacityMbps - ports.getBookedMbps(port))) {
        long otherMbps = ports.getReservedMbps(port) - need.reservedMbps();
        shortages.add(
            new SwitchShortage.AccessPort(port, otherMbps + need.requiredMbps() <= capacityMbps));
      }
    });
    TableBookings tables = bookings.getTables();
    entryCounts.forEach((table, entryCount) -> {
      int freeCount = tables.getFreeCount(table.switchIndex(), table.kind(), isMove);
      if (freeCount < entryCount) {
        int retiringCount = tables.getRetiringCount(table.switchIndex(), table.kind());
        shortages.add(
            new SwitchShortage.Table(
                table.switchIndex(), table.kind(), freeCount + retiringCount >= entryCount));
      }
    });
    return shortages;
  }
}
