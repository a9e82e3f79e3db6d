package org.netquorum.server.service;

import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.netquorum.api.LoadView;
import org.netquorum.api.Reason;
import org.netquorum.api.TopologyView;
import org.netquorum.api.ViewRequest;
import org.netquorum.api.ViewServiceGrpc;
import org.netquorum.client.NetquorumException;
import org.netquorum.view.LoadSnapshot;
import org.netquorum.view.NetworkView;
import org.netquorum.view.TopologySnapshot;

/** Serves topology and load. Replies are built, and their age is checked, off the switch thread. */
public final class ViewGrpcService extends ViewServiceGrpc.ViewServiceImplBase {
  private static final int MAX_WATCHES = 64;

  private final NetworkView view;
  private final BooleanSupplier caughtUp;
  private final Executor replyExecutor;
  private final Semaphore watchPermits = new Semaphore(MAX_WATCHES);

  /** {@code caughtUp} tells whether the inventory has caught up with the log since boot. */
  public ViewGrpcService(NetworkView view, BooleanSupplier caughtUp, Executor replyExecutor) {
    this.view = view;
    this.caughtUp = caughtUp;
    this.replyExecutor = replyExecutor;
  }

  @Override
  public void getTopology(ViewRequest request, StreamObserver<TopologyView> observer) {
    if (checkCaughtUp(observer)) {
      sendReply(view.readTopology(request), TopologySnapshot::buildReply, observer);
    }
  }

  @Override
  public void getLoad(ViewRequest request, StreamObserver<LoadView> observer) {
    if (checkCaughtUp(observer)) {
      sendReply(view.readLoad(request), LoadSnapshot::buildReply, observer);
    }
  }

  @Override
  public void watchTopology(ViewRequest request, StreamObserver<TopologyView> observer) {
    if (!checkCaughtUp(observer)) {
      return;
    }
    if (watchPermits.tryAcquire()) {
      new ViewWatch(
              view,
              request,
              (ServerCallStreamObserver<TopologyView>) observer,
              replyExecutor,
              watchPermits::release)
          .start();
    } else {
      Replies.sendError(
          observer,
          new NetquorumException(
              Reason.OVERLOADED, "this controller already serves " + MAX_WATCHES + " watches"));
    }
  }

  private boolean checkCaughtUp(StreamObserver<?> observer) {
    boolean ready = caughtUp.getAsBoolean();
    if (!ready) {
      Replies.sendError(
          observer,
          new NetquorumException(
              Reason.STALE_VIEW, "this controller has not caught up since it started"));
    }
    return ready;
  }

  private <S, R> void sendReply(
      CompletableFuture<S> snapshot, Function<S, R> builder, StreamObserver<R> observer) {
    Replies.reply(observer, () -> snapshot.thenApplyAsync(builder, replyExecutor));
  }
}
