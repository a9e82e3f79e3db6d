package org.netquorum.reservation.restoration;

import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.BitSet;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.netquorum.consensus.ReplicatedLog;
import org.netquorum.inventory.Inventory;
import org.netquorum.model.EncodedRecord;
import org.netquorum.model.LinkState;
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
 * themselves. Each reports its records on a link that goes down at once, and finds the others by
 * scans, which are background work. It also scans the other shares, for {@link ShareAdoption}.
 */
public final class FailureScanner implements ReservationTable.Listener {
  private static final long POLL_NANOS = 10_000_000L;
  private static final long RESCAN_NANOS = 300_000_000L;

  /** The minimum time between the scans that follow a change of a link without a new candidate. */
  private static final long RETRY_SCAN_NANOS = RESCAN_NANOS / 5;

  /** The pause after a check of all links, per directed link. It is 100 times their cost. */
  private static final long CHECK_PAUSE_NANOS_PER_LINK = 5000;

  private static final int SLOTS_PER_TASK = 1024;

  /**
   * The slots equal to {@code rank} modulo {@code count}; none if {@code rank} is {@code count}.
   */
  record Share(int rank, int count) implements SlotShare {
    boolean isEmpty() {
      return rank == count;
    }

    /** Requires that the share is not empty. */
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
    /** Above one commit across a WAN. */
    long MIN_PROGRESS_TIMEOUT_NANOS = 300_000_000L;

    void addAffected(ReservationRecord record);

    /**
     * Receives the slot of a record, in any share, on a link that has failed and is not flapping.
     */
    void onCandidateAdded(int slot);

    /** Returns whether the record waits for a search, a decision or a change of the network. */
    boolean isQueued(int slot);

    /**
     * Returns whether the record is queued so that the failure of a further link, which {@code
     * isFlapping} or not, changes nothing.
     */
    boolean isRestoring(int slot, boolean isFlapping);

    /** Returns whether so many broken records wait that this controller can take no others. */
    boolean hasBacklog();

    /** Returns whether so many records on flapping links wait that finding more gains nothing. */
    boolean hasFlappingBacklog();

    /** Returns the time in which a working controller gets a restoration decided. */
    long getProgressTimeoutNanos();
  }

  private final ReplicatedLog log;
  private final ReservationStateMachine state;
  private final Scheduler scheduler;
  private final LinkStateTable linkStates;
  private final PathHealth pathHealth;
  private final PeerHealth health;
  private final RandomGenerator random;
  private final Sink sink;

  private final WorkScheduler<Job> stateJobs;

  /** The slots of the candidates, in all shares. */
  private final BitSet candidates = new BitSet();

  /** The slots of this share on links that have gone down, until they are reported. */
  private final BitSet failedSlots = new BitSet();

  /** The slots of this share with another new failure, which a scan reports even if queued. */
  private final BitSet changedSlots = new BitSet();

  private final UnconfirmedSlots unconfirmedSlots;
  private final FlappingLinks flappingLinks;
  private final ShareAdoption adoption;

  /** The last time at which each other controller with a share was seen alive. */
  private final Int2LongOpenHashMap aliveNanosById = new Int2LongOpenHashMap();

  private Share share = new Share(0, 1);
  private @Nullable OwnerShare ownerShare;
  private long polledFailureCount;
  private long scannedChangeCount;
  private long nextRescanNanos;
  private long nextAllLinksNanos;
  private long nextRetryScanNanos;
  private long nextUnreachableScanNanos;

  private int runningScanCount;
  private int linkQuarter;
  private boolean isReportScheduled;
  private boolean isRescanPending;
  private boolean needsScan;
  private boolean needsAllLinks;
  private boolean hasFoundUnreachableLink;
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
    nextAllLinksNanos = nextRescanNanos;
    nextUnreachableScanNanos = nextRescanNanos;
    flappingLinks = pathHealth.getFlappingLinks();
    unconfirmedSlots = new UnconfirmedSlots(state);
    adoption = new ShareAdoption(state, pathHealth);
    scheduler.repeat(POLL_NANOS, this::poll);
    scheduler.repeat(
        FlappingLinks.SAMPLE_PERIOD_NANOS,
        () -> flappingLinks.sampleLinks(link -> addBrokenCandidates(link, /* isNew= */ true)));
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
    Share live = share.isEmpty() ? null : share;
    Share owned = ownerShare == null ? live : ownerShare.findShare(state.getInventory());
    if (live == null || state.getState().getClusterVersion() >= VersionRange.SECOND_VERSION) {
      return owned;
    }
    return owned == null || owned.equals(live) ? live : new SlotShare.Union(owned, live);
  }

  boolean isOwnSlot(int slot) {
    return share.containsSlot(slot);
  }

  int getLiveControllerCount() {
    return share.count();
  }

  @Override
  public void onRecordChanged(RecordChange change) {
    int slot = change.getSlot();
    EncodedRecord after = change.getAfter();
    adoption.onRecordChanged(change);
    unconfirmedSlots.updateSlot(slot, after);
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
    unconfirmedSlots.onSnapshotLoaded();
    candidates.clear();
    candidates.set(0, state.getSlotLimit());
    needsScan = true;
  }

  private void poll() {
    if (!log.isReady()) {
      // No controller makes progress without a leader.
      adoption.clearSuspects();
      return;
    }
    updateShare();
    IntPredicate isFailed = pathHealth.createFailureTest();
    pollFailures(isFailed);
    pollAvoidedSwitches();
    boolean isRescanDue = scheduler.getNanos() - nextRescanNanos >= 0;
    if (isRescanDue) {
      nextRescanNanos = scheduler.getNanos() + RESCAN_NANOS;
      // For failures that the view reported while they were stale, and for later paths across one.
      linkQuarter = (linkQuarter + 1) % 4;
      checkLinks(isFailed, linkQuarter, linkQuarter + 1);
    }
    if (needsAllLinks && scheduler.getNanos() - nextAllLinksNanos >= 0) {
      needsAllLinks = false;
      nextAllLinksNanos =
          scheduler.getNanos()
              + CHECK_PAUSE_NANOS_PER_LINK * state.getInventory().getDirectedLinkCount();
      needsScan = true;
      checkLinks(isFailed, 0, 4);
    }
    if (hasFoundUnreachableLink && scheduler.getNanos() - nextUnreachableScanNanos >= 0) {
      hasFoundUnreachableLink = false;
      nextUnreachableScanNanos = scheduler.getNanos() + RETRY_SCAN_NANOS;
      unconfirmedSlots.forEachOnLinks(pathHealth::isUnreachable, this::addCandidate);
    }
    isRescanPending |= isRescanDue;
    if (runningScanCount == 0) {
      startScans();
    }
  }

  private void startScans() {
    long nowNanos = scheduler.getNanos();
    // A link may have come up.
    boolean isRetryDue =
        isRescanPending
            || (linkStates.getChangeCount() != scannedChangeCount
                && nowNanos - nextRetryScanNanos >= 0);
    if (!share.isEmpty() && (needsScan || (isRetryDue && !candidates.isEmpty()))) {
      scannedChangeCount = linkStates.getChangeCount();
      nextRetryScanNanos = nowNanos + RETRY_SCAN_NANOS;
      needsScan = false;
      new Scan(share, sink::addAffected).submitTask();
    }
    if (isRescanPending && !sink.hasBacklog()) {
      sampleOtherShare();
    }
    isRescanPending = false;
  }

  private void updateShare() {
    Share previous = share;
    share = computeShare();
    needsAllLinks |= !share.equals(previous);
  }

  /**
   * During a backlog, a later failure or the periodic check finds the records on a flapping link.
   */
  private void pollFailures(IntPredicate isFailed) {
    boolean isBacklogged = sink.hasFlappingBacklog();
    long firstNumber = polledFailureCount;
    polledFailureCount = linkStates.getFailureCount();
    for (long number = firstNumber; number < polledFailureCount; number++) {
      int link = linkStates.getFailedLink(number);
      if (link < 0) {
        needsAllLinks = true;
      } else if (!isBacklogged || !flappingLinks.recordRepeatedFailure(link)) {
        checkLink(isFailed, link, /* isNew= */ true);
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
      checkLink(isFailed, 2 * link, /* isNew= */ false);
    }
  }

  /** {@code isNew} tells that the view has just reported a failure of {@code link}. */
  private void checkLink(IntPredicate isFailed, int link, boolean isNew) {
    LinkBookings bookings = state.getBookings();
    if (link >= bookings.getInventory().getDirectedLinkCount()
        || bookings.getReservedMbps(link) + bookings.getReservedMbps(link ^ 1) == 0) {
      return;
    }
    if (!isFailed.test(link)) {
      hasFoundUnreachableLink = hasFoundUnreachableLink || pathHealth.isUnreachable(link);
    } else if (linkStates.getReportedState(link) == LinkState.DOWN) {
      flappingLinks.addDownLink(link, isNew);
      addBrokenCandidates(link, isNew);
    } else {
      addCandidates(link);
    }
  }

  /** Adds the records on a link that is down, and reports those of this share without a scan. */
  private void addBrokenCandidates(int link, boolean isNew) {
    boolean isFlapping = flappingLinks.isFlapping(link);
    forEachOnLink(
        link,
        slot -> {
          if (!isFlapping && (isNew || !candidates.get(slot))) {
            sink.onCandidateAdded(slot);
          }
          candidates.set(slot);
          if (share.containsSlot(slot) && !sink.isRestoring(slot, isFlapping)) {
            failedSlots.set(slot);
          }
        });
    scheduleReport();
  }

  private void scheduleReport() {
    if (!isReportScheduled && !failedSlots.isEmpty()) {
      isReportScheduled = true;
      scheduler.execute(this::reportFailedSlots);
    }
  }

  private void reportFailedSlots() {
    isReportScheduled = false;
    for (int slot : failedSlots.stream().limit(SLOTS_PER_TASK).toArray()) {
      failedSlots.clear(slot);
      checkRecord(slot, sink::addAffected);
    }
    scheduleReport();
  }

  /** Adds the records on a link whose failure may concern none of them. */
  private void addCandidates(int link) {
    forEachOnLink(link, this::addCandidate);
  }

  private void addCandidate(int slot) {
    if (!candidates.get(slot)) {
      candidates.set(slot);
      sink.onCandidateAdded(slot);
    }
    if (share.containsSlot(slot)) {
      changedSlots.set(slot);
      needsScan = true;
    }
  }

  private void forEachOnLink(int link, IntConsumer action) {
    state.getIndex().forEachOnLink(link, action);
    state.getIndex().forEachOnLink(link ^ 1, action);
  }

  private void checkRecord(int slot, Consumer<ReservationRecord> onFound) {
    ReservationRecord record = state.getRecord(slot);
    if (record != null && pathHealth.needsPath(record)) {
      onFound.accept(record);
    } else {
      removeCandidate(slot);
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

  /**
   * The others exclude a degraded controller, so it excludes itself unless it is alone. Each change
   * redistributes all slots, and an overloaded host suspects its peers in turn. So a suspected
   * controller keeps its share for as long as the commit latency exceeds its usual bound.
   */
  private Share computeShare() {
    long nowNanos = scheduler.getNanos();
    long graceNanos = sink.getProgressTimeoutNanos() - Sink.MIN_PROGRESS_TIMEOUT_NANOS;
    int rank = 0;
    int otherCount = 0;
    for (Member member : log.getMembers()) {
      if (health.isAlive(member.id())) {
        aliveNanosById.put(member.id(), nowNanos);
      }
      if (member.id() != log.getLocalId()
          && aliveNanosById.containsKey(member.id())
          && nowNanos - aliveNanosById.get(member.id()) <= graceNanos
          && !health.isDegraded(member.id())) {
        rank += member.id() < log.getLocalId() ? 1 : 0;
        otherCount++;
      } else {
        aliveNanosById.remove(member.id());
      }
    }
    return otherCount > 0 && health.isDegraded(log.getLocalId())
        ? new Share(otherCount, otherCount)
        : new Share(rank, otherCount + 1);
  }

  /** Every other sample starts at the preceding share, which this controller is first to adopt. */
  private void sampleOtherShare() {
    if (adoption.hasSuspects()) {
      adoption.adoptStalledRecords(
          scheduler.getNanos(), sink.getProgressTimeoutNanos(), sink::addAffected);
    } else if (!candidates.isEmpty()) {
      int count = share.count();
      int firstRank = random.nextBoolean() ? share.rank() + count - 1 : random.nextInt(count);
      IntStream.range(firstRank, firstRank + count)
          .mapToObj(rank -> new Share(rank % count, count))
          .filter(other -> !other.equals(share) && findNextCandidate(other, 0) >= 0)
          .findFirst()
          .ifPresent(other -> {
            adoption.startSample(
                scheduler.getNanos(),
                share.isEmpty() ? count : Math.floorMod(share.rank() - other.rank(), count));
            new Scan(other, this::addSuspectedRecord).submitTask();
          });
    }
  }

  private void addSuspectedRecord(ReservationRecord record) {
    SlotShare planned = findPlannedShare();
    adoption.addRecord(record, planned != null && planned.containsSlot(record.slot()));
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
        boolean isChanged = changedSlots.get(slot);
        if (isChanged) {
          changedSlots.clear(slot);
        }
        if (isChanged || !sink.isQueued(slot)) {
          checkRecord(slot, onFound);
        }
      }
      submitTask();
    }
  }
}
