package org.netquorum.server.status;

import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.netquorum.consensus.LogAdministration;
import org.netquorum.consensus.core.ConsensusModule;
import org.netquorum.model.Member;
import org.netquorum.model.StateClass;
import org.netquorum.runtime.PeerHealth;

/**
 * Says what keeps this controller from serving writes and linearizable reads. State thread only.
 */
public final class QuorumProblems {
  private final ConsensusModule log;
  private final PeerHealth health;
  private final BooleanSupplier areTokensCurrent;

  public QuorumProblems(ConsensusModule log, PeerHealth health, BooleanSupplier areTokensCurrent) {
    this.log = log;
    this.health = health;
    this.areTokensCurrent = areTokensCurrent;
  }

  /** Returns why this controller is not ready, or null if it is. */
  @Nullable String findUnreadyCause() {
    if (!log.isMajorityReachable() || (!log.isReady() && log.getLeaderId() == 0)) {
      return "not ready";
    }
    if (!log.isReady()) {
      return log.isAdmissionStalled()
          ? "stalled by the admission thread"
          : "stalled by the local disk, network or CPU";
    }
    if (!areTokensCurrent.getAsBoolean()) {
      return "stalled by tokens that are not current";
    }
    if (isMajorityStalled()) {
      return "stalled by members that do not store the log in time";
    }
    // The policy soon lowers an adaptive write quorum, but only an operator lowers a pinned one.
    LogAdministration.QuorumSetting quorum =
        log.getAdministration().getQuorum(StateClass.RESERVATION);
    return quorum.adaptive() || countWorkingMembers() >= quorum.size().write()
        ? null
        : "stalled by the pinned write quorum";
  }

  /** A stalled member answers heartbeats, so it can keep a leader in office that cannot commit. */
  private boolean isMajorityStalled() {
    List<Integer> stalledIds = log.getAdministration().getStalledIds();
    return stalledIds.stream().anyMatch(health::isAlive)
        && countVoters(id -> health.isAlive(id) && !stalledIds.contains(id))
            <= log.getVoterIds().size() / 2;
  }

  List<String> describeProblems() {
    if (selectIds(id -> id == log.getLocalId()).isEmpty()) {
      return List.of(
          "this controller is not a member; if it was removed, stop its process, and if it is new, run \"netquorum add-controller\"");
    }
    List<String> problems = new ArrayList<>();
    LogAdministration.LogStatus status = log.getAdministration().getStatus();
    if (!status.forkedIds().isEmpty()) {
      problems.add(
          "the log has forked: "
              + formatIds(status.forkedIds())
              + " committed other entries, so acknowledged writes may be missing here; keep copies of their data directories, then replace their disks");
    }
    if (!status.duplicateIds().isEmpty()) {
      problems.add(
          "two processes ran as "
              + formatIds(status.duplicateIds())
              + " in the last minute, and the older was told to exit; run each controller on one host only");
    }
    List<Integer> silentIds = selectIds(id -> !health.isAlive(id));
    if (!silentIds.isEmpty()) {
      problems.add("no answer from " + formatIds(silentIds));
    }
    if (!log.getDrainedIds().isEmpty()) {
      problems.add(
          "drained, until a restart or \"netquorum drain ID --cancel\": "
              + formatIds(log.getDrainedIds()));
    }
    List<Integer> stalledIds =
        log.getAdministration().getStalledIds().stream().filter(health::isAlive).toList();
    if (!stalledIds.isEmpty()) {
      problems.add(
          "the log is not stored in time by "
              + formatIds(stalledIds)
              + "; check for a hung or slow disk, or a slow network");
    }
    int memberCount = log.getVoterIds().size();
    int liveCount = countVoters(health::isAlive);
    if (liveCount <= memberCount / 2) {
      problems.add(
          "no quorum: this controller reaches %d of %d controllers and needs %d"
              .formatted(liveCount, memberCount, memberCount / 2 + 1));
    }
    if (log.getLeaderId() == 0) {
      problems.add("no leader: " + status.noLeaderReason());
    }
    if (liveCount <= memberCount / 2 || log.getLeaderId() == 0) {
      return problems;
    }
    if (log.isAdmissionStalled()) {
      problems.add(
          "the admission thread of this controller is stalled; restart the controller if this persists");
    } else if (!(log.isReady() && areTokensCurrent.getAsBoolean())
        && !stalledIds.contains(log.getLocalId())) {
      problems.add(
          "this controller is catching up and has applied the log through index "
              + log.getAppliedIndex());
    }
    int workingCount = countWorkingMembers();
    for (StateClass stateClass : List.of(StateClass.RESERVATION, StateClass.OWNERSHIP)) {
      LogAdministration.QuorumSetting quorum = log.getAdministration().getQuorum(stateClass);
      if (workingCount < quorum.size().write()) {
        problems.add(
            "%s writes wait: write_quorum is %d%s and %d controllers store the log"
                    .formatted(
                        stateClass.getApiName(),
                        quorum.size().write(),
                        quorum.adaptive() ? "" : ", pinned,",
                        workingCount)
                + (quorum.adaptive()
                    ? ""
                    : "; run \"netquorum quorum " + stateClass.getApiName() + " --adaptive\""));
      }
    }
    return problems;
  }

  /** Returns the number of members that count toward a write quorum. */
  private int countWorkingMembers() {
    List<Integer> confirmedIds = log.getAdministration().getStatus().confirmedIds();
    List<Integer> stalledIds = log.getAdministration().getStalledIds();
    return countVoters(
        id -> health.isAlive(id) && confirmedIds.contains(id) && !stalledIds.contains(id));
  }

  private int countVoters(Predicate<Integer> condition) {
    return (int) log.getVoterIds().stream().filter(condition).count();
  }

  /**
   * Until it is ready, the log also dials the members of {@code config.json}, which may have been
   * removed. Only the voters are returned then.
   */
  List<Member> listMembers() {
    return log.getMembers().stream()
        .filter(member -> log.isReady() || log.getVoterIds().contains(member.id()))
        .toList();
  }

  private List<Integer> selectIds(Predicate<Integer> condition) {
    return listMembers().stream().map(Member::id).filter(condition).toList();
  }

  private static String formatIds(List<Integer> ids) {
    return ids.stream().map(Member::formatId).collect(joining(", "));
  }
}
