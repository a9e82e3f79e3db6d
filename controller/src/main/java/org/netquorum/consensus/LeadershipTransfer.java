package org.netquorum.consensus;

import java.util.Comparator;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import org.netquorum.api.Reason;
import org.netquorum.consensus.wire.Signal;
import org.netquorum.model.Member;

/** Hands leadership to a follower once it holds the whole log. Proposals wait meanwhile. */
final class LeadershipTransfer {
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
          Reason.INVALID_ARGUMENT, Member.formatId(targetId) + " is unreachable or unconfirmed");
    } else if (isActive()) {
      newCall.fail(Reason.OVERLOADED, "another leadership transfer is in progress");
    } else {
      call = newCall;
      signalled = false;
      deadlineNanos = replica.getNanos() + TIMEOUT_NANOS;
    }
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
    replica.configurations().getNewest().voterIds().stream()
        .max(Comparator.comparingLong(id -> acks.getAck(id).getMatchIndex()))
        .ifPresent(this::sendTimeoutNow);
  }

  private void sendTimeoutNow(int targetId) {
    replica.send(targetId, replica.createMessage().setTimeoutNow(Signal.getDefaultInstance()));
  }
}
