package org.netquorum.consensus;

import java.util.Comparator;
import java.util.Optional;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import org.netquorum.api.Reason;
import org.netquorum.consensus.wire.AdminRequest;
import org.netquorum.consensus.wire.Signal;
import org.netquorum.model.Member;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Hands leadership to a follower once it holds the whole log. Proposals wait meanwhile. */
final class LeadershipTransfer {
  private static final Logger LOGGER = LoggerFactory.getLogger(LeadershipTransfer.class);
  private static final long TIMEOUT_NANOS = 1000 * Timing.MILLISECOND;

  private final Replica replica;
  private final AckTable acks;
  private @Nullable AdminCall call;
  private long deadlineNanos;
  private boolean signalled;

  LeadershipTransfer(Replica replica, AckTable acks) {
    this.replica = replica;
    this.acks = acks;
  }

  boolean isActive() {
    return call != null;
  }

  /** Only a failure is answered; the requester sees success as a change of leader. */
  void start(AdminCall newCall, IntPredicate readyReplica) {
    int targetId = newCall.request().getTransferTargetId();
    if (targetId == replica.getLocalId()) {
      newCall.complete(0);
    } else if (!replica.configurations().getNewest().voters().contains(targetId)) {
      newCall.fail(Reason.INVALID_ARGUMENT, "controller id " + targetId + " is not a member");
    } else if (!readyReplica.test(targetId)) {
      newCall.fail(
          Reason.INVALID_ARGUMENT,
          Member.formatId(targetId) + " is stalled, unreachable or unconfirmed");
    } else if (isActive()) {
      newCall.fail(Reason.OVERLOADED, "another leadership transfer is in progress");
    } else {
      call = newCall;
      signalled = false;
      deadlineNanos = replica.getNanos() + TIMEOUT_NANOS;
    }
  }

  /** Starts a transfer to the ready voter with the longest durable log, if there is one. */
  void replaceStalledLeader(IntPredicate readyReplica) {
    findSuccessor(readyReplica)
        .ifPresent(targetId -> {
          LOGGER.warn(
              "Transferring leadership to {}: the local disk has not stored the log beyond index {}",
              Member.formatId(targetId),
              replica.log().getDurableIndex());
          AdminRequest request = AdminRequest.newBuilder().setTransferTargetId(targetId).build();
          start(new AdminCall(request, _ -> {}), readyReplica);
        });
  }

  void advance() {
    if (call == null) {
      return;
    }
    int targetId = call.request().getTransferTargetId();
    if (replica.getNanos() >= deadlineNanos) {
      call.fail(Reason.OUTCOME_UNKNOWN, Member.formatId(targetId) + " did not take over in time");
      call = null;
    } else if (!signalled
        && acks.getAck(targetId).getMatchIndex() == replica.log().getLastIndex()) {
      signalled = true;
      sendTimeoutNow(targetId);
    }
  }

  /** Asks the voter with the longest log to start an election at once. */
  void appointSuccessor() {
    findSuccessor(_ -> true).ifPresent(this::sendTimeoutNow);
  }

  private Optional<Integer> findSuccessor(IntPredicate eligibleVoter) {
    return replica.configurations().getNewest().voterIds().stream()
        .filter(eligibleVoter::test)
        .max(Comparator.comparingLong(id -> acks.getAck(id).getMatchIndex()));
  }

  private void sendTimeoutNow(int targetId) {
    replica.send(targetId, replica.createMessage().setTimeoutNow(Signal.getDefaultInstance()));
  }
}
