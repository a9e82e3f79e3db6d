package org.netquorum.client;

import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.ConnectivityState;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.grpc.stub.ClientCalls;
import io.grpc.stub.StreamObserver;
import io.netty.channel.EventLoop;
import java.net.URI;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.netquorum.api.ClusterServiceGrpc;
import org.netquorum.api.ClusterStatus;
import org.netquorum.api.GetStatusRequest;
import org.netquorum.api.Reason;

/**
 * The connection to one controller, and its health.
 *
 * <p>A paused or partitioned controller closes no connection, so a controller that has calls in
 * flight and sends nothing is probed with a status request. It is suspended from a failure until a
 * probe finds it ready. A connection that leaves a probe unanswered, or whose controller stays
 * unready, gets no further calls, since a proxy may connect the next one to another controller. An
 * HTTP/2 proxy may do so with each stream, so a probe never vouches for the multiplexed one.
 */
final class Endpoint {
  private static final long RESPONSE_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(750);
  private static final long PROBE_TIMEOUT_MILLIS = 1_000;

  /** Longer than an election, after which a new connection would only add to the load. */
  private static final int UNREADY_PROBES_PER_CONNECTION = 8;

  /** A program that makes fewer calls than this does not repay the set-up of a stream. */
  private static final int UNARY_CALL_COUNT = 16;

  /** A call in flight. */
  interface ActiveCall {
    /** Cancels this call if another controller can take it over. */
    void failOver();

    /** Reports that a probe on the connection with {@code connectionNumber} found it ready. */
    default void onConnectionReady(int connectionNumber) {}

    /** Reports that only the connection with {@code readyConnectionNumber} answers. */
    default void leaveConnectionsBefore(int readyConnectionNumber) {}
  }

  private final URI url;
  private final ManagedChannel channel;
  private final Channel authenticatedChannel;
  private final Set<ActiveCall> activeCalls = ConcurrentHashMap.newKeySet();
  private final Supplier<CallMultiplexer> multiplexerFactory;
  private final CallQueue callQueue;
  private final Runnable onUnresponsive;
  private final AtomicLong callCount = new AtomicLong();
  private final AtomicInteger connectionNumber = new AtomicInteger();
  private volatile long lastActivityNanos = System.nanoTime();
  private volatile long busySinceNanos = lastActivityNanos;
  private volatile long lastProbeNanos = lastActivityNanos;
  private volatile CallMultiplexer multiplexer;
  private int unreadyProbeCount;

  /** The probes that have timed out on the current connection. */
  private int probeTimeoutCount;

  /** The connections that were replaced for timeouts since the last answered probe. */
  private int replacementCount;

  private long replacedNanos;
  private volatile boolean isProbeRequested;
  private volatile boolean suspended;
  private volatile boolean isDegraded;
  private volatile boolean probing;

  Endpoint(
      URI url,
      ManagedChannel channel,
      Channel authenticatedChannel,
      EventLoop eventLoop,
      LatestFence latestFence,
      CallQueue callQueue,
      Runnable onUnresponsive) {
    this.callQueue = callQueue;
    multiplexerFactory =
        () -> new CallMultiplexer(authenticatedChannel, eventLoop, latestFence, this::requestProbe);
    multiplexer = multiplexerFactory.get();
    this.onUnresponsive = onUnresponsive;
    this.url = url;
    this.channel = channel;
    this.authenticatedChannel = authenticatedChannel;
  }

  URI getUrl() {
    return url;
  }

  CallQueue getCallQueue() {
    return callQueue;
  }

  Channel getChannel() {
    return authenticatedChannel;
  }

  /**
   * {@code request} is evaluated again when a queued call is sent, so that its age includes the
   * wait. {@code fences} is null for a read.
   */
  <Q, R> Transmission startCall(
      MethodDescriptor<Q, R> method,
      Supplier<Q> request,
      Transmission.@Nullable FenceEncoder fences,
      long timeoutNanos,
      Transmission.Listener<R> listener) {
    boolean isMultiplexed =
        callCount.incrementAndGet() > UNARY_CALL_COUNT
            && !channel.isShutdown()
            && CallMultiplexer.canCarry(request.get());
    if (isMultiplexed) {
      return multiplexer.startCall(request, fences, timeoutNanos, listener);
    }
    return fences == null && !FencedTransmission.needsVersionCheck(request.get())
        ? new UnaryTransmission<>(authenticatedChannel, method, timeoutNanos, listener)
            .start(request.get(), new Metadata())
        : new FencedTransmission<>(
                authenticatedChannel, method, request, fences, timeoutNanos, listener)
            .start();
  }

  /** Returns the number of the connection that new calls use. Each replacement increments it. */
  int getConnectionNumber() {
    return connectionNumber.get();
  }

  boolean isSuspended() {
    return suspended;
  }

  /** Returns whether the controller is degraded, so that it answers more slowly than others. */
  boolean isDegraded() {
    return isDegraded;
  }

  boolean isSilent() {
    long nowNanos = System.nanoTime();
    return !activeCalls.isEmpty()
        && Math.min(nowNanos - lastActivityNanos, nowNanos - busySinceNanos)
            > RESPONSE_TIMEOUT_NANOS;
  }

  void suspend() {
    suspended = true;
  }

  void addCall(ActiveCall call) {
    if (activeCalls.isEmpty()) {
      busySinceNanos = System.nanoTime();
    }
    activeCalls.add(call);
  }

  void removeCall(ActiveCall call) {
    activeCalls.remove(call);
  }

  void recordActivity() {
    lastActivityNanos = System.nanoTime();
  }

  /** Causes a probe even if the controller answers calls, but not more often than silence would. */
  void requestProbe() {
    isProbeRequested = true;
  }

  /**
   * Starts a probe on request, or if the controller is suspended or silent. Called periodically.
   */
  void checkHealth() {
    callQueue.runEntries();
    multiplexer.checkProgress();
    long startNanos = System.nanoTime();
    boolean isProbeDue =
        (isProbeRequested || isDegraded) && startNanos - lastProbeNanos > RESPONSE_TIMEOUT_NANOS;
    if (probing || !(suspended || isSilent() || isProbeDue)) {
      return;
    }
    probing = true;
    isProbeRequested = false;
    lastProbeNanos = startNanos;
    channel.resetConnectBackoff();
    ClientCall<GetStatusRequest, ClusterStatus> probe =
        authenticatedChannel.newCall(
            ClusterServiceGrpc.getGetStatusMethod(),
            CallOptions.DEFAULT.withDeadlineAfter(PROBE_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS));
    ClientCalls.asyncUnaryCall(
        probe,
        GetStatusRequest.newBuilder().setReadinessOnly(true).build(),
        new StreamObserver<>() {
          @Override
          public void onNext(ClusterStatus status) {
            isDegraded =
                status.getControllersList().stream()
                    .anyMatch(member ->
                        member.getId().equals(status.getController())
                            && !member.getDegradedReason().isEmpty());
            if (status.getReady() && multiplexer.isUnready()) {
              replaceMultiplexer();
            }
            // Releases before 0.3.0 report only ready.
            handleProbeResponse(status.getReady() || status.getServing());
          }

          @Override
          public void onError(Throwable failure) {
            if (NetquorumException.fromThrowable(failure).getReason() == Reason.NO_QUORUM) {
              // A controller that has not verified its tokens refuses even a status request.
              handleProbeResponse(/* isServing= */ false);
            } else if (lastActivityNanos - startNanos <= 0) {
              // A response to another call during the probe would show a slow, live controller.
              if (Status.fromThrowable(failure).getCode() == Status.Code.DEADLINE_EXCEEDED) {
                handleProbeTimeout();
              }
              setSuspended(true);
            }
            probing = false;
          }

          @Override
          public void onCompleted() {
            probing = false;
          }
        });
  }

  private void handleProbeResponse(boolean isServing) {
    // A slow controller would have answered other calls since the replacement.
    boolean areOldConnectionsSilent =
        replacementCount > 0 && lastActivityNanos - replacedNanos <= 0;
    recordActivity();
    probeTimeoutCount = 0;
    replacementCount = 0;
    unreadyProbeCount = isServing ? 0 : unreadyProbeCount + 1;
    if (unreadyProbeCount == UNREADY_PROBES_PER_CONNECTION) {
      unreadyProbeCount = 0;
      replaceConnection();
    }
    setSuspended(!isServing);
    if (isServing) {
      multiplexer.cancelUnresponsiveStream();
      activeCalls.forEach(call -> call.onConnectionReady(getConnectionNumber()));
      if (areOldConnectionsSilent) {
        activeCalls.forEach(call -> call.leaveConnectionsBefore(getConnectionNumber()));
      }
    }
  }

  /**
   * The kernel of a paused controller accepts the next connection too, whose handshake then never
   * ends. Each further handshake gets one more probe, so that a slow one can complete.
   */
  private void handleProbeTimeout() {
    probeTimeoutCount++;
    if (replacementCount == 0) {
      onUnresponsive.run();
      replaceConnection();
    } else if (probeTimeoutCount > replacementCount && hasState(ConnectivityState.CONNECTING)) {
      startNextConnection();
    } else {
      return;
    }
    probeTimeoutCount = 0;
    replacementCount++;
    replacedNanos = System.nanoTime();
  }

  private boolean hasState(ConnectivityState state) {
    return channel.getState(/* requestConnection= */ false) == state;
  }

  private void replaceConnection() {
    if (hasState(ConnectivityState.READY)) {
      startNextConnection();
    }
  }

  /** Calls in flight continue on the old connection. */
  private void startNextConnection() {
    channel.enterIdle();
    connectionNumber.incrementAndGet();
    replaceMultiplexer();
  }

  private void replaceMultiplexer() {
    CallMultiplexer retired = multiplexer;
    multiplexer = multiplexerFactory.get();
    retired.retire();
  }

  private void setSuspended(boolean value) {
    suspended = value;
    if (value) {
      activeCalls.forEach(ActiveCall::failOver);
    }
  }

  void close() {
    channel.shutdownNow();
  }
}
