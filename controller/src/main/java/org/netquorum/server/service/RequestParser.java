package org.netquorum.server.service;

import io.grpc.Context;
import java.net.Inet4Address;
import java.nio.ByteBuffer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.netquorum.api.ListReservationsRequest;
import org.netquorum.api.Match;
import org.netquorum.api.Payload;
import org.netquorum.api.ReleaseRequest;
import org.netquorum.api.ReservationState;
import org.netquorum.api.ReserveRequest;
import org.netquorum.api.ResizeRequest;
import org.netquorum.model.DemandOptions;
import org.netquorum.model.ReservationIndex;
import org.netquorum.model.TrafficMatch;
import org.netquorum.reservation.Arguments;
import org.netquorum.reservation.request.ReservationFilter;
import org.netquorum.reservation.request.WriteRequest;
import org.netquorum.reservation.wire.Request;
import org.netquorum.server.api.CallFences;

/**
 * Validates API requests. Each method throws {@code INVALID_ARGUMENT} with the field and its value.
 */
final class RequestParser {
  /** An OpenFlow meter's rate is a 32-bit number of kbit/s. */
  private static final long MAX_BANDWIDTH_MBPS = 4_000_000;

  private static final int MAX_DESCRIPTION_BYTES = 1024;

  private static final Pattern PREFIX =
      Pattern.compile(
          "((?:(?:25[0-5]|2[0-4]\\d|1\\d\\d|[1-9]?\\d)(?:\\.(?=\\d)|(?=/|$))){4})(?:/(3[0-2]|[12]?\\d))?");

  private record Prefix(int address, int length) {}

  private RequestParser() {}

  static WriteRequest parseReserve(ReserveRequest request) {
    refuseUnsupported("bidirectional", request.getBidirectional());
    refuseUnsupported("payload ETHERNET", request.getPayloadValue() > Payload.IPV4_VALUE);
    refuseUnsupported("match.egress_vlan", request.getMatch().hasEgressVlan());
    refuseUnsupported("priority", request.hasPriority());
    refuseUnsupported("exclude", request.hasExclude());
    Arguments.checkName("source", request.getSource());
    Arguments.checkName("destination", request.getDestination());
    if (request.getSource().equals(request.getDestination())) {
      throw Arguments.createError(
          "destination \"" + request.getDestination() + "\" equals the source");
    }
    long maxDelayMicros =
        Arguments.checkRange("max_delay_us", request.getMaxDelayUs(), 1, Long.MAX_VALUE);
    WriteRequest.Endpoints endpoints =
        new WriteRequest.Endpoints(
            request.getSource(),
            request.getDestination(),
            maxDelayMicros,
            request.hasMatch() ? parseMatch(request.getMatch()) : null,
            DemandOptions.DEFAULT
                .withAllowOverlap(request.getAllowOverlap())
                .withDescription(parseDescription(request)));
    return createWrite(
        Request.Kind.RESERVE,
        request.getId(),
        request.getRequestId(),
        request.getRetryAgeMs(),
        checkBandwidth(request.getBandwidthMbps()),
        endpoints,
        /* expectedRevision= */ 0,
        /* cancelRequestId= */ 0,
        request.getWaitFor());
  }

  static WriteRequest parseResize(ResizeRequest request) {
    refuseUnsupported("max_delay_us", request.hasMaxDelayUs());
    refuseUnsupported("description", request.hasDescription());
    refuseUnsupported("priority", request.hasPriority());
    refuseUnsupported("exclude", request.hasExclude());
    return createWrite(
        Request.Kind.RESIZE,
        request.getId(),
        request.getRequestId(),
        request.getRetryAgeMs(),
        checkBandwidth(request.getBandwidthMbps()),
        null,
        request.getExpectedRevision(),
        /* cancelRequestId= */ 0,
        request.getWaitFor());
  }

  static WriteRequest parseRelease(ReleaseRequest request) {
    return createWrite(
        Request.Kind.RELEASE,
        request.getId(),
        request.getRequestId(),
        request.getRetryAgeMs(),
        0,
        null,
        request.getExpectedRevision(),
        request.getCancelRequestId(),
        request.getWaitFor());
  }

  static ReservationFilter parseFilter(ListReservationsRequest request) {
    if (request.getPort() != 0 && request.getSwitch().isEmpty()) {
      throw Arguments.createError(
          "port " + Integer.toUnsignedString(request.getPort()) + " requires switch");
    }
    ReservationIndex.State state =
        switch (request.getState()) {
          case RESERVATION_STATE_UNSPECIFIED -> null;
          case COMMITTED -> ReservationIndex.State.COMMITTED;
          case INSTALLED -> ReservationIndex.State.INSTALLED;
          case DOWN -> ReservationIndex.State.DOWN;
          case UNRECOGNIZED ->
              throw Arguments.createError(
                  "state " + request.getStateValue() + " must be COMMITTED, INSTALLED or DOWN");
        };
    return new ReservationFilter(
        state,
        request.getSwitch().isEmpty() ? "" : Arguments.checkName("switch", request.getSwitch()),
        request.getPort());
  }

  static int parsePageSize(int pageSize, int defaultSize, int maximum) {
    return pageSize == 0
        ? defaultSize
        : (int) Arguments.checkRange("page_size", pageSize, 1, maximum);
  }

  /** Returns the position at which the page starts. */
  static int parsePageToken(String token) {
    if (!token.matches("[0-9]{0,9}")) {
      throw Arguments.createError(
          "page_token \"" + token + "\" is not the next_page_token of a reply");
    }
    return token.isEmpty() ? 0 : Integer.parseInt(token);
  }

  private static void refuseUnsupported(String field, boolean isSet) {
    if (isSet) {
      throw Arguments.createError(field + " is not supported in this request");
    }
  }

  private static String parseDescription(ReserveRequest request) {
    int byteCount = request.getDescriptionBytes().size();
    if (byteCount > MAX_DESCRIPTION_BYTES) {
      throw Arguments.createError(
          "description has " + byteCount + " bytes; the limit is " + MAX_DESCRIPTION_BYTES);
    }
    return request.getDescription();
  }

  private static long checkBandwidth(long bandwidthMbps) {
    return Arguments.checkRange("bandwidth_mbps", bandwidthMbps, 1, MAX_BANDWIDTH_MBPS);
  }

  private static WriteRequest createWrite(
      Request.Kind kind,
      String id,
      long requestId,
      int retryAgeMillis,
      long bandwidthMbps,
      WriteRequest.@Nullable Endpoints endpoints,
      long expectedRevision,
      long cancelRequestId,
      ReservationState waitFor) {
    if (waitFor == ReservationState.DOWN || waitFor == ReservationState.UNRECOGNIZED) {
      throw Arguments.createError("wait_for " + waitFor + " must be COMMITTED or INSTALLED");
    }
    if (retryAgeMillis != 0 && requestId == 0) {
      throw Arguments.createError(
          "retry_age_ms " + Integer.toUnsignedString(retryAgeMillis) + " requires request_id");
    }
    return new WriteRequest(
        kind,
        Arguments.checkName("id", id),
        requestId != 0 ? requestId : CallFences.getAttempt().callId(),
        Integer.toUnsignedLong(retryAgeMillis),
        bandwidthMbps,
        endpoints,
        Arguments.checkRange("expected_revision", expectedRevision, 0, Long.MAX_VALUE),
        cancelRequestId,
        waitFor != ReservationState.COMMITTED,
        Context.current()::isCancelled);
  }

  private static TrafficMatch parseMatch(Match match) {
    Arguments.checkRange(
        "match.in_port", Integer.toUnsignedLong(match.getInPort()), 0, Arguments.MAX_PORT);
    Arguments.checkRange(
        "match.egress_port", Integer.toUnsignedLong(match.getEgressPort()), 0, Arguments.MAX_PORT);
    Arguments.checkRange("match.vlan", Integer.toUnsignedLong(match.getVlan()), 0, 4094);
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
        match.getEgressPort());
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
