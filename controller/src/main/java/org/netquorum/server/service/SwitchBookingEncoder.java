package org.netquorum.server.service;

import java.util.List;
import org.netquorum.api.AccessPortBooking;
import org.netquorum.api.ListLinksResponse;
import org.netquorum.api.TableBooking;
import org.netquorum.inventory.Inventory;
import org.netquorum.model.TableKind;
import org.netquorum.reservation.state.AccessPortBookings.PortDirection;
import org.netquorum.reservation.state.LinkBookings;
import org.netquorum.reservation.state.TableBookings;

/** Encodes what is booked on the access ports and in the tables of one switch. */
final class SwitchBookingEncoder {
  private SwitchBookingEncoder() {}

  /** {@code selectedPort} is 0 for the tables and all ports. */
  static void addBookings(
      LinkBookings bookings,
      int switchIndex,
      int selectedPort,
      ListLinksResponse.Builder response) {
    Inventory inventory = bookings.getInventory();
    String id = inventory.getSwitch(switchIndex).id();
    for (int port : inventory.getSwitchAttributes(switchIndex).accessCapacitiesMbps().keySet()) {
      if (selectedPort == 0 || selectedPort == port) {
        for (boolean isInbound : List.of(true, false)) {
          response.addAccessPorts(
              encodePort(bookings, new PortDirection(switchIndex, port, isInbound)).setSwitch(id));
        }
      }
    }
    if (selectedPort == 0) {
      for (TableKind kind : TableKind.values()) {
        response.addTables(encodeTable(bookings.getTables(), switchIndex, kind).setSwitch(id));
      }
    }
  }

  private static AccessPortBooking.Builder encodePort(
      LinkBookings bookings, PortDirection direction) {
    return AccessPortBooking.newBuilder()
        .setPort(direction.port())
        .setInbound(direction.isInbound())
        .setCapacityMbps(direction.getCapacityMbps(bookings.getInventory()))
        .setReservedMbps(bookings.getAccessPorts().getReservedMbps(direction))
        .setRetiringMbps(bookings.getAccessPorts().getRetiringMbps(direction));
  }

  private static TableBooking.Builder encodeTable(
      TableBookings tables, int switchIndex, TableKind kind) {
    TableBooking.Builder table =
        TableBooking.newBuilder()
            .setLimitName(kind.getAttributeName())
            .setBookedCount(tables.getBookedCount(switchIndex, kind))
            .setRetiringCount(tables.getRetiringCount(switchIndex, kind))
            .setHeadroomCount(tables.getHeadroom(switchIndex, kind));
    if (tables.getDeclaredLimit(switchIndex, kind) != TableKind.NO_LIMIT) {
      table.setDeclaredLimit(tables.getDeclaredLimit(switchIndex, kind));
    }
    if (tables.getLearnedLimit(switchIndex, kind) != TableKind.NO_LIMIT) {
      table.setLearnedLimit(tables.getLearnedLimit(switchIndex, kind));
    }
    return table;
  }
}
