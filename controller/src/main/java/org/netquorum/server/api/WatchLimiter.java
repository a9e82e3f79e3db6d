package org.netquorum.server.api;

import io.grpc.ForwardingServerCall.SimpleForwardingServerCall;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerMethodDefinition;
import io.grpc.Status;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import org.netquorum.api.ApiException;
import org.netquorum.api.OwnershipServiceGrpc;
import org.netquorum.api.Reason;
import org.netquorum.api.ReservationServiceGrpc;
import org.netquorum.api.ViewServiceGrpc;
import org.netquorum.runtime.ClientQuota;

/** Divides the slots of one watch method among clients. One connection gets at most half. */
final class WatchLimiter<Q, R> implements ServerCallHandler<Q, R> {
  private static final Map<String, Integer> SLOT_COUNTS_BY_METHOD =
      Map.of(
          ReservationServiceGrpc.getWatchReservationsMethod().getFullMethodName(), 1024,
          OwnershipServiceGrpc.getWatchOwnersMethod().getFullMethodName(), 128,
          ViewServiceGrpc.getWatchTopologyMethod().getFullMethodName(), 128);

  private final int slotCount;
  private final ServerCallHandler<Q, R> handler;
  private final ClientQuota slots = new ClientQuota(1);

  private WatchLimiter(ServerCallHandler<Q, R> handler, int slotCount) {
    this.handler = handler;
    this.slotCount = slotCount;
  }

  /** Returns {@code method} unchanged unless it is a watch. */
  static <Q, R> ServerMethodDefinition<Q, R> limitMethod(ServerMethodDefinition<Q, R> method) {
    Integer slotCount = SLOT_COUNTS_BY_METHOD.get(method.getMethodDescriptor().getFullMethodName());
    return slotCount != null
        ? method.withServerCallHandler(new WatchLimiter<>(method.getServerCallHandler(), slotCount))
        : method;
  }

  @Override
  public ServerCall.Listener<Q> startCall(ServerCall<Q, R> stream, Metadata headers) {
    ApiCall call = ApiCall.getCurrent();
    if (!slots.tryAcquire(call.getClient(), 1, slotCount)) {
      CallTracker.closeCall(
          stream,
          new ApiException(
              Reason.OVERLOADED,
              "this client's share of the controller's "
                  + slotCount
                  + " watches of the class is in use; close one, or use another controller"));
      return new ServerCall.Listener<>() {};
    }
    call.connection.watchCount.incrementAndGet();
    AtomicBoolean released = new AtomicBoolean();
    Runnable releaseSlot =
        () -> {
          if (!released.getAndSet(true)) {
            call.connection.watchCount.decrementAndGet();
            slots.addAmount(call.getClient(), -1);
          }
        };
    call.context.log().whenComplete().thenRun(releaseSlot);
    return handler.startCall(
        new SimpleForwardingServerCall<>(stream) {

          @Override
          public void close(Status status, Metadata trailers) {
            // A stalled watcher may never read the end of its stream.
            releaseSlot.run();
            super.close(status, trailers);
          }
        },
        headers);
  }
}
