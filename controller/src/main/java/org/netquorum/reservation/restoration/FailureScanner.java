package org.netquorum.reservation.restoration;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.netquorum.consensus.ReplicatedLog;
import org.netquorum.inventory.Inventory;
import org.netquorum.model.EncodedRecord;
import org.netquorum.model.LinkStateTable;
import org.netquorum.model.Member;
import org.netquorum.model.RecordChange;
import org.netquorum.model.ReservationRecord;
import org.netquorum.model.ReservationRecord.Phase;
import org.netquorum.model.ReservationTable;
import org.netquorum.reservation.state.LinkBookings;
import org.netquorum.reservation.state.ReservationStateMachine;
import org.netquorum.runtime.ClientId;
import org.netquorum.runtime.Job;
import org.netquorum.runtime.PeerHealth;
import org.netquorum.runtime.Scheduler;
import org.netquorum.runtime.WorkClass;
import org.netquorum.runtime.WorkScheduler;

/**
 * Finds the reservations that need a new path, from the current state alone, so that restoration
 * survives any failover. The live controllers divide the slots among themselves, and each also
 * checks the other shares in random order, until it has seen each without a broken path, in case a
 * controller is alive but makes no progress.
 */
public final class FailureScanner implements ReservationTable.Listener {
  private static final long POLL_NANOS = 10_000_000L;
  private static final long RESCAN_NANOS = 300_000_000L;

  /** The minimum time between the scans that retry down records after a link has changed. */
  private static final long DOWN_SCAN_NANOS = RESCAN_NANOS / 5;

  private static final int SLOTS_PER_TASK = 4096;

  /** Below 1, since requests also change the affected records of a share that has stalled. */
  private static final double STALLED_RATIO = 0.9;

  /** The slots equal to {@code rank} modulo {@code count}. */
  record Share(int rank, int count) {}

  /** Receives the records that need a path; one may be reported repeatedly. */
  public interface Sink {
    void addAffected(ReservationRecord record);

    /** Returns whether the record waits for a search, so that a scan need not decode it. */
    boolean isQueued(int slot);

    /** Returns whether so many records wait that a rescan would mostly find them again. */
    boolean hasBacklog();
  }

  private final ReplicatedLog log;
  private final ReservationStateMachine state;
  private final Scheduler scheduler;
  private final LinkStateTable linkStates;
  private final PathHealth pathHealth;
  private final PeerHealth health;
  private final RandomGenerator random;
  private final Sink sink;

  /** In a storm every poll finds a new failure, so scans are background work. */
  private final WorkScheduler<Job> stateJobs;

  /** The slots of the records that are down, in all shares. */
  private final BitSet downSlots = new BitSet();

  /** The affected records that the last rescan found in another controller's share. */
  private final List<ReservationRecord> suspectedRecords = new ArrayList<>();

  private Share share = new Share(0, 1);
  private long polledFailureCount;
  private long scannedChangeCount;
  private long nextRescanNanos;
  private long nextDownScanNanos;

  private int runningScanCount;
  private int linkQuarter;
  private boolean needsScan;

  /** The ranks of the shares that may have a path across a failed link. */
  private final BitSet linkCheckRanks = new BitSet();

  /** The ranks of the shares that may have a path that an inventory change has broken. */
  private final BitSet inventoryCheckRanks = new BitSet();

  public FailureScanner(
      ReplicatedLog log,
      ReservationStateMachine state,
      Scheduler scheduler,
      WorkScheduler<Job> stateJobs,
      LinkStateTable linkStates,
      PathHealth pathHealth,
      PeerHealth health,
      RandomGenerator random,
      Sink sink) {
    this.log = log;
    this.state = state;
    this.scheduler = scheduler;
    this.stateJobs = stateJobs;
    this.linkStates = linkStates;
    this.pathHealth = pathHealth;
    this.health = health;
    this.random = random;
    this.sink = sink;
    nextRescanNanos = scheduler.getNanos();
    nextDownScanNanos = nextRescanNanos;
    scheduler.repeat(POLL_NANOS, this::poll);
  }

  Share getShare() {
    return share;
  }

  int getLiveControllerCount() {
    return share.count();
  }

  @Override
  public void onRecordChanged(RecordChange change) {
    int slot = change.getSlot();
    EncodedRecord before = change.getBefore();
    EncodedRecord after = change.getAfter();
    if (after != null && after.getPhase() == Phase.DOWN) {
      downSlots.set(slot);
    } else if (before != null && before.getPhase() == Phase.DOWN) {
      downSlots.clear(slot);
    }
    if (after != null
        && slot % share.count() == share.rank()
        && after.getPhase() == Phase.ACTIVE
        && !after.isConfirmed()) {
      ReservationRecord record = Objects.requireNonNull(change.decodeAfter());
      if (pathHealth.needsPath(record)) {
        linkCheckRanks.set(share.rank());
        sink.addAffected(record);
      }
    }
  }

  @Override
  public void onInventoryChanged(Inventory inventory) {
    // A longer delay or a removal may break paths in any share.
    requestFullScan();
  }

  private void requestFullScan() {
    requestLinkScan();
    inventoryCheckRanks.set(0, share.count());
  }

  private void requestLinkScan() {
    needsScan = true;
    linkCheckRanks.set(0, share.count());
  }

  @Override
  public void onSnapshotLoaded() {
    downSlots.clear();
    if (state.getCounts().down() > 0) {
      state
          .copyRecords()
          .filter(record -> record.phase() == Phase.DOWN)
          .forEach(record -> downSlots.set(record.slot()));
    }
    requestFullScan();
  }

  private void poll() {
    if (!log.isReady() || runningScanCount > 0) {
      return;
    }
    boolean hasAvoidedSwitchChange = pathHealth.pollAvoidedSwitchChange();
    if (hasNewFailure() || hasAvoidedSwitchChange) {
      requestLinkScan();
    }
    boolean isRescanDue = scheduler.getNanos() - nextRescanNanos >= 0;
    if (isRescanDue || needsScan) {
      updateShare();
    }
    if (isRescanDue) {
      nextRescanNanos = scheduler.getNanos() + RESCAN_NANOS;
      if (hasFailedLink()) {
        requestLinkScan();
      }
    }
    boolean mayRescan = !sink.hasBacklog();
    needsScan |= isRescanDue && mayRescan && linkCheckRanks.get(share.rank());
    // A link may have come up.
    boolean mayRestoreDown =
        isRescanDue
            || (linkStates.getChangeCount() != scannedChangeCount
                && scheduler.getNanos() - nextDownScanNanos >= 0);
    if (needsScan || (mayRescan && mayRestoreDown && !downSlots.isEmpty())) {
      scannedChangeCount = linkStates.getChangeCount();
      nextDownScanNanos = scheduler.getNanos() + DOWN_SCAN_NANOS;
      new Scan(share.rank(), needsScan, sink::addAffected).submitTask();
      needsScan = false;
    }
    if (isRescanDue && mayRescan) {
      sampleOtherShare();
    }
  }

  private void updateShare() {
    Share previous = share;
    share = computeShare();
    if (!share.equals(previous)) {
      linkCheckRanks.clear();
      inventoryCheckRanks.clear();
      // No link state shows a path over its delay bound that another controller has left behind.
      requestFullScan();
    }
  }

  /** Returns whether a link that carries a reservation may have failed since the last call. */
  private boolean hasNewFailure() {
    long firstNumber = polledFailureCount;
    polledFailureCount = linkStates.getFailureCount();
    IntPredicate isFailed = pathHealth.createFailureTest();
    for (long number = firstNumber; number < polledFailureCount; number++) {
      int link = linkStates.getFailedLink(number);
      if (link < 0 || (isFailed.test(link) && isReserved(state.getBookings(), link))) {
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
    IntPredicate isFailed = pathHealth.createFailureTest();
    for (int link = linkQuarter * linkCount / 4; link < (linkQuarter + 1) * linkCount / 4; link++) {
      if (isFailed.test(2 * link) && isReserved(bookings, 2 * link)) {
        return true;
      }
    }
    return false;
  }

  private static boolean isReserved(LinkBookings bookings, int link) {
    return bookings.getReservedMbps(link) + bookings.getReservedMbps(link ^ 1) > 0;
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

  /**
   * Scans a random share, and reports its affected records in the next rescan if nearly all are
   * unchanged. Otherwise its own controller is restoring them, and a second proposal would only
   * delay it.
   */
  private void sampleOtherShare() {
    if (suspectedRecords.isEmpty()) {
      int[] ranks =
          IntStream.range(0, share.count())
              .filter(rank ->
                  rank != share.rank() && (linkCheckRanks.get(rank) || !downSlots.isEmpty()))
              .toArray();
      if (ranks.length > 0) {
        int rank = ranks[random.nextInt(ranks.length)];
        new Scan(rank, linkCheckRanks.get(rank), suspectedRecords::add).submitTask();
      }
      return;
    }
    List<ReservationRecord> unchanged = new ArrayList<>();
    for (ReservationRecord suspected : suspectedRecords) {
      ReservationRecord record = state.findSamePath(suspected);
      if (record != null) {
        unchanged.add(record);
      }
    }
    if (unchanged.size() >= STALLED_RATIO * suspectedRecords.size()) {
      unchanged.stream().filter(pathHealth::needsPath).forEach(sink::addAffected);
    }
    suspectedRecords.clear();
  }

  /**
   * One pass over a share. It clears the share's pending checks, and sets those that must recur.
   */
  private final class Scan implements Job {
    private final int rank;
    private final int stride = share.count();
    private final Consumer<ReservationRecord> onFound;

    /** Whether it tests the links of every record, and not only which records are down. */
    private final boolean checksLinks;

    /** Whether it decodes every record. */
    private final boolean checksInventory;

    private int nextSlot;

    Scan(int rank, boolean checksLinks, Consumer<ReservationRecord> onFound) {
      this.rank = rank;
      this.checksLinks = checksLinks;
      this.onFound = onFound;
      nextSlot = rank;
      checksInventory = checksLinks && inventoryCheckRanks.get(rank);
      if (checksLinks) {
        linkCheckRanks.clear(rank);
        inventoryCheckRanks.clear(rank);
      }
    }

    void submitTask() {
      if (stateJobs.trySubmit(WorkClass.BACKGROUND, ClientId.LOCAL, this)) {
        runningScanCount++;
      } else {
        repeatChecks(checksInventory);
      }
    }

    private void repeatChecks(boolean includesInventory) {
      linkCheckRanks.set(rank);
      if (includesInventory) {
        inventoryCheckRanks.set(rank);
      }
    }

    @Override
    public void run() {
      runningScanCount--;
      int endSlot = Math.min(state.getSlotLimit(), nextSlot + SLOTS_PER_TASK * stride);
      IntPredicate isFailed = pathHealth.createFailureTest();
      for (; nextSlot < endSlot; nextSlot += stride) {
        if (sink.isQueued(nextSlot)) {
          if (!downSlots.get(nextSlot)) {
            repeatChecks(checksInventory);
          }
        } else if (checksInventory
            || downSlots.get(nextSlot)
            || (checksLinks && state.usesAny(nextSlot, _ -> false, isFailed))) {
          checkRecord(state.getRecord(nextSlot));
        }
      }
      if (endSlot < state.getSlotLimit()) {
        submitTask();
      }
    }

    private void checkRecord(@Nullable ReservationRecord record) {
      if (record != null && pathHealth.needsPath(record)) {
        if (record.phase() != Phase.DOWN) {
          repeatChecks(checksInventory && pathHealth.isBrokenByInventory(record));
        }
        onFound.accept(record);
      }
    }
  }
}
