package org.netquorum.reservation;

import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.netquorum.api.ApiException;
import org.netquorum.api.Reason;
import org.netquorum.inventory.Inventory;
import org.netquorum.model.Member;
import org.netquorum.reservation.state.ReservationStateMachine;
import org.netquorum.reservation.state.StateSize;
import org.netquorum.reservation.wire.Heap;
import org.netquorum.reservation.wire.InventoryChange;

/**
 * Limits the inventory and the reservations to what the smallest heap of the cluster holds
 * (journal/state-limit.md). A reserve carries the limit into the log, so all replicas decide alike.
 * Only growth is refused.
 */
public final class StateLimit {
  /**
   * The leader's two request histories, the log's cache, the watch buffers, the libraries, and the
   * queues under overload.
   */
  private static final long FIXED_BYTES = 192 << 20;

  /** A larger heap has 8-byte references, for which the estimates do not hold. */
  private static final long MAX_HEAP_BYTES = 31L << 30;

  private static final long SWITCH_BYTES = 6 << 10;
  private static final long LINK_BYTES = 1 << 10;

  private final ReservationStateMachine state;
  private final Supplier<Heap> smallestHeap;

  StateLimit(ReservationStateMachine state, Supplier<Heap> smallestHeap) {
    this.state = state;
    this.smallestHeap = smallestHeap;
  }

  /** Returns how many reservations like the existing ones fit. Approximate off the state thread. */
  public int getReservationLimit() {
    return computeReservationLimit(0);
  }

  /**
   * Returns the limit for a new record of {@code recordBytes}, which allows for concurrent reserves
   * of that size.
   */
  public int computeReservationLimit(long recordBytes) {
    StateSize size = state.getSize();
    Inventory inventory = state.getInventory();
    long freeBytes =
        computeFreeBytes(inventory.getSwitchCount(), inventory.getDirectedLinkCount() / 2);
    long freeCount = Math.floorDiv(freeBytes, Math.max(recordBytes, size.getMeanRecordBytes()));
    return Math.clamp(size.getRecordCount() + freeCount, 0, Integer.MAX_VALUE);
  }

  /** Returns a line for the status once the reservations have reached 90% of their limit. */
  public Optional<String> findProblem() {
    int recordCount = state.getSize().getRecordCount();
    return recordCount < 0.9 * getReservationLimit()
        ? Optional.empty()
        : Optional.of(describeReservations());
  }

  public ApiException createReserveRefusal() {
    return new ApiException(
        Reason.NO_CAPACITY, "no memory for another reservation: " + describeReservations());
  }

  /**
   * Returns {@code NO_CAPACITY} if {@code change} adds switches or links to {@code base} that do
   * not fit.
   */
  public @Nullable ApiException findInventoryRefusal(Inventory base, InventoryChange change) {
    int baseLinkCount = base.getDirectedLinkCount() / 2;
    int switchCount =
        change.getSwitchIndexesList().stream().reduce(base.getSwitchCount() - 1, Math::max) + 1;
    int linkCount = change.getLinkIndexesList().stream().reduce(baseLinkCount - 1, Math::max) + 1;
    if ((switchCount > base.getSwitchCount() || linkCount > baseLinkCount)
        && computeFreeBytes(switchCount, linkCount) < 0) {
      return new ApiException(
          Reason.NO_CAPACITY,
          "%d switches and %d links beside %d reservations exceed the limit for %s"
              .formatted(
                  switchCount,
                  linkCount,
                  state.getSize().getRecordCount(),
                  describeHeapAndRemedy()));
    }
    return null;
  }

  private long computeFreeBytes(int switchCount, int linkCount) {
    // The last quarter is for API buffers and for the garbage collector.
    long usableBytes =
        (Math.min(smallestHeap.get().getSizeBytes(), MAX_HEAP_BYTES) - FIXED_BYTES) / 4 * 3;
    return usableBytes
        - SWITCH_BYTES * switchCount
        - LINK_BYTES * linkCount
        - state.getSize().getHeapBytes();
  }

  private String describeReservations() {
    return "the cluster holds %d reservations, and the limit is %d for %s"
        .formatted(
            state.getSize().getRecordCount(), getReservationLimit(), describeHeapAndRemedy());
  }

  private String describeHeapAndRemedy() {
    Heap heap = smallestHeap.get();
    return "the smallest heap, %d MiB on %s"
            .formatted(heap.getSizeBytes() >> 20, Member.formatId(heap.getControllerId()))
        + "; release reservations, or restart the controllers with a larger -Xmx in NETQUORUM_JAVA_OPTIONS";
  }
}
