package org.netquorum.reservation;

import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.netquorum.api.ApiException;
import org.netquorum.api.Reason;
import org.netquorum.reservation.manager.ReservationManager;
import org.netquorum.reservation.request.WriteRequest;
import org.netquorum.reservation.request.WriteStart;
import org.netquorum.reservation.state.ReservationKeys;
import org.netquorum.reservation.state.ReservationStateMachine;
import org.netquorum.runtime.ClientId;
import org.netquorum.runtime.Scheduler;
import org.netquorum.runtime.WriteFence;

/** Submits writes as the Java client does: with a fence that it renews until it is cancelled. */
final class FencedWriter {
  ClientId client = ClientId.LOCAL;

  private final ReservationManager manager;
  private final ReservationStateMachine state;
  private final Scheduler scheduler;
  private final TreeMap<Long, Long> sequencesByNanos = new TreeMap<>(Map.of(Long.MIN_VALUE, 0L));

  /** If set, the next write was sent with this fence, and its caller has gone. */
  WriteFence delayedFence;

  /** Whether the request ids stand for those that the server gives to calls without one. */
  boolean omitsRequestId;

  private long callCount;

  FencedWriter(ReservationManager manager, ReservationStateMachine state, Scheduler scheduler) {
    this.manager = manager;
    this.state = state;
    this.scheduler = scheduler;
    scheduler.repeat(
        250_000_000, () -> sequencesByNanos.put(scheduler.getNanos(), state.getLastSequence()));
  }

  WriteFence takeFence() {
    return new WriteFence(
        state.getLastIndex(), state.getLastSequence(), scheduler.getNanos(), true);
  }

  void submitWrite(WriteRequest request, CompletableFuture<Optional<ReservationView>> reply) {
    submitAttempt(
        request,
        ReservationKeys.hashValues(scheduler.getNanos(), state.getLastSequence(), ++callCount),
        reply);
  }

  private void submitAttempt(
      WriteRequest request, long callId, CompletableFuture<Optional<ReservationView>> reply) {
    boolean isDelayed = delayedFence != null;
    WriteFence fence = isDelayed ? delayedFence : takeFence();
    delayedFence = null;
    long firstSentNanos = fence.nanos() - request.retryAgeMillis() * 1_000_000;
    long sequenceBeforeRequest = sequencesByNanos.floorEntry(firstSentNanos).getValue();
    CompletableFuture<Optional<ReservationView>> attempt = new CompletableFuture<>();
    reply.whenComplete((_, _) -> attempt.cancel(false));
    attempt.whenComplete((view, failure) -> {
      if (reply.isDone()) {
        return;
      }
      if (failure == null) {
        reply.complete(view);
      } else if (isDelayed || ((ApiException) failure).getReason() != Reason.STALE_FENCE) {
        reply.completeExceptionally(failure);
      } else {
        submitAttempt(request, callId, reply);
      }
    });
    manager.submitWrite(
        client,
        request,
        new WriteStart(
            fence,
            sequenceBeforeRequest,
            firstSentNanos,
            scheduler.getNanos(),
            !omitsRequestId,
            callId),
        attempt);
  }
}
