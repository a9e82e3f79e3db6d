package org.netquorum.server.api;

import com.linecorp.armeria.server.ServiceRequestContext;
import io.grpc.Status;
import io.grpc.health.v1.HealthCheckRequest;
import io.grpc.health.v1.HealthCheckResponse;
import io.grpc.health.v1.HealthCheckResponse.ServingStatus;
import io.grpc.health.v1.HealthGrpc;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import java.util.Set;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;

/** The standard gRPC health service. Like {@code /readyz}, it needs no token. */
final class HealthService extends HealthGrpc.HealthImplBase {
  private static final long POLL_PERIOD_MILLIS = 250;

  private final Set<String> serviceNames;
  private final BooleanSupplier isReady;

  HealthService(Set<String> serviceNames, BooleanSupplier isReady) {
    this.serviceNames = serviceNames;
    this.isReady = isReady;
  }

  @Override
  public void check(HealthCheckRequest request, StreamObserver<HealthCheckResponse> observer) {
    HealthCheckResponse response = createResponse(request);
    if (response.getStatus() == ServingStatus.SERVICE_UNKNOWN) {
      observer.onError(Status.NOT_FOUND.withDescription("unknown service").asRuntimeException());
    } else {
      observer.onNext(response);
      observer.onCompleted();
    }
  }

  @Override
  public void watch(HealthCheckRequest request, StreamObserver<HealthCheckResponse> observer) {
    var stream = (ServerCallStreamObserver<HealthCheckResponse>) observer;
    // Without a handler, sending to a cancelled stream throws.
    stream.setOnCancelHandler(() -> {});
    var lastSent = new AtomicReference<>(HealthCheckResponse.getDefaultInstance());
    Runnable sendChange =
        () -> {
          HealthCheckResponse response = createResponse(request);
          if (stream.isReady() && !response.equals(lastSent.getAndSet(response))) {
            stream.onNext(response);
          }
        };
    ServiceRequestContext context = ServiceRequestContext.current();
    Future<?> timer =
        context
            .eventLoop()
            .scheduleWithFixedDelay(sendChange, 0, POLL_PERIOD_MILLIS, TimeUnit.MILLISECONDS);
    context.log().whenComplete().thenRun(() -> timer.cancel(false));
  }

  private HealthCheckResponse createResponse(HealthCheckRequest request) {
    ServingStatus status = ServingStatus.SERVICE_UNKNOWN;
    if (request.getService().isEmpty() || serviceNames.contains(request.getService())) {
      status = isReady.getAsBoolean() ? ServingStatus.SERVING : ServingStatus.NOT_SERVING;
    }
    return HealthCheckResponse.newBuilder().setStatus(status).build();
  }
}
