package org.netquorum.server.service;

import java.time.DateTimeException;
import java.time.OffsetDateTime;
import java.util.BitSet;
import java.util.stream.IntStream;
import org.netquorum.api.ApiException;
import org.netquorum.api.Event;
import org.netquorum.api.ListEventsRequest;
import org.netquorum.api.Reason;
import org.netquorum.inventory.Inventory;
import org.netquorum.model.DecisionCause;
import org.netquorum.model.Grant;
import org.netquorum.reservation.Arguments;
import org.netquorum.reservation.event.EventFilter;
import org.netquorum.reservation.event.EventKind;

/** Converts the filters of a request for events. Each method throws {@link ApiException}. */
final class EventFilterParser {
  private EventFilterParser() {}

  /** Returns a filter that accepts what a token with {@code grant} may see. */
  static EventFilter createFilter(Grant grant) {
    EventFilter filter = new EventFilter();
    String tenant = grant.tenant();
    if (tenant != null) {
      filter.omitOtherTenants(tenant).requireKind(kind -> !kind.isOfTenant());
    }
    if (!grant.canReadTokens()) {
      filter.requireKind(kind -> !kind.isOfToken());
    }
    return grant.canReadNetwork() ? filter : filter.requireKind(EventKind::isOfReservation);
  }

  /** Leaves {@code switch} and {@code port} to {@link #parseElement}. */
  static EventFilter parseFilter(ListEventsRequest request, Grant grant) {
    EventFilter filter = createFilter(grant);
    RequestParser.checkSwitchFilter(request.getSwitch(), request.getPort());
    if (request.getKind() == Event.Kind.UNRECOGNIZED) {
      throw Arguments.createError("kind " + request.getKindValue() + " is not defined");
    }
    if (request.getCause() == Event.Cause.UNRECOGNIZED) {
      throw Arguments.createError("cause " + request.getCauseValue() + " is not defined");
    }
    if (request.getKindValue() != 0) {
      filter.requireKind(EventKind.valueOf(request.getKind().name())::equals);
    }
    if (request.getCauseValue() != 0) {
      filter.requireCause(DecisionCause.valueOf(request.getCause().name()));
    }
    if (request.getOmitReservations()) {
      filter.requireKind(kind -> !kind.isOfReservation());
    }
    if (!request.getTenant().isEmpty()) {
      filter
          .omitOtherTenants(Arguments.parseIncludedTenant("tenant", request.getTenant(), grant))
          .requireKind(EventKind::isOfReservation);
    }
    return filter.requireTime(
        parseTime("since", request.getSince(), Long.MIN_VALUE),
        parseTime("until", request.getUntil(), Long.MAX_VALUE));
  }

  /** A removed switch keeps its events, so it is found too. */
  static void parseElement(ListEventsRequest request, Inventory inventory, EventFilter filter) {
    if (request.getSwitch().isEmpty()) {
      return;
    }
    BitSet switches = new BitSet();
    IntStream.range(0, inventory.getSwitchCount())
        .filter(index -> inventory.getSwitch(index).id().equals(request.getSwitch()))
        .forEach(switches::set);
    if (switches.isEmpty()) {
      throw new ApiException(
          Reason.NOT_FOUND, "switch \"" + request.getSwitch() + "\" was never in the inventory");
    }
    filter.requireElement(inventory, switches, request.getPort());
  }

  private static long parseTime(String field, String text, long defaultMillis) {
    if (text.isEmpty()) {
      return defaultMillis;
    }
    try {
      return OffsetDateTime.parse(Arguments.checkName(field, text)).toInstant().toEpochMilli();
    } catch (DateTimeException | ArithmeticException _) {
      throw Arguments.createError(
          "%s \"%s\" must be an RFC 3339 time such as \"2027-01-09T21:30:00Z\""
              .formatted(field, text));
    }
  }
}
