package org.netquorum.consensus.reconfiguration;

import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import org.netquorum.api.Reason;
import org.netquorum.consensus.StrongClasses;
import org.netquorum.consensus.configuration.AdminCall;
import org.netquorum.consensus.configuration.Configuration;
import org.netquorum.consensus.replica.Replica;
import org.netquorum.consensus.wire.Ack;
import org.netquorum.consensus.wire.ConfigurationRecord;
import org.netquorum.consensus.wire.DrainChange;
import org.netquorum.consensus.wire.DrainRecord;
import org.netquorum.consensus.wire.MemberRecord;
import org.netquorum.consensus.wire.QuorumRecord;
import org.netquorum.model.Member;
import org.netquorum.quorum.QuorumRules;

/**
 * The leader's decisions about drains. A drained member may be stopped at any time, so the
 * configuration lists it, and every later drain or removal must leave a majority without it. No
 * drain starts during a membership change, so the log orders all of them.
 *
 * <p>A drain ends only with its cancellation, a later boot of its member, or that member's removal.
 */
public final class DrainManager {
  private final Replica replica;
  private final OperatorWrites operatorWrites;
  private final IntFunction<Ack> acksById;
  private final Consumer<ConfigurationRecord.Builder> appender;

  public DrainManager(
      Replica replica,
      OperatorWrites operatorWrites,
      IntFunction<Ack> acksById,
      Consumer<ConfigurationRecord.Builder> appender) {
    this.replica = replica;
    this.operatorWrites = operatorWrites;
    this.acksById = acksById;
    this.appender = appender;
  }

  /**
   * Decides {@code call} at once. A repeated drain is checked again, as members may have failed.
   */
  public void decideCall(AdminCall call) {
    DrainChange change = call.request().getDrain();
    if (change.getKind() != DrainChange.Kind.CANCEL && !checkDrain(call)) {
      return;
    }
    if (change.getKind() == DrainChange.Kind.CHECK) {
      call.complete(0);
      return;
    }
    long index = replica.log().getLastIndex() + 1;
    ConfigurationRecord.Builder next =
        operatorWrites.recordWrite(replica.configurations().getNewest(), call.request(), index);
    if (change.getKind() == DrainChange.Kind.CANCEL) {
      next.removeDrains(change.getControllerId());
    } else if (!next.containsDrains(change.getControllerId())) {
      next.putDrains(
          change.getControllerId(),
          DrainRecord.newBuilder().setIncarnation(change.getIncarnation()).setIndex(index).build());
    }
    appender.accept(next);
    call.complete(index);
  }

  /** Returns false, and fails {@code call}, if it is a removal that leaves no working majority. */
  public boolean checkRemoval(AdminCall call) {
    List<Integer> ids =
        call.request().getChangeMembers().getMembersList().stream()
            .map(MemberRecord::getId)
            .toList();
    return !call.request().hasWorkingMembers()
        || checkMajority(
            call, "after the removal", countRemaining(call, ids::contains), ids.size());
  }

  /** Ends the drains of the members that have restarted or were removed. */
  public void endObsoleteDrains() {
    Configuration newest = replica.configurations().getNewest();
    if (newest.stored().getDrainsCount() == 0) {
      return;
    }
    List<Integer> endedIds =
        newest.stored().getDrainsMap().entrySet().stream()
            .filter(drain -> !newest.voters().contains(drain.getKey()) || hasRestarted(drain))
            .map(Map.Entry::getKey)
            .toList();
    if (!endedIds.isEmpty()) {
      ConfigurationRecord.Builder next = newest.stored().toBuilder();
      endedIds.forEach(next::removeDrains);
      appender.accept(next);
    }
  }

  /** A delayed acknowledgement of an earlier boot does not cover the entry of the drain. */
  private boolean hasRestarted(Map.Entry<Integer, DrainRecord> drain) {
    Ack ack = acksById.apply(drain.getKey());
    return ack.getStatus().getIncarnation() != drain.getValue().getIncarnation()
        && ack.getVerifiedIndex() >= drain.getValue().getIndex();
  }

  private boolean checkDrain(AdminCall call) {
    Configuration newest = replica.configurations().getNewest();
    DrainChange change = call.request().getDrain();
    int drainedId = change.getControllerId();
    String name = Member.formatId(drainedId);
    if (!newest.voters().contains(drainedId)) {
      call.fail(Reason.NOT_FOUND, "id " + name + " is not a controller of the cluster");
      return false;
    }
    DrainRecord existing = newest.stored().getDrainsMap().get(drainedId);
    if (existing != null && existing.getIncarnation() != change.getIncarnation()) {
      call.fail(Reason.OVERLOADED, "the drain of another boot of " + name + " has not ended yet");
      return false;
    }
    int remainingCount = countRemaining(call, id -> id != drainedId);
    if (!checkMajority(call, "without id " + name, remainingCount, newest.getMemberCount())) {
      return false;
    }
    for (int stateClass = 0; stateClass < StrongClasses.COUNT; stateClass++) {
      QuorumRecord quorum = newest.stored().getQuorums(stateClass);
      if (quorum.getPinned() && quorum.getWrite() > remainingCount) {
        call.fail(
            Reason.INVALID_ARGUMENT,
            "without id %s, %d controllers remain, but the write quorum of %s is pinned at %d; lower or unpin it before the drain"
                .formatted(
                    name,
                    remainingCount,
                    StrongClasses.ALL.get(stateClass).getApiName(),
                    quorum.getWrite()));
        return false;
      }
    }
    return true;
  }

  /** Returns the most working, undrained voters that one of them reaches, as a leader must. */
  private int countRemaining(AdminCall call, IntPredicate isRetained) {
    Configuration newest = replica.configurations().getNewest();
    IntPredicate remains =
        isRetained.and(id -> newest.voterIds().contains(id) && !newest.stored().containsDrains(id));
    return call.request().getWorkingMembers().getEntriesList().stream()
        .filter(entry -> remains.test(entry.getId()))
        .mapToInt(entry -> (int) entry.getReachableIdsList().stream().filter(remains::test).count())
        .max()
        .orElse(0);
  }

  private boolean checkMajority(
      AdminCall call, String condition, int remainingCount, int memberCount) {
    if (remainingCount >= QuorumRules.getMajority(memberCount)) {
      return true;
    }
    List<String> drainedIds =
        replica.configurations().getNewest().stored().getDrainsMap().keySet().stream()
            .sorted()
            .map(Member::formatId)
            .toList();
    call.fail(
        Reason.INVALID_ARGUMENT,
        "%s, %d of %d controllers answer, reach each other, store the log and are not drained, which is no majority%s"
            .formatted(
                condition,
                remainingCount,
                memberCount,
                drainedIds.isEmpty() ? "" : "; drained: " + String.join(", ", drainedIds)));
    return false;
  }
}
