package org.netquorum.consensus.configuration;

import java.util.List;
import org.netquorum.consensus.log.HostRecords;
import org.netquorum.consensus.log.LocalLog;
import org.netquorum.consensus.log.LogPositions;
import org.netquorum.consensus.wire.CommittedMembership;
import org.netquorum.consensus.wire.ConfigurationRecord;
import org.netquorum.consensus.wire.LogPosition;
import org.netquorum.consensus.wire.MemberSecret;
import org.netquorum.model.Member;

/**
 * The newest membership that is known to be committed, from the local log, the membership record or
 * a peer. A log that ends before its entry may name earlier members, whose quorums need not
 * intersect the current ones, so such a log gets no vote.
 */
public final class MembershipLowerBound {
  private final HostRecords records;
  private final boolean wasMissing;
  private CommittedMembership membership;
  private int pendingWriteCount;

  public MembershipLowerBound(HostRecords records) {
    this.records = records;
    membership = records.getMembership();
    wasMissing = membership.getMembersCount() == 0;
  }

  public CommittedMembership getMembership() {
    return membership;
  }

  public LogPosition getPosition() {
    return membership.getPosition();
  }

  public List<Member> getMembers() {
    return MemberCodec.decodeMembers(membership.getMembersList());
  }

  public List<Member> getRemovedMembers() {
    return MemberCodec.decodeMembers(membership.getRemovedMembersList());
  }

  public boolean isMember(int id) {
    return membership.getMembersList().stream().anyMatch(member -> member.getId() == id);
  }

  public boolean isRemoved(int id) {
    return membership.getRemovedMembersList().stream().anyMatch(member -> member.getId() == id);
  }

  public boolean isReachedBy(LogPosition lastEntry) {
    return !LogPositions.isAfter(getPosition(), lastEntry);
  }

  public boolean hasSecret() {
    return !membership.getLogSecret().isEmpty();
  }

  /** Returns the proof of the log secret for {@code senderId}, or 0 without one. */
  public long computeSecretProof(int senderId) {
    return MemberSecrets.computeProof(membership.getLogSecret(), senderId);
  }

  /** Returns false if {@code proof} is not that of a member secret that is recorded here. */
  public boolean acceptsMemberProof(int senderId, long proof) {
    return !membership.hasMemberSecret()
        || proof == MemberSecrets.computeProof(membership.getMemberSecret().getValue(), senderId);
  }

  /**
   * Records the newest secret of {@code committed}, the configuration at {@code commitIndex}. That
   * is an older one if {@code accept-disks} has lost the recorded one.
   */
  public void recordMemberSecret(ConfigurationRecord committed, long commitIndex, LocalLog log) {
    MemberSecret newest = MemberSecrets.getNewestSecret(committed);
    MemberSecret recorded = membership.getMemberSecret();
    if (!newest.equals(recorded)
        && membership.getMembersCount() > 0
        && !LogPositions.isAfter(recorded.getPosition(), log.getPosition(commitIndex))) {
      storeMembership(replaceMemberSecret(membership, newest));
    }
  }

  /**
   * Writes a record that was missing at the start, with the newest secret of the recovered log. A
   * reboot loses the commit index, and controllers that have left know the earlier secrets.
   */
  public void recreateIfMissing(
      ConfigurationHistory configurations, long commitIndex, LocalLog log) {
    if (wasMissing) {
      raiseTo(configurations.getAt(commitIndex).stored(), log);
      recordMemberSecret(configurations.getNewest().stored(), log.getLastIndex(), log);
    }
  }

  private static CommittedMembership replaceMemberSecret(
      CommittedMembership base, MemberSecret secret) {
    CommittedMembership.Builder builder = base.toBuilder();
    return (secret.hasPosition() ? builder.setMemberSecret(secret) : builder.clearMemberSecret())
        .build();
  }

  public boolean isDurable() {
    return pendingWriteCount == 0;
  }

  /** Records {@code candidate} if it is newer. */
  public void raiseTo(CommittedMembership candidate) {
    if (candidate.getMembersCount() > 0
        && LogPositions.isAfter(candidate.getPosition(), getPosition())) {
      CommittedMembership raised = replaceMemberSecret(candidate, membership.getMemberSecret());
      storeMembership(
          hasSecret()
              ? raised.toBuilder().setLogSecret(membership.getLogSecret()).build()
              : raised);
    }
  }

  private void storeMembership(CommittedMembership newMembership) {
    membership = newMembership;
    pendingWriteCount++;
    records.writeMembership(newMembership, () -> pendingWriteCount--);
  }

  /**
   * Records the members of {@code committed}, the configuration at the commit index of {@code log}.
   */
  public void raiseTo(ConfigurationRecord committed, LocalLog log) {
    if (committed.getMembershipIndex() > getPosition().getIndex()) {
      // If the entry's term is no longer known, a later committed entry with these members serves.
      long index = Math.max(committed.getMembershipIndex(), log.getTerms().getFirstIndex());
      raiseTo(
          CommittedMembership.newBuilder()
              .setPosition(log.getPosition(index))
              .addAllMembers(committed.getMembersList())
              .addAllRemovedMembers(committed.getRemovedMembersList())
              .setLogSecret(committed.getLogSecret())
              .build());
    }
    // A controller learns the membership without the secret while it is not yet admitted.
    if (!hasSecret() && !committed.getLogSecret().isEmpty()) {
      storeMembership(membership.toBuilder().setLogSecret(committed.getLogSecret()).build());
    }
  }
}
