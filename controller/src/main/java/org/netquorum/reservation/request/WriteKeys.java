package org.netquorum.reservation.request;

import java.util.Objects;
import org.netquorum.model.Grant;
import org.netquorum.reservation.state.ReplicaState;
import org.netquorum.reservation.state.ReservationKeys;

/**
 * The hashes by which the request history identifies a write.
 *
 * @param tenant that of the caller's token, or the default one for a token of all tenants
 */
record WriteKeys(long historyKey, long idKey, String tenant) {
  static WriteKeys computeKeys(WriteRequest request) {
    return new WriteKeys(
        request.computeHistoryKey(),
        ReservationKeys.hashId(request.id()),
        Objects.requireNonNullElse(request.grant().tenant(), Grant.DEFAULT_TENANT));
  }

  /** Returns the key by which a decision names the request. */
  long getQualifiedKey() {
    return ReservationKeys.qualifyKey(historyKey, idKey);
  }

  /** Returns the key of the request's outcome in {@code state}. */
  long computeOutcomeKey(ReplicaState state) {
    return state.getTenants().scopeKey(tenant, historyKey);
  }
}
