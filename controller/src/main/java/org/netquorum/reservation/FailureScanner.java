package org.netquorum.reservation;

import java.util.Arrays;
import java.util.function.IntConsumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.netquorum.consensus.ReplicatedLog;
import org.netquorum.model.Inventory;
import org.netquorum.model.LinkState;
import org.netquorum.model.LinkStateTable;
import org.netquorum.model.Member;
import org.netquorum.model.PathVersion;
import org.netquorum.model.PeerHealth;
import org.netquorum.model.ReservationRecord;
import org.netquorum.model.ReservationRecord.Phase;
import org.netquorum.model.ReservationTable;
import org.netquorum.model.Scheduler;
import org.netquorum.reservation.state.LinkBookings;
import org.netquorum.reservation.state.ReservationStateMachine;

/**
 * Finds the reservations that need a new path, from the current state alone, so that restoration
 * survives any failover. The live controllers divide the slots among themselves, and each also
 * samples another's share in case that controller is alive but makes no progress.
 */
final class FailureScanner implements ReservationTable.Listener {
  private static final long POLL_NANOS = 10_000_000L;
  private static final long RESCAN_NANOS = 300_000_000L;
  private static final int SCAN_PAUSE_FACTOR = 10;
  private static final int SLOTS_PER_TASK = 4096;

  /** The slots equal to {@code rank} modulo {@code count}. */
  record Share(int rank, int count) {}

  private final ReplicatedLog log;
  private final ReservationStateMachine state;
  private final Scheduler scheduler;
  private final LinkStateTable linkStates;
  private final PeerHealth health;
  private final RandomGenerator random;
  private final IntConsumer onAffected;

  private Share share = new Share(0, 1);
  private long polledFailureCount;
  private long nextRescanNanos;
  private long nextScanNanos;
  private int runningScanCount;
  private int linkQuarter;
  private boolean needsScan;
  private boolean foundAffected;

  FailureScanner(
      ReplicatedLog log,
      ReservationStateMachine state,
      Scheduler scheduler,
      LinkStateTable linkStates,
      PeerHealth health,
      RandomGenerator random,
      IntConsumer onAffected) {
    this.log = log;
    this.state = state;
    this.scheduler = scheduler;
    this.linkStates = linkStates;
    this.health = health;
    this.random = random;
    this.onAffected = onAffected;
    nextRescanNanos = scheduler.getNanos();
    nextScanNanos = nextRescanNanos;
    scheduler.repeat(POLL_NANOS, this::poll);
  }

  int getLiveControllerCount() {
    return share.count();
  }

  /** Returns whether the record's path cannot carry its traffic as promised. */
  boolean isBroken(ReservationRecord record) {
    PathVersion path = record.getCurrentPath();
    if (path == null) {
      return false;
    }
    Inventory inventory = state.getInventory();
    return hasLinkInState(path, LinkState.DOWN)
        || (inventory.getRevision() > path.revision()
            && (inventory.getPathDelayMicros(path.links()) > record.demand().maxDelayMicros()
                || Arrays.stream(path.links()).anyMatch(inventory::isLinkRemoved)));
  }

  /**
   * Returns whether the record is down, broken, or cannot be installed since a switch is
   * unreachable.
   */
  boolean needsPath(ReservationRecord record) {
    PathVersion path = record.getCurrentPath();
    return record.phase() == Phase.DOWN
        || isBroken(record)
        || (path != null
            && path.revision() > record.retiredRevision()
            && hasLinkInState(path, LinkState.UNREACHABLE));
  }

  @Override
  public void onRecordChanged(
      @Nullable ReservationRecord before, @Nullable ReservationRecord after) {
    if (after != null
        && after.slot() % share.count() == share.rank()
        && after.phase() == Phase.ACTIVE
        && !after.isSettled()
        && needsPath(after)) {
      report(after.slot());
    }
  }

  @Override
  public void onInventoryChanged(Inventory inventory) {
    // A longer delay or a removal may break paths in any share, so the next scans must not be
    // skipped.
    needsScan = true;
    foundAffected = true;
  }

  @Override
  public void onSnapshotLoaded() {
    needsScan = true;
  }

  private void poll() {
    if (!log.isReady() || runningScanCount > 0 || scheduler.getNanos() < nextScanNanos) {
      return;
    }
    boolean isRescanDue = scheduler.getNanos() - nextRescanNanos >= 0;
    needsScan |= hasNewFailure();
    if (isRescanDue || needsScan) {
      share = computeShare();
    }
    if (isRescanDue) {
      nextRescanNanos = scheduler.getNanos() + RESCAN_NANOS;
      if (foundAffected || state.getCounts().down() > 0 || hasFailedLink()) {
        foundAffected = false;
        needsScan = true;
        startScan(new Share(random.nextInt(share.count()), share.count()), false);
      }
    }
    if (needsScan) {
      needsScan = false;
      startScan(share, true);
    }
  }

  /** Returns whether a link that carries a reservation may have failed since the last call. */
  private boolean hasNewFailure() {
    long firstNumber = polledFailureCount;
    polledFailureCount = linkStates.getFailureCount();
    for (long number = firstNumber; number < polledFailureCount; number++) {
      int link = linkStates.getFailedLink(number);
      if (link < 0 || isFailedAndReserved(state.getBookings(), link)) {
        return true;
      }
    }
    return false;
  }

  /** Checks a quarter of the links, for failures that the view reported while they were stale. */
  private boolean hasFailedLink() {
    LinkBookings bookings = state.getBookings();
    int linkCount = bookings.getInventory().getDirectedLinkCount() / 2;
    linkQuarter = (linkQuarter + 1) % 4;
    for (int link = linkQuarter * linkCount / 4; link < (linkQuarter + 1) * linkCount / 4; link++) {
      if (isFailedAndReserved(bookings, 2 * link)) {
        return true;
      }
    }
    return false;
  }

  private boolean isFailedAndReserved(LinkBookings bookings, int link) {
    LinkState linkState = linkStates.getState(link);
    return (linkState == LinkState.DOWN
            || linkState == LinkState.UNREACHABLE
            || bookings.getInventory().isLinkRemoved(link))
        && bookings.getReservedMbps(link) + bookings.getReservedMbps(link ^ 1) > 0;
  }

  private Share computeShare() {
    int rank = 0;
    int count = 1;
    for (Member member : log.getMembers()) {
      if (member.id() != log.getLocalId() && health.isAlive(member.id())) {
        rank += member.id() < log.getLocalId() ? 1 : 0;
        count++;
      }
    }
    return new Share(rank, count);
  }

  private void startScan(Share scanned, boolean isOwn) {
    if (isOwn || !scanned.equals(share)) {
      runningScanCount++;
      scan(scanned.rank(), scanned.count());
    }
  }

  private void scan(int firstSlot, int stride) {
    long startNanos = scheduler.getNanos();
    int endSlot = Math.min(state.getSlotLimit(), firstSlot + SLOTS_PER_TASK * stride);
    for (int slot = firstSlot; slot < endSlot; slot += stride) {
      ReservationRecord record = state.getRecord(slot);
      if (record != null && needsPath(record)) {
        report(slot);
      }
    }
    // In a storm every poll finds a new failure, so scans are limited to a share of the thread.
    long nowNanos = scheduler.getNanos();
    nextScanNanos = nowNanos + Math.min(SCAN_PAUSE_FACTOR * (nowNanos - startNanos), RESCAN_NANOS);
    if (endSlot < state.getSlotLimit()) {
      scheduler.schedule(1, () -> scan(endSlot, stride));
    } else {
      runningScanCount--;
    }
  }

  private void report(int slot) {
    foundAffected = true;
    onAffected.accept(slot);
  }

  private boolean hasLinkInState(PathVersion path, LinkState expected) {
    for (int link : path.links()) {
      if (linkStates.getState(link) == expected) {
        return true;
      }
    }
    return false;
  }
}
