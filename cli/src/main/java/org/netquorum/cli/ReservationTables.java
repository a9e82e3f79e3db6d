package org.netquorum.cli;

import java.io.PrintWriter;
import java.util.List;
import java.util.StringJoiner;
import org.netquorum.api.Hop;
import org.netquorum.api.Match;
import org.netquorum.api.Payload;
import org.netquorum.api.Protection;
import org.netquorum.api.Reservation;
import org.netquorum.api.ReservationFault;

/** Formats reservations and their paths as tables. */
final class ReservationTables {
  private ReservationTables() {}

  static Table createReservationTable() {
    return new Table(
        "ID",
        "STATE",
        "SOURCE",
        "DESTINATION",
        "BANDWIDTH_MBPS",
        "DELAY_US",
        "MAX_DELAY_US",
        "BINDING_LABEL",
        "REVISION",
        "FAULTS",
        "DOWN_REASON",
        "CHANGED_AT",
        "SERVICE",
        "PRIORITY",
        "PROTECTION",
        "DESCRIPTION");
  }

  static Table addReservation(Table table, Reservation reservation) {
    return table.addRow(
        reservation.getId(),
        reservation.getStateValue() == 0 ? "" : reservation.getState(),
        reservation.getSource(),
        reservation.getDestination(),
        reservation.getBandwidthMbps(),
        reservation.getDelayUs(),
        reservation.getMaxDelayUs(),
        formatNumber(reservation.getBindingLabel()),
        reservation.getRevision(),
        formatFaults(reservation),
        reservation.getDownReasonValue() == 0 ? "" : reservation.getDownReason(),
        reservation.getChangedAt(),
        formatService(reservation),
        reservation.hasPriority() ? reservation.getPriority() : "",
        formatProtection(reservation),
        reservation.getDescription());
  }

  static void printHops(String header, List<Hop> path, PrintWriter output) {
    if (!path.isEmpty()) {
      Table hops = new Table(header, "IN_PORT", "OUT_PORT");
      for (Hop hop : path) {
        hops.addRow(hop.getSwitch(), formatNumber(hop.getInPort()), formatNumber(hop.getOutPort()));
      }
      output.println();
      hops.print(output);
    }
  }

  private static String formatProtection(Reservation reservation) {
    if (reservation.getProtection() != Protection.STANDBY) {
      return "";
    }
    return reservation.getStandbyPathCount() == 0 ? "UNPROTECTED" : "STANDBY";
  }

  private static String formatService(Reservation reservation) {
    Match match = reservation.getMatch();
    String text =
        (reservation.getBidirectional() ? "two-way " : "")
            + (reservation.getPayload() == Payload.ETHERNET ? "Ethernet" : "IPv4");
    if (reservation.getPayload() == Payload.ETHERNET
        && match.getVlan() + match.getEgressVlan() > 0) {
      return "%s, VLAN %d to %d".formatted(text, match.getVlan(), match.getEgressVlan());
    }
    return reservation.getReverseBindingLabel() == 0
        ? text
        : text + ", reverse label " + reservation.getReverseBindingLabel();
  }

  static String formatFaults(Reservation reservation) {
    StringJoiner text = new StringJoiner(", ");
    for (ReservationFault fault : reservation.getFaultsList()) {
      String port = fault.getPort() == 0 ? "" : " port " + formatNumber(fault.getPort());
      text.add(fault.getReason() + " at " + fault.getSwitch() + port);
    }
    return text.toString();
  }

  /** Formats an unsigned number of which 0 means none. */
  private static String formatNumber(int number) {
    return number == 0 ? "" : Integer.toUnsignedString(number);
  }
}
