package org.netquorum.reservation.request;

import org.netquorum.reservation.state.ReservationKeys;

/** The hashes by which the request history identifies a write. */
record WriteKeys(long historyKey, long idKey) {
  static WriteKeys computeKeys(WriteRequest request) {
    return new WriteKeys(request.computeHistoryKey(), ReservationKeys.hashId(request.id()));
  }

  /** Returns the key by which a decision names the request. */
  long getQualifiedKey() {
    return ReservationKeys.qualifyKey(historyKey, idKey);
  }
}
