package org.netquorum.ownership;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.netquorum.consensus.ReplicatedLog;
import org.netquorum.model.Member;
import org.netquorum.model.OwnerTable;
import org.netquorum.model.ReservationTable;
import org.netquorum.model.StateClass;
import org.netquorum.ownership.wire.ControllerReport;
import org.netquorum.runtime.PauseDetector;
import org.netquorum.runtime.PeerHealth;
import org.netquorum.runtime.ProposalTracker;
import org.netquorum.runtime.Scheduler;
import org.netquorum.runtime.WorkClass;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs on the log's leader: plans owner changes from the controllers' reports and proposes them,
 * one command at a time. It affects liveness only; the state machine orders competing commands.
 */
final class OwnerAssigner implements ProposalTracker.Proposer {
  private static final Logger LOGGER = LoggerFactory.getLogger(OwnerAssigner.class);

  /** After a longer gap between ticks, the queued reports are old and leadership may be lost. */
  private static final long PAUSE_THRESHOLD_NANOS = 1_000_000_000;

  private final ReplicatedLog log;
  private final ReservationTable reservations;
  private final ReportTable reports;
  private final AssignmentPlanner planner;
  private final PauseDetector pauses;
  private final ProposalTracker tracker;
  private List<ControllerStatus> plannedStatuses = List.of();

  /** The id of the outstanding command, or 0. */
  private long awaitedProposalId;

  private ByteString awaitedCommand = ByteString.EMPTY;

  /** The position of the outstanding command in the log, or 0 until it is appended. */
  private long awaitedIndex;

  private Map<String, ControllerStatus.State> loggedStates = Map.of();

  OwnerAssigner(
      Scheduler scheduler,
      ReplicatedLog log,
      OwnerTable owners,
      ReservationTable reservations,
      PeerHealth health) {
    this.log = log;
    this.reservations = reservations;
    reports = new ReportTable(log.getLocalId(), health);
    tracker = new ProposalTracker(scheduler);
    planner =
        new AssignmentPlanner(
            log.getLocalId(), owners, index -> reservations.getIndex().countFromSwitch(index));
    pauses = new PauseDetector(scheduler::getNanos, PAUSE_THRESHOLD_NANOS);
  }

  /** Returns whether the sender suspects more peers than before. */
  boolean addReport(int senderId, ControllerReport report, long nowNanos) {
    return reports.addReport(senderId, report, nowNanos);
  }

  /** The outstanding command, if any, was applied or can no longer be expected. */
  void clearProposal() {
    awaitedProposalId = 0;
    awaitedCommand = ByteString.EMPTY;
    awaitedIndex = 0;
    plannedStatuses = List.of();
  }

  /** Once the command is in the log, only a change of leader loses it, however slow its commit. */
  void onAppended(long index, ByteString command) {
    if (awaitedProposalId != 0 && command.equals(awaitedCommand)) {
      awaitedIndex = index;
    }
  }

  @Override
  public boolean isAwaited(long proposalId) {
    return proposalId == awaitedProposalId && awaitedIndex == 0;
  }

  @Override
  public void onLost() {
    clearProposal();
  }

  void onTick(long nowNanos) {
    boolean hasOldReports = pauses.getNanosSincePause() < OwnershipManager.REPORT_INTERVAL_NANOS;
    if (log.getLeaderId() != log.getLocalId() || !log.isReady() || hasOldReports) {
      reports.resetTimers();
    } else {
      proposeChanges(nowNanos);
    }
  }

  private void proposeChanges(long nowNanos) {
    List<ControllerStatus> statuses =
        reports.assessMembers(log.getMembers(), log.getVoters(), nowNanos);
    logStates(statuses);
    if (awaitedIndex != 0 && log.getAppliedIndex() >= awaitedIndex) {
      clearProposal();
    }
    if (awaitedProposalId != 0
        || (statuses.equals(plannedStatuses)
            && !planner.isDue(reservations.getInventory(), nowNanos))) {
      return;
    }
    AssignmentRound round = planner.planRound(reservations.getInventory(), statuses, nowNanos);
    plannedStatuses = round.getChangeCount() == 0 ? statuses : List.of();
    if (round.getChangeCount() == 0) {
      return;
    }
    ByteString command = round.encodeCommand(log.getAppliedIndex());
    if (log.propose(StateClass.OWNERSHIP, round.getKeys(), command)
        == ReplicatedLog.Admission.ACCEPTED) {
      awaitedCommand = command;
      awaitedProposalId = tracker.trackProposal(WorkClass.OWNERSHIP, this);
      LOGGER.info(
          "Proposed new owners for {} switches: {}",
          round.getChangeCount(),
          round.describeChanges());
    }
  }

  private void logStates(List<ControllerStatus> statuses) {
    Map<String, ControllerStatus.State> states = new TreeMap<>();
    for (ControllerStatus status : statuses) {
      switch (status.state()) {
        case FAILED, LAGGING, DRAINING, SLOW ->
            states.put(Member.formatId(status.member().id()), status.state());
        default -> {}
      }
    }
    if (!states.equals(loggedStates)) {
      loggedStates = states;
      LOGGER.info("Controllers that lose their switches: {}", states);
    }
  }
}
