package org.netquorum.server.service;

import com.google.protobuf.ByteString;
import io.grpc.Context;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.netquorum.api.ApiException;
import org.netquorum.api.Exclusions;
import org.netquorum.api.ListReservationsRequest;
import org.netquorum.api.Protection;
import org.netquorum.api.ReleaseRequest;
import org.netquorum.api.RerouteRequest;
import org.netquorum.api.ReservationState;
import org.netquorum.api.ReserveRequest;
import org.netquorum.api.ResizeRequest;
import org.netquorum.model.DemandEdit;
import org.netquorum.model.DemandOptions;
import org.netquorum.model.Grant;
import org.netquorum.model.ReservationIndex;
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
  private static final int MAX_EXCLUDED_COUNT = 64;

  private RequestParser() {}

  static WriteRequest parseReserve(ReserveRequest request) {
    Arguments.checkName("source", request.getSource());
    Arguments.checkName("destination", request.getDestination());
    long maxDelayMicros = checkDelay(request.getMaxDelayUs());
    DemandOptions.Protection protection =
        Objects.requireNonNullElse(
            parseProtection(request.getProtection(), request.getProtectionValue()),
            DemandOptions.Protection.NONE);
    if (protection == DemandOptions.Protection.STANDBY
        && request.getSource().equals(request.getDestination())) {
      throw Arguments.createError(
          "protection STANDBY needs two switches, but source and destination are both \"%s\""
              .formatted(request.getSource()));
    }
    WriteRequest.Endpoints endpoints =
        new WriteRequest.Endpoints(
            request.getSource(),
            request.getDestination(),
            maxDelayMicros,
            MatchParser.parseMatch(request),
            DemandOptions.DEFAULT
                .withService(request.getBidirectional(), MatchParser.parsePayload(request))
                .withExclusions(parseExclusions(request.getExclude()))
                .withAllowOverlap(request.getAllowOverlap())
                .withProtection(protection)
                .withPriority(
                    request.hasPriority()
                        ? parsePriority(request.getPriority())
                        : DemandOptions.DEFAULT_PRIORITY)
                .withDescription(parseDescription(request.getDescriptionBytes())));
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
    DemandEdit edit =
        new DemandEdit(
            request.hasMaxDelayUs() ? checkDelay(request.getMaxDelayUs()) : null,
            request.hasPriority() ? parsePriority(request.getPriority()) : null,
            parseProtection(request.getProtection(), request.getProtectionValue()),
            request.hasExclude() ? parseExclusions(request.getExclude()) : null,
            request.hasDescription() ? parseDescription(request.getDescriptionBytes()) : null,
            /* reroutes= */ false);
    boolean keepsBandwidth = request.getBandwidthMbps() == 0 && !edit.equals(DemandEdit.NONE);
    return createWrite(
            Request.Kind.RESIZE,
            request.getId(),
            request.getRequestId(),
            request.getRetryAgeMs(),
            keepsBandwidth ? 0 : checkBandwidth(request.getBandwidthMbps()),
            null,
            request.getExpectedRevision(),
            /* cancelRequestId= */ 0,
            request.getWaitFor())
        .withEdit(edit);
  }

  static WriteRequest parseReroute(RerouteRequest request) {
    return createWrite(
            Request.Kind.RESIZE,
            request.getId(),
            request.getRequestId(),
            request.getRetryAgeMs(),
            /* bandwidthMbps= */ 0,
            null,
            request.getExpectedRevision(),
            /* cancelRequestId= */ 0,
            request.getWaitFor())
        .withEdit(DemandEdit.REROUTE);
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

  static ReservationFilter parseFilter(ListReservationsRequest request, Grant grant) {
    checkSwitchFilter(request.getSwitch(), request.getPort());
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
        request.getSwitch(),
        request.getPort(),
        request.getTenant().isEmpty()
            ? grant.tenant()
            : Arguments.parseIncludedTenant("tenant", request.getTenant(), grant),
        request.getUnprotected());
  }

  static void checkSwitchFilter(String switchId, int port) {
    if (!switchId.isEmpty()) {
      Arguments.checkName("switch", switchId);
    } else if (port != 0) {
      throw Arguments.createError("port " + Integer.toUnsignedString(port) + " requires switch");
    }
  }

  private static DemandOptions.@Nullable Protection parseProtection(
      Protection protection, int number) {
    return switch (protection) {
      case PROTECTION_UNSPECIFIED -> null;
      case NONE -> DemandOptions.Protection.NONE;
      case STANDBY -> DemandOptions.Protection.STANDBY;
      case UNRECOGNIZED ->
          throw Arguments.createError("protection " + number + " must be NONE or STANDBY");
    };
  }

  private static int parsePriority(int priority) {
    return (int)
        Arguments.checkRange(
            "priority",
            Integer.toUnsignedLong(priority),
            DemandOptions.HIGHEST_PRIORITY,
            DemandOptions.LOWEST_PRIORITY);
  }

  static int parsePageSize(int pageSize, int defaultSize, int maximum) {
    return pageSize == 0
        ? defaultSize
        : (int) Arguments.checkRange("page_size", pageSize, 1, maximum);
  }

  /** Returns the position at which the page starts. */
  static int parsePageToken(String token) {
    if (!token.matches("[0-9]{0,9}")) {
      throw createPageTokenError(token);
    }
    return token.isEmpty() ? 0 : Integer.parseInt(token);
  }

  static ApiException createPageTokenError(String token) {
    return Arguments.createError(
        "page_token \"" + token + "\" is not the next_page_token of a reply");
  }

  private static DemandOptions.Exclusions parseExclusions(Exclusions exclude) {
    return new DemandOptions.Exclusions(
        parseNames("exclude.switches", exclude.getSwitchesList()),
        parseNames("exclude.regions", exclude.getRegionsList()),
        parseNames("exclude.risk_groups", exclude.getRiskGroupsList()));
  }

  private static List<String> parseNames(String field, List<String> names) {
    Arguments.checkRange(field + ": the count", names.size(), 0, MAX_EXCLUDED_COUNT);
    return names.stream()
        .map(name -> Arguments.checkName(field, name))
        .distinct()
        .sorted()
        .toList();
  }

  private static String parseDescription(ByteString text) {
    int byteCount = text.size();
    if (byteCount > MAX_DESCRIPTION_BYTES) {
      throw Arguments.createError(
          "description has " + byteCount + " bytes; the limit is " + MAX_DESCRIPTION_BYTES);
    }
    return text.toStringUtf8();
  }

  private static long checkDelay(long maxDelayMicros) {
    return Arguments.checkRange("max_delay_us", maxDelayMicros, 1, Long.MAX_VALUE);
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
}
