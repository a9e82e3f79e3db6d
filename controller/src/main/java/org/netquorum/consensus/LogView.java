package org.netquorum.consensus;

import java.util.List;
import org.netquorum.consensus.LogAdministration.LogStatus;
import org.netquorum.consensus.LogAdministration.QuorumSetting;
import org.netquorum.model.Member;

/**
 * What the state thread knows of the consensus thread. It arrives after the entries that it refers
 * to.
 *
 * @param visibleIndexes per strong class
 * @param quorums per class
 */
public record LogView(
    int leaderId,
    int proposalTargetId,
    boolean ready,
    List<Long> visibleIndexes,
    List<Member> members,
    List<Member> removedMembers,
    List<Integer> voterIds,
    List<Integer> stalledIds,
    List<QuorumSetting> quorums,
    LogStatus status) {}
