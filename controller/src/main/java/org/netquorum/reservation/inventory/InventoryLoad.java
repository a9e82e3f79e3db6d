package org.netquorum.reservation.inventory;

import com.google.protobuf.ByteString;
import it.unimi.dsi.fastutil.longs.LongList;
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
  long deadlineNanos;
  long requestKey;
  LongList writtenKeys = LongList.of();

  /** The answer to the removal of an absent element, once its fence is raised. */
  @Nullable ApiException absence;

  Inventory base = Inventory.EMPTY;
  List<Integer> removedLinks = List.of();
  @Nullable DetourPlan detourPlan;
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

  void fail(Throwable error) {
    reply.completeExceptionally(
        unresolvedCount == 0
            ? error
            : new ApiException(
                Reason.OUTCOME_UNKNOWN,
                "the inventory change may have been applied; repeat the request ("
                    + error.getMessage()
                    + ")"));
  }
}
