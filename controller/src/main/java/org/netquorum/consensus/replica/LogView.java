package org.netquorum.consensus.replica;

import java.util.List;
import java.util.Map;
import org.netquorum.consensus.LogAdministration.LogStatus;
import org.netquorum.consensus.LogAdministration.QuorumSetting;
import org.netquorum.consensus.wire.DrainRecord;
import org.netquorum.consensus.wire.LogPosition;
import org.netquorum.model.Member;

/**
 * What the state thread knows of the consensus thread. It arrives after the entries that it refers
 * to.
 *
 * @param visibleIndexes per strong class
 * @param votersPosition the entry as of which {@code voterIds} are known
 * @param membershipPosition the membership lower bound, or the default instance if the local log
 *     lacks it
 * @param drains the committed ones, by member id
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
    LogPosition votersPosition,
    LogPosition membershipPosition,
    List<Integer> stalledIds,
    Map<Integer, DrainRecord> drains,
    List<QuorumSetting> quorums,
    LogStatus status) {}
