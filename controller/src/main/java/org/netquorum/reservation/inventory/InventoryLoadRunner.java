package org.netquorum.reservation.inventory;

import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.IntPredicate;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.netquorum.api.ApiException;
import org.netquorum.api.Reason;
import org.netquorum.inventory.Inventory;
import org.netquorum.model.ReservationRecord;
import org.netquorum.model.VersionRange;
import org.netquorum.reservation.PathPlanner;
import org.netquorum.reservation.ReservationLog;
import org.netquorum.reservation.StateLimit;
import org.netquorum.reservation.state.InventoryChanges;
import org.netquorum.reservation.state.InventoryRefusal;
import org.netquorum.reservation.state.ReservationStateMachine;
import org.netquorum.reservation.state.WireValues;
import org.netquorum.reservation.wire.DetourPlan;
import org.netquorum.reservation.wire.InventoryChange;
import org.netquorum.reservation.wire.InventoryChunk;
import org.netquorum.reservation.wire.Proposal;
import org.netquorum.runtime.ProposalTracker;
import org.netquorum.runtime.Scheduler;
import org.netquorum.runtime.WorkClass;

/**
 * Applies one topology or removal at a time to the inventory. The change is computed off the log
 * thread and proposed in chunks, so that a large topology delays neither heartbeats nor other
 * writes. If it breaks paths, it is proposed with their detours. If those are many, they are first
 * made in batches, and the change then has only the detours of reservations that came meanwhile.
 */
final class InventoryLoadRunner {
  private static final int MAX_ATTEMPTS = 4;

  /** A chunk is large, and deciding the last one builds a whole inventory. */
  private static final long CHUNK_TIMEOUT_NANOS = 6 * ProposalTracker.TIMEOUT_NANOS;

  /** Ends a load whose write quorum does not answer, within the timeout of an HTTP call. */
  private static final long LOAD_TIMEOUT_NANOS = 55_000_000_000L;

  /** An upload aims to end this long before that timeout. */
  private static final long UPLOAD_MARGIN_NANOS = 10_000_000_000L;

  private static final long CONFIRMATION_TIMEOUT_NANOS = 1_000_000_000L;

  /** A removal replies after this time even if a neighbor has not confirmed its gate. */
  private static final long GATE_TIMEOUT_NANOS = 4_000_000_000L;

  /** Above the longest flow cache lag. */
  private static final long ROUND_TIMEOUT_NANOS = 5_000_000_000L;

  private static final long CONFIRMATION_POLL_NANOS = 20_000_000L;

  private final ReservationLog log;
  private final ReservationStateMachine state;
  private final StateLimit stateLimit;
  private final PathPlanner planner;
  private final IntPredicate hasAbandonedPath;
  private final Scheduler scheduler;
  private final Executor backgroundPool;
  private final RandomGenerator random;
  private final MoveTracker moveTracker;
  private final ReleaseTracker releaseTracker;
  private @Nullable InventoryLoad current;

  /** {@code hasAbandonedPath} selects the directed links whose paths a removal waits for. */
  InventoryLoadRunner(
      ReservationLog log,
      ReservationStateMachine state,
      StateLimit stateLimit,
      PathPlanner planner,
      IntPredicate hasAbandonedPath,
      Scheduler scheduler,
      Executor backgroundPool,
      RandomGenerator random) {
    this.log = log;
    this.state = state;
    this.stateLimit = stateLimit;
    this.planner = planner;
    this.hasAbandonedPath = hasAbandonedPath;
    this.scheduler = scheduler;
    this.backgroundPool = backgroundPool;
    this.random = random;
    moveTracker = new MoveTracker(state);
    state.addListener(moveTracker);
    releaseTracker =
        new ReleaseTracker(state, () -> current != null && current.releasesReservations);
    state.addListener(releaseTracker);
    scheduler.repeat(1_000_000_000L, this::expireLoad);
  }

  private void expireLoad() {
    if (current != null && scheduler.getNanos() > current.deadlineNanos) {
      current.reply.completeExceptionally(
          new ApiException(
              Reason.OUTCOME_UNKNOWN,
              "the inventory change timed out, and may have been applied; repeat the request"));
    }
  }

  void startLoad(InventoryLoad load, boolean isDryRun, boolean isForced) {
    load.isDryRun = isDryRun;
    load.isForced = isForced;
    if (current != null && !current.reply.isDone()) {
      load.reply.completeExceptionally(
          new ApiException(
              Reason.OVERLOADED,
              "this controller is applying another inventory change; retry later"));
      return;
    }
    current = load;
    load.startNanos = scheduler.getNanos();
    load.deadlineNanos = load.startNanos + LOAD_TIMEOUT_NANOS;
    load.reply.whenCompleteAsync(
        (_, _) -> current = load.equals(current) ? null : current, scheduler);
    startAttempt(load);
  }

  /** Returns false after failing {@code load} if {@code attemptCount} exceeds the limit. */
  private boolean checkAttemptCount(InventoryLoad load, int attemptCount) {
    if (attemptCount > MAX_ATTEMPTS) {
      load.fail(
          log.isReady()
              ? new ApiException(
                  Reason.OVERLOADED,
                  "the inventory change did not apply in "
                      + MAX_ATTEMPTS
                      + " attempts; retry later")
              : ReservationLog.createNoQuorumError());
      return false;
    }
    return true;
  }

  private void startAttempt(InventoryLoad load) {
    load.awaitedChunk = null;
    load.detourPlans.clear();
    load.releasedIds = List.of();
    if (!checkAttemptCount(load, ++load.attemptCount)) {
      return;
    }
    CompletableFuture<Inventory> base = new CompletableFuture<>();
    // The change must not be refused for a booking that an earlier reply reported as freed.
    log.readState(base, () -> base.complete(state.getInventory()));
    base.thenApplyAsync(
            inventory -> {
              load.requestKey = load.fence.isFromCaller() ? load.hashRequest.getAsLong() : 0;
              load.writtenKeys = load.collectKeys.apply(inventory);
              return load.computeChange.apply(inventory);
            },
            backgroundPool)
        .whenCompleteAsync(
            (change, failure) -> {
              if (failure != null) {
                Throwable cause = Objects.requireNonNullElse(failure.getCause(), failure);
                if (cause instanceof ApiException error
                    && error.getReason() == Reason.NOT_FOUND
                    && !load.isDryRun) {
                  load.absence = error;
                  proposeFences(load, base.resultNow());
                  return;
                }
                // A refusal reveals the inventory that it was computed on.
                replyWhenVisible(
                    load,
                    base.isCompletedExceptionally() ? 0 : base.resultNow().getLogIndex(),
                    () -> load.fail(cause));
                return;
              }
              load.base = base.resultNow();
              checkChange(load, change);
            },
            scheduler);
  }

  private void checkChange(InventoryLoad load, InventoryChange change) {
    ApiException excess = stateLimit.findInventoryRefusal(load.base, change);
    if (excess != null) {
      replyWhenVisible(load, log.getAppliedIndex(), () -> load.fail(excess));
      return;
    }
    if (InventoryChanges.isEmpty(change)
        && change.getTenantsCount() + change.getRemovedTenantsCount() == 0) {
      if (load.isDryRun) {
        complete(load, load.base, ChangeImpact.NONE);
      } else {
        proposeFences(load, load.base);
      }
      return;
    }
    load.releasesReservations = change.getReleasesReservations();
    if (load.isDryRun
        && load.releasesReservations
        && state.findRefusal(change.toBuilder().clearReleasesReservations().build())
            instanceof InventoryRefusal.SwitchInUse(List<ReservationRecord> records)) {
      load.releasedIds = records.stream().map(ReservationRecord::id).toList();
    }
    InventoryRefusal refusal = load.isDryRun ? state.findRefusal(change) : null;
    if (refusal != null) {
      handleRefusal(load, refusal, log.getAppliedIndex());
    } else if (DetourPlanner.canBreakPaths(load.base, change)) {
      planDetours(load, change);
    } else if (load.isDryRun) {
      complete(load, InventoryChanges.previewChange(load.base, change), ChangeImpact.NONE);
    } else {
      proposeChange(load, change);
    }
  }

  private void planDetours(InventoryLoad load, InventoryChange change) {
    boolean isRemoval = change.getRemovedLinksCount() > 0;
    long index = log.getAppliedIndex();
    var detours =
        new DetourPlanner(
            planner,
            load.startNanos,
            state.copyState(),
            stateLimit.getBudget(),
            load.reply::isDone);
    boolean mayUseBatches =
        state.getState().getClusterVersion() >= VersionRange.SECOND_VERSION
            && load.batchImpact.movedCount() > load.movedCountBeforeBatches;
    boolean isForced = load.isForced;
    CompletableFuture.supplyAsync(
            () -> {
              detours.planDetours(change, isForced, load.isDryRun, mayUseBatches);
              List<DetourPlan> batches = mayUseBatches ? detours.encodeBatches() : List.of();
              return batches.isEmpty() ? List.of(detours.encodePlan(isForced)) : batches;
            },
            backgroundPool)
        .whenCompleteAsync(
            (plans, failure) -> {
              if (failure != null) {
                load.fail(Objects.requireNonNullElse(failure.getCause(), failure));
                return;
              }
              load.restorationImpact = detours.getRestorationImpact();
              // The dry run of a removal lists what that of a load would refuse.
              ApiException refusal =
                  load.isForced ? null : detours.findRefusal(load.isDryRun && isRemoval);
              if (refusal != null) {
                replyWhenVisible(load, index, () -> load.fail(refusal));
              } else if (load.isDryRun) {
                Inventory preview = InventoryChanges.previewChange(load.base, change);
                replyWhenVisible(load, index, () -> complete(load, preview, detours.getImpact()));
              } else if (!load.reply.isDone()) {
                load.detourPlans.addAll(plans);
                load.awaitedSlots = detours.listAwaitedSlots();
                if (plans.getFirst().getIsBatch()) {
                  load.movedCountBeforeBatches = load.batchImpact.movedCount();
                }
                proposeChange(load, change);
              }
            },
            scheduler);
  }

  /**
   * Only raises the fences, so that no earlier write takes effect later. That the request changes
   * nothing is known only for {@code base}.
   */
  private void proposeFences(InventoryLoad load, Inventory base) {
    proposeChange(
        load,
        InventoryChange.newBuilder()
            .setFenceOnly(true)
            .setBaseRevision(base.getRevision())
            .build());
  }

  private void proposeChange(InventoryLoad load, InventoryChange change) {
    load.isFenceOnly = change.getFenceOnly();
    load.removedLinks = change.getRemovedLinksList();
    load.data = change.toBuilder().addAllWrittenKeys(load.writtenKeys).build().toByteString();
    Runnable propose =
        () -> proposeChunk(load, random.nextLong(), /* sequence= */ 0, /* offset= */ 0);
    if (change.getRemovedSwitchesCount() == 0) {
      propose.run();
    } else {
      // This controller has applied every removal in the base, and a later one causes a conflict.
      log.runAfterRemovalPause(() -> {
        if (!load.reply.isDone()) {
          propose.run();
        }
      });
    }
  }

  private void proposeChunk(InventoryLoad load, long uploadId, int sequence, int offset) {
    int end = Math.min(load.data.size(), offset + load.sizer.getSizeBytes());
    InventoryChunk chunk =
        InventoryChunk.newBuilder()
            .setUploadId(uploadId)
            .setSequence(sequence)
            .setLast(end == load.data.size())
            .setFenceSequence(load.fence.sequence())
            .setData(load.data.substring(offset, end))
            .build();
    load.awaitedChunk = chunk;
    load.proposedBytes = end;
    load.chunkStartNanos = scheduler.getNanos();
    new ProposedChunk(load, chunk).sendChunk();
  }

  private final class ProposedChunk implements ProposalTracker.Proposer {
    private final InventoryLoad load;
    private final InventoryChunk chunk;

    /** Limited per chunk, since a long upload can meet several changes of leader. */
    private int copyCount = 1;

    ProposedChunk(InventoryLoad load, InventoryChunk chunk) {
      this.load = load;
      this.chunk = chunk;
    }

    void sendChunk() {
      load.unresolvedCount += chunk.getLast() ? 1 : 0;
      Proposal.Builder proposal =
          WireValues.createProposal(load.fence)
              .setInventoryChunk(chunk)
              .setInventoryRequestKey(load.requestKey);
      if (chunk.getLast() && !load.detourPlans.isEmpty()) {
        proposal.setDetourPlan(load.detourPlans.getFirst());
      }
      log.propose(WorkClass.REQUEST, proposal, this);
    }

    @Override
    public long getTimeoutNanos() {
      return CHUNK_TIMEOUT_NANOS;
    }

    @Override
    public boolean isAwaited(long proposalId) {
      return Objects.equals(chunk, load.awaitedChunk) && !load.reply.isDone();
    }

    /** If both copies are decided, the second is a conflict, which at worst restarts the upload. */
    @Override
    public void onLost() {
      if (checkAttemptCount(load, ++copyCount)) {
        sendChunk();
      }
    }

    @Override
    public void onShed() {
      load.unresolvedCount -= chunk.getLast() ? 1 : 0;
      onLost();
    }
  }

  void onChunkDecided(InventoryChunk chunk, @Nullable InventoryRefusal refusal) {
    InventoryLoad load = current;
    // The leader may have raised the fence, and added the affected slots.
    if (load == null
        || !Objects.equals(
            chunk.toBuilder().setFenceSequence(load.fence.sequence()).clearAffectedSlots().build(),
            load.awaitedChunk)) {
      return;
    }
    load.awaitedChunk = null;
    load.unresolvedCount -= chunk.getLast() ? 1 : 0;
    if (refusal != null && chunk.hasAffectedSlots()) {
      endBatch(load, ChangeImpact.resolveSlots(chunk.getAffectedSlots(), state.getState()));
    } else if (refusal != null) {
      handleRefusal(load, refusal, state.getLastIndex());
    } else if (load.isFenceOnly) {
      ApiException absence = load.absence;
      replyWhenVisible(
          load,
          state.getLastIndex(),
          () -> {
            if (absence == null) {
              complete(load, load.base, ChangeImpact.NONE);
            } else {
              load.fail(absence);
            }
          });
    } else if (chunk.getLast()) {
      completeAfterMoves(
          load, ChangeImpact.resolveSlots(chunk.getAffectedSlots(), state.getState()));
    } else {
      long nowNanos = scheduler.getNanos();
      load.sizer.recordCommit(
          nowNanos - load.chunkStartNanos,
          load.data.size() - load.proposedBytes,
          load.deadlineNanos - UPLOAD_MARGIN_NANOS - nowNanos);
      scheduler.execute(() ->
          proposeChunk(load, chunk.getUploadId(), chunk.getSequence() + 1, load.proposedBytes));
    }
  }

  private void endBatch(InventoryLoad load, ChangeImpact impact) {
    load.batchImpact = load.batchImpact.addLater(impact);
    load.detourPlans.removeFirst();
    if (impact.movedCount() > 0) {
      load.attemptCount = 0;
    }
    scheduler.execute(() -> {
      if (load.reply.isDone()) {
        return;
      }
      if (load.detourPlans.isEmpty()) {
        awaitRound(load, scheduler.getNanos() + ROUND_TIMEOUT_NANOS);
      } else {
        proposeChunk(load, random.nextLong(), /* sequence= */ 0, /* offset= */ 0);
      }
    });
  }

  /** After the timeout, the next plan shows which detours do not fit. */
  private void awaitRound(InventoryLoad load, long deadlineNanos) {
    if (load.reply.isDone()) {
      return;
    }
    if (scheduler.getNanos() < deadlineNanos
        && Arrays.stream(load.awaitedSlots)
            .mapToObj(state.getState()::viewRecord)
            .anyMatch(record -> record != null && !record.arePathsConfirmed())) {
      scheduler.schedule(CONFIRMATION_POLL_NANOS, () -> awaitRound(load, deadlineNanos));
    } else {
      startAttempt(load);
    }
  }

  private void handleRefusal(InventoryLoad load, InventoryRefusal refusal, long index) {
    if (refusal instanceof InventoryRefusal.Conflict) {
      scheduler.execute(() -> startAttempt(load));
    } else if (refusal instanceof InventoryRefusal.ReleaseUnconfirmed unconfirmed) {
      awaitConfirmation(load, unconfirmed, scheduler.getNanos() + CONFIRMATION_TIMEOUT_NANOS);
    } else {
      ApiException error =
          refusal instanceof InventoryRefusal.Superseded
              ? load.fence.createRefusal(
                  "a switch, link, tenant or reservation that the request affects")
              : InventoryErrors.createError(refusal, state);
      replyWhenVisible(load, index, () -> load.fail(error));
    }
  }

  private void awaitConfirmation(
      InventoryLoad load, InventoryRefusal.ReleaseUnconfirmed refusal, long deadlineNanos) {
    scheduler.schedule(
        CONFIRMATION_POLL_NANOS,
        () -> {
          if (load.reply.isDone()) {
            return;
          }
          if (refusal.hasEnded().test(state.getState())) {
            startAttempt(load);
          } else if (scheduler.getNanos() < deadlineNanos) {
            awaitConfirmation(load, refusal, deadlineNanos);
          } else {
            load.fail(InventoryErrors.createError(refusal, state));
          }
        });
  }

  private void completeAfterMoves(InventoryLoad load, ChangeImpact impact) {
    Inventory inventory = state.getInventory();
    load.releasedIds = releaseTracker.getCurrentIds();
    moveTracker.awaitMoves(
        load.base,
        impact.movedCount(),
        isComplete -> {
          if (isComplete) {
            completeAfterGates(load, inventory, impact, scheduler.getNanos() + GATE_TIMEOUT_NANOS);
          } else {
            load.reply.completeExceptionally(
                new ApiException(
                    Reason.OUTCOME_UNKNOWN,
                    "the inventory change was applied, but some of its detours may be lost;"
                        + " \"netquorum status\" counts the reservations that are DOWN"));
          }
        });
  }

  private void completeAfterGates(
      InventoryLoad load, Inventory inventory, ChangeImpact impact, long deadlineNanos) {
    if (scheduler.getNanos() < deadlineNanos
        && load.removedLinks.stream()
            .anyMatch(
                link -> hasAbandonedPath.test(2 * link) || hasAbandonedPath.test(2 * link + 1))) {
      scheduler.schedule(
          CONFIRMATION_POLL_NANOS,
          () -> completeAfterGates(load, inventory, impact, deadlineNanos));
    } else {
      // A later read must find the paths freed.
      replyWhenVisible(load, state.getLastIndex(), () -> complete(load, inventory, impact));
    }
  }

  private void complete(InventoryLoad load, Inventory inventory, ChangeImpact impact) {
    replyWhenVisible(
        load,
        inventory.getLogIndex(),
        () ->
            load.reply.complete(
                new InventoryUpdate(
                    load.base,
                    inventory,
                    load.restorationImpact.applyTo(
                        load.batchImpact.addLater(impact.withReleased(load.releasedIds))))));
  }

  private void replyWhenVisible(InventoryLoad load, long index, Runnable action) {
    log.runWhenVisibleInBothClasses(index, load.reply, action);
  }
}
