package org.netquorum.server.service;

import java.net.Inet4Address;
import java.nio.ByteBuffer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.netquorum.api.Match;
import org.netquorum.api.ReserveRequest;
import org.netquorum.model.DemandOptions.Payload;
import org.netquorum.model.TrafficMatch;
import org.netquorum.reservation.Arguments;

/** Validates the traffic that a reserve selects, like {@link RequestParser}. */
final class MatchParser {
  private static final Pattern PREFIX =
      Pattern.compile(
          "((?:(?:25[0-5]|2[0-4]\\d|1\\d\\d|[1-9]?\\d)(?:\\.(?=\\d)|(?=/|$))){4})(?:/(3[0-2]|[12]?\\d))?");

  private record Prefix(int address, int length) {}

  private MatchParser() {}

  static Payload parsePayload(ReserveRequest request) {
    return switch (request.getPayload()) {
      case PAYLOAD_UNSPECIFIED ->
          request.getBidirectional() && request.hasMatch() ? Payload.ETHERNET : Payload.IPV4;
      case IPV4 -> Payload.IPV4;
      case ETHERNET -> Payload.ETHERNET;
      case UNRECOGNIZED ->
          throw Arguments.createError(
              "payload " + request.getPayloadValue() + " must be IPV4 or ETHERNET");
    };
  }

  /** Returns null if the packets carry a binding label instead. */
  static @Nullable TrafficMatch parseMatch(ReserveRequest request) {
    boolean isEthernet = parsePayload(request) == Payload.ETHERNET;
    boolean isLocal = request.getSource().equals(request.getDestination());
    Match match = request.getMatch();
    if (isLocal && !isEthernet) {
      throw Arguments.createError(
          "destination \"%s\" equals the source, which needs payload ETHERNET"
              .formatted(request.getDestination()));
    }
    if ((isEthernet || (request.getBidirectional() && request.hasMatch()))
        && (match.getInPort() == 0 || match.getEgressPort() == 0)) {
      throw Arguments.createError(
          (isEthernet ? "payload ETHERNET" : "bidirectional with a match")
              + " needs match.in_port and match.egress_port");
    }
    if (!isEthernet && match.hasEgressVlan()) {
      throw Arguments.createError("match.egress_vlan needs payload ETHERNET");
    }
    if (isEthernet && !(match.getIpv4Source() + match.getIpv4Destination()).isEmpty()) {
      throw Arguments.createError(
          "payload ETHERNET carries all frames of a port or VLAN; for match.ipv4_source and"
              + " match.ipv4_destination, set payload to IPV4");
    }
    int egressVlan = isEthernet && !match.hasEgressVlan() ? match.getVlan() : match.getEgressVlan();
    if (isLocal
        && match.getInPort() == match.getEgressPort()
        && (match.getVlan() == egressVlan || match.getVlan() == 0 || egressVlan == 0)) {
      throw Arguments.createError(
          "match.egress_port %s equals match.in_port, so vlan and egress_vlan must be two VLANs"
              .formatted(Integer.toUnsignedString(match.getInPort())));
    }
    return request.hasMatch() ? parseFields(match, egressVlan) : null;
  }

  private static TrafficMatch parseFields(Match match, int egressVlan) {
    Arguments.checkRange(
        "match.in_port", Integer.toUnsignedLong(match.getInPort()), 0, Arguments.MAX_PORT);
    Arguments.checkRange(
        "match.egress_port", Integer.toUnsignedLong(match.getEgressPort()), 0, Arguments.MAX_PORT);
    Arguments.checkRange("match.vlan", Integer.toUnsignedLong(match.getVlan()), 0, 4094);
    Arguments.checkRange("match.egress_vlan", Integer.toUnsignedLong(egressVlan), 0, 4094);
    Prefix source = parsePrefix("match.ipv4_source", match.getIpv4Source());
    Prefix destination = parsePrefix("match.ipv4_destination", match.getIpv4Destination());
    if (match.getInPort() == 0
        && match.getVlan() == 0
        && match.getIpv4Source().isEmpty()
        && match.getIpv4Destination().isEmpty()) {
      throw Arguments.createError(
          "match needs in_port, vlan, ipv4_source or ipv4_destination; to select all IPv4 traffic"
              + " from every port, set ipv4_destination to \"0.0.0.0/0\"");
    }
    return new TrafficMatch(
        match.getInPort(),
        match.getVlan(),
        source.address(),
        source.length(),
        destination.address(),
        destination.length(),
        match.getEgressPort(),
        egressVlan);
  }

  private static Prefix parsePrefix(String field, String text) {
    if (text.isEmpty()) {
      return new Prefix(0, 0);
    }
    Matcher matcher = PREFIX.matcher(text);
    if (!matcher.matches()) {
      throw Arguments.createError(
          field + " \"" + text + "\" must be an IPv4 address or a prefix such as 10.1.0.0/16");
    }
    int address = ByteBuffer.wrap(Inet4Address.ofLiteral(matcher.group(1)).getAddress()).getInt();
    int length = matcher.group(2) == null ? 32 : Integer.parseInt(matcher.group(2));
    if (length < 32 && address << length != 0) {
      throw Arguments.createError(
          field + " \"" + text + "\" has address bits set beyond its prefix length");
    }
    return new Prefix(address, length);
  }
}
