package org.netquorum.reservation.admission;

import java.util.List;
import java.util.function.IntSupplier;
import org.netquorum.model.DecisionCause;
import org.netquorum.model.EncodedRecord;
import org.netquorum.model.LegRole;
import org.netquorum.model.ReservationRecord.Phase;
import org.netquorum.reservation.state.BlockPrefetcher;
import org.netquorum.reservation.state.LostTrafficCodec;
import org.netquorum.reservation.state.ReplicaState;
import org.netquorum.reservation.state.ReservationKeys;
import org.netquorum.reservation.wire.LearnedLimit;
import org.netquorum.reservation.wire.LostLabels;
import org.netquorum.reservation.wire.Proposal;
import org.netquorum.reservation.wire.Request;
import org.netquorum.reservation.wire.Restore;
import org.netquorum.reservation.wire.Revisions;
import org.netquorum.reservation.wire.Route;
import org.netquorum.runtime.ConnectionFences;
import org.netquorum.runtime.Scheduler;

/** Turns each kind of proposal into decisions, for the duration of one leadership. */
final class ProposalDecider {
  private final DecisionLog log;
  private final ReplicaState state;
  private final UnconfirmedResizes unconfirmedResizes = new UnconfirmedResizes();
  private final Preemptor preemptor;
  private final RequestRules requestRules;
  private final RestorationRules restorationRules;
  private final InventoryChunkRules chunkRules;
  private final GateDecider gateDecider;
  private final LostTrafficLimiter limiter;

  ProposalDecider(
      DecisionLog log, Scheduler scheduler, Admission.Routing routing, IntSupplier tokenCount) {
    this.log = log;
    state = log.getState();
    var searches = new PathSearchQueue(scheduler, routing.searchPool(), routing.pathSearch());
    var removalHolds = new RemovalHolds(scheduler);
    var idFences = new ConnectionFences<Long>();
    var lostTraffic = new LostTrafficTracker(state, routing.switchStates());
    limiter = new LostTrafficLimiter(log, scheduler, lostTraffic, routing.switchStates());
    limiter.start();
    preemptor = new Preemptor(log, scheduler, searches, routing.switchStates(), lostTraffic);
    requestRules =
        new RequestRules(
            log,
            searches,
            preemptor,
            new SupersededRetries(scheduler),
            idFences,
            removalHolds,
            lostTraffic,
            limiter,
            new RefusalDeferrals(state, scheduler),
            unconfirmedResizes,
            new RequestMemoryRules(log, scheduler, tokenCount),
            routing.switchStates());
    RestorationContexts contexts = new RestorationContexts();
    restorationRules =
        new RestorationRules(
            log, searches, preemptor, routing.pathSearch(), removalHolds, lostTraffic, contexts);
    gateDecider = new GateDecider(log, routing.pathSearch(), routing.switchStates());
    chunkRules =
        new InventoryChunkRules(
            log,
            new InventoryRetryQueue(scheduler),
            idFences,
            removalHolds,
            contexts,
            new DetourRules(log, routing.pathSearch(), removalHolds));
  }

  void decideProposals(List<PendingProposal> batch) {
    prefetchProposals(batch);
    boolean hasConfirmations = false;
    for (PendingProposal pending : batch) {
      decideProposal(pending);
      hasConfirmations |= pending.proposal.hasConfirmations();
    }
    if (hasConfirmations) {
      preemptor.onConfirmationsDecided();
    }
  }

  private void prefetchProposals(List<PendingProposal> batch) {
    BlockPrefetcher prefetcher = state.getPrefetcher();
    for (PendingProposal pending : batch) {
      if (pending.proposal.hasRequest()) {
        Request request = pending.proposal.getRequest();
        prefetcher.addRequest(
            request.getId(), request.getRequestId(), RequestRules.computeAttemptKey(request));
        if (request.getCandidatesCount() > 0) {
          prefetchRoute(request.getCandidates(0));
        }
      } else if (pending.proposal.hasRestore()) {
        Restore.Change change = pending.proposal.getRestore().getChanges(pending.changeIndex);
        prefetcher.addMove(change.getSlot());
        if (change.getCandidatesCount() > 0) {
          prefetchRoute(change.getCandidates(0));
        }
      }
      Revisions confirmations = pending.proposal.getConfirmations();
      for (int index = 0; index < confirmations.getSlotsCount(); index++) {
        prefetcher.addConfirmation(confirmations.getSlots(index));
      }
    }
    prefetcher.prefetchProposals();
  }

  private void prefetchRoute(Route route) {
    for (int hop = 0; hop < route.getLinksCount(); hop++) {
      state.getPrefetcher().addLink(route.getLinks(hop));
    }
  }

  private void decideProposal(PendingProposal pending) {
    Proposal proposal = pending.proposal;
    switch (proposal.getKindCase()) {
      case REQUEST -> requestRules.decideRequest(pending, proposal.getRequest());
      case RESTORE -> restorationRules.decideRestoration(pending);
      case CONFIRMATIONS -> decideConfirmations(pending, proposal.getConfirmations());
      case INVENTORY_CHUNK -> chunkRules.decideChunk(pending);
      case GATES -> gateDecider.decideGates(pending, proposal.getGates());
      case LEARNED_LIMIT -> decideLearnedLimit(pending, proposal.getLearnedLimit());
      case LOST_LABELS -> decideLostLabels(pending, proposal.getLostLabels());
      case ENFORCED_LIMIT ->
          limiter.decideReport(pending, LostTrafficCodec.decodeLimit(proposal.getEnforcedLimit()));
      case KIND_NOT_SET -> {}
    }
  }

  /** No further decision reaches the log. */
  void close() {
    log.close();
  }

  /** An outdated or repeated confirmation gets no decision. */
  private void decideConfirmations(PendingProposal pending, Revisions confirmations) {
    LegRole role = LegRole.ALL.get(confirmations.getRole());
    for (int index = 0; index < confirmations.getSlotsCount(); index++) {
      EncodedRecord record = state.viewRecord(confirmations.getSlots(index));
      long revision = confirmations.getRevisions(index);
      if (record != null && record.canConfirm(role, revision)) {
        revision = unconfirmedResizes.findEquivalentRevision(record, role, revision);
        addKeyIfActive(record);
        log.getWriter().addConfirm(record.getSlot(), role, revision);
        long neededMbps = unconfirmedResizes.confirmRevision(record, role, revision);
        if (neededMbps > 0
            && record.isLegActive(role)
            && neededMbps < record.getBookedMbps(record.getLastPath(role))) {
          log.getWriter().addLowerBooking(record.getSlot(), role, neededMbps);
        }
        log.endDecision(DecisionCause.SWITCH_REPORT, pending);
      }
    }
  }

  private void decideLearnedLimit(PendingProposal pending, LearnedLimit limit) {
    if (state.getBookings().getTables().isChangedBy(limit)) {
      log.getWriter().addLearnedLimit(limit);
      log.endDecision(DecisionCause.SWITCH_REPORT, pending);
      preemptor.onLimitLearned();
    }
  }

  private void decideLostLabels(PendingProposal pending, LostLabels labels) {
    int switchIndex = labels.getSwitchIndex();
    if (switchIndex >= 0
        && switchIndex < state.getInventory().getSwitchCount()
        && state.awaitsLostLabels(switchIndex)) {
      log.getWriter().addLostLabels(labels);
      log.endDecision(DecisionCause.SWITCH_REPORT, pending);
    }
  }

  /** A confirmation changes a read of an id only while its record is active. */
  private void addKeyIfActive(EncodedRecord record) {
    if (record.getPhase() == Phase.ACTIVE) {
      log.addKey(ReservationKeys.hashId(record.decodeId()));
    }
  }
}
