package org.netquorum.reservation.restoration;

import it.unimi.dsi.fastutil.ints.Int2LongLinkedOpenHashMap;
import java.util.BitSet;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import org.netquorum.model.EncodedRecord;
import org.netquorum.model.FlowCacheLag;
import org.netquorum.reservation.state.ReservationStateMachine;
import org.netquorum.runtime.InFlightWindow;
import org.netquorum.runtime.Scheduler;
import org.netquorum.runtime.WorkScheduler;

/**
 * Bounds the changes of one controller between their proposal and the confirmation of their new
 * path (journal/restoration-pacing.md), and with a {@link CommitWindow} those that are undecided.
 */
final class RestorationWindow {
  /** The shares of the log and the switches, which divide the base size of the cluster. */
  enum Pace {
    /** For records that carry no traffic. The target is above a commit across a continent. */
    URGENT(1, 3, 100_000_000L),
    /** For the others, which yield to those and to the clients' writes. */
    BACKGROUND(8, 16, 50_000_000L);

    private final int unconfirmedDivisor;
    private final int undecidedDivisor;
    private final long commitTargetNanos;

    Pace(int unconfirmedDivisor, int undecidedDivisor, long commitTargetNanos) {
      this.unconfirmedDivisor = unconfirmedDivisor;
      this.undecidedDivisor = undecidedDivisor;
      this.commitTargetNanos = commitTargetNanos;
    }
  }

  /**
   * The least sum of all controllers' base windows. A burst of them restores the paths of a spine
   * at once.
   */
  private static final int MIN_CLUSTER_SIZE = 4096;

  /** Switches install in parallel, so the window of a large network grows with their number. */
  private static final int SWITCHES_PER_ENTRY = 4;

  /** Keeps an unreachable switch from occupying the window. */
  private static final long INSTALL_TIMEOUT_NANOS = WorkScheduler.MAX_DELAY_NANOS;

  private final ReservationStateMachine state;
  private final Scheduler scheduler;
  private final Supplier<FlowCacheLag> flowCacheLag;
  private final IntSupplier controllerCount;
  private final InFlightWindow window;
  private final CommitWindow commits;

  /** The slots whose new path is not installed yet, with the time of the proposal. */
  private final Int2LongLinkedOpenHashMap installationsBySlot = new Int2LongLinkedOpenHashMap();

  /** The installations that have left the window unconfirmed. */
  private final BitSet expiredSlots = new BitSet();

  RestorationWindow(
      ReservationStateMachine state,
      Scheduler scheduler,
      Supplier<FlowCacheLag> flowCacheLag,
      IntSupplier controllerCount,
      Pace pace) {
    this.state = state;
    this.scheduler = scheduler;
    this.flowCacheLag = flowCacheLag;
    this.controllerCount = controllerCount;
    window = new InFlightWindow(() -> computeBaseSize(pace.unconfirmedDivisor));
    commits =
        new CommitWindow(
            () -> computeBaseSize(pace.undecidedDivisor), controllerCount, pace.commitTargetNanos);
  }

  private int computeBaseSize(int divisor) {
    return Math.ceilDiv(
        Math.max(MIN_CLUSTER_SIZE, state.getInventory().getSwitchCount() / SWITCHES_PER_ENTRY),
        divisor * controllerCount.getAsInt());
  }

  CommitWindow getCommits() {
    return commits;
  }

  /** Late confirmations narrow the window only down to {@link CommitWindow#getMinFreeCount}. */
  int getFreeCount(long backlogNanos) {
    long nowNanos = scheduler.getNanos();
    return Math.min(
        Math.max(
            window.getFreeCount(nowNanos),
            commits.getMinFreeCount(backlogNanos) - installationsBySlot.size()),
        commits.getFreeCount(nowNanos, backlogNanos));
  }

  /** Removes an unconfirmed change of {@code slot}, which a new proposal replaces. */
  void cancelInstallation(int slot) {
    endInstallation(slot, /* isCompleted= */ false);
    if (expiredSlots.get(slot)) {
      expiredSlots.clear(slot);
    }
  }

  void startChange() {
    window.recordStart();
  }

  /** Ends a change that leaves no path to install. */
  void endChange(long proposalNanos, boolean isCompleted) {
    window.recordEnd(proposalNanos, scheduler.getNanos(), isCompleted);
  }

  /** Keeps the decided change of {@code slot} until {@link #onRecordSettled}. */
  void awaitInstallation(int slot, long proposalNanos) {
    installationsBySlot.putAndMoveToLast(slot, proposalNanos);
  }

  /** The record of {@code slot} is confirmed or removed. Returns whether that frees an entry. */
  boolean onRecordSettled(int slot) {
    if (expiredSlots.get(slot)) {
      expiredSlots.clear(slot);
      window.recordStart();
      long nowNanos = scheduler.getNanos();
      window.recordEnd(nowNanos - INSTALL_TIMEOUT_NANOS, nowNanos, /* isCompleted= */ false);
    }
    return endInstallation(slot, /* isCompleted= */ true);
  }

  void expireInstallations() {
    while (!installationsBySlot.isEmpty()) {
      int slot = installationsBySlot.firstIntKey();
      long lagNanos = getLagNanos(slot);
      if (scheduler.getNanos() - installationsBySlot.get(slot) < INSTALL_TIMEOUT_NANOS + lagNanos) {
        return;
      }
      // Only a late confirmation shows a saturated switch. A silent one must not narrow the window.
      installationsBySlot.remove(slot);
      expiredSlots.set(slot);
      window.recordEnd(scheduler.getNanos(), scheduler.getNanos(), /* isCompleted= */ false);
    }
  }

  private boolean endInstallation(int slot, boolean isCompleted) {
    if (installationsBySlot.isEmpty() || !installationsBySlot.containsKey(slot)) {
      return false;
    }
    window.recordEnd(
        installationsBySlot.remove(slot), scheduler.getNanos(), isCompleted, getLagNanos(slot));
    return true;
  }

  /** Returns the flow cache lag of the ingress of {@code slot}. */
  long getLagNanos(int slot) {
    EncodedRecord record = state.getState().viewRecord(slot);
    FlowCacheLag lag = flowCacheLag.get();
    return (record == null ? lag : lag.forSwitch(state.getInventory(), record.getSource()))
        .toNanos();
  }
}
