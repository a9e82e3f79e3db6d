package org.netquorum.consensus.configuration;

import java.util.Collections;
import java.util.List;
import org.netquorum.consensus.StrongClasses;
import org.netquorum.consensus.wire.ConfigurationRecord;
import org.netquorum.consensus.wire.QuorumRecord;
import org.netquorum.model.Member;
import org.netquorum.model.QuorumSize;
import org.netquorum.model.VersionRange;
import org.netquorum.quorum.QuorumRules;
import org.netquorum.quorum.VoterSet;

/**
 * The members and quorum sizes from one log entry on.
 *
 * @param replicas the voters and the joining members
 */
public record Configuration(
    long index,
    ConfigurationRecord stored,
    VoterSet voters,
    List<Integer> voterIds,
    List<Member> replicas) {
  /** The configuration of an empty log. */
  static final Configuration NONE =
      decode(0, createRecord(List.of()).setMembershipIndex(0).build());

  public static ConfigurationRecord.Builder createRecord(List<Member> members) {
    QuorumRecord majority = QuorumRecord.newBuilder().setReason("initial majority quorums").build();
    return ConfigurationRecord.newBuilder()
        .addAllMembers(MemberCodec.encodeMembers(members))
        .addAllQuorums(Collections.nCopies(StrongClasses.COUNT, majority))
        .setMembershipIndex(1);
  }

  public static Configuration decode(long index, ConfigurationRecord stored) {
    List<Member> members = MemberCodec.decodeMembers(stored.getMembersList());
    List<Member> outgoing = MemberCodec.decodeMembers(stored.getOutgoingMembersList());
    List<Member> joining = MemberCodec.decodeMembers(stored.getJoiningMembersList());
    return new Configuration(
        index,
        stored,
        new VoterSet(getIds(members), getIds(outgoing)),
        MemberCodec.mergeMembers(List.of(members, outgoing)).stream().map(Member::id).toList(),
        MemberCodec.mergeMembers(List.of(members, outgoing, joining)));
  }

  private static int[] getIds(List<Member> members) {
    return members.stream().mapToInt(Member::id).toArray();
  }

  /**
   * Adds the voters that {@code next} lacks to its removed members, and drops those that it has.
   * Any controller that leaves, even a joining one, exposes the secrets.
   */
  public void recordRemovals(ConfigurationRecord.Builder next) {
    Configuration successor = decode(0, next.build());
    if (successor.replicas().size() < replicas.size()) {
      next.setSecretsExposed(true);
    }
    VoterSet nextVoters = successor.voters();
    List<Member> known =
        MemberCodec.mergeMembers(
            List.of(
                replicas.stream().filter(member -> voters.contains(member.id())).toList(),
                MemberCodec.decodeMembers(stored.getRemovedMembersList())));
    next.clearRemovedMembers()
        .addAllRemovedMembers(
            MemberCodec.encodeMembers(
                known.stream().filter(member -> !nextVoters.contains(member.id())).toList()));
  }

  /** Returns the cluster version, or 0 for an empty log. */
  public int getClusterVersion() {
    return index == 0 ? 0 : VersionRange.decodeVersion(stored.getClusterVersion());
  }

  public int getMemberCount() {
    return stored.getMembersCount();
  }

  public boolean isJoint() {
    return stored.getOutgoingMembersCount() > 0;
  }

  public boolean isChangingMembers() {
    return isJoint() || stored.getJoiningMembersCount() > 0;
  }

  public QuorumSize getSize(int stateClass) {
    QuorumRecord quorum = stored.getQuorums(stateClass);
    return quorum.getWrite() == 0
        ? QuorumRules.getMajoritySize(getMemberCount())
        : new QuorumSize(quorum.getWrite(), quorum.getRead());
  }

  /** Returns W for a group of {@code groupSize} voters; joint consensus always uses majorities. */
  public int getWriteQuorum(int stateClass, int groupSize) {
    return Math.max(stored.getQuorums(stateClass).getWrite(), QuorumRules.getMajority(groupSize));
  }
}
