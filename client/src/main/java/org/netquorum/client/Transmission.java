package org.netquorum.client;

import io.grpc.Metadata;
import io.grpc.Status;
import org.jspecify.annotations.Nullable;
import org.netquorum.api.FenceToken;

/** One attempt of a call on its way to a controller. Callable from any thread. */
interface Transmission {
  /** Returns whether the request was given to a connection; otherwise no controller has seen it. */
  boolean isTransmitted();

  void cancel(String description);

  /** Turns a fence that the client has received into that of an attempt. */
  interface FenceEncoder {
    /** Returns null if the caller no longer waits, in which case the attempt must not be sent. */
    @Nullable String encodeFence(FenceToken received);
  }

  /** Gets exactly one call, apart from {@link #onAcknowledged} and {@link #onProgress}. */
  interface Listener<R> {
    void onResponse(R response);

    /** The controller has read the request, and has not answered it yet. */
    default void onAcknowledged() {}

    /** A part of the response has arrived. */
    default void onProgress() {}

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
