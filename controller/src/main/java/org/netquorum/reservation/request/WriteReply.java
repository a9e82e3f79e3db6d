package org.netquorum.reservation.request;

import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.netquorum.api.ApiException;
import org.netquorum.model.Demand;
import org.netquorum.model.ReservationRecord;
import org.netquorum.reservation.PathPlanner.Plan;
import org.netquorum.reservation.ReservationView;
import org.netquorum.reservation.state.ReservationStateMachine;
import org.netquorum.reservation.wire.Request;
import org.netquorum.runtime.PathStage;

/**
 * The reply to one write. It states only what the log holds, is sent once that is visible, and ends
 * the {@link WritePermit}. State thread only.
 */
final class WriteReply {
  /** Leaves time for a {@code COMMITTED} reply to become visible. */
  private static final long INSTALL_TIMEOUT_NANOS = Write.TIMEOUT_NANOS - 300_000_000L;

  private final WriteContext context;
  private final ReservationStateMachine state;
  private final WriteRequest request;
  private final WriteKeys keys;
  private final WritePermit permit;
  private final long arrivalNanos;
  private final long installDeadlineNanos;
  private final CompletableFuture<Optional<ReservationView>> future;

  private boolean isSent;

  WriteReply(
      WriteContext context,
      WriteRequest request,
      WriteKeys keys,
      WritePermit permit,
      long arrivalNanos,
      CompletableFuture<Optional<ReservationView>> future) {
    this.context = context;
    this.request = request;
    this.keys = keys;
    this.permit = permit;
    this.future = future;
    this.arrivalNanos = arrivalNanos;
    state = context.state();
    installDeadlineNanos = arrivalNanos + INSTALL_TIMEOUT_NANOS;
  }

  boolean isSent() {
    return isSent;
  }

  /** Also true if a wait for the write quorum has failed the call. */
  boolean isDone() {
    return future.isDone();
  }

  /**
   * Answers the applied write whose decision is being applied.
   *
   * @param demand that of a reserve
   * @param proposalNanos when the decided attempt started
   */
  void sendResult(@Nullable Demand demand, long proposalNanos) {
    long index = state.getLastIndex();
    // In a retry, the outcome is that of an earlier decision.
    long outcomeKey = keys.computeOutcomeKey(state.getState());
    long outcomeSequence = state.getOutcomeSequence(outcomeKey, keys.idKey());
    boolean isRelease = request.kind() == Request.Kind.RELEASE;
    ReservationRecord record =
        isRelease ? state.findReleasedRecord(outcomeSequence) : state.findRecord(request.id());
    boolean isReleased = record == null || record.createdRevision() > outcomeSequence;
    if (isRelease && record == null && state.mayHaveAbandonedRelease(outcomeSequence)) {
      sendView(ReservationView.createAbandonedRelease(request.id(), outcomeSequence), index);
    } else if (!state.hasOutcomeWithId(outcomeKey, keys.idKey())
        && (isReleased || !hasRequestedValues(record, demand))) {
      sendRefusal(index, WriteErrors.createAmbiguousOutcomeError(request));
    } else if (record == null || isReleased) {
      sendView(null, index);
    } else {
      logStages(record.slot(), proposalNanos);
      awaitInstallation(record, index);
    }
  }

  private void logStages(int slot, long proposalNanos) {
    if (PathStage.isSampled(slot) && request.waitsForInstall()) {
      long nowNanos = context.stateThread().getNanos();
      PathStage.RECEIVED.log(slot, nowNanos - arrivalNanos);
      PathStage.PROPOSED.log(slot, nowNanos - proposalNanos);
      future.thenRun(() -> PathStage.REPLIED.log(slot));
    }
  }

  /**
   * Answers the successful dry run whose decision is being applied.
   *
   * @param plan required unless the reservation exists
   */
  void sendPreview(Demand demand, @Nullable Plan plan) {
    ReservationRecord record = state.findRecord(request.id());
    ReservationView view =
        record == null
            ? ReservationView.createPreview(
                request.id(),
                demand.withTenant(state.getState().getTenantOfId(request.id())),
                request.bandwidthMbps(),
                Objects.requireNonNull(plan).candidates().getFirst(),
                state.getInventory())
            : new ReservationView(record, state.getInventory(), record.isConfirmed());
    sendView(view, state.getLastIndex());
  }

  /** Answers a retry whose earlier attempt took effect, and whose reservation has ended since. */
  void sendReleasedError() {
    sendRefusal(
        context.log().getAppliedIndex(),
        state.hasOutcomeWithId(keys.computeOutcomeKey(state.getState()), keys.idKey())
            ? WriteErrors.createReleasedError(request)
            : WriteErrors.createAmbiguousOutcomeError(request));
  }

  /** Sends the logged refusal {@code error} once log entry {@code index} is visible. */
  void sendRefusal(long index, ApiException error) {
    runWhenVisible(
        index,
        () -> {
          markSent();
          future.completeExceptionally(error);
        });
  }

  /** Fails the call instead if log entry {@code index} cannot become visible. */
  void runWhenVisible(long index, Runnable task) {
    context.log().runWhenVisibleInBothClasses(index, future, task);
  }

  /** Sends {@code error} at once, unless a reply has been sent. */
  void sendFailure(ApiException error) {
    if (!isSent) {
      isSent = true;
      permit.releaseLimit(/* isCompleted= */ false);
      future.completeExceptionally(error);
    }
  }

  private void awaitInstallation(ReservationRecord record, long index) {
    if (record.revision() == state.getLastSequence()) {
      permit.startInstallation(record);
      if (!request.waitsForInstall()) {
        // The switches' work is part of the write: otherwise their backlog would have no bound.
        context
            .installs()
            .awaitReply(
                record,
                /* waitsForInstall= */ true,
                index,
                installDeadlineNanos,
                (_, _) -> endInstallation());
      }
    } else if (!record.isConfirmed()) {
      permit.suspendSlot();
    }
    context
        .installs()
        .awaitReply(record, request.waitsForInstall(), index, installDeadlineNanos, this::sendView);
  }

  private boolean hasRequestedValues(@Nullable ReservationRecord record, @Nullable Demand demand) {
    return record != null
        && record.bandwidthMbps() == request.bandwidthMbps()
        && (request.endpoints() == null
            || (demand != null && record.demand().isEquivalent(demand)));
  }

  private void sendView(@Nullable ReservationView view, long index) {
    if (view == null && request.kind() != Request.Kind.RELEASE) {
      sendRefusal(index, WriteErrors.createReleasedError(request));
      return;
    }
    context
        .log()
        .runWhenVisible(
            index,
            future,
            () -> {
              markSent();
              future.complete(Optional.ofNullable(view));
            });
  }

  private void markSent() {
    isSent = true;
    if (!permit.awaitsInstallation() || request.waitsForInstall()) {
      endInstallation();
    }
  }

  private void endInstallation() {
    permit.endInstallation();
    if (isSent) {
      permit.releaseLimit(
          /* isCompleted= */ context.stateThread().getNanos() < installDeadlineNanos);
    }
  }
}
