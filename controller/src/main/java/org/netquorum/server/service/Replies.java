package org.netquorum.server.service;

import io.grpc.stub.StreamObserver;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.netquorum.api.ApiException;
import org.netquorum.consensus.AdministrationException;

/** Connects a gRPC call to the work that a state thread does for it. */
final class Replies {
  private Replies() {}

  /**
   * Runs {@code handler}, which validates the request and starts the work, and sends its result or
   * error.
   */
  static <T> void reply(
      StreamObserver<T> observer, Supplier<CompletableFuture<? extends T>> handler) {
    CompletableFuture<? extends T> result;
    try {
      result = handler.get();
    } catch (ApiException error) {
      sendError(observer, error);
      return;
    }
    result.whenComplete((value, failure) -> {
      if (failure == null) {
        observer.onNext(value);
        observer.onCompleted();
      } else {
        sendError(observer, failure);
      }
    });
  }

  /** Sends the failure of a future. */
  static void sendError(StreamObserver<?> observer, Throwable failure) {
    Throwable cause = Objects.requireNonNullElse(failure.getCause(), failure);
    if (cause instanceof AdministrationException refusal) {
      cause = new ApiException(refusal.getReason(), String.valueOf(refusal.getMessage()));
    }
    observer.onError(cause instanceof ApiException error ? error.toStatusException() : cause);
  }

  /** Runs {@code work} on {@code thread}, and returns the future that it is to complete. */
  static <T> CompletableFuture<T> submit(Executor thread, Consumer<CompletableFuture<T>> work) {
    CompletableFuture<T> result = new CompletableFuture<>();
    thread.execute(() -> work.accept(result));
    return result;
  }
}
