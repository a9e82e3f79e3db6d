package org.netquorum.consensus;

import java.util.Comparator;
import java.util.List;
import org.netquorum.consensus.wire.MemberRecord;
import org.netquorum.consensus.wire.MembershipRecord;
import org.netquorum.model.Member;

/** Converts members to and from their stored form, in id order. */
final class MemberCodec {
  private MemberCodec() {}

  static MembershipRecord encodeMembership(List<Member> members, List<Member> outgoingMembers) {
    return MembershipRecord.newBuilder()
        .addAllMembers(encodeMembers(members))
        .addAllOutgoingMembers(encodeMembers(outgoingMembers))
        .build();
  }

  static List<Member> decodeMembers(List<MemberRecord> records) {
    return records.stream()
        .map(member ->
            new Member(
                member.getId(),
                member.getRegion(),
                member.getHost(),
                member.getPeerPort(),
                member.getApiPort(),
                member.getOpenflowPort()))
        .toList();
  }

  private static List<MemberRecord> encodeMembers(List<Member> members) {
    return members.stream()
        .sorted(Comparator.comparingInt(Member::id))
        .map(member ->
            MemberRecord.newBuilder()
                .setId(member.id())
                .setRegion(member.region())
                .setHost(member.host())
                .setPeerPort(member.peerPort())
                .setApiPort(member.apiPort())
                .setOpenflowPort(member.openflowPort())
                .build())
        .toList();
  }
}
