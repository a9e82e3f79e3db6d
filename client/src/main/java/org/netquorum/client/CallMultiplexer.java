package org.netquorum.client;

import com.google.protobuf.Message;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.Metadata;
import io.grpc.Status;
import io.grpc.stub.StreamObserver;
import io.netty.channel.EventLoop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.netquorum.api.ApiException;
import org.netquorum.api.Call;
import org.netquorum.api.CallBatch;
import org.netquorum.api.CallHeartbeats;
import org.netquorum.api.CallResult;
import org.netquorum.api.CallServiceGrpc;
import org.netquorum.api.FenceToken;
import org.netquorum.api.GetFenceRequest;
import org.netquorum.api.GetFenceResponse;
import org.netquorum.api.GetReservationRequest;
import org.netquorum.api.ReleaseRequest;
import org.netquorum.api.ReserveRequest;
import org.netquorum.api.ResizeRequest;
import org.netquorum.api.ResultBatch;

/**
 * Sends the reservation calls for one controller in batches on one stream. Its state is confined to
 * an event loop. A call is transmitted only while the stream is connected and writable, so one that
 * ends before that has no effect.
 *
 * <p>The controller reads the stream in order, so its answer to a call or to an empty batch
 * acknowledges all earlier calls.
 */
final class CallMultiplexer {
  /** A larger request is left to a unary call, where its size cannot fail other calls. */
  private static final int MAX_REQUEST_BYTES = 2048;

  private static final int MAX_BATCH_SIZE = 256;

  /** This many unacknowledged calls are followed by an empty batch. */
  private static final int ACKNOWLEDGEMENT_CALL_COUNT = CallQueue.BASE_WINDOW_SIZE / 4;

  /**
   * Counts of {@link #checkProgress} without a message: before an empty batch, and for its answer.
   */
  private static final int PING_CHECK_COUNT = 3;

  private static final int UNRESPONSIVE_CHECK_COUNT = 7;

  private static final int UNKNOWN_API_VERSION = -1;

  private final Channel channel;
  private final EventLoop eventLoop;

  private final LatestFence latestFence;
  private final Runnable requestProbe;
  private final WritePacer pacer = new WritePacer(System.nanoTime());

  private final Map<Long, PendingCall<?>> transmittedCalls = new HashMap<>();
  private final Set<PendingCall<?>> queuedCalls = new LinkedHashSet<>();
  private final ArrayDeque<Long> cancelledIds = new ArrayDeque<>();

  /** For each awaited message without results, the last call id that it acknowledges. */
  private final ArrayDeque<Long> awaitedAcknowledgements = new ArrayDeque<>();

  private @Nullable ClientCall<CallBatch, ResultBatch> stream;
  private boolean hasCurrentFence;
  private boolean issuesFences;
  private long lastCallId;
  private long acknowledgedCallId;
  private boolean flushScheduled;
  private boolean isFlushTimerPending;
  private boolean isRetired;
  private int silentCheckCount;
  private volatile boolean isUnready;

  /** That of the stream's controller. It is read once a queued call needs it. */
  private int apiVersion = UNKNOWN_API_VERSION;

  private boolean needsApiVersion;
  private boolean isReadingApiVersion;

  CallMultiplexer(
      Channel channel, EventLoop eventLoop, LatestFence latestFence, Runnable requestProbe) {
    this.requestProbe = requestProbe;
    this.latestFence = latestFence;
    this.channel = channel;
    this.eventLoop = eventLoop;
  }

  /** Returns false if {@code request} needs a unary call. */
  static boolean canCarry(Object request) {
    return createCall(request).getActionCase() != Call.ActionCase.ACTION_NOT_SET
        && ((Message) request).getSerializedSize() <= MAX_REQUEST_BYTES;
  }

  private static Call.Builder createCall(Object request) {
    return switch (request) {
      case ReserveRequest reserve -> Call.newBuilder().setReserve(reserve);
      case ResizeRequest resize -> Call.newBuilder().setResize(resize);
      case ReleaseRequest release -> Call.newBuilder().setRelease(release);
      case GetReservationRequest get -> Call.newBuilder().setGetReservation(get);
      default -> Call.newBuilder();
    };
  }

  /** Starts a call whose response has the type {@code R}; {@code request} runs when it is sent. */
  <R> Transmission startCall(
      Supplier<?> request,
      Transmission.@Nullable FenceEncoder fences,
      long timeoutNanos,
      Transmission.Listener<R> listener) {
    PendingCall<R> pending = new PendingCall<>(request, fences, listener);
    eventLoop.execute(() -> {
      pending.timer =
          eventLoop.schedule(
              () -> abandonCall(pending, Status.DEADLINE_EXCEEDED),
              timeoutNanos,
              TimeUnit.NANOSECONDS);
      queuedCalls.add(pending);
      needsApiVersion |=
          apiVersion == UNKNOWN_API_VERSION && FencedTransmission.needsVersionCheck(request.get());
      // Another call in flight shows that the caller does not await each reply.
      boolean isPaced = fences != null && !transmittedCalls.isEmpty();
      scheduleFlushAfter(isPaced ? pacer.computeDelayNanos(System.nanoTime()) : 0);
    });
    return pending;
  }

  /** Closes the stream whenever it has no calls, so that its connection can end. */
  void retire() {
    eventLoop.execute(() -> {
      isRetired = true;
      scheduleFlush();
    });
  }

  /** Returns whether the last results came from a controller that is not ready. */
  boolean isUnready() {
    return isUnready;
  }

  /**
   * Tests a silent stream with an empty batch, which a controller answers at once. Called
   * periodically.
   */
  void checkProgress() {
    eventLoop.execute(() -> {
      boolean isAwaitingReply =
          acknowledgedCallId < lastCallId
              || !awaitedAcknowledgements.isEmpty()
              || !transmittedCalls.isEmpty();
      if (stream == null || !isAwaitingReply || ++silentCheckCount < PING_CHECK_COUNT) {
        return;
      }
      if (awaitedAcknowledgements.isEmpty()) {
        sendBatch(stream, CallBatch.getDefaultInstance());
      } else {
        requestProbe.run();
      }
    });
  }

  /** Ends a stream that leaves an empty batch unanswered. Call it when a probe was answered. */
  void cancelUnresponsiveStream() {
    eventLoop.execute(() -> {
      if (stream != null && silentCheckCount >= UNRESPONSIVE_CHECK_COUNT) {
        stream.cancel("the controller is unresponsive", null);
      }
    });
  }

  private void abandonCall(PendingCall<?> pending, Status status) {
    if (queuedCalls.remove(pending)) {
      scheduleFlush();
      pending.fail(status, new Metadata());
    } else if (transmittedCalls.remove(pending.callId, pending)) {
      cancelledIds.add(pending.callId);
      scheduleFlush();
      pending.fail(status, new Metadata());
    }
  }

  private void scheduleFlushAfter(long delayNanos) {
    if (delayNanos == 0) {
      scheduleFlush();
    } else if (!isFlushTimerPending) {
      isFlushTimerPending = true;
      eventLoop.schedule(
          () -> {
            isFlushTimerPending = false;
            scheduleFlush();
          },
          delayNanos,
          TimeUnit.NANOSECONDS);
    }
  }

  private void scheduleFlush() {
    if (!flushScheduled) {
      flushScheduled = true;
      eventLoop.execute(this::flush);
    }
  }

  private void flush() {
    flushScheduled = false;
    if (isRetired && stream != null && queuedCalls.isEmpty() && transmittedCalls.isEmpty()) {
      stream.cancel("the connection was replaced", null);
      return;
    }
    if (stream == null && !queuedCalls.isEmpty()) {
      stream =
          channel.newCall(
              CallServiceGrpc.getMultiplexCallsMethod(),
              CallOptions.DEFAULT.withExecutor(eventLoop));
      awaitedAcknowledgements.add(lastCallId); // The first message has only a fence.
      Metadata headers = new Metadata();
      headers.put(CallHeartbeats.HEADER, "true");
      stream.start(new StreamListener(), headers);
      stream.request(Integer.MAX_VALUE);
    }
    if (stream != null && hasCurrentFence && issuesFences && needsApiVersion) {
      readApiVersion(stream);
      return;
    }
    if (stream != null
        && hasCurrentFence
        && issuesFences
        && latestFence.isOld()
        && queuedCalls.stream().anyMatch(pending -> pending.fences != null)) {
      hasCurrentFence = false;
      sendBatch(stream, CallBatch.getDefaultInstance());
    }
    while (stream != null
        && hasCurrentFence
        && stream.isReady()
        && queuedCalls.size() + cancelledIds.size() > 0) {
      long nowNanos = System.nanoTime();
      pacer.recordBatch(nowNanos);
      CallBatch.Builder batch = CallBatch.newBuilder();
      while (batch.getCallsCount() < MAX_BATCH_SIZE && !cancelledIds.isEmpty()) {
        batch.addCalls(Call.newBuilder().setCallId(cancelledIds.remove()).setCancel(true));
      }
      for (Iterator<PendingCall<?>> calls = queuedCalls.iterator();
          batch.getCallsCount() < MAX_BATCH_SIZE && calls.hasNext(); ) {
        PendingCall<?> pending = calls.next();
        calls.remove();
        Object request = pending.request.get();
        NetquorumException versionError = FencedTransmission.findVersionError(apiVersion, request);
        if (versionError != null) {
          pending.refuse(versionError);
          continue;
        }
        String fence = pending.fences == null ? "" : encodeFence(pending, pending.fences);
        if (fence == null) {
          continue;
        }
        transmittedCalls.put(++lastCallId, pending);
        pending.callId = lastCallId;
        pending.sentNanos = nowNanos;
        batch.addCalls(createCall(request).setCallId(lastCallId).setFence(fence));
      }
      sendBatch(stream, batch.build());
    }
    if (stream != null && needsAcknowledgement()) {
      sendBatch(stream, CallBatch.getDefaultInstance());
    }
  }

  /** Release 0.4.0 states its version only in the reply to GetFence. */
  private void readApiVersion(ClientCall<CallBatch, ResultBatch> openStream) {
    if (isReadingApiVersion) {
      return;
    }
    isReadingApiVersion = true;
    CallServiceGrpc.newStub(channel)
        .withExecutor(eventLoop)
        .withDeadlineAfter(RetryingCall.ATTEMPT_TIMEOUT_NANOS, TimeUnit.NANOSECONDS)
        .getFence(
            GetFenceRequest.newBuilder().setLocal(true).build(),
            new StreamObserver<>() {
              @Override
              public void onNext(GetFenceResponse response) {
                if (openStream.equals(stream)) {
                  apiVersion = response.getApiVersion();
                  needsApiVersion = false;
                  scheduleFlush();
                }
              }

              @Override
              public void onError(Throwable failure) {
                openStream.cancel("the API version is unknown", failure);
              }

              @Override
              public void onCompleted() {}
            });
  }

  private void sendBatch(ClientCall<CallBatch, ResultBatch> openStream, CallBatch batch) {
    if (batch.getCallsCount() == 0) {
      awaitedAcknowledgements.add(lastCallId);
    }
    openStream.sendMessage(batch);
  }

  private boolean needsAcknowledgement() {
    return awaitedAcknowledgements.isEmpty()
        && lastCallId - acknowledgedCallId >= ACKNOWLEDGEMENT_CALL_COUNT;
  }

  private void acknowledgeCalls(long throughCallId) {
    while (acknowledgedCallId < Math.min(throughCallId, lastCallId)) {
      PendingCall<?> pending = transmittedCalls.get(++acknowledgedCallId);
      if (pending != null) {
        pending.listener.onAcknowledged();
      }
    }
  }

  /** Returns the fence of a write, or ends the write and returns null. */
  private @Nullable String encodeFence(PendingCall<?> pending, Transmission.FenceEncoder fences) {
    if (!issuesFences) {
      pending.refuse(FencedTransmission.createOldReleaseError());
      return null;
    }
    String fence = fences.encodeFence(latestFence.getFence());
    if (fence == null) {
      pending.fail(Status.CANCELLED, new Metadata());
    }
    return fence;
  }

  private final class StreamListener extends ClientCall.Listener<ResultBatch> {
    private boolean accepted;

    @Override
    public void onHeaders(Metadata headers) {
      accepted = true;
    }

    @Override
    public void onReady() {
      scheduleFlush();
    }

    @Override
    public void onMessage(ResultBatch batch) {
      silentCheckCount = 0;
      if (batch.getHeartbeat()) {
        return;
      }
      if (batch.getResultsCount() > 0) {
        isUnready = batch.getUnready();
      }
      if (batch.getUnready()) {
        requestProbe.run();
      }
      issuesFences = !batch.getFence().isEmpty();
      if (issuesFences) {
        latestFence.recordFence(
            FenceToken.parseText(batch.getFence()), /* replaces= */ !hasCurrentFence);
      }
      if (!hasCurrentFence) {
        hasCurrentFence = true;
        scheduleFlush();
      }
      long nowNanos = System.nanoTime();
      for (CallResult result : batch.getResultsList()) {
        PendingCall<?> pending = transmittedCalls.remove(result.getCallId());
        if (pending != null) {
          if (pending.fences != null) {
            pacer.recordLatency(nowNanos - pending.sentNanos);
          }
          pending.complete(result);
        }
        acknowledgeCalls(result.getCallId());
      }
      if (batch.getResultsCount() == 0 && !awaitedAcknowledgements.isEmpty()) {
        acknowledgeCalls(awaitedAcknowledgements.remove());
      }
      if (isRetired || needsAcknowledgement()) {
        scheduleFlush();
      }
    }

    @Override
    public void onClose(Status status, Metadata trailers) {
      stream = null;
      silentCheckCount = 0;
      isUnready = false;
      apiVersion = UNKNOWN_API_VERSION;
      needsApiVersion = false;
      isReadingApiVersion = false;
      hasCurrentFence = false;
      List<PendingCall<?>> calls = new ArrayList<>(transmittedCalls.values());
      calls.addAll(queuedCalls);
      transmittedCalls.clear();
      queuedCalls.clear();
      cancelledIds.clear();
      awaitedAcknowledgements.clear();
      // Once the stream has run calls, the reason for its end says nothing about their outcomes.
      calls.forEach(pending -> pending.fail(status, accepted ? new Metadata() : trailers));
    }
  }

  private final class PendingCall<R> implements Transmission {
    final Supplier<?> request;
    final @Nullable FenceEncoder fences;
    final Transmission.Listener<R> listener;
    @Nullable Future<?> timer;
    long sentNanos;

    /** 0 until the call is transmitted. */
    volatile long callId;

    PendingCall(
        Supplier<?> request, @Nullable FenceEncoder fences, Transmission.Listener<R> listener) {
      this.fences = fences;
      this.request = request;
      this.listener = listener;
    }

    @Override
    public boolean isTransmitted() {
      return callId != 0;
    }

    @Override
    public void cancel(String description) {
      eventLoop.execute(() -> abandonCall(this, Status.CANCELLED.withDescription(description)));
    }

    @SuppressWarnings("unchecked") // The controller answers with the response type of the request.
    void complete(CallResult result) {
      Objects.requireNonNull(timer).cancel(false);
      if (result.hasFailure()) {
        CallResult.Failure failure = result.getFailure();
        listener.onRefusal(
            NetquorumException.fromThrowable(
                new ApiException(failure.getReason(), failure.getMessage())
                    .withDetails(failure.getDetails())));
      } else {
        listener.onResponse(
            (R) (result.hasReleased() ? result.getReleased() : result.getReservation()));
      }
    }

    void refuse(NetquorumException refusal) {
      Objects.requireNonNull(timer).cancel(false);
      listener.onRefusal(refusal);
    }

    void fail(Status status, Metadata trailers) {
      Objects.requireNonNull(timer).cancel(false);
      listener.onClose(status, trailers, isTransmitted());
    }
  }
}
