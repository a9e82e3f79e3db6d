package org.netquorum.client;

import io.grpc.Metadata;
import io.grpc.Status;

/** One attempt of a call on its way to a controller. Callable from any thread. */
interface Transmission {
  /** Returns whether the request was given to a connection; otherwise no controller has seen it. */
  boolean isTransmitted();

  void cancel(String description);

  /** Gets exactly one call. */
  interface Listener<R> {
    void onResponse(R response);

    /** The controller answered with a reason. */
    void onRefusal(NetquorumException refusal);

    /** The attempt ended without an answer. */
    void onFailure(Status status, boolean transmitted);

    /** Reports a gRPC call that ended without a response. */
    default void onClose(Status status, Metadata trailers, boolean transmitted) {
      if (NetquorumException.hasReason(trailers)) {
        onRefusal(NetquorumException.fromThrowable(status.asRuntimeException(trailers)));
      } else {
        onFailure(status, transmitted);
      }
    }
  }
}
