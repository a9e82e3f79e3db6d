package org.netquorum.reservation.admission;

import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.netquorum.model.Demand;
import org.netquorum.reservation.state.Outcome;
import org.netquorum.reservation.state.ReplicaState;
import org.netquorum.reservation.state.ReservationKeys;
import org.netquorum.reservation.state.TenantIndex;
import org.netquorum.reservation.wire.Request;
import org.netquorum.reservation.wire.StoredTenant;

/**
 * Keeps each request within the ids, endpoints and quotas of its tenant (journal/tenants.md). The
 * state includes all earlier decisions, so quotas are exact.
 */
record TenantRules(ReplicaState state) {
  /** Returns the key of the final outcome of {@code request} in the request history. */
  long computeOutcomeKey(Request request) {
    return state.getTenants().scopeKey(request.getTenant(), request.getRequestId());
  }

  /** Returns the key of the cancellation that the release {@code request} stores. */
  long computeCancellationKey(Request request) {
    long key = ReservationKeys.hashCancellation(request.getId(), request.getCancelRequestId());
    return state.getTenants().scopeKey(request.getTenant(), key);
  }

  /** Returns whether the id belongs to another tenant than the caller's, in use or not. */
  boolean isForeignId(Request request, long idKey) {
    return request.hasTenant()
        && !request.getTenant().equals(state.getTenantOfId(request.getId()))
        && !isRetryOfAppliedRelease(request, idKey);
  }

  /** The release of a reservation that is older than the tenant of its prefix transfers its id. */
  private boolean isRetryOfAppliedRelease(Request request, long idKey) {
    return request.getKind() == Request.Kind.RELEASE
        && state.findOutcome(computeOutcomeKey(request), idKey) == Outcome.APPLIED;
  }

  /** Returns the refusal of a new reservation, or null. */
  @Nullable Outcome checkCreation(Request request, Demand demand) {
    String tenant = demand.options().tenant();
    StoredTenant limits = getLimits(tenant);
    if (hasDeniedEndpoint(request, demand)) {
      return Outcome.ENDPOINT_DENIED;
    }
    TenantIndex usage = state.getTenantIndex();
    return (limits.hasMaxReservations()
                && usage.getReservationCount(tenant) >= limits.getMaxReservations())
            || exceedsBandwidth(tenant, request.getBandwidthMbps())
        ? Outcome.QUOTA_EXCEEDED
        : null;
  }

  /** Returns the refusal of a resize, or null. Changed limits refuse only a higher bandwidth. */
  @Nullable Outcome checkResize(Request request, Demand demand, long addedMbps) {
    if (addedMbps <= 0) {
      return null;
    }
    if (hasDeniedEndpoint(request, demand)) {
      return Outcome.ENDPOINT_DENIED;
    }
    return exceedsBandwidth(demand.options().tenant(), addedMbps) ? Outcome.QUOTA_EXCEEDED : null;
  }

  private boolean hasDeniedEndpoint(Request request, Demand demand) {
    boolean isOperator = !request.hasTenant();
    return state.getTenants().findDeniedEndpoint(state.getInventory(), demand, isOperator) != null;
  }

  private boolean exceedsBandwidth(String tenant, long addedMbps) {
    StoredTenant limits = getLimits(tenant);
    return limits.hasMaxMbps()
        && state.getTenantIndex().getReservedMbps(tenant) + addedMbps > limits.getMaxMbps();
  }

  /** A tenant exists for as long as it has a reservation. */
  private StoredTenant getLimits(String tenant) {
    return Objects.requireNonNull(state.getTenants().findTenant(tenant), tenant);
  }
}
