package org.netquorum.consensus.configuration;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.netquorum.consensus.wire.MemberRecord;
import org.netquorum.model.Member;

/** Converts members to and from their stored form, in id order. */
public final class MemberCodec {
  private MemberCodec() {}

  public static List<Member> decodeMembers(List<MemberRecord> records) {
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

  public static List<MemberRecord> encodeMembers(List<Member> members) {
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

  public static String formatIds(List<Integer> ids) {
    return String.join(", ", ids.stream().map(Member::formatId).toList());
  }

  /** Returns the union in id order; for a repeated id, the earliest list wins. */
  public static List<Member> mergeMembers(List<List<Member>> lists) {
    Map<Integer, Member> membersById = new TreeMap<>();
    lists.forEach(list -> list.forEach(member -> membersById.putIfAbsent(member.id(), member)));
    return List.copyOf(membersById.values());
  }
}
