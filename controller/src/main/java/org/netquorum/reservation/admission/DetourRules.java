package org.netquorum.reservation.admission;

import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.netquorum.inventory.Inventory;
import org.netquorum.model.DecisionCause;
import org.netquorum.model.ReservationRecord;
import org.netquorum.reservation.admission.RestorationSimulator.Move;
import org.netquorum.reservation.admission.RestorationSimulator.Result;
import org.netquorum.reservation.state.Outcome;
import org.netquorum.reservation.state.ReservationKeys;
import org.netquorum.reservation.wire.DetourPlan;
import org.netquorum.reservation.wire.InventoryChunk;

/**
 * Books the detours of an inventory change with it. Invariant: unless the change is forced, each
 * reservation whose path it breaks has a new one before any other proposal is decided
 * (journal/refused-removals.md). Most moves of a large change precede it, in batches.
 */
final class DetourRules {
  /** Bounds the time of the searches for the reservations that changed after the origin's plan. */
  private static final int MAX_SEARCH_COUNT = 256;

  private final DecisionLog log;
  private final PathRules pathRules;
  private final PathSearch pathSearch;
  private final RemovalHolds removalHolds;

  /** The sizes that the last simulation read, so that its moves get the same rules in the log. */
  private final Int2IntMap simulatedMtusBytes = new Int2IntOpenHashMap();

  DetourRules(DecisionLog log, PathSearch pathSearch, RemovalHolds removalHolds) {
    this.removalHolds = removalHolds;
    this.log = log;
    this.pathSearch = pathSearch;
    pathRules = new PathRules(log, this::getSimulatedMtuBytes);
  }

  /**
   * Returns the effect of the change that {@code lastChunk} completes, or null if the origin must
   * plan again. Changes nothing.
   */
  @Nullable Result simulateChange(PendingProposal pending, InventoryChunk lastChunk) {
    DetourPlan plan = pending.proposal.getDetourPlan();
    var detoursBySlot = new Int2ObjectOpenHashMap<DetourPlan.Detour>(plan.getDetoursCount());
    plan.getDetoursList().forEach(detour -> detoursBySlot.put(detour.getSlot(), detour));

    Inventory base = log.getState().getInventory();
    simulatedMtusBytes.clear();
    var simulator =
        new RestorationSimulator(
            log.getState().copy(), pending.getMemoryBudget(), this::getSimulatedMtuBytes);
    Result result = new Result(new ArrayList<>(), new ArrayList<>());
    List<ReservationRecord> unplanned = new ArrayList<>();
    for (ReservationRecord record : simulator.applyChange(lastChunk)) {
      DetourPlan.Detour detour = detoursBySlot.get(record.slot());
      if (detour == null || detour.getCreatedRevision() != record.createdRevision()) {
        unplanned.add(record);
      } else if (!detour.hasRoute()) {
        result.downRecords().add(record);
      } else if (simulator.tryMove(record, detour.getRoute())) {
        result.moves().add(new Move(record, detour.getRoute()));
      } else {
        unplanned.add(record);
      }
    }
    if (unplanned.size() > MAX_SEARCH_COUNT && !plan.getForce()) {
      holdLinks(base, simulator.getInventory());
      return null;
    }
    int searchCount = Math.min(unplanned.size(), MAX_SEARCH_COUNT);
    Result searched =
        simulator.restoreRecords(
            unplanned.subList(0, searchCount),
            pathSearch.createDetourSearch(base, simulator.getInventory(), plan.getForce()));
    result.moves().addAll(searched.moves());
    result.downRecords().addAll(searched.downRecords());
    result.downRecords().addAll(unplanned.subList(searchCount, unplanned.size()));
    if (result.downRecords().isEmpty() || plan.getForce()) {
      return result;
    }
    holdLinks(base, simulator.getInventory());
    return null;
  }

  /** Keeps the next plan complete. */
  private void holdLinks(Inventory base, Inventory changed) {
    removalHolds.holdLinks(RestorationSimulator.findDegradedLinks(base, changed));
  }

  private int getSimulatedMtuBytes(int link) {
    return simulatedMtusBytes.computeIfAbsent(
        link, (int key) -> pathSearch.getVerifiedMtuBytes(key));
  }

  /** Call it right after the decision of the change that was simulated. */
  void writeMoves(PendingProposal pending, List<Move> moves) {
    for (Move move : moves) {
      Outcome outcome = writeMove(pending, move);
      if (outcome != Outcome.APPLIED) {
        throw new IllegalStateException(
            "the simulated move of slot " + move.record().slot() + " has the outcome " + outcome);
      }
    }
  }

  /** Makes those moves of a batch that still apply, and returns them. A new plan has the rest. */
  Result writeBatch(PendingProposal pending) {
    simulatedMtusBytes.clear();
    removalHolds.recordBatch(pending.proposal.getDetourPlan().getDegradedLinksList());
    List<Move> moves = new ArrayList<>();
    for (DetourPlan.Detour detour : pending.proposal.getDetourPlan().getDetoursList()) {
      ReservationRecord record = log.getState().getRecord(detour.getSlot());
      if (record != null && record.revision() == detour.getRevision()) {
        var move = new Move(record, detour.getRoute());
        if (writeMove(pending, move) == Outcome.APPLIED) {
          moves.add(move);
        }
      }
    }
    return new Result(moves, List.of());
  }

  private Outcome writeMove(PendingProposal pending, Move move) {
    ReservationRecord record = move.record();
    Outcome outcome =
        pathRules.moveRecord(
            pending.getMemoryBudget(),
            record,
            record.bandwidthMbps(),
            List.of(move.route()),
            /* isAwaited= */ false);
    if (outcome == Outcome.APPLIED) {
      log.addKey(ReservationKeys.hashId(record.id()));
      log.endDecision(DecisionCause.INVENTORY_CHANGE, pending);
    }
    return outcome;
  }
}
