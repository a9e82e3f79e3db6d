package org.netquorum.reservation.request;

import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.netquorum.api.ApiException;
import org.netquorum.api.Reason;
import org.netquorum.inventory.Inventory;
import org.netquorum.model.Demand;
import org.netquorum.model.ReservationRecord;
import org.netquorum.reservation.state.Outcome;
import org.netquorum.reservation.state.RemovedLinkPorts;
import org.netquorum.reservation.state.ReservationStateMachine;
import org.netquorum.runtime.WorkScheduler;

/** The reasons and messages with which a write fails. */
final class WriteErrors {
  private WriteErrors() {}

  /** Returns the error for a refusal that no search caused; see {@link RefusalAnalysis}. */
  static ApiException createRefusal(Outcome outcome, WriteRequest request, WriteContext context) {
    ReservationStateMachine state = context.state();
    String id = "id \"" + request.getCallerId() + "\"";
    return switch (outcome) {
      case NOT_FOUND -> new ApiException(Reason.NOT_FOUND, "no reservation has " + id);
      case ID_IN_USE ->
          new ApiException(
              Reason.ALREADY_EXISTS, "a reservation with " + id + " and a different body exists");
      case MATCH_IN_USE ->
          new ApiException(
              Reason.ALREADY_EXISTS,
              "the match of %s equals that of %s on the same switch"
                  .formatted(id, describeMatchHolder(request, state, state::findIdWithSameMatch)));
      case MATCH_CONFLICT ->
          new ApiException(
              Reason.MATCH_CONFLICT,
              "the match of %s overlaps that of %s on the same switch; use a disjoint match, or set allow_overlap if both have one tenant and neither has payload ETHERNET"
                  .formatted(
                      id,
                      describeMatchHolder(request, state, state.getState()::findConflictingId)));
      case NESTED_PREFIXES -> createNestedPrefixError(id, request, state);
      case EGRESS_IN_USE ->
          new ApiException(
              Reason.MATCH_CONFLICT,
              "%s would deliver to the same port and VLAN as %s, and one with payload ETHERNET shares them with no other"
                  .formatted(id, describeEgressHolder(request, state)));
      case EGRESS_UNCONFIRMED -> createOverloadError(describeUnconfirmedEgress(id, request, state));
      case PRIORITY_DENIED ->
          new ApiException(
              Reason.PERMISSION_DENIED,
              "the priority of %s is above the highest_priority %d of this token, which therefore cannot raise its bandwidth_mbps or set max_delay_us, exclude, protection or priority"
                  .formatted(id, request.grant().highestPriority()));
      case FOREIGN_ID -> TenantErrors.createForeignIdError(request, state.getState());
      case ENDPOINT_DENIED -> TenantErrors.createEndpointError(request, state.getState());
      case QUOTA_EXCEEDED -> TenantErrors.createQuotaError(request, state.getState());
      case NO_PATH -> new ApiException(Reason.NO_PATH, "there was no path for " + id);
      case NO_CAPACITY ->
          new ApiException(
              Reason.NO_CAPACITY,
              "bandwidth_mbps"
                  + (request.bandwidthMbps() == 0 ? "" : " " + request.bandwidthMbps())
                  + " fitted on no path for "
                  + id);
      case LABELS_EXHAUSTED ->
          new ApiException(Reason.NO_CAPACITY, "a link or switch has no free MPLS label for " + id);
      case STATE_FULL ->
          request.grant().canReadNetwork()
              ? context.stateLimit().createReserveRefusal()
              : new ApiException(Reason.NO_CAPACITY, "the controllers have no memory for " + id);
      case REVISION_MISMATCH -> {
        ReservationRecord record = state.findRecord(request.id());
        yield new ApiException(
            Reason.REVISION_MISMATCH,
            "expected_revision %d was not the revision of %s%s"
                .formatted(
                    request.expectedRevision(),
                    id,
                    record == null ? "" : ", which is now " + record.revision()));
      }
      case CANCELLED ->
          new ApiException(
              Reason.NOT_FOUND,
              "a release of %s has cancelled request_id %s"
                  .formatted(id, formatRequestId(request)));
      case EXPIRED ->
          new ApiException(
              Reason.OUTCOME_UNKNOWN,
              ("retry_age_ms %d exceeds the request history, so this attempt had no effect; read %s"
                      + " to learn whether an earlier one had")
                  .formatted(request.retryAgeMillis(), id));
      case REQUEST_MEMORY_FULL ->
          createOverloadError(
              "this token has used its share of the memory for %s; entries expire after 15 minutes"
                  .formatted(
                      request.cancelRequestId() == 0
                          ? "writes that have a request_id and no netquorum-fence"
                          : "releases with a cancel_request_id"));
      case RELEASE_UNCONFIRMED ->
          createOverloadError(
              id
                  + " may fit once a source switch has confirmed a release or preemption, or once"
                  + " each switch has connected after a restore or accept-disks");
      case APPLIED, CONFLICT, SUPERSEDED ->
          throw new IllegalArgumentException("outcome " + outcome + " is not a refusal");
    };
  }

  /** Returns the error for a retry of an applied write whose reservation no longer exists. */
  static ApiException createReleasedError(WriteRequest request) {
    return new ApiException(
        Reason.NOT_FOUND,
        "an earlier attempt with request_id %s took effect, and id \"%s\" has since been released"
            .formatted(formatRequestId(request), request.getCallerId()));
  }

  static ApiException createAmbiguousOutcomeError(WriteRequest request) {
    return new ApiException(
        Reason.OUTCOME_UNKNOWN,
        ("request_id %s matches a write that release 0.1.0 stored without its id, so this attempt"
                + " had no effect; read id \"%s\", and use a new request_id if the write still applies")
            .formatted(formatRequestId(request), request.getCallerId()));
  }

  static ApiException createInProgressError(WriteRequest request) {
    return new ApiException(
        Reason.OUTCOME_UNKNOWN,
        "another attempt with request_id %s is in progress; repeat the request"
            .formatted(formatRequestId(request)));
  }

  static ApiException createUnknownOutcomeError(WriteRequest request, ApiException cause) {
    return new ApiException(
        Reason.OUTCOME_UNKNOWN,
        "the write to id \"%s\" may have taken effect; repeat the request (%s)"
            .formatted(request.getCallerId(), cause.getMessage()));
  }

  /** {@code unreachableSwitch} is the index of an endpoint, or -1. */
  static ApiException createStaleViewError(
      WriteRequest request, Inventory inventory, int unreachableSwitch) {
    String links =
        unreachableSwitch < 0
            ? "links that are unreachable or whose state is older than 500 ms"
            : "links of the unreachable switch \"%s\""
                .formatted(inventory.getSwitch(unreachableSwitch).id());
    return new ApiException(
        Reason.STALE_VIEW, "a path for id \"" + request.getCallerId() + "\" would need " + links);
  }

  static ApiException createQueueFullError() {
    return createOverloadError("this client has too many writes waiting at this controller");
  }

  /** {@code resource} names what the write waited for. */
  static ApiException createShedError(String resource) {
    return createOverloadError("the write waited too long in the queue for " + resource);
  }

  static ApiException createBlockedError(String switchId) {
    return createOverloadError(
        "too many writes wait for switch \"%s\" to install their rules".formatted(switchId));
  }

  static ApiException createSearchTimeoutError() {
    return createOverloadError(
        "the path search ran for over " + WorkScheduler.MAX_DELAY_NANOS / 1_000_000 + " ms");
  }

  static ApiException createTimeoutError() {
    return new ApiException(
        Reason.OVERLOADED,
        "the write did not complete within " + Write.TIMEOUT_NANOS / 1_000_000 + " ms");
  }

  private static ApiException createOverloadError(String cause) {
    return new ApiException(Reason.OVERLOADED, cause + "; retry later");
  }

  private static ApiException createNestedPrefixError(
      String id, WriteRequest request, ReservationStateMachine state) {
    WriteRequest.Endpoints endpoints = Objects.requireNonNull(request.endpoints());
    Function<Demand, @Nullable String> findHolderId =
        demand ->
            demand.listDirections().stream()
                .map(state.getState()::findIdWithNestedPrefix)
                .filter(Objects::nonNull)
                .findFirst()
                .orElse(null);
    return new ApiException(
        Reason.MATCH_CONFLICT,
        ("the prefixes of %s overlap those of %s, and switch \"%s\"%s is not known to forward such matches"
                + " correctly (WRONG-55); it needs Open vSwitch 3.5, or supports_overlapping_prefixes in the inventory")
            .formatted(
                id,
                describeMatchHolder(request, state, findHolderId),
                endpoints.source(),
                endpoints.options().bidirectional()
                    ? " or \"" + endpoints.destination() + "\""
                    : ""));
  }

  private static String formatRequestId(WriteRequest request) {
    return Long.toUnsignedString(request.requestId());
  }

  private static String describeUnconfirmedEgress(
      String id, WriteRequest request, ReservationStateMachine state) {
    Demand demand = request.findDemand(state.getState());
    int link = demand == null ? -1 : RemovedLinkPorts.findUsedLink(state.getState(), demand);
    Inventory inventory = state.getInventory();
    return link < 0
        ? "%s is released, but may deliver to a port of %s until its other end has confirmed that, lost its links or been removed"
            .formatted(describeEgressHolder(request, state), id)
        : "port %s of switch \"%s\", an access port of %s, belongs to a removed link that carries paths until their sources have confirmed that they left it"
            .formatted(
                Integer.toUnsignedString(inventory.getSourcePort(link)),
                inventory.getSwitch(inventory.getSource(link)).id(),
                id);
  }

  private static String describeEgressHolder(WriteRequest request, ReservationStateMachine state) {
    return describeMatchHolder(
        request,
        state,
        demand -> {
          ReservationRecord holder = state.getState().findEgressConflict(demand);
          // The id of a released record no longer tells its tenant.
          return holder != null
                  && request.grant().includesTenant(holder.demand().options().tenant())
              ? holder.id()
              : null;
        });
  }

  /** The refusal may be that of an earlier attempt, so the holder may have been released since. */
  private static String describeMatchHolder(
      WriteRequest request,
      ReservationStateMachine state,
      Function<Demand, @Nullable String> findHolderId) {
    Demand demand = request.findDemand(state.getState());
    String holderId = demand == null ? null : findHolderId.apply(demand);
    return holderId == null
            || !request.grant().includesTenant(state.getState().getTenantOfId(holderId))
        ? "another reservation"
        : "reservation \"" + request.grant().localizeId(holderId) + "\"";
  }
}
