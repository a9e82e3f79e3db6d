package org.netquorum.reservation;

import java.util.Optional;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.netquorum.api.ApiException;
import org.netquorum.api.Reason;
import org.netquorum.inventory.Inventory;
import org.netquorum.model.Member;
import org.netquorum.model.ReservationRecord;
import org.netquorum.reservation.state.InventoryChanges;
import org.netquorum.reservation.state.MemoryBudget;
import org.netquorum.reservation.state.RequestMemory;
import org.netquorum.reservation.state.ReservationStateMachine;
import org.netquorum.reservation.state.StateSize;
import org.netquorum.reservation.wire.Heap;
import org.netquorum.reservation.wire.InventoryChange;

/**
 * Applies the {@link MemoryBudget} of the smallest heap of the cluster to the local state, and
 * describes its refusals. Each proposal carries that heap size to the leader, which decides.
 */
public final class StateLimit {

  private final ReservationStateMachine state;
  private final Supplier<Heap> smallestHeap;
  private final IntSupplier memberCount;

  public StateLimit(
      ReservationStateMachine state, Supplier<Heap> smallestHeap, IntSupplier memberCount) {
    this.memberCount = memberCount;
    this.state = state;
    this.smallestHeap = smallestHeap;
  }

  /** Returns how many reservations like the existing ones fit. Approximate off the state thread. */
  public int getReservationLimit() {
    StateSize size = state.getSize();
    long freeCount = getBudget().countFreeRecords(state.getState());
    return Math.clamp(size.getRecordCount() + freeCount, 0, Integer.MAX_VALUE);
  }

  /** Returns whether the reservations have reached 90% of their limit. */
  public boolean isNearlyFull() {
    return state.getSize().getRecordCount() >= 0.9 * getReservationLimit();
  }

  /** Returns a line for the status while the state is nearly full. */
  public Optional<String> findProblem() {
    return isNearlyFull() ? Optional.of(describeReservations()) : Optional.empty();
  }

  /** Returns the used part of the shared request memory. Approximate off the state thread. */
  public double getRequestMemoryRatio() {
    RequestMemory memory = state.getState().getRequestMemory();
    int capacity = getBudget().getRequestMemoryCapacity(memory.getLimits());
    return memory.getEntryCount() / Math.max(1.0, RequestMemory.computeSharedCount(capacity));
  }

  /** See {@link MemoryBudget#canAddPath}. */
  public boolean canAddPath(ReservationRecord record, int hopCount) {
    return getBudget().canAddPath(state.getState(), record, hopCount);
  }

  public ApiException createReserveRefusal() {
    return new ApiException(
        Reason.NO_CAPACITY, "no memory for another reservation or path: " + describeReservations());
  }

  /**
   * Returns {@code NO_CAPACITY} if {@code change} adds switches or links to {@code base} that do
   * not fit.
   */
  public @Nullable ApiException findInventoryRefusal(Inventory base, InventoryChange change) {
    if (!getBudget().canChangeInventory(state.getState(), change)) {
      return new ApiException(
          Reason.NO_CAPACITY,
          "%d switches and %d links beside %d reservations exceed the limit for %s"
              .formatted(
                  InventoryChanges.countSwitches(base, change),
                  InventoryChanges.countLinks(base, change),
                  state.getSize().getRecordCount(),
                  describeHeapAndResolution()));
    }
    return null;
  }

  public MemoryBudget getBudget() {
    return new MemoryBudget(smallestHeap.get().getSizeBytes(), memberCount.getAsInt());
  }

  private String describeReservations() {
    return "the cluster holds %d reservations, and the limit is %d for %s"
        .formatted(
            state.getSize().getRecordCount(), getReservationLimit(), describeHeapAndResolution());
  }

  private String describeHeapAndResolution() {
    Heap heap = smallestHeap.get();
    return "the smallest heap, %d MiB on %s"
            .formatted(heap.getSizeBytes() >> 20, Member.formatId(heap.getControllerId()))
        + "; release reservations, or restart the controllers with a larger -Xmx in NETQUORUM_JAVA_OPTIONS";
  }
}
