package org.netquorum.ownership;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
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
 * Runs on the log's leader: plans owner changes from the controllers' reports and proposes them. A
 * switch is in one outstanding command at most. It affects liveness only; the state machine orders
 * competing commands.
 */
final class OwnerAssigner {
  private static final Logger LOGGER = LoggerFactory.getLogger(OwnerAssigner.class);

  /** After a longer gap between ticks, the queued reports are old and leadership may be lost. */
  private static final long PAUSE_THRESHOLD_NANOS = 1_000_000_000;

  /** After this time, the switches that need an owner no longer wait for an earlier command. */
  private static final long PIPELINING_DELAY_NANOS = 300_000_000;

  private static final int MAX_PROPOSAL_COUNT = 8;

  /** Once it is in the log, only a change of leader loses it, however slow its commit. */
  private final class Proposal implements ProposalTracker.Proposer {
    final AssignmentRound round;
    final ByteString command;

    /** Its position in the log, or 0 until it is appended. */
    long index;

    Proposal(AssignmentRound round, ByteString command) {
      this.round = round;
      this.command = command;
    }

    @Override
    public boolean isAwaited(long proposalId) {
      return index == 0 && proposals.contains(this);
    }

    @Override
    public void onLost() {
      proposals.remove(this);
      plannedStatuses = List.of();
    }
  }

  private final ReplicatedLog log;
  private final ReservationTable reservations;
  private final ReportTable reports;
  private final AssignmentPlanner planner;
  private final PauseDetector pauses;
  private final ProposalTracker tracker;
  private List<ControllerStatus> plannedStatuses = List.of();

  private final List<Proposal> proposals = new ArrayList<>();
  private long proposedNanos;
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

  void onOwnersChanged() {
    plannedStatuses = List.of();
  }

  void onLeaderChanged(long nowNanos) {
    planner.onLeaderChanged(nowNanos);
    proposals.clear();
    plannedStatuses = List.of();
  }

  void onAppended(long index, ByteString command) {
    proposals.stream()
        .filter(proposal -> command.equals(proposal.command))
        .forEach(proposal -> proposal.index = index);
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
    if (proposals.removeIf(
        proposal -> proposal.index != 0 && proposal.index <= log.getAppliedIndex())) {
      plannedStatuses = List.of();
    }
    if (proposals.size() >= MAX_PROPOSAL_COUNT
        || (!proposals.isEmpty() && nowNanos - proposedNanos < PIPELINING_DELAY_NANOS)
        || (statuses.equals(plannedStatuses)
            && !planner.isDue(reservations.getInventory(), nowNanos))) {
      return;
    }
    AssignmentRound round =
        planner.planRound(
            reservations.getInventory(),
            statuses,
            proposals.stream().map(proposal -> proposal.round).toList(),
            nowNanos);
    plannedStatuses = round.getChangeCount() == 0 ? statuses : List.of();
    if (round.getChangeCount() == 0) {
      return;
    }
    ByteString command = round.encodeCommand(log.getAppliedIndex());
    if (log.propose(StateClass.OWNERSHIP, round.getKeys(), command)
        == ReplicatedLog.Admission.ACCEPTED) {
      proposals.add(new Proposal(round, command));
      proposedNanos = nowNanos;
      var _ = tracker.trackProposal(WorkClass.OWNERSHIP, proposals.getLast());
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
