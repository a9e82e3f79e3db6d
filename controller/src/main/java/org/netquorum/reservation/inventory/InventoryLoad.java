package org.netquorum.reservation.inventory;

import com.google.protobuf.ByteString;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.netquorum.api.ApiException;
import org.netquorum.api.Reason;
import org.netquorum.inventory.Inventory;
import org.netquorum.reservation.wire.DetourPlan;
import org.netquorum.reservation.wire.InventoryChange;
import org.netquorum.reservation.wire.InventoryChunk;
import org.netquorum.runtime.WriteFence;

/** One write to the inventory: how to compute its change, and the state of its attempts. */
final class InventoryLoad {
  final WriteFence fence;
  final LongSupplier hashRequest;
  final Function<Inventory, LongList> collectKeys;
  final Function<Inventory, InventoryChange> computeChange;
  final CompletableFuture<InventoryUpdate> reply;
  final ChunkSizer sizer = new ChunkSizer();
  ByteString data = ByteString.EMPTY;
  boolean isDryRun;
  boolean isForced;
  boolean isFenceOnly;
  long startNanos;
  long deadlineNanos;
  long requestKey;
  LongList writtenKeys = LongList.of();

  /** The answer to the removal of an absent element, once its fence is raised. */
  @Nullable ApiException absence;

  Inventory base = Inventory.EMPTY;
  List<Integer> removedLinks = List.of();
  boolean releasesReservations;

  /** The reservations that the applied change has released, or that a dry run would. */
  List<String> releasedIds = List.of();

  /** The batches of moves that are still to be proposed, or the one plan of the change. */
  final ArrayDeque<DetourPlan> detourPlans = new ArrayDeque<>();

  /** The slots whose moves must be confirmed after these batches, so that the others fit. */
  int[] awaitedSlots = {};

  /** The committed moves of all batches. */
  ChangeImpact batchImpact = ChangeImpact.NONE;

  /** That of the last plan of detours. */
  RestorationImpact restorationImpact = RestorationImpact.NONE;

  /** Its count when the last batches were planned. If they move nothing, no more are planned. */
  int movedCountBeforeBatches = -1;

  @Nullable InventoryChunk awaitedChunk;
  int proposedBytes;
  long chunkStartNanos;
  int attemptCount;

  /** Last chunks that the log accepted and the state machine has not applied. */
  int unresolvedCount;

  InventoryLoad(
      WriteFence fence,
      LongSupplier hashRequest,
      Function<Inventory, LongList> collectKeys,
      Function<Inventory, InventoryChange> computeChange,
      CompletableFuture<InventoryUpdate> reply) {
    this.fence = fence;
    this.hashRequest = hashRequest;
    this.collectKeys = collectKeys;
    this.computeChange = computeChange;
    this.reply = reply;
  }

  /** Answers {@code error} if the write certainly has no effect, else {@code OUTCOME_UNKNOWN}. */
  void fail(Throwable error) {
    if (unresolvedCount == 0 && batchImpact.movedCount() == 0) {
      reply.completeExceptionally(error);
      return;
    }
    String effect =
        unresolvedCount > 0
            ? "may have been applied"
            : "stopped after " + batchImpact.movedCount() + " reservations had moved to detours";
    reply.completeExceptionally(
        new ApiException(
            Reason.OUTCOME_UNKNOWN,
            "the inventory change %s; repeat the request (%s)"
                .formatted(effect, error.getMessage())));
  }
}
