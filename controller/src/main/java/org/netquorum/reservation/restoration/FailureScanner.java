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
import org.netquorum.model.DecisionCause;
import org.netquorum.model.EncodedRecord;
import org.netquorum.model.LinkStateTable;
import org.netquorum.model.Member;
import org.netquorum.model.OwnerTable;
import org.netquorum.model.RecordChange;
import org.netquorum.model.ReservationRecord;
import org.netquorum.model.ReservationRecord.Phase;
import org.netquorum.model.ReservationTable;
import org.netquorum.model.VersionRange;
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
 * survives any failover. A failure marks the records on its links as <em>candidates</em>, and a
 * record stays one until a scan finds no action for it. The live controllers divide the slots among
 * themselves. Each also scans the candidates of the other shares in random order, in case a
 * controller is alive but makes no progress.
 */
public final class FailureScanner implements ReservationTable.Listener {
  private static final long POLL_NANOS = 10_000_000L;
  private static final long RESCAN_NANOS = 300_000_000L;

  /** The minimum time between the scans that follow a change of a link without a new candidate. */
  private static final long RETRY_SCAN_NANOS = RESCAN_NANOS / 5;

  private static final int SLOTS_PER_TASK = 1024;

  /** Below 1, since requests also change the affected records of a share that has stalled. */
  private static final double STALLED_RATIO = 0.9;

  /** The slots equal to {@code rank} modulo {@code count}. */
  record Share(int rank, int count) implements SlotShare {
    @Override
    public int findNextSlot(int firstSlot) {
      return firstSlot + Math.floorMod(rank - firstSlot, count);
    }

    @Override
    public boolean containsSlot(int slot) {
      return slot % count == rank;
    }

    @Override
    public int estimateSlotCount(int slotCount) {
      return Math.ceilDiv(slotCount, count);
    }
  }

  /** Receives the records that need a path; one may be reported repeatedly. */
  public interface Sink {
    void addAffected(ReservationRecord record);

    /**
     * Receives the slot of a record on a failed link, in any share, when it becomes a candidate.
     */
    void onCandidateAdded(int slot);

    /**
     * Returns whether the record waits for a search or a decision, so that a scan need not decode
     * it.
     */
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

  /** The slots of the candidates, in all shares. */
  private final BitSet candidates = new BitSet();

  /** The affected records that the last rescan found in another controller's share. */
  private final List<ReservationRecord> suspectedRecords = new ArrayList<>();

  private Share share = new Share(0, 1);
  private @Nullable OwnerShare ownerShare;
  private long polledFailureCount;
  private long scannedChangeCount;
  private long nextRescanNanos;
  private long nextRetryScanNanos;

  private int runningScanCount;
  private int linkQuarter;
  private boolean needsScan;
  private boolean needsAllLinks;
  private BitSet polledAvoidedSwitches = new BitSet();
  private Inventory polledInventory;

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
    polledInventory = state.getInventory();
    nextRescanNanos = scheduler.getNanos();
    nextRetryScanNanos = nextRescanNanos;
    scheduler.repeat(POLL_NANOS, this::poll);
  }

  void setOwners(OwnerTable owners) {
    ownerShare = new OwnerShare(owners, log.getLocalId());
  }

  /**
   * Returns the share of the work that no other controller takes over, or null if there is none.
   * Below cluster version 5, it includes the share among the live controllers, by which members of
   * release 0.4.0 divide that work. Shares may overlap, since the leader refuses a move of a path
   * that has changed since its search.
   */
  @Nullable SlotShare findPlannedShare() {
    Share owned = ownerShare == null ? share : ownerShare.findShare(state.getInventory());
    if (state.getState().getClusterVersion() >= VersionRange.SECOND_VERSION) {
      return owned;
    }
    return owned == null || owned.equals(share) ? share : new SlotShare.Union(owned, share);
  }

  int getLiveControllerCount() {
    return share.count();
  }

  @Override
  public void onRecordChanged(RecordChange change) {
    int slot = change.getSlot();
    EncodedRecord after = change.getAfter();
    if (after == null || after.getPhase() == Phase.RELEASED) {
      removeCandidate(slot);
    } else if (after.getPhase() == Phase.DOWN
        || (after.lacksStandby() && after.arePathsConfirmed())) {
      candidates.set(slot);
    } else if (!after.isConfirmed() && !log.isReady()) {
      // A replay of the log has no view to test the path against.
      candidates.set(slot);
      needsScan = true;
    } else if (!after.isConfirmed() && share.containsSlot(slot)) {
      ReservationRecord record = Objects.requireNonNull(change.decodeAfter());
      if (pathHealth.needsPath(record)) {
        candidates.set(slot);
        sink.addAffected(record);
      }
    }
  }

  /** No link state shows a path over its delay bound, so each longer delay is a failure. */
  @Override
  public void onInventoryChanged(Inventory inventory) {
    Inventory previous = polledInventory;
    polledInventory = inventory;
    inventory
        .findLinksAffectingPaths(previous)
        .filter(link -> link % 2 == 0)
        .filter(link ->
            inventory.getDelayMicros(link) > previous.getDelayMicros(link)
                || (inventory.isLinkRemoved(link) && !previous.isLinkRemoved(link)))
        .forEach(this::addCandidates);
  }

  @Override
  public void onSnapshotLoaded() {
    candidates.clear();
    candidates.set(0, state.getSlotLimit());
    needsScan = true;
  }

  private void poll() {
    if (!log.isReady() || runningScanCount > 0) {
      return;
    }
    IntPredicate isFailed = pathHealth.createFailureTest();
    pollFailures(isFailed);
    pollAvoidedSwitches();
    boolean isRescanDue = scheduler.getNanos() - nextRescanNanos >= 0;
    if (isRescanDue || needsScan || needsAllLinks) {
      updateShare();
    }
    if (isRescanDue) {
      nextRescanNanos = scheduler.getNanos() + RESCAN_NANOS;
      // For failures that the view reported while they were stale, and for later paths across one.
      linkQuarter = (linkQuarter + 1) % 4;
      checkLinks(isFailed, linkQuarter, linkQuarter + 1);
    }
    if (needsAllLinks) {
      needsAllLinks = false;
      needsScan = true;
      checkLinks(isFailed, 0, 4);
    }
    boolean mayRescan = !sink.hasBacklog();
    // A link may have come up.
    boolean isRetryDue =
        isRescanDue
            || (linkStates.getChangeCount() != scannedChangeCount
                && scheduler.getNanos() - nextRetryScanNanos >= 0);
    if (needsScan || (mayRescan && isRetryDue && !candidates.isEmpty())) {
      scannedChangeCount = linkStates.getChangeCount();
      nextRetryScanNanos = scheduler.getNanos() + RETRY_SCAN_NANOS;
      needsScan = false;
      new Scan(share, sink::addAffected).submitTask();
    }
    if (isRescanDue && mayRescan) {
      sampleOtherShare();
    }
  }

  private void updateShare() {
    Share previous = share;
    share = computeShare();
    needsAllLinks |= !share.equals(previous);
  }

  private void pollFailures(IntPredicate isFailed) {
    long firstNumber = polledFailureCount;
    polledFailureCount = linkStates.getFailureCount();
    for (long number = firstNumber; number < polledFailureCount && !needsAllLinks; number++) {
      int link = linkStates.getFailedLink(number);
      if (link < 0) {
        needsAllLinks = true;
      } else {
        checkLink(isFailed, link);
      }
    }
  }

  private void pollAvoidedSwitches() {
    BitSet previous = polledAvoidedSwitches;
    polledAvoidedSwitches = pathHealth.getAvoidedSwitches();
    Inventory inventory = state.getInventory();
    if (!polledAvoidedSwitches.equals(previous)) {
      polledAvoidedSwitches.stream()
          .filter(
              switchIndex -> !previous.get(switchIndex) && switchIndex < inventory.getSwitchCount())
          .flatMap(switchIndex -> IntStream.of(inventory.getOutgoingLinks(switchIndex)))
          .forEach(this::addCandidates);
    }
  }

  private void checkLinks(IntPredicate isFailed, int firstQuarter, int endQuarter) {
    int linkCount = state.getInventory().getDirectedLinkCount() / 2;
    for (int link = firstQuarter * linkCount / 4; link < endQuarter * linkCount / 4; link++) {
      checkLink(isFailed, 2 * link);
    }
  }

  private void checkLink(IntPredicate isFailed, int link) {
    LinkBookings bookings = state.getBookings();
    if (link < bookings.getInventory().getDirectedLinkCount()
        && bookings.getReservedMbps(link) + bookings.getReservedMbps(link ^ 1) > 0
        && isFailed.test(link)) {
      addCandidates(link);
    }
  }

  /** Adds the records on both directions of {@code link}. */
  private void addCandidates(int link) {
    state.getIndex().forEachOnLink(link, this::addCandidate);
    state.getIndex().forEachOnLink(link ^ 1, this::addCandidate);
    needsScan = true;
  }

  private void addCandidate(int slot) {
    if (!candidates.get(slot)) {
      candidates.set(slot);
      sink.onCandidateAdded(slot);
    }
  }

  private void removeCandidate(int slot) {
    if (candidates.get(slot)) {
      candidates.clear(slot);
    }
  }

  /** Returns the first candidate of {@code scanned} that is at least {@code firstSlot}, or -1. */
  private int findNextCandidate(Share scanned, int firstSlot) {
    int slot = candidates.nextSetBit(scanned.findNextSlot(firstSlot));
    while (slot >= 0 && scanned.findNextSlot(slot) != slot) {
      slot = candidates.nextSetBit(scanned.findNextSlot(slot));
    }
    return slot;
  }

  private Share computeShare() {
    int rank = 0;
    int count = 1;
    for (Member member : log.getMembers()) {
      if (member.id() != log.getLocalId()
          && health.isAlive(member.id())
          && !health.isDegraded(member.id())) {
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
      int firstRank = candidates.isEmpty() ? 0 : random.nextInt(share.count());
      IntStream.range(firstRank, firstRank + share.count())
          .mapToObj(rank -> new Share(rank % share.count(), share.count()))
          .filter(other -> !other.equals(share) && findNextCandidate(other, 0) >= 0)
          .findFirst()
          .ifPresent(other -> new Scan(other, this::addSuspectedRecord).submitTask());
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

  /** A record may lack a standby path for long, so only one other controller repeats its search. */
  private void addSuspectedRecord(ReservationRecord record) {
    if (pathHealth.selectAction(record).cause() != DecisionCause.PROTECTION) {
      suspectedRecords.add(record);
      return;
    }
    SlotShare planned = findPlannedShare();
    if (planned != null && planned.containsSlot(record.slot())) {
      sink.addAffected(record);
    }
  }

  /** One pass over the candidates of a share. */
  private final class Scan implements Job {
    private final Share scanned;
    private final Consumer<ReservationRecord> onFound;
    private int nextSlot;

    Scan(Share scanned, Consumer<ReservationRecord> onFound) {
      this.scanned = scanned;
      this.onFound = onFound;
    }

    /** If the job is refused, its slots remain candidates for the next rescan. */
    void submitTask() {
      if (stateJobs.trySubmit(WorkClass.BACKGROUND, ClientId.LOCAL, this)) {
        runningScanCount++;
      }
    }

    @Override
    public void run() {
      runningScanCount--;
      for (int count = 0; count < SLOTS_PER_TASK; count++) {
        int slot = findNextCandidate(scanned, nextSlot);
        if (slot < 0) {
          return;
        }
        nextSlot = slot + 1;
        if (!sink.isQueued(slot)) {
          checkRecord(slot);
        }
      }
      submitTask();
    }

    private void checkRecord(int slot) {
      ReservationRecord record = state.getRecord(slot);
      if (record != null && pathHealth.needsPath(record)) {
        onFound.accept(record);
      } else {
        removeCandidate(slot);
      }
    }
  }
}
