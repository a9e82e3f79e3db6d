package org.netquorum.reservation;

import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.netquorum.api.Reason;
import org.netquorum.client.NetquorumException;
import org.netquorum.model.Demand;
import org.netquorum.model.Inventory;
import org.netquorum.model.ReservationRecord;
import org.netquorum.reservation.state.Outcome;
import org.netquorum.reservation.state.ReservationStateMachine;
import org.netquorum.reservation.wire.Request;

/** The progress of one write at the controller that received it. */
final class PendingWrite {
  final WriteRequest request;
  final long historyKey;
  final CompletableFuture<Optional<ReservationView>> reply;
  final long arrivalNanos;
  long checkedIndex;

  /** For a retry: an index that precedes all attempts of the request, on any controller. */
  long indexBeforeRequest;

  /** See {@link PathPlanner.Plan}. */
  @Nullable String blockingSwitchId;

  @Nullable Demand demand;
  int attempt;

  /** The attempt that waits for the state machine, and when it was last sent. */
  @Nullable Request proposal;

  long proposalNanos;

  /**
   * The copies of the current attempt that the log accepted, or 0 once the state machine has
   * rejected one, since it then rejects all.
   */
  int unresolvedCount;

  /**
   * The index of the first attempt that the state machine rejected, or 0. After that attempt, the
   * local state is at least as new as the request.
   */
  long firstAttemptIndex;

  /** The request may be much older than {@code arrivalNanos}. */
  boolean mayBeDelayed;

  /** The write has waited once for a cancellation that a pause may have delayed. */
  boolean awaitedCancellation;

  /** The log has the final outcome of the request. */
  boolean decided;

  final AdmissionLimiter.Permit permit;
  private boolean permitTransferred;

  PendingWrite(
      WriteRequest request,
      CompletableFuture<Optional<ReservationView>> reply,
      AdmissionLimiter.Permit permit,
      long arrivalNanos,
      long checkedIndex) {
    this.request = request;
    historyKey = request.computeHistoryKey();
    this.reply = reply;
    this.arrivalNanos = arrivalNanos;
    this.checkedIndex = checkedIndex;
    this.permit = permit;
    reply.whenComplete((_, _) -> {
      if (!permitTransferred) {
        permit.release();
      }
    });
  }

  /** Makes the caller release the permit, instead of the reply, which must not be complete. */
  AdmissionLimiter.Permit transferPermit() {
    permitTransferred = true;
    return permit;
  }

  boolean isAwaited(int decidedAttempt, long checkedSequence) {
    return proposal != null
        && decidedAttempt == proposal.getAttempt()
        && checkedSequence == proposal.getCheckedIndex();
  }

  /**
   * Fails with {@code error} if the write certainly has no effect, otherwise with {@code
   * OUTCOME_UNKNOWN}.
   */
  void fail(NetquorumException error) {
    reply.completeExceptionally(
        unresolvedCount == 0 && !decided
            ? error
            : new NetquorumException(
                Reason.OUTCOME_UNKNOWN,
                "the write to id \""
                    + request.id()
                    + "\" may have taken effect; repeat the request ("
                    + error.getMessage()
                    + ")"));
  }

  /** Returns the error for {@code EXPIRED}, or for a final outcome other than {@code APPLIED}. */
  NetquorumException createRefusal(Outcome outcome, ReservationStateMachine state) {
    String id = "id \"" + request.id() + "\"";
    return switch (outcome) {
      case NOT_FOUND -> new NetquorumException(Reason.NOT_FOUND, "no reservation has " + id);
      case ID_IN_USE ->
          new NetquorumException(
              Reason.ALREADY_EXISTS, "a reservation with " + id + " and a different body exists");
      case MATCH_IN_USE ->
          new NetquorumException(
              Reason.ALREADY_EXISTS,
              "the match of "
                  + id
                  + " equals that of "
                  + describeMatchHolder(state)
                  + " on the same source");
      case NO_PATH ->
          new NetquorumException(
              Reason.NO_PATH, "there is no path " + describeDemand(state.getInventory()));
      case NO_CAPACITY ->
          new NetquorumException(
              Reason.NO_CAPACITY,
              "bandwidth_mbps "
                  + request.bandwidthMbps()
                  + " fits on no path "
                  + describeDemand(state.getInventory())
                  + (blockingSwitchId == null
                      ? ""
                      : ", except through switch \""
                          + blockingSwitchId
                          + "\", which cannot install rules; see \"netquorum status\""));
      case LABELS_EXHAUSTED ->
          new NetquorumException(
              Reason.NO_CAPACITY, "a link or switch has no free MPLS label for " + id);
      case REVISION_MISMATCH -> {
        ReservationRecord record = state.findRecord(request.id());
        yield new NetquorumException(
            Reason.REVISION_MISMATCH,
            "expected_revision %d was not the revision of %s%s"
                .formatted(
                    request.expectedRevision(),
                    id,
                    record == null ? "" : ", which is now " + record.revision()));
      }
      case CANCELLED ->
          new NetquorumException(
              Reason.NOT_FOUND,
              "a release of %s has cancelled request_id %s"
                  .formatted(id, Long.toUnsignedString(request.requestId())));
      case EXPIRED ->
          new NetquorumException(
              Reason.OUTCOME_UNKNOWN,
              "retry_age_ms "
                  + request.retryAgeMillis()
                  + " exceeds the request history, so this attempt had no effect; read "
                  + id
                  + " to learn whether an earlier one had");
      case APPLIED, CONFLICT, RELEASE_UNCONFIRMED, SUPERSEDED, STATE_FULL ->
          throw new IllegalArgumentException("outcome " + outcome + " is not a refusal");
    };
  }

  /** Returns the error for a retry of an applied write whose reservation no longer exists. */
  NetquorumException createReleasedError() {
    return new NetquorumException(
        Reason.NOT_FOUND,
        "an earlier attempt with request_id %s took effect, and id \"%s\" has since been released"
            .formatted(Long.toUnsignedString(request.requestId()), request.id()));
  }

  /** The refusal may be that of an earlier attempt, so the holder may have been released since. */
  private String describeMatchHolder(ReservationStateMachine state) {
    WriteRequest.Endpoints endpoints = Objects.requireNonNull(request.endpoints());
    Inventory inventory = state.getInventory();
    String holderId =
        endpoints.isKnown(inventory)
            ? state.findIdWithSameMatch(endpoints.resolve(inventory))
            : null;
    return holderId == null ? "another reservation" : "reservation \"" + holderId + "\"";
  }

  private String describeDemand(Inventory inventory) {
    return demand == null
        ? "of id \"" + request.id() + "\""
        : "from \""
            + inventory.getSwitch(demand.source()).id()
            + "\" to \""
            + inventory.getSwitch(demand.destination()).id()
            + "\" within max_delay_us "
            + demand.maxDelayMicros();
  }
}
