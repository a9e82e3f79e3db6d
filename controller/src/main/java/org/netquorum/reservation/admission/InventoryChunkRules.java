package org.netquorum.reservation.admission;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.netquorum.consensus.ReplicatedLog;
import org.netquorum.inventory.Inventory;
import org.netquorum.model.DecisionCause;
import org.netquorum.reservation.state.InventoryRefusal;
import org.netquorum.reservation.state.MemoryBudget;
import org.netquorum.reservation.state.ReplicaState;
import org.netquorum.reservation.wire.InventoryChunk;
import org.netquorum.runtime.ConnectionFences;
import org.netquorum.runtime.ConnectionOrder;

/** Decides the chunks of inventory changes. */
final class InventoryChunkRules {
  private final DecisionLog log;
  private final ReplicaState state;
  private final InventoryRetryQueue retries;
  private final ConnectionFences<Long> idFences;
  private final RemovalHolds removalHolds;
  private final RestorationContexts contexts;
  private final DetourRules detourRules;

  /** Each inventory write is an object of its own, whose key and fence are its sequence number. */
  private final ConnectionFences<Long> writeFences = new ConnectionFences<>();

  InventoryChunkRules(
      DecisionLog log,
      InventoryRetryQueue retries,
      ConnectionFences<Long> idFences,
      RemovalHolds removalHolds,
      RestorationContexts contexts,
      DetourRules detourRules) {
    this.contexts = contexts;
    this.detourRules = detourRules;
    this.log = log;
    this.retries = retries;
    this.idFences = idFences;
    this.removalHolds = removalHolds;
    state = log.getState();
  }

  /** Decides the chunk of {@code pending}, or arranges that this method is called again. */
  void decideChunk(PendingProposal pending) {
    var writer =
        new InventoryRetryQueue.Writer(
            pending.origin.id(), pending.proposal.getInventoryRequestKey());
    boolean isLast = pending.proposal.getInventoryChunk().getLast();
    if (!pending.checkToken()) {
      return;
    }
    if (isLast && retries.tryDefer(writer, () -> decideChunk(pending))) {
      pending.reportDeferral();
      return;
    }
    InventoryRefusal refusal = log.runAtomically(() -> writeChunk(pending, writer));
    if (isLast) {
      retries.recordDecision(writer, refusal);
    }
  }

  /** Writes the decisions of a chunk and its moves, and returns the refusal of a last chunk. */
  private @Nullable InventoryRefusal writeChunk(
      PendingProposal pending, InventoryRetryQueue.Writer writer) {
    InventoryChunk chunk = pending.proposal.getInventoryChunk();
    MemoryBudget budget = pending.getMemoryBudget();
    ConnectionOrder order = pending.getConnectionOrder();
    // The fence of each reservation that the change releases, which the release raises.
    Map<Long, Long> fencesByIdKey = new HashMap<>();
    // After a conflict the origin computes the change again, and reports a lack of memory itself.
    InventoryRefusal refusal =
        state.findRefusal(
            chunk,
            change -> budget.canChangeInventory(state, change),
            sequence -> writeFences.getFence(sequence, sequence, order) < sequence,
            idKey ->
                idFences.getFence(
                    idKey, fencesByIdKey.computeIfAbsent(idKey, state::getFenceSequence), order));
    if (refusal instanceof InventoryRefusal.Superseded(List<Integer> busySwitches)) {
      busySwitches.forEach(removalHolds::holdSwitch);
    } else if (chunk.getLast() && order.connectionId() != 0) {
      // The origin derives the reason for a refusal from the logged chunk, without the exemptions.
      chunk = chunk.toBuilder().setFenceSequence(state.getLastSequence()).build();
    }
    List<RestorationSimulator.Move> moves = List.of();
    if (refusal == null && pending.proposal.getDetourPlan().getIsBatch()) {
      refusal = new InventoryRefusal.Conflict();
      chunk =
          chunk.toBuilder().setAffectedSlots(detourRules.writeBatch(pending).encodeSlots()).build();
    } else if (refusal == null && pending.proposal.hasDetourPlan()) {
      RestorationSimulator.Result result = detourRules.simulateChange(pending, chunk);
      if (result == null) {
        refusal = new InventoryRefusal.Conflict();
      } else {
        moves = result.moves();
        removalHolds.releaseLinks();
        chunk = chunk.toBuilder().setAffectedSlots(result.encodeSlots()).build();
      }
    }
    boolean isAccepted = refusal == null && (chunk.getLast() || freeUploadMemory(chunk, budget));
    if (isAccepted && chunk.getLast()) {
      // A change of delay alters the replies for all reservations on the link.
      log.addKey(ReplicatedLog.ALL_KEYS);
      long sequence = log.getWriter().getSequence();
      writeFences.recordWrite(sequence, /* previousPosition= */ 0, sequence, order);
    }
    Inventory base = state.getInventory();
    log.getWriter().addInventoryChunk(pending.origin.id(), chunk, isAccepted);
    log.endDecision(DecisionCause.INVENTORY_CHANGE, pending);
    if (isAccepted && pending.proposal.hasDetourPlan()) {
      contexts.recordChange(pending, base, state.getInventory());
    }
    detourRules.writeMoves(pending, moves);
    if (isAccepted) {
      fencesByIdKey.forEach((idKey, previous) ->
          idFences.recordWrite(idKey, previous, state.getFenceSequence(idKey), order));
    }
    if (isAccepted && !chunk.getLast()) {
      retries.recordUpload(writer);
    }
    return refusal;
  }

  /**
   * Discards the least recently extended uploads until the rest fit beside {@code chunk}, and
   * returns whether they do. A refused chunk that is out of sequence ends its upload.
   */
  private boolean freeUploadMemory(InventoryChunk chunk, MemoryBudget budget) {
    List<InventoryChunk> uploads = state.getUploads();
    long byteCount =
        chunk.getData().size()
            + uploads.stream().mapToLong(upload -> upload.getData().size()).sum();
    for (InventoryChunk upload : uploads) {
      if (byteCount > budget.getUploadBytes() && upload.getUploadId() != chunk.getUploadId()) {
        byteCount -= upload.getData().size();
        log.getWriter()
            .addInventoryChunk(
                /* originId= */ 0,
                InventoryChunk.newBuilder().setUploadId(upload.getUploadId()).build(),
                /* accepted= */ false);
        log.endDecision();
      }
    }
    return byteCount <= budget.getUploadBytes();
  }
}
