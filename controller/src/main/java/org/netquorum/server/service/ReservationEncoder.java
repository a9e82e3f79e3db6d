package org.netquorum.server.service;

import org.netquorum.api.Hop;
import org.netquorum.api.Match;
import org.netquorum.api.Reservation;
import org.netquorum.api.ReservationState;
import org.netquorum.model.Demand;
import org.netquorum.model.Inventory;
import org.netquorum.model.PathVersion;
import org.netquorum.model.ReservationRecord;
import org.netquorum.model.TrafficMatch;
import org.netquorum.reservation.ReservationView;

/** Converts a reservation to its API form. */
public final class ReservationEncoder {
  private ReservationEncoder() {}

  public static Reservation encodeReservation(ReservationView view) {
    ReservationRecord record = view.record();
    Inventory inventory = view.inventory();
    Demand demand = record.demand();
    TrafficMatch match = demand.match();
    Reservation.Builder reservation =
        Reservation.newBuilder()
            .setId(record.id())
            .setSource(inventory.getSwitch(demand.source()).id())
            .setDestination(inventory.getSwitch(demand.destination()).id())
            .setBandwidthMbps(record.bandwidthMbps())
            .setMaxDelayUs(demand.maxDelayMicros())
            .setRevision(record.revision());
    if (match == null) {
      reservation.setBindingLabel(record.bindingLabel());
    } else {
      reservation.setMatch(
          Match.newBuilder()
              .setInPort(match.inPort())
              .setVlan(match.vlan())
              .setEgressPort(match.egressPort())
              .setIpv4Source(formatPrefix(match.sourceAddress(), match.sourcePrefixLength()))
              .setIpv4Destination(
                  selectsAllTraffic(match)
                      ? "0.0.0.0/0"
                      : formatPrefix(match.destinationAddress(), match.destinationPrefixLength())));
    }
    PathVersion path = record.getCurrentPath();
    if (path == null) {
      return reservation.setState(ReservationState.DOWN).build();
    }
    int inPort = match == null ? 0 : match.inPort();
    for (int link : path.links()) {
      reservation.addPath(
          Hop.newBuilder()
              .setSwitch(inventory.getSwitch(inventory.getSource(link)).id())
              .setInPort(inPort)
              .setOutPort(inventory.getSourcePort(link)));
      inPort = inventory.getTargetPort(link);
    }
    return reservation
        .addPath(
            Hop.newBuilder()
                .setSwitch(reservation.getDestination())
                .setInPort(inPort)
                .setOutPort(match == null ? 0 : match.egressPort()))
        .setDelayUs(inventory.getPathDelayMicros(path.links()))
        .setState(view.installed() ? ReservationState.INSTALLED : ReservationState.COMMITTED)
        .build();
  }

  /** Such a match is shown in its explicit form, which a reserve accepts. */
  private static boolean selectsAllTraffic(TrafficMatch match) {
    return match.inPort() == 0
        && match.vlan() == 0
        && match.sourcePrefixLength() == 0
        && match.destinationPrefixLength() == 0;
  }

  private static String formatPrefix(int address, int length) {
    return length == 0
        ? ""
        : (address >>> 24)
            + "."
            + (address >>> 16 & 255)
            + "."
            + (address >>> 8 & 255)
            + "."
            + (address & 255)
            + "/"
            + length;
  }
}
