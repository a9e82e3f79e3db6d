package org.netquorum.server.service;

import io.grpc.stub.ServerCallStreamObserver;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongSupplier;
import org.netquorum.api.ApiException;
import org.netquorum.api.TopologyView;
import org.netquorum.api.ViewRequest;
import org.netquorum.server.watch.StallTimeout;
import org.netquorum.view.NetworkView;
import org.netquorum.view.read.ViewReply;
import org.netquorum.view.topology.TopologyChange;
import org.netquorum.view.topology.TopologyDifference;
import org.netquorum.view.topology.TopologySnapshot;

/**
 * One topology watch: a loop that sends the difference between the newest snapshot and what the
 * client has. It takes no snapshot while the stream is not ready, so the controller queues nothing
 * for a slow client. The client's own buffers are invisible here, so each message has {@code
 * watch_elapsed_ms}. Each step schedules the next one, so steps never overlap.
 */
final class ViewWatch {
  private static final long MINIMUM_PERIOD_MILLIS = 10;

  /** Lengthens the period of wide scopes, which bounds their share of the switch thread. */
  private static final int LINKS_PER_PERIOD_MILLISECOND = 1000;

  /** A message with no links renews the age label this often. */
  static final long HEARTBEAT_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  private final NetworkView view;
  private final ServerCallStreamObserver<ViewReply> stream;
  private final Executor executor;
  private final LongSupplier clock;
  private final long startNanos;

  private final TopologyDifference difference = new TopologyDifference();
  private final AtomicBoolean closed = new AtomicBoolean();
  private ViewRequest request;
  private long periodMillis = MINIMUM_PERIOD_MILLIS;
  private long observedChangeCount = -1;
  private long sentNanos;
  private long readyNanos;

  /** If so, the removal of the scope is first sent as the removal of these links. */
  private boolean clientHasLinks;

  ViewWatch(
      NetworkView view,
      ViewRequest request,
      ServerCallStreamObserver<ViewReply> stream,
      Executor executor,
      LongSupplier clock) {
    this.view = view;
    this.request = request;
    this.stream = stream;
    this.executor = executor;
    this.clock = clock;

    startNanos = clock.getAsLong();
    readyNanos = startNanos;
    sentNanos = startNanos - HEARTBEAT_NANOS;
  }

  /** Returns the time between two snapshots of a scope with {@code linkCount} links. */
  static long computePeriodMillis(int linkCount) {
    return MINIMUM_PERIOD_MILLIS + linkCount / LINKS_PER_PERIOD_MILLISECOND;
  }

  void start() {
    stream.setOnCancelHandler(this::close);
    scheduleStep(0);
  }

  private void scheduleStep(long delayMillis) {
    CompletableFuture.delayedExecutor(delayMillis, TimeUnit.MILLISECONDS, executor)
        .execute(this::runStep);
  }

  private void runStep() {
    if (closed.get()) {
      return;
    }
    boolean ready = stream.isReady();
    if (ready) {
      readyNanos = clock.getAsLong();
    } else if (clock.getAsLong() - readyNanos > StallTimeout.NANOS) {
      fail(StallTimeout.createError());
      return;
    }
    long changeCount = view.getLinkStates().getChangeCount();
    if (!ready || (changeCount == observedChangeCount && !isHeartbeatDue())) {
      scheduleStep(periodMillis);
      return;
    }
    observedChangeCount = changeCount;
    view.readLocalTopology(request, clientHasLinks)
        .thenAcceptAsync(this::sendDifference, executor)
        .exceptionally(failure -> {
          fail(failure);
          return null;
        });
  }

  private void fail(Throwable failure) {
    if (close()) {
      Replies.sendError(stream, failure);
    }
  }

  private void sendDifference(TopologySnapshot snapshot) {
    periodMillis = computePeriodMillis(snapshot.getLinkCount());
    TopologyChange change;
    try {
      change = difference.buildMessage(snapshot);
    } catch (ApiException _) {
      // The snapshot aged past the bound while it waited; the next one names what is stale.
      observedChangeCount = -1;
      scheduleStep(periodMillis);
      return;
    }
    TopologyView message = change.buildOtherFields();
    clientHasLinks = snapshot.getLinkCount() > 0 || message.getIncomplete();
    request = request.toBuilder().setSessionToken(message.getSessionToken()).build();
    if (change.getLinkCount() > 0 || isHeartbeatDue()) {
      sentNanos = clock.getAsLong();
      stream.onNext(change.withWatchElapsedMillis((sentNanos - startNanos) / 1e6));
    }
    if (message.getIncomplete()) {
      observedChangeCount = -1;
    }
    scheduleStep(message.getIncomplete() ? 0 : periodMillis);
  }

  private boolean isHeartbeatDue() {
    return clock.getAsLong() - sentNanos >= HEARTBEAT_NANOS;
  }

  /** Returns false if the watch was closed before. */
  private boolean close() {
    return closed.compareAndSet(false, true);
  }
}
