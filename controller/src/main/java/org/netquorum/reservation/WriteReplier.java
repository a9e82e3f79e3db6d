package org.netquorum.reservation;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.netquorum.client.NetquorumException;
import org.netquorum.model.ReservationRecord;
import org.netquorum.reservation.installation.InstallTracker;
import org.netquorum.reservation.state.Outcome;
import org.netquorum.reservation.state.ReservationStateMachine;
import org.netquorum.reservation.wire.Request;

/** Turns the final outcome of a write into its reply, and holds that until it may be sent. */
final class WriteReplier {
  private static final long INSTALL_TIMEOUT_NANOS = 4_500_000_000L;

  private final ReservationLog log;
  private final ReservationStateMachine state;
  private final StateLimit stateLimit;
  private final InstallTracker installs;
  private final Consumer<PendingWrite> beforeReply;

  WriteReplier(
      ReservationLog log,
      ReservationStateMachine state,
      StateLimit stateLimit,
      InstallTracker installs,
      Consumer<PendingWrite> beforeReply) {
    this.log = log;
    this.state = state;
    this.stateLimit = stateLimit;
    this.installs = installs;
    this.beforeReply = beforeReply;
  }

  /** Call it while entry {@code index} is applied. */
  void sendReply(PendingWrite write, long index, Outcome outcome) {
    WriteRequest request = write.request;
    boolean isRelease = request.kind() == Request.Kind.RELEASE;
    // In a retry, the outcome is that of an earlier entry.
    long outcomeIndex = state.getOutcomeIndex(write.historyKey);
    ReservationRecord record =
        isRelease ? state.findReleasedRecord(outcomeIndex) : state.findRecord(request.id());
    if (outcome != Outcome.APPLIED) {
      NetquorumException refusal =
          outcome == Outcome.STATE_FULL
              ? stateLimit.createReserveRefusal()
              : write.createRefusal(outcome, state);
      log.runWhenVisible(index, () -> finishWrite(write).completeExceptionally(refusal));
    } else if (isRelease && record == null) {
      log.runWhenVisible(index, () -> finishWrite(write).complete(Optional.empty()));
    } else if (record == null || record.createdIndex() > outcomeIndex) {
      log.runWhenVisible(
          index, () -> finishWrite(write).completeExceptionally(write.createReleasedError()));
    } else {
      long deadlineNanos = write.arrivalNanos + INSTALL_TIMEOUT_NANOS;
      if (!request.waitsForInstall()) {
        // The switches' work is part of the write: otherwise their backlog would have no bound.
        AdmissionLimiter.Permit permit = write.transferPermit();
        installs.awaitInstall(
            record,
            index,
            deadlineNanos,
            (_, _) -> write.reply.whenComplete((_, _) -> permit.release()));
      }
      installs.awaitReply(
          record,
          /* createdRevision= */ record.revision() == state.getLastSequence(),
          request.waitsForInstall(),
          index,
          deadlineNanos,
          (view, dependencyIndex) ->
              log.runWhenVisible(dependencyIndex, () -> sendView(write, view)));
    }
  }

  private void sendView(PendingWrite write, @Nullable ReservationView view) {
    if (view == null && write.request.kind() != Request.Kind.RELEASE) {
      finishWrite(write).completeExceptionally(write.createReleasedError());
    } else {
      finishWrite(write).complete(Optional.ofNullable(view));
    }
  }

  private CompletableFuture<Optional<ReservationView>> finishWrite(PendingWrite write) {
    beforeReply.accept(write);
    return write.reply;
  }
}
