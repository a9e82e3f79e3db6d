package org.netquorum.simulation;

import java.util.List;
import org.netquorum.api.Hop;
import org.netquorum.api.Match;
import org.netquorum.api.Payload;
import org.netquorum.api.Reservation;
import org.netquorum.api.ReserveRequest;

/** Splits a reservation into one-way ones, as docs/api.md defines the reverse direction. */
public final class ReservationDirections {
  private ReservationDirections() {}

  /** Returns {@code reservation}, followed by its mirror image if it is bidirectional. */
  public static List<Reservation> listDirections(Reservation reservation) {
    if (!reservation.getBidirectional()) {
      return List.of(reservation);
    }
    Reservation.Builder reverse =
        reservation.toBuilder()
            .setSource(reservation.getDestination())
            .setDestination(reservation.getSource())
            .setBindingLabel(reservation.getReverseBindingLabel())
            .clearPath()
            .addAllPath(reverseHops(reservation.getPathList()))
            .clearStandbyPath()
            .addAllStandbyPath(reverseHops(reservation.getStandbyPathList()));
    if (reservation.hasMatch()) {
      reverse.setMatch(reverseMatch(reservation.getMatch(), reservation.getPayload()));
    }
    return List.of(reservation, reverse.build());
  }

  private static List<Hop> reverseHops(List<Hop> hops) {
    return hops.reversed().stream()
        .map(hop -> hop.toBuilder().setInPort(hop.getOutPort()).setOutPort(hop.getInPort()).build())
        .toList();
  }

  /** Returns {@code reservation} with its standby path, which may be empty, as its only path. */
  public static Reservation selectStandby(Reservation reservation) {
    return reservation.toBuilder()
        .clearPath()
        .addAllPath(reservation.getStandbyPathList())
        .setDelayUs(reservation.getStandbyDelayUs())
        .clearStandbyPath()
        .build();
  }

  /** Returns the directions without paths. An Ethernet request must name its payload and VLANs. */
  public static List<Reservation> listDirections(ReserveRequest request) {
    Reservation.Builder reservation =
        Reservation.newBuilder()
            .setSource(request.getSource())
            .setDestination(request.getDestination())
            .setBidirectional(request.getBidirectional())
            .setPayload(request.getPayload());
    if (request.hasMatch()) {
      reservation.setMatch(request.getMatch());
    }
    return listDirections(reservation.build());
  }

  private static Match.Builder reverseMatch(Match match, Payload payload) {
    Match.Builder reverse =
        match.toBuilder()
            .setInPort(match.getEgressPort())
            .setEgressPort(match.getInPort())
            .setIpv4Source(match.getIpv4Destination())
            .setIpv4Destination(match.getIpv4Source());
    return payload == Payload.ETHERNET
        ? reverse.setVlan(match.getEgressVlan()).setEgressVlan(match.getVlan())
        : reverse;
  }
}
