package org.netquorum.reservation;

import it.unimi.dsi.fastutil.ints.Int2LongLinkedOpenHashMap;
import java.util.function.IntSupplier;
import org.netquorum.model.Scheduler;

/**
 * Limits this controller's restorations between proposal and retirement. The log and the switch
 * connections are FIFO queues, so the limit bounds what a new request waits behind. It doubles per
 * round trip while restorations are installed quickly, and halves while they are not
 * (journal/restoration-pacing.md).
 */
final class RestorationWindow {
  // Sizes are for the whole cluster, on hosts that are short of CPU.
  private static final int MIN_SIZE = 2048;
  private static final int INITIAL_SIZE = 8192;
  private static final int MAX_SIZE = 16_384;

  /** Scales the sizes while the host has spare CPU, so that one round trip restores 20,000. */
  private static final int SPARE_CPU_FACTOR = 3;

  /** Two commits and an installation take up to about two thirds of this across a continent. */
  private static final long TARGET_LATENCY_NANOS = 300_000_000L;

  /** After this time a proposal is presumed lost, and the slot may be planned again. */
  private static final long PROPOSAL_TIMEOUT_NANOS = 700_000_000L;

  /** Keeps an unreachable ingress from occupying the window. */
  private static final long INSTALL_TIMEOUT_NANOS = 1_000_000_000L;

  private final Scheduler scheduler;
  private final IntSupplier controllerCount;

  // The time of the proposal by slot, oldest first: until it is applied, and then until retired.
  private final Int2LongLinkedOpenHashMap proposed = new Int2LongLinkedOpenHashMap();
  private final Int2LongLinkedOpenHashMap installing = new Int2LongLinkedOpenHashMap();

  private double clusterSize = INITIAL_SIZE;
  private long lastProposalNanos;

  RestorationWindow(Scheduler scheduler, IntSupplier controllerCount) {
    this.scheduler = scheduler;
    this.controllerCount = controllerCount;
    lastProposalNanos = scheduler.getNanos();
  }

  /** Returns how many more restorations may be proposed; it can be negative. */
  int getFreeCount() {
    int factor = scheduler.getLagNanos() > 0 ? 1 : SPARE_CPU_FACTOR;
    return Math.ceilDiv(factor * (int) clusterSize, controllerCount.getAsInt())
        - proposed.size()
        - installing.size();
  }

  boolean isProposed(int slot) {
    return proposed.containsKey(slot);
  }

  void recordProposal(int slot) {
    lastProposalNanos = scheduler.getNanos();
    installing.remove(slot);
    proposed.putAndMoveToLast(slot, lastProposalNanos);
  }

  /** {@code awaitsInstall} is true if the change gave the record a path that can be installed. */
  void recordApplied(int slot, boolean awaitsInstall) {
    if (proposed.containsKey(slot)) {
      long proposalNanos = proposed.remove(slot);
      if (awaitsInstall) {
        installing.putAndMoveToLast(slot, proposalNanos);
      }
    }
  }

  /** Returns whether the slot occupied the window. */
  boolean recordRetirement(int slot) {
    if (!installing.containsKey(slot)) {
      return false;
    }
    adjustSize(installing.remove(slot));
    return true;
  }

  /** Forgets the proposals, which the previous leader may have lost. */
  void clearProposals() {
    proposed.clear();
  }

  /** Removes the slots that have timed out, and resets the size of a window that is not in use. */
  void checkTimeouts() {
    removeOlder(proposed, PROPOSAL_TIMEOUT_NANOS);
    removeOlder(installing, INSTALL_TIMEOUT_NANOS);
    if (scheduler.getNanos() - lastProposalNanos > 2 * INSTALL_TIMEOUT_NANOS) {
      clusterSize = INITIAL_SIZE;
    }
  }

  private void removeOlder(Int2LongLinkedOpenHashMap proposalNanos, long timeoutNanos) {
    while (!proposalNanos.isEmpty()
        && scheduler.getNanos() - proposalNanos.get(proposalNanos.firstIntKey()) >= timeoutNanos) {
      adjustSize(proposalNanos.removeFirstLong());
    }
  }

  private void adjustSize(long proposalNanos) {
    double change = scheduler.getNanos() - proposalNanos <= TARGET_LATENCY_NANOS ? 1 : -0.5;
    clusterSize = Math.clamp(clusterSize + change * controllerCount.getAsInt(), MIN_SIZE, MAX_SIZE);
  }
}
