package org.netquorum.server.api;

import io.grpc.Context;
import io.grpc.Contexts;
import io.grpc.ForwardingServerCall.SimpleForwardingServerCall;
import io.grpc.ForwardingServerCallListener;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.Status;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.netquorum.api.ApiException;
import org.netquorum.api.Reason;
import org.netquorum.runtime.WriteFence;
import org.netquorum.server.api.CallFences.Attempt;

/**
 * Runs the handler of one write with its fence, and again with each {@link FenceRenewal}. A renewed
 * fence is used only once a round trip to the caller, which starts after the fence is known, has
 * shown that it still waits. The absence of a cancellation shows nothing, since that can be
 * delayed.
 */
final class FencedCall<Q, R> extends SimpleForwardingServerCall<Q, R> {
  private final Context context = Context.current();
  private final Metadata headers;
  private final ServerCallHandler<Q, R> handler;
  private final Executor eventLoop;
  private final Attempt first;
  private final FenceRenewal renewal;
  private final Supplier<CompletableFuture<Boolean>> probeCaller;
  private Listener<Q> listener = new Listener<>() {};
  private @Nullable Q request;

  FencedCall(
      ServerCall<Q, R> call,
      Metadata headers,
      ServerCallHandler<Q, R> handler,
      Executor eventLoop,
      Attempt first,
      Supplier<CompletableFuture<Boolean>> probeCaller) {
    super(call);
    this.probeCaller = probeCaller;
    this.headers = headers;
    this.handler = handler;
    this.eventLoop = eventLoop;
    this.first = first;
    renewal = new FenceRenewal(first.source(), first.fence());
  }

  Listener<Q> startCall() {
    startHandler(first);
    return new ForwardingServerCallListener<>() {
      @Override
      protected Listener<Q> delegate() {
        return listener;
      }

      @Override
      public void onMessage(Q message) {
        request = message;
        super.onMessage(message);
      }
    };
  }

  @Override
  public void close(Status status, Metadata trailers) {
    if (status.isOk()
        || first.fence().isFromCaller()
        || ApiException.parseReason(trailers) != Reason.STALE_FENCE) {
      request = null; // This object is reachable until the client has read the reply.
      super.close(status, trailers);
    } else {
      eventLoop.execute(
          () -> repeatCall(new ApiException(Reason.OVERLOADED, status.getDescription())));
    }
  }

  private void startHandler(Attempt attempt) {
    listener =
        Contexts.interceptCall(
            context.withValue(CallFences.ATTEMPT, attempt), this, headers, handler);
  }

  private void repeatCall(ApiException refusal) {
    CompletableFuture<WriteFence> renewed = context.isCancelled() ? null : renewal.renewFence();
    if (renewed == null) {
      CallTracker.closeCall(this, refusal);
      return;
    }
    renewed
        .thenComposeAsync(_ -> probeCaller.get(), eventLoop)
        .thenAcceptAsync(
            isWaiting -> {
              if (!isWaiting || context.isCancelled()) {
                throw refusal;
              }
              startHandler(first.withFence(renewed.resultNow()));
              listener.onMessage(Objects.requireNonNull(request));
              listener.onHalfClose();
            },
            eventLoop)
        .whenComplete((_, failure) -> {
          if (failure != null) {
            CallTracker.closeCall(this, ApiException.fromThrowable(failure));
          }
        });
  }
}
