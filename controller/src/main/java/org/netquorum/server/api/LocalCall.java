package org.netquorum.server.api;

import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.ServerCall;
import io.grpc.ServerMethodDefinition;
import io.grpc.Status;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.netquorum.api.ApiException;
import org.netquorum.api.FenceToken;

/** A unary gRPC call made within this process, for an HTTP request or a {@link CallStream}. */
final class LocalCall<Q, R> extends ServerCall<Q, R> {
  private final MethodDescriptor<Q, R> descriptor;
  private final Executor eventLoop;
  private final CompletableFuture<R> result = new CompletableFuture<>();
  private @Nullable R response;
  private Listener<Q> listener = new Listener<>() {};
  private volatile boolean cancelled;

  private LocalCall(MethodDescriptor<Q, R> descriptor, Executor eventLoop) {
    this.descriptor = descriptor;
    this.eventLoop = eventLoop;
  }

  /** Calls {@code method}, on {@code eventLoop}. */
  static <Q, R> LocalCall<Q, R> start(
      Executor eventLoop, ServerMethodDefinition<Q, R> method, Q request, @Nullable String fence) {
    Metadata headers = new Metadata();
    if (fence != null) {
      headers.put(FenceToken.HEADER, fence);
    }
    LocalCall<Q, R> call = new LocalCall<>(method.getMethodDescriptor(), eventLoop);
    call.listener = method.getServerCallHandler().startCall(call, headers);
    call.listener.onMessage(request);
    call.listener.onHalfClose();
    return call;
  }

  /** The future completes on the event loop, in a later task than {@link #start}. */
  CompletableFuture<R> getResult() {
    return result;
  }

  /** Tells the handler that the caller has gone, unless it has answered. */
  void cancel() {
    if (!result.isDone() && !cancelled) {
      cancelled = true;
      listener.onCancel();
    }
  }

  @Override
  public void request(int messageCount) {}

  @Override
  public void sendHeaders(Metadata headers) {}

  @Override
  public void sendMessage(R message) {
    response = message;
  }

  @Override
  public void close(Status status, Metadata trailers) {
    eventLoop.execute(() -> {
      if (status.isOk() && response != null) {
        result.complete(response);
      } else {
        result.completeExceptionally(
            ApiException.fromTrailers(
                trailers,
                Objects.requireNonNullElse(status.getDescription(), status.getCode().name())));
      }
    });
  }

  @Override
  public boolean isCancelled() {
    return cancelled;
  }

  @Override
  public MethodDescriptor<Q, R> getMethodDescriptor() {
    return descriptor;
  }
}
