package org.netquorum.reservation.inventory;

import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import org.netquorum.api.ApiException;
import org.netquorum.api.ErrorDetails;
import org.netquorum.api.Reason;
import org.netquorum.inventory.Inventory;
import org.netquorum.model.ReservationRecord;
import org.netquorum.model.TableKind;
import org.netquorum.model.TrafficMatch;
import org.netquorum.reservation.Arguments;
import org.netquorum.reservation.state.AccessPortBookings.PortDirection;
import org.netquorum.reservation.state.InventoryRefusal;
import org.netquorum.reservation.state.ReservationStateMachine;

/** Describes a refused inventory change, with the reservations that caused the refusal. */
final class InventoryErrors {
  private static final int MAX_NAMED_RESERVATIONS = 20;
  private static final int MAX_DETAILED_RESERVATIONS = 1000;

  private InventoryErrors() {}

  static ApiException createError(InventoryRefusal refusal, ReservationStateMachine state) {
    Inventory inventory = state.getInventory();
    return switch (refusal) {
      case InventoryRefusal.Overbooked(int link) ->
          new ApiException(
              Reason.NO_CAPACITY,
              "capacity_mbps of the link %s is less than the %d Mbit/s booked by the reservations %s"
                  .formatted(
                      TopologyMerger.describeLink(inventory, link),
                      state.getBookings().getBookedMbps(link),
                      formatIds(state.findRecordsOnLinks(link))));
      case InventoryRefusal.TableOverbooked(
              String switchId,
              TableKind kind,
              int limit,
              int count) ->
          new ApiException(
              Reason.NO_CAPACITY,
              "%s %d of switch \"%s\" is less than the %d entries that it would book, static and retiring ones included"
                  .formatted(kind.getAttributeName(), limit, switchId, count));
      case InventoryRefusal.AccessPortOverbooked(PortDirection direction, long capacityMbps) ->
          new ApiException(
              Reason.NO_CAPACITY,
              "capacity_mbps %d of port %s of switch \"%s\" is less than the %d Mbit/s booked by the reservations %s"
                  .formatted(
                      capacityMbps,
                      Integer.toUnsignedString(direction.port()),
                      inventory.getSwitch(direction.switchIndex()).id(),
                      state.getBookings().getAccessPorts().getBookedMbps(direction),
                      formatIds(findRecordsOnPort(state, direction))));
      case InventoryRefusal.ReleaseUnconfirmed(InventoryRefusal cause, var _) ->
          new ApiException(
              Reason.OVERLOADED,
              "the change may succeed once a source switch has confirmed a release; retry later (%s)"
                  .formatted(createError(cause, state).getMessage()));
      case InventoryRefusal.TenantInUse(String name, int reservationCount) ->
          Arguments.createError(
              "tenant \"%s\" has a reservation_count of %d; release its reservations first"
                  .formatted(name, reservationCount));
      case InventoryRefusal.EgressPortInUse(ReservationRecord record, int switchIndex, int port) ->
          Arguments.createError(
              "a new link uses port %s of switch \"%s\", the match.%s of reservation \"%s\""
                  .formatted(
                      Integer.toUnsignedString(port),
                      inventory.getSwitch(switchIndex).id(),
                      switchIndex == record.demand().destination()
                              && port
                                  == Objects.requireNonNull(record.demand().match()).egressPort()
                          ? "egress_port"
                          : "in_port",
                      record.id()));
      case InventoryRefusal.PortInUse(int link) ->
          Arguments.createError(
              "a new link uses a port of the removed link %s; retry when these reservations have left it: %s"
                  .formatted(
                      TopologyMerger.describeLink(inventory, link),
                      formatIds(state.findRecordsOnLinks(link, link ^ 1))));
      case InventoryRefusal.SwitchInUse(List<ReservationRecord> records) ->
          Arguments.createError(
              "release_reservations is false, but these reservations start or end at the switch: "
                  + formatIds(records));
      case InventoryRefusal.Conflict _, InventoryRefusal.Superseded _ ->
          throw new IllegalArgumentException("refusal " + refusal + " is retried, not reported");
    };
  }

  /** Returns the refusal of a change after which {@code records} would have no path. */
  static ApiException createDownError(Reason reason, List<ReservationRecord> records) {
    ErrorDetails.Builder details = ErrorDetails.newBuilder().setDownCount(records.size());
    records.stream()
        .limit(MAX_DETAILED_RESERVATIONS)
        .forEach(record -> details.addDownIds(record.id()));
    return new ApiException(
            reason,
            "force is false, but the change would take these reservations DOWN, since %s: %s"
                .formatted(
                    reason == Reason.NO_CAPACITY
                        ? "the search found no detours with enough bandwidth and table entries for all"
                        : "no other path meets their max_delay_us and avoids the drains",
                    formatIds(records)))
        .withDetails(details.build());
  }

  private static List<ReservationRecord> findRecordsOnPort(
      ReservationStateMachine state, PortDirection direction) {
    BitSet slots = new BitSet();
    if (direction.isInbound()) {
      state.getIndex().forEachFromSwitch(direction.switchIndex(), slots::set);
    } else {
      state.getIndex().forEachToSwitch(direction.switchIndex(), slots::set);
    }
    return slots.stream()
        .mapToObj(slot -> Objects.requireNonNull(state.getRecord(slot)))
        .filter(record -> {
          TrafficMatch match = record.demand().match();
          return match != null
              && direction.port() == (direction.isInbound() ? match.inPort() : match.egressPort());
        })
        .toList();
  }

  private static String formatIds(List<ReservationRecord> records) {
    int omittedCount = records.size() - MAX_NAMED_RESERVATIONS;
    return records.stream()
        .limit(MAX_NAMED_RESERVATIONS)
        .map(record -> "\"" + record.id() + "\"")
        .collect(
            Collectors.joining(", ", "", omittedCount > 0 ? " and " + omittedCount + " more" : ""));
  }
}
