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
 *
 * <p>A controller needs room for the replicated state, and for the rules of {@code
 * OWNED_SHARE_COUNT} times its even share of the switches (journal/national-memory.md). One that
 * owns more loads their tables in turn.
 */
public record MemoryBudget(long heapBytes, int memberCount) {
  /**
   * The leader's two request histories, the log's cache, the watch buffers, the libraries, and the
   * queues under overload.
   */
  private static final long FIXED_BYTES = 192 << 20;

  /** A larger heap has 8-byte references, for which the estimates do not hold. */
  private static final long MAX_HEAP_BYTES = 31L << 30;

  private static final long SWITCH_BYTES = 6 << 10;
  private static final long LINK_BYTES = 1 << 10;

  // The parts of those two that a controller without switches needs.
  private static final long REPLICATED_SWITCH_BYTES = 1536;
  private static final long REPLICATED_LINK_BYTES = 512;

  private static final int OWNED_SHARE_COUNT = 8;

  /** A leader has two states, and so has a controller that loads a snapshot. */
  private static final long REQUEST_ENTRY_BYTES = 2 * RequestGeneration.ENTRY_BYTES;

  /** A snapshot that is being written or loaded holds a second copy of the events. */
  private static final int EVENT_COPY_COUNT = 2;

  private static final int SHARE_COUNT = 16;
  private static final int ADDITION_SHARE_COUNT = 12;
  private static final int PATH_SHARE_COUNT = 14;

  public static final MemoryBudget LARGEST = new MemoryBudget(MAX_HEAP_BYTES);

  /** Creates the budget of a controller that may own all switches. */
  public MemoryBudget(long heapBytes) {
    this(heapBytes, /* memberCount= */ 1);
  }

  /** Returns how many further reservations like the existing ones fit, which may be negative. */
  public long countFreeRecords(ReplicaState state) {
    StateSize size = state.store.size;
    long meanBytes = size.getMeanRecordBytes();
    long meanReplicatedBytes =
        size.getRecordCount() == 0
            ? meanBytes
            : size.computeReplicatedBytes(/* sharedRuleCount= */ 0) / size.getRecordCount();
    return Math.floorDiv(
        computeFreeBytes(state), computeLocalBytes(meanBytes, meanReplicatedBytes));
  }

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
    return computeUsedBytes(state) - computeFurtherLegBytes(state) + pathBytes
        <= PATH_SHARE_COUNT * getShareBytes();
  }

  /**
   * Returns whether {@code record} may get a standby path that replaces none. It counts as an
   * addition.
   */
  public boolean canAddStandby(ReplicaState state, ReservationRecord record, int hopCount) {
    long legBytes = StateSize.STANDBY_LEG_BYTES + StateSize.HOP_BYTES * hopCount;
    ReservationRecord stored = state.getRecord(record.slot());
    long excludedBytes =
        stored != null && stored.demand().isProtected() ? computeFurtherLegBytes(state) : 0;
    return record.demand().getDirectionCount() * legBytes
        <= computeFreeBytes(state) + excludedBytes;
  }

  /**
   * Returns the bytes that limit only new reservations and new protection. Release 0.4.0 admitted
   * states without them, which must still be restored. They are rules, so an owner that lacks the
   * room loads its tables in turn.
   */
  private long computeFurtherLegBytes(ReplicaState state) {
    return computeLocalBytes(state.store.size.getFurtherLegBytes(), /* replicatedBytes= */ 0);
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

  /**
   * Returns the limit on one controller's rule tables. It holds that controller's share of the
   * rules of a state that fits. A larger state leaves them the shares that additions cannot take.
   */
  public long computeRuleBytes(ReplicaState state) {
    Inventory inventory = state.getInventory();
    long otherBytes =
        computeLocalBytes(estimateInventoryBytes(inventory), estimateReplicatedBytes(inventory))
            + computeReplicatedRecordBytes(state);
    return Math.max(
        SHARE_COUNT * getShareBytes() - otherBytes,
        (SHARE_COUNT - ADDITION_SHARE_COUNT) * getShareBytes());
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

  private long computeUsedBytes(ReplicaState state) {
    Inventory inventory = state.getInventory();
    return computeLocalBytes(
            estimateInventoryBytes(inventory)
                + state.store.size.getHeapBytes()
                + computeSharedRuleBytes(state),
            estimateReplicatedBytes(inventory) + computeReplicatedRecordBytes(state))
        + EVENT_COPY_COUNT * state.events.getLimitBytes();
  }

  /** Returns {@code totalBytes} without the rules that other controllers must hold. */
  private long computeLocalBytes(long totalBytes, long replicatedBytes) {
    return memberCount <= OWNED_SHARE_COUNT
        ? totalBytes
        : replicatedBytes + (totalBytes - replicatedBytes) * OWNED_SHARE_COUNT / memberCount;
  }

  private static long computeReplicatedRecordBytes(ReplicaState state) {
    return state.store.size.computeReplicatedBytes(state.getSharedRules().getRuleCount());
  }

  private static long estimateReplicatedBytes(Inventory inventory) {
    return REPLICATED_SWITCH_BYTES * inventory.getSwitchCount()
        + REPLICATED_LINK_BYTES * (inventory.getDirectedLinkCount() / 2)
        + inventory.estimateAttributeBytes();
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
