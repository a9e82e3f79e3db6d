package org.netquorum.reservation.installation;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.netquorum.model.Gate;
import org.netquorum.model.GateListener;
import org.netquorum.model.ReservationTable;
import org.netquorum.reservation.ReservationLog;
import org.netquorum.reservation.state.GateCodec;
import org.netquorum.reservation.wire.Proposal;
import org.netquorum.runtime.ProposalTracker;
import org.netquorum.runtime.Scheduler;
import org.netquorum.runtime.WorkClass;

/** Proposes the reports of gates in batches, each until its gate no longer awaits it. */
public final class GateProposer implements GateListener {
  /** Collects the reports of the neighbors of one switch, since each decision copies all gates. */
  private static final long BATCH_DELAY_NANOS = 5_000_000L;

  private final ReservationLog log;
  private final ReservationTable state;
  private final Scheduler scheduler;
  private final Set<Report> queuedReports = new LinkedHashSet<>();

  public GateProposer(ReservationLog log, ReservationTable state, Scheduler scheduler) {
    this.log = log;
    this.state = state;
    this.scheduler = scheduler;
  }

  @Override
  public void onGateReported(Report report) {
    if (queuedReports.isEmpty()) {
      scheduler.schedule(BATCH_DELAY_NANOS, this::proposeQueued);
    }
    queuedReports.add(report);
  }

  /** Proposes {@code gates} once. The caller repeats that while they are needed. */
  void proposeOnce(List<Gate> gates) {
    proposeGates(gates, new ProposedBatch(List.of()));
  }

  private void proposeQueued() {
    List<Report> reports = new ArrayList<>(queuedReports);
    queuedReports.clear();
    reports.removeIf(report -> !isOutstanding(report));
    proposeGates(
        reports.stream()
            .map(report -> new Gate(report.link(), report.reachedState(), report.number()))
            .toList(),
        new ProposedBatch(reports));
  }

  private void proposeGates(List<Gate> gates, ProposedBatch batch) {
    if (!gates.isEmpty()) {
      log.propose(
          WorkClass.CONFIRMATION,
          Proposal.newBuilder().setGates(GateCodec.encodeGates(gates)),
          batch);
    }
  }

  private boolean isOutstanding(Report report) {
    return state
        .getGates()
        .getGate(report.link())
        .awaitsReport(report.number(), report.reachedState());
  }

  /** Reports have no result, so the state shows whether they were applied. */
  private final class ProposedBatch implements ProposalTracker.Proposer {
    private final List<Report> reports;

    ProposedBatch(List<Report> reports) {
      this.reports = reports;
    }

    @Override
    public boolean isAwaited(long proposalId) {
      return reports.stream().anyMatch(GateProposer.this::isOutstanding);
    }

    @Override
    public void onLost() {
      reports.forEach(GateProposer.this::onGateReported);
    }
  }
}
