package org.netquorum.client;

import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.Context;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.grpc.stub.ClientCalls;
import io.grpc.stub.StreamObserver;
import java.util.Iterator;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.netquorum.api.Reason;
import org.netquorum.api.TopologyView;
import org.netquorum.api.ViewRequest;
import org.netquorum.api.ViewServiceGrpc;

/**
 * A stream of changes that resumes on another controller after a failure. The consumer runs on the
 * watch's own thread and may block; the stream is flow-controlled.
 */
public final class Watch implements AutoCloseable {
  private static final long RECONNECT_DELAY_MILLIS = 200;

  /** Exceeds the period in which a controller with a quorum verifies its inventory. */
  private static final double MAX_INVENTORY_AGE_MILLIS = 5_000;

  /** A busy controller can delay the first message, so its timeout doubles up to this. */
  private static final long MAX_SILENCE_NANOS = 16 * RetryingCall.ATTEMPT_TIMEOUT_NANOS;

  private final RetryingCall.Settings settings;
  private final Context.CancellableContext context = Context.ROOT.withCancellation();
  private final CompletableFuture<@Nullable Void> termination = new CompletableFuture<>();

  private Watch(RetryingCall.Settings settings) {
    this.settings = settings;
  }

  /** Starts a watch; {@code resume} returns the request that continues after a message. */
  static <Q, R> Watch start(
      RetryingCall.Settings settings,
      MethodDescriptor<Q, R> method,
      Q request,
      BiFunction<Q, R, Q> resume,
      Consumer<R> consumer) {
    Watch watch = new Watch(settings);
    return watch.startThread(() ->
        watch.receiveMessages(
            method,
            request,
            resume,
            () -> {},
            message -> {
              consumer.accept(message);
              return true;
            },
            watch::readOnWatchThread));
  }

  /** Starts a topology watch, which keeps receiving while its consumer blocks. */
  static Watch startTopologyWatch(
      RetryingCall.Settings settings, ViewRequest scope, Consumer<TopologyView> consumer) {
    TopologyChangeBuffer buffer = new TopologyChangeBuffer(System::nanoTime);
    Watch receiver = new Watch(settings);
    receiver.startThread(() ->
        receiver.receiveMessages(
            ViewServiceGrpc.getWatchTopologyMethod(),
            scope,
            (request, view) ->
                view.getSessionToken().isEmpty()
                    ? request
                    : request.toBuilder().setSessionToken(view.getSessionToken()).build(),
            buffer::startStream,
            buffer::addMessage,
            Watch::readOnIoThread));
    receiver.termination.whenComplete((_, _) -> buffer.close());
    Watch watch = new Watch(settings);
    watch.context.addListener(_ -> receiver.close(), Runnable::run);
    watch.termination.whenComplete((_, _) -> receiver.close());
    return watch.startThread(() -> {
      for (TopologyView view = buffer.takeMessage();
          view != null && !watch.context.isCancelled();
          view = buffer.takeMessage()) {
        consumer.accept(view);
      }
      if (receiver.termination.isCompletedExceptionally()) {
        watch.termination.completeExceptionally(receiver.termination.exceptionNow());
      }
    });
  }

  private interface BlockingTask {
    void run() throws InterruptedException;
  }

  private interface StreamReader<Q, R> {
    /** Returns the failure that ended {@code call}, if any. Throws what {@code handler} throws. */
    @Nullable Throwable readStream(ClientCall<Q, R> call, Q request, Consumer<R> handler);
  }

  private <Q, R> @Nullable Throwable readOnWatchThread(
      ClientCall<Q, R> call, Q request, Consumer<R> handler) {
    Iterator<R> messages = ClientCalls.blockingServerStreamingCall(call, request);
    while (true) {
      try {
        if (!messages.hasNext() || context.isCancelled()) {
          return null;
        }
      } catch (StatusRuntimeException failure) {
        return failure;
      }
      handler.accept(messages.next());
    }
  }

  /** The application can keep a virtual thread from running, which would hide a message's age. */
  private static <Q, R> @Nullable Throwable readOnIoThread(
      ClientCall<Q, R> call, Q request, Consumer<R> handler) {
    CompletableFuture<@Nullable Throwable> end = new CompletableFuture<>();
    ClientCalls.asyncServerStreamingCall(
        call,
        request,
        new StreamObserver<>() {
          @Override
          public void onNext(R message) {
            handler.accept(message);
          }

          @Override
          public void onError(Throwable failure) {
            end.complete(failure);
          }

          @Override
          public void onCompleted() {
            end.complete(null);
          }
        });
    return end.join();
  }

  private Watch startThread(BlockingTask task) {
    Thread.startVirtualThread(() -> {
      try {
        task.run();
        termination.complete(null);
      } catch (InterruptedException | RuntimeException | Error failure) {
        termination.completeExceptionally(failure);
      }
    });
    return this;
  }

  /** Completes after {@link #close}, or with a permanent error or the consumer's exception. */
  public CompletableFuture<@Nullable Void> getTermination() {
    return termination;
  }

  @Override
  public void close() {
    context.cancel(null);
  }

  /** {@code consumer} returns false to have the stream replaced. */
  private <Q, R> void receiveMessages(
      MethodDescriptor<Q, R> method,
      Q firstRequest,
      BiFunction<Q, R, Q> resume,
      Runnable onStreamStart,
      Predicate<R> consumer,
      StreamReader<Q, R> reader)
      throws InterruptedException {
    AtomicReference<Q> request = new AtomicReference<>(firstRequest);
    Endpoint previous = null;
    long silenceTimeoutNanos = RetryingCall.ATTEMPT_TIMEOUT_NANOS;
    while (!context.isCancelled() && !settings.pool().isClosed()) {
      Endpoint endpoint;
      try {
        endpoint = settings.selector().selectEndpoint(previous);
      } catch (NetquorumException unresolvedHosts) {
        Thread.sleep(RECONNECT_DELAY_MILLIS);
        continue;
      }
      Context.CancellableContext attempt = context.withCancellation();
      AtomicBoolean hasOldInventory = new AtomicBoolean();
      Endpoint.ActiveCall activeCall = createActiveCall(endpoint, attempt, hasOldInventory);
      endpoint.addCall(activeCall);
      StreamMonitor monitor =
          new StreamMonitor(settings.pool(), endpoint, attempt, silenceTimeoutNanos, onStreamStart);
      monitor.checkProgress();
      Context outer = attempt.attach();
      try {
        Throwable failure =
            reader.readStream(
                endpoint
                    .getChannel()
                    .newCall(method, CallOptions.DEFAULT.withStreamTracerFactory(monitor)),
                Objects.requireNonNull(request.get()),
                message -> {
                  if (firstRequest instanceof ViewRequest scope && scope.getPartial()) {
                    // A controller without a quorum ends every other watch.
                    endpoint.requestProbe();
                    hasOldInventory.set(
                        ((TopologyView) message).getInventoryAgeMs() > MAX_INVENTORY_AGE_MILLIS);
                  }
                  monitor.runConsumer(() -> {
                    if (!consumer.test(message)) {
                      attempt.cancel(null);
                    }
                  });
                  request.updateAndGet(current -> resume.apply(current, message));
                });
        if (failure != null) {
          handleFailure(endpoint, failure);
        }
      } finally {
        attempt.detachAndCancel(outer, null);
        endpoint.removeCall(activeCall);
      }
      previous = endpoint;
      silenceTimeoutNanos =
          monitor.hasMissedFirstMessage()
              ? Math.min(2 * silenceTimeoutNanos, MAX_SILENCE_NANOS)
              : RetryingCall.ATTEMPT_TIMEOUT_NANOS;
      Thread.sleep(RECONNECT_DELAY_MILLIS);
    }
  }

  /** An unready controller still serves a partial watch, so it moves only to a ready connection. */
  private Endpoint.ActiveCall createActiveCall(
      Endpoint endpoint, Context.CancellableContext attempt, AtomicBoolean hasOldInventory) {
    int attemptConnectionNumber = endpoint.getConnectionNumber();
    return new Endpoint.ActiveCall() {
      @Override
      public void failOver() {
        if (settings.selector().hasAlternative(endpoint)) {
          attempt.cancel(null);
        }
      }

      @Override
      public void onConnectionReady(int connectionNumber) {
        // An HTTP/2 proxy can send the probe and the watch to different controllers.
        if (connectionNumber > attemptConnectionNumber || hasOldInventory.get()) {
          attempt.cancel(null);
        }
      }
    };
  }

  private static void handleFailure(Endpoint endpoint, Throwable failure) {
    NetquorumException converted = NetquorumException.fromThrowable(failure);
    if (!RetryingCall.isTransient(converted.getReason())) {
      throw converted;
    }
    if (Status.fromThrowable(failure).getCode() == Status.Code.UNAVAILABLE
        && converted.getReason() != Reason.STALE_VIEW) {
      // Only the probes of a suspended endpoint reset the backoff of its connection.
      endpoint.suspend();
    }
  }
}
