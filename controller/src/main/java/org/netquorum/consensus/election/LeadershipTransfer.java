package org.netquorum.consensus.election;

import java.util.Optional;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import org.netquorum.api.Reason;
import org.netquorum.consensus.Timing;
import org.netquorum.consensus.configuration.AdminCall;
import org.netquorum.consensus.replica.Replica;
import org.netquorum.consensus.replication.AckTable;
import org.netquorum.consensus.wire.AdminRequest;
import org.netquorum.consensus.wire.Append;
import org.netquorum.consensus.wire.Handover;
import org.netquorum.model.Member;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Hands leadership to a follower. The leader keeps appending until that successor has stored the
 * log as it was at the start. It then closes its log, and names the successor in its appends. The
 * successor starts its election on the last entry, while the other controllers already send it
 * their proposals.
 */
public final class LeadershipTransfer {
  private static final Logger LOGGER = LoggerFactory.getLogger(LeadershipTransfer.class);
  private static final long CATCH_UP_TIMEOUT_NANOS = Timing.STALL_TIMEOUT_NANOS;

  private final Replica replica;
  private final AckTable acks;
  private final IntConsumer successorListener;
  private @Nullable AdminCall call;
  private long deadlineNanos;
  private long catchUpIndex;
  private @Nullable Handover handover;

  /** {@code successorListener} gets the successor when the log closes, and 0 if it reopens. */
  public LeadershipTransfer(Replica replica, AckTable acks, IntConsumer successorListener) {
    this.replica = replica;
    this.acks = acks;
    this.successorListener = successorListener;
  }

  public boolean isActive() {
    return call != null;
  }

  /** Returns whether proposals must stay out of the log. */
  public boolean isLogClosed() {
    return handover != null;
  }

  public void addHandover(Append.Builder header) {
    if (handover != null) {
      header.setHandover(handover);
    }
  }

  /** Only a failure is answered; the requester sees success as a change of leader. */
  public void start(AdminCall newCall, IntPredicate readyReplica) {
    int targetId = newCall.request().getTransferTargetId();
    if (targetId == replica.getLocalId()) {
      newCall.complete(0);
    } else if (!replica.configurations().getNewest().voters().contains(targetId)) {
      newCall.fail(Reason.INVALID_ARGUMENT, "controller id " + targetId + " is not a member");
    } else if (!readyReplica.test(targetId)) {
      newCall.fail(
          Reason.INVALID_ARGUMENT,
          Member.formatId(targetId) + " is degraded, stalled, unreachable or unconfirmed");
    } else if (isActive()) {
      newCall.fail(Reason.OVERLOADED, "another leadership transfer is in progress");
    } else {
      call = newCall;
      catchUpIndex = replica.log().getLastIndex();
      deadlineNanos = replica.getNanos() + CATCH_UP_TIMEOUT_NANOS;
    }
  }

  /** Starts a transfer to the most preferred ready voter, if there is one. */
  public void replaceStalledLeader(IntPredicate readyReplica) {
    findSuccessor(readyReplica)
        .ifPresent(targetId -> {
          LOGGER.warn(
              "Transferring leadership to {}: this controller is degraded, or its disk or a thread is stalled; the log is durable through index {} and applied through {}",
              Member.formatId(targetId),
              replica.log().getDurableIndex(),
              replica.commitTracker().getAppliedIndex());
          AdminRequest request = AdminRequest.newBuilder().setTransferTargetId(targetId).build();
          start(new AdminCall(request, _ -> true, _ -> {}), readyReplica);
        });
  }

  public void advance() {
    if (call == null) {
      return;
    }
    int targetId = call.request().getTransferTargetId();
    if (replica.getNanos() >= deadlineNanos) {
      call.fail(Reason.OUTCOME_UNKNOWN, Member.formatId(targetId) + " did not take over in time");
      call = null;
      handover = null;
      successorListener.accept(0);
    } else if (handover == null && acks.getAck(targetId).getMatchIndex() >= catchUpIndex) {
      closeLog(targetId);
    }
  }

  /** Names the most preferred ready voter as the successor in the next append. */
  public void selectSuccessor(IntPredicate readyReplica) {
    findSuccessor(readyReplica).ifPresent(this::closeLog);
  }

  private Optional<Integer> findSuccessor(IntPredicate readyReplica) {
    return replica.configurations().getNewest().voterIds().stream()
        .filter(id -> id != replica.getLocalId() && readyReplica.test(id))
        .min(replica.candidates());
  }

  private void closeLog(int successorId) {
    handover =
        Handover.newBuilder()
            .setSuccessorId(successorId)
            .setLastIndex(replica.log().getLastIndex())
            .build();
    deadlineNanos = replica.getNanos() + Timing.ELECTION_TIMEOUT_NANOS;
    successorListener.accept(successorId);
  }
}
