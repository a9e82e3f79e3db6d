package org.netquorum.server.api;

import io.grpc.Context;
import io.grpc.Contexts;
import io.grpc.ForwardingServerCall.SimpleForwardingServerCall;
import io.grpc.ForwardingServerCallListener.SimpleForwardingServerCallListener;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerMethodDefinition;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.netquorum.api.ApiException;
import org.netquorum.api.Reason;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Wraps the handler of one method: it records the outcome and duration of each call, and runs the
 * call in a {@link Context} that is cancelled when the caller has gone.
 */
final class CallTracker<Q, R> implements ServerCallHandler<Q, R> {
  private static final Logger LOG = LoggerFactory.getLogger(CallTracker.class);
  private static final Duration[] BUCKETS =
      IntStream.of(1, 2, 5, 10, 25, 50, 75, 100, 250, 500, 1_000, 5_000)
          .mapToObj(Duration::ofMillis)
          .toArray(Duration[]::new);

  private final ServerCallHandler<Q, R> handler;
  private final MeterRegistry registry;
  private final String methodName;
  private final Timer durations;
  private final Map<String, Counter> outcomeCounters = new ConcurrentHashMap<>();

  private CallTracker(ServerMethodDefinition<Q, R> method, MeterRegistry registry) {
    this.handler = method.getServerCallHandler();
    this.registry = registry;
    methodName = Objects.requireNonNull(method.getMethodDescriptor().getBareMethodName());
    durations =
        Timer.builder("netquorum.api.duration")
            .description("The latency of the calls that reach a service")
            .tag("method", methodName)
            .serviceLevelObjectives(BUCKETS)
            .register(registry);
  }

  static <Q, R> ServerMethodDefinition<Q, R> trackMethod(
      ServerMethodDefinition<Q, R> method, MeterRegistry registry) {
    return method.withServerCallHandler(new CallTracker<>(method, registry));
  }

  static void closeCall(ServerCall<?, ?> call, ApiException error) {
    StatusRuntimeException failure = error.toStatusException();
    call.close(failure.getStatus(), Objects.requireNonNull(failure.getTrailers()));
  }

  @Override
  public ServerCall.Listener<Q> startCall(ServerCall<Q, R> call, Metadata headers) {
    long startNanos = System.nanoTime();
    ServerCall<Q, R> measuredCall =
        new SimpleForwardingServerCall<>(call) {
          @Override
          public void close(Status status, Metadata trailers) {
            recordCall(status, trailers, System.nanoTime() - startNanos);
            super.close(status, trailers);
          }
        };
    Context.CancellableContext context = Context.ROOT.withCancellation();
    return new SimpleForwardingServerCallListener<>(
        Contexts.interceptCall(context, measuredCall, headers, handler)) {
      @Override
      public void onHalfClose() {
        try {
          super.onHalfClose();
        } catch (ApiException refusal) {
          closeCall(measuredCall, refusal);
        } catch (RuntimeException defect) {
          LOG.error("{} failed", methodName, defect);
          closeCall(
              measuredCall,
              new ApiException(Reason.OUTCOME_UNKNOWN, "internal error; see the controller's log"));
        }
      }

      @Override
      public void onCancel() {
        context.cancel(null);
        super.onCancel();
      }
    };
  }

  private void recordCall(Status status, Metadata trailers, long durationNanos) {
    String outcome = status.isOk() ? "OK" : ApiException.parseReason(trailers).name();
    outcomeCounters
        .computeIfAbsent(
            outcome,
            key ->
                Counter.builder("netquorum.api.requests")
                    .description("Calls that reached a service, by their outcome: OK or the reason")
                    .tags("method", methodName, "outcome", key)
                    .register(registry))
        .increment();
    durations.record(durationNanos, TimeUnit.NANOSECONDS);
  }
}
