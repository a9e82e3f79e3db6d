package org.netquorum.reservation.request;

import java.util.Objects;
import org.netquorum.api.ApiException;
import org.netquorum.api.ErrorDetails;
import org.netquorum.api.Reason;
import org.netquorum.model.Demand;
import org.netquorum.model.Grant;
import org.netquorum.reservation.state.ReplicaState;
import org.netquorum.reservation.wire.StoredTenant;

/**
 * The errors of writes that leave the limits of their tenant. None reveals another tenant's data.
 */
final class TenantErrors {
  private TenantErrors() {}

  static ApiException createForeignIdError(WriteRequest request, ReplicaState state) {
    String tenant = Objects.requireNonNull(request.grant().tenant());
    String cause;
    if (request.grant().canReadNetwork()) {
      cause = "ids that start with \"%s:\" belong to that tenant, and this token does not";
    } else if (state.getTenants().findTenant(tenant) == null) {
      cause = "the tenant \"%s\" of this token does not exist; an operator must create it";
    } else {
      cause = "this id is in use by a reservation that is older than tenant \"%s\"";
    }
    return new ApiException(
        Reason.PERMISSION_DENIED, cause.formatted(Grant.getIdPrefix(request.id())));
  }

  static ApiException createEndpointError(WriteRequest request, ReplicaState state) {
    Demand demand = request.findDemand(state);
    // The refusal may be that of an earlier attempt.
    String endpoint =
        demand == null
            ? null
            : state
                .getTenants()
                .findDeniedEndpoint(
                    state.getInventory(),
                    demand,
                    /* isOperator= */ request.grant().tenant() == null);
    return new ApiException(
        Reason.PERMISSION_DENIED,
        "%s is not an endpoint of tenant \"%s\""
            .formatted(
                endpoint == null ? "the source or the destination" : endpoint,
                Grant.formatTenant(state.getTenantOfId(request.id()))));
  }

  static ApiException createQuotaError(WriteRequest request, ReplicaState state) {
    String tenant =
        Objects.requireNonNullElse(request.grant().tenant(), state.getTenantOfId(request.id()));
    StoredTenant limits =
        Objects.requireNonNullElse(
            state.getTenants().findTenant(tenant), StoredTenant.getDefaultInstance());
    return new ApiException(
        Reason.QUOTA_EXCEEDED,
        "id \"%s\" with bandwidth_mbps %d exceeds a quota of tenant \"%s\", which has reserved_mbps %d%s and reservation_count %d%s"
            .formatted(
                request.getCallerId(),
                request.bandwidthMbps(),
                Grant.formatTenant(tenant),
                state.getTenantIndex().getReservedMbps(tenant),
                limits.hasMaxMbps() ? " of max_mbps " + limits.getMaxMbps() : "",
                state.getTenantIndex().getReservationCount(tenant),
                limits.hasMaxReservations()
                    ? " of max_reservations " + limits.getMaxReservations()
                    : ""));
  }

  /** Returns the refusal of a search with what the caller could ask for, but without its causes. */
  static ApiException hideNetwork(ApiException error, WriteRequest request, boolean needsStandby) {
    String paths = needsStandby ? "pair of disjoint paths" : "path";
    ErrorDetails details = error.getDetails().toBuilder().clearBlockingLinks().build();
    String id = "id \"" + request.getCallerId() + "\"";
    String message =
        switch (error.getReason()) {
          case NO_PATH ->
              "no working %s for %s meets max_delay_us%s"
                  .formatted(
                      paths,
                      id,
                      details.hasMinDelayUs()
                          ? "; the shortest has delay_us " + details.getMinDelayUs()
                          : "");
          case NO_CAPACITY ->
              "no %s for %s within max_delay_us has the capacity%s"
                  .formatted(
                      paths,
                      id,
                      details.hasMaxBandwidthMbps()
                          ? "; at most " + details.getMaxBandwidthMbps() + " Mbit/s fit"
                          : "");
          default -> error.getMessage();
        };
    return new ApiException(error.getReason(), message).withDetails(details);
  }
}
