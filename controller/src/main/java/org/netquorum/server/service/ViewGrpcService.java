package org.netquorum.server.service;

import io.grpc.BindableService;
import io.grpc.MethodDescriptor;
import io.grpc.ServerServiceDefinition;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.ServerCalls;
import io.grpc.stub.ServerCalls.ServerStreamingMethod;
import io.grpc.stub.ServerCalls.UnaryMethod;
import io.grpc.stub.StreamObserver;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.netquorum.api.ApiException;
import org.netquorum.api.Reason;
import org.netquorum.api.ViewRequest;
import org.netquorum.api.ViewServiceGrpc;
import org.netquorum.reservation.Arguments;
import org.netquorum.server.api.ApiCall;
import org.netquorum.view.NetworkView;
import org.netquorum.view.load.LoadReader;
import org.netquorum.view.read.RenewableReply;
import org.netquorum.view.read.ViewReply;

/** Serves topology and load. The transport encodes each reply, off the switch thread. */
public final class ViewGrpcService implements BindableService {

  private final NetworkView view;
  private final BooleanSupplier caughtUp;
  private final Executor watchExecutor;
  private final LongSupplier clock;

  /** A client subtracts the elapsed time of its watch, which must therefore be a lower bound. */
  private final LongSupplier monotonicClock;

  private final WideViewReads wideReads;
  private final TopologyLongPolls longPolls;

  /** {@code caughtUp} tells whether the inventory has caught up with the log since boot. */
  public ViewGrpcService(
      NetworkView view,
      BooleanSupplier caughtUp,
      Executor watchExecutor,
      LongSupplier clock,
      LongSupplier monotonicClock) {
    this.view = view;
    this.caughtUp = caughtUp;
    this.watchExecutor = watchExecutor;
    this.clock = clock;
    this.monotonicClock = monotonicClock;
    wideReads = new WideViewReads(view::getInventory);
    longPolls = new TopologyLongPolls(view, watchExecutor, clock);
  }

  @Override
  public ServerServiceDefinition bindService() {
    return bindMethods(this::getTopology, this::getLoad, this::watchTopology);
  }

  /** Binds the schema's methods to handlers whose replies are not yet encoded. */
  public static ServerServiceDefinition bindMethods(
      UnaryMethod<ViewRequest, ViewReply> getTopology,
      UnaryMethod<ViewRequest, ViewReply> getLoad,
      ServerStreamingMethod<ViewRequest, ViewReply> watchTopology) {
    return ServerServiceDefinition.builder(ViewServiceGrpc.SERVICE_NAME)
        .addMethod(
            adaptMethod(ViewServiceGrpc.getGetTopologyMethod()),
            ServerCalls.asyncUnaryCall(getTopology))
        .addMethod(
            adaptMethod(ViewServiceGrpc.getGetLoadMethod()), ServerCalls.asyncUnaryCall(getLoad))
        .addMethod(
            adaptMethod(ViewServiceGrpc.getWatchTopologyMethod()),
            ServerCalls.asyncServerStreamingCall(watchTopology))
        .build();
  }

  private static MethodDescriptor<ViewRequest, ViewReply> adaptMethod(
      MethodDescriptor<ViewRequest, ?> method) {
    return method.toBuilder(method.getRequestMarshaller(), new ViewReplyMarshaller()).build();
  }

  private void getTopology(ViewRequest request, StreamObserver<ViewReply> observer) {
    requireNoPage(request);
    Runnable read = () -> serveRead(request, observer, () -> view.readTopology(request));
    if (request.getWaitForChangeMs() == 0 || !caughtUp.getAsBoolean()) {
      read.run();
      return;
    }
    // The reply is read after the wait, so it is as fresh as any other and holds no memory before.
    ApiCall call = ApiCall.getCurrent();
    CompletableFuture<Void> change = longPolls.waitForChange(request, call.getClient());
    ((ServerCallStreamObserver<ViewReply>) observer).setOnCancelHandler(() -> change.cancel(false));
    change.thenRunAsync(read, call::runInContext);
  }

  private void getLoad(ViewRequest request, StreamObserver<ViewReply> observer) {
    requireNoWait(request);
    Arguments.checkRange(
        "page_size",
        Integer.toUnsignedLong(request.getPageSize()),
        request.getPageToken().isEmpty() ? 0 : 1,
        LoadReader.MAX_SWITCH_COUNT);
    serveRead(request, observer, () -> view.readLoad(request));
  }

  /** gRPC encodes the reply in the task of the event loop that passes it to {@code observer}. */
  private void serveRead(
      ViewRequest request,
      StreamObserver<ViewReply> observer,
      Supplier<CompletableFuture<? extends ViewReply>> reader) {
    if (checkCaughtUp(observer)) {
      Executor eventLoop = ApiCall.getCurrent().getEventLoop();
      Replies.reply(
          observer,
          () ->
              wideReads.startRead(
                  request,
                  () ->
                      RenewableReply.readReply(reader, clock)
                          .thenCompose(
                              reply -> reply.encodeAsync(Function.identity(), eventLoop))));
    }
  }

  public void watchTopology(ViewRequest request, StreamObserver<ViewReply> observer) {
    requireNoWait(request);
    requireNoPage(request);
    if (!checkCaughtUp(observer)) {
      return;
    }
    new ViewWatch(
            view,
            request,
            (ServerCallStreamObserver<ViewReply>) observer,
            watchExecutor,
            monotonicClock)
        .start();
  }

  private static void requireNoWait(ViewRequest request) {
    if (request.getWaitForChangeMs() != 0) {
      throw new ApiException(
          Reason.INVALID_ARGUMENT, "wait_for_change_ms applies only to topology reads");
    }
  }

  private static void requireNoPage(ViewRequest request) {
    if (request.getPageSize() != 0 || !request.getPageToken().isEmpty()) {
      throw new ApiException(
          Reason.INVALID_ARGUMENT, "page_size and page_token apply only to load reads");
    }
  }

  private boolean checkCaughtUp(StreamObserver<?> observer) {
    boolean ready = caughtUp.getAsBoolean();
    if (!ready) {
      Replies.sendError(
          observer,
          new ApiException(
              Reason.STALE_VIEW, "this controller has not caught up since it started"));
    }
    return ready;
  }
}
