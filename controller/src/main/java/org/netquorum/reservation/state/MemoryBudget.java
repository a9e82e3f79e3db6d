package org.netquorum.reservation.state;

import org.netquorum.inventory.Inventory;
import org.netquorum.model.ReservationRecord;
import org.netquorum.reservation.wire.InventoryChange;

/**
 * Tells which decisions fit a heap of {@code heapBytes} (journal/state-limit.md). Admission asks
 * before each decision that adds bytes. Applying a decision never asks, so every log replays.
 *
 * <p>The shares are sixteenths of the heap above {@code FIXED_BYTES} and the request memory.
 * Reservations and inventory may fill 12, and longer paths 14. Paths that replace one at least as
 * long, and incomplete uploads, have one each, so that a full state can still be restored and
 * changed.
 */
public record MemoryBudget(long heapBytes) {
  /**
   * The leader's two request histories, the log's cache, the watch buffers, the libraries, and the
   * queues under overload.
   */
  private static final long FIXED_BYTES = 192 << 20;

  /** A larger heap has 8-byte references, for which the estimates do not hold. */
  private static final long MAX_HEAP_BYTES = 31L << 30;

  private static final long SWITCH_BYTES = 6 << 10;
  private static final long LINK_BYTES = 1 << 10;

  /** A leader has two states, and so has a controller that loads a snapshot. */
  private static final long REQUEST_ENTRY_BYTES = 2 * RequestGeneration.ENTRY_BYTES;

  private static final int SHARE_COUNT = 16;
  private static final int ADDITION_SHARE_COUNT = 12;
  private static final int PATH_SHARE_COUNT = 14;

  public static final MemoryBudget LARGEST = new MemoryBudget(MAX_HEAP_BYTES);

  /** Returns the bytes left for new reservations and inventory, which may be negative. */
  public long computeFreeBytes(ReplicaState state) {
    return ADDITION_SHARE_COUNT * getShareBytes() - computeUsedBytes(state);
  }

  /** Returns whether {@code record} may get a further path of {@code hopCount} hops. */
  public boolean canAddPath(ReplicaState state, ReservationRecord record, int hopCount) {
    long pathBytes = StateSize.HOP_BYTES * hopCount;
    if (hopCount <= record.lastHopCount()
        && (record.paths().isEmpty()
            || state.store.size.getOverlapBytes() + pathBytes <= getShareBytes())) {
      return true;
    }
    return computeUsedBytes(state) + pathBytes <= PATH_SHARE_COUNT * getShareBytes();
  }

  /**
   * Returns whether {@code record} may get a standby path that replaces none. It counts as an
   * addition.
   */
  public boolean canAddStandby(ReplicaState state, ReservationRecord record, int hopCount) {
    return record.demand().getDirectionCount() * StateSize.HOP_BYTES * hopCount
        <= computeFreeBytes(state);
  }

  /** Returns whether a path may get segments. They never take the room of longer paths. */
  public boolean canAddSharedRules(ReplicaState state) {
    return computeSharedRuleBytes(state) == 0 || computeFreeBytes(state) > 0;
  }

  /** Returns false if {@code change} adds switches, links or attributes that do not fit. */
  public boolean canChangeInventory(ReplicaState state, InventoryChange change) {
    Inventory base = state.getInventory();
    long addedBytes =
        SWITCH_BYTES * InventoryChanges.countSwitches(base, change)
            + LINK_BYTES * InventoryChanges.countLinks(base, change)
            + base.estimateAttributeBytes()
            + InventoryChanges.estimateAddedAttributeBytes(base, change)
            - estimateInventoryBytes(base);
    return addedBytes <= 0 || addedBytes <= computeFreeBytes(state);
  }

  /** Returns the limit on all incomplete uploads. It holds any one inventory that fits. */
  public long getUploadBytes() {
    return getShareBytes();
  }

  /** Returns the limit on one controller's rule tables. It holds all rules of a state that fits. */
  public long computeRuleBytes(Inventory inventory) {
    return SHARE_COUNT * getShareBytes() - estimateInventoryBytes(inventory);
  }

  /** Returns the number of entries of the {@link RequestMemory}, which gets up to a sixteenth. */
  public int getRequestMemoryCapacity(RequestLimits limits) {
    return Math.clamp(
        (heapBytes - FIXED_BYTES) / SHARE_COUNT / REQUEST_ENTRY_BYTES,
        0,
        limits.maxMemoryEntryCount());
  }

  private long getShareBytes() {
    long requestBytes = REQUEST_ENTRY_BYTES * getRequestMemoryCapacity(RequestLimits.DEFAULT);
    return (Math.min(heapBytes, MAX_HEAP_BYTES) - FIXED_BYTES - requestBytes) / SHARE_COUNT;
  }

  private static long computeUsedBytes(ReplicaState state) {
    return estimateInventoryBytes(state.getInventory())
        + state.store.size.getHeapBytes()
        + computeSharedRuleBytes(state);
  }

  private static long computeSharedRuleBytes(ReplicaState state) {
    return state.store.size.computeSharedRuleBytes(state.getSharedRules().getRuleCount());
  }

  private static long estimateInventoryBytes(Inventory inventory) {
    return SWITCH_BYTES * inventory.getSwitchCount()
        + LINK_BYTES * (inventory.getDirectedLinkCount() / 2)
        + inventory.estimateAttributeBytes();
  }
}
