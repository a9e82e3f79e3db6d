package org.netquorum.consensus.reconfiguration;

import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.netquorum.api.Reason;
import org.netquorum.consensus.StrongClasses;
import org.netquorum.consensus.Timing;
import org.netquorum.consensus.configuration.AdminCall;
import org.netquorum.consensus.configuration.Configuration;
import org.netquorum.consensus.read.LeaseGrantor;
import org.netquorum.consensus.replica.Replica;
import org.netquorum.consensus.wire.AdminRequest;
import org.netquorum.consensus.wire.ConfigurationRecord;
import org.netquorum.consensus.wire.DrainChange;
import org.netquorum.consensus.wire.MemberRecord;
import org.netquorum.consensus.wire.QuorumRecord;
import org.netquorum.model.Member;
import org.netquorum.quorum.QuorumRules;

/**
 * The leader's changes of members, one committed entry at a time: the new controllers as joining
 * members; once those are confirmed, majority quorums; the joint configuration; then the new
 * members alone. A new leader finishes a joint configuration and abandons an earlier step.
 */
public final class MembershipChanger {
  public static final long CATCH_UP_TIMEOUT_NANOS = 30_000 * Timing.MILLISECOND;

  private enum Step {
    JOINING,
    CATCHING_UP,
    REVOKING_LEASES,
    RESETTING_QUORUMS,
    SWITCHING
  }

  private final Replica replica;
  private final LeaseGrantor leases;
  private final OperatorWrites operatorWrites;
  private final IntPredicate readyReplica;
  private final Consumer<ConfigurationRecord.Builder> appender;
  private @Nullable AdminCall call;
  private Step step = Step.JOINING;
  private long deadlineNanos;

  /** {@code readyReplica} tells whether a controller is reachable, confirmed and caught up. */
  public MembershipChanger(
      Replica replica,
      LeaseGrantor leases,
      OperatorWrites operatorWrites,
      IntPredicate readyReplica,
      Consumer<ConfigurationRecord.Builder> appender) {
    this.replica = replica;
    this.leases = leases;
    this.operatorWrites = operatorWrites;
    this.readyReplica = readyReplica;
    this.appender = appender;
  }

  /** Returns why {@code members} cannot be the members of a cluster, if so. */
  static Optional<String> findViolation(List<MemberRecord> members) {
    BitSet ids = new BitSet();
    for (MemberRecord member : members) {
      int id = member.getId();
      if (id < 1 || id > Member.MAX_ID) {
        return Optional.of("member id " + id + " must be in the range 1 to " + Member.MAX_ID);
      }
      if (ids.get(id)) {
        return Optional.of("member id " + id + " occurs twice");
      }
      ids.set(id);
    }
    return members.isEmpty() ? Optional.of("members must not be empty") : Optional.empty();
  }

  public boolean isActive() {
    return call != null || replica.configurations().getNewest().isChangingMembers();
  }

  /**
   * Returns whether {@code request} must wait for the end of the change. Until the new controllers
   * have caught up, W must still follow failures. The change would remove a pin. The end of a drain
   * cannot cost a majority.
   */
  public boolean excludesRequest(AdminRequest request) {
    if (request.getDrain().getKind() == DrainChange.Kind.CANCEL) {
      return false;
    }
    boolean hasPassedCatchUp =
        call == null
            ? replica.configurations().getNewest().isJoint()
            : step.compareTo(Step.CATCHING_UP) > 0;
    return isActive() && (hasPassedCatchUp || !request.hasResize() || request.getResize().getPin());
  }

  public void start(AdminCall newCall) {
    Optional<String> violation =
        findViolation(newCall.request().getChangeMembers().getMembersList())
            .or(() -> findRevokedAddition(newCall.request()));
    if (violation.isPresent()) {
      newCall.fail(Reason.INVALID_ARGUMENT, violation.get());
      return;
    }
    // The new members were derived from the sender's; an older list would undo another change.
    if (!newCall
        .request()
        .getChangeMembers()
        .getPreviousIdsList()
        .equals(replica.configurations().getNewest().voterIds())) {
      newCall.fail(
          Reason.OVERLOADED, "this controller has not yet applied the last membership change");
      return;
    }
    if (Set.copyOf(newCall.request().getChangeMembers().getMembersList())
        .equals(Set.copyOf(replica.configurations().getNewest().stored().getMembersList()))) {
      appender.accept(
          operatorWrites.recordWrite(
              replica.configurations().getNewest(), newCall.request(), getNextIndex()));
      newCall.complete(replica.log().getLastIndex());
      return;
    }
    call = newCall;
    step = Step.JOINING;
    deadlineNanos = replica.getNanos() + CATCH_UP_TIMEOUT_NANOS;
  }

  private Optional<String> findRevokedAddition(AdminRequest request) {
    return request.getChangeMembers().getMembersList().stream()
        .map(MemberRecord::getId)
        .filter(replica.options().revokedIds()::contains)
        .filter(id -> !replica.configurations().getNewest().voters().contains(id))
        .findFirst()
        .map(id -> Member.formatId(id) + " is revoked, and cannot be a member again");
  }

  /** Takes the next step if the previous one is committed. */
  public void advance() {
    Configuration newest = replica.configurations().getNewest();
    if (!isActive()
        || !replica.hasCommittedInTerm()
        || newest.index() > replica.commitTracker().getCommitIndex()) {
      return;
    }
    // The joint entry decides the change.
    if (call != null && step != Step.SWITCHING && !call.checkToken()) {
      call = null;
    }
    ConfigurationRecord.Builder next = newest.stored().toBuilder();
    if (newest.isJoint()) {
      appender.accept(next.clearOutgoingMembers().setMembershipIndex(getNextIndex()));
    } else if (call == null) {
      appender.accept(next.clearJoiningMembers());
    } else {
      switch (step) {
        case JOINING -> addJoiningMembers(call, newest);
        case CATCHING_UP -> checkCatchUp(call, newest);
        case REVOKING_LEASES -> resetQuorums(newest);
        case RESETTING_QUORUMS -> enterJointConfiguration(call, newest);
        case SWITCHING -> {
          call.complete(0);
          call = null;
        }
      }
    }
  }

  private void addJoiningMembers(AdminCall current, Configuration newest) {

    List<MemberRecord> joining =
        current.request().getChangeMembers().getMembersList().stream()
            .filter(member -> !newest.voters().contains(member.getId()))
            .toList();
    step = Step.CATCHING_UP;
    appender.accept(
        operatorWrites
            .recordWrite(newest, current.request(), getNextIndex())
            .addAllJoiningMembers(joining));
  }

  /** This precedes the reset of the quorums, so a change that times out keeps them. */
  private void checkCatchUp(AdminCall current, Configuration newest) {
    List<MemberRecord> members = current.request().getChangeMembers().getMembersList();
    List<Integer> missingIds =
        members.stream().map(MemberRecord::getId).filter(id -> !readyReplica.test(id)).toList();
    if (missingIds.stream().allMatch(newest.voters()::contains)
        && members.size() - missingIds.size() >= QuorumRules.getMajority(members.size())) {
      step = Step.REVOKING_LEASES;
      resetQuorums(newest);
    } else if (replica.getNanos() >= deadlineNanos) {
      current.fail(
          Reason.NO_QUORUM,
          "members are unchanged: %s did not catch up in time"
              .formatted(missingIds.stream().map(Member::formatId).toList()));
      call = null;
    }
  }

  private void resetQuorums(Configuration newest) {
    if (!IntStream.range(0, StrongClasses.COUNT).allMatch(leases::areLeasesEnded)) {
      return;
    }
    QuorumRecord majority =
        QuorumRecord.newBuilder().setReason("membership change").setIndex(getNextIndex()).build();
    step = Step.RESETTING_QUORUMS;
    appender.accept(
        newest.stored().toBuilder()
            .clearQuorums()
            .clearWeakPins()
            .addAllQuorums(Collections.nCopies(StrongClasses.COUNT, majority)));
  }

  private void enterJointConfiguration(AdminCall current, Configuration newest) {
    step = Step.SWITCHING;
    appender.accept(
        newest.stored().toBuilder()
            .clearJoiningMembers()
            .addAllOutgoingMembers(newest.stored().getMembersList())
            .clearMembers()
            .addAllMembers(current.request().getChangeMembers().getMembersList())
            .setMembershipIndex(getNextIndex()));
  }

  private long getNextIndex() {
    return replica.log().getLastIndex() + 1;
  }
}
