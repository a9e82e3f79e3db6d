package org.netquorum.reservation.restoration;

import com.google.common.collect.Lists;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2LongLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.netquorum.inventory.Inventory;
import org.netquorum.model.DecisionCause;
import org.netquorum.model.DemandOptions;
import org.netquorum.model.DownReason;
import org.netquorum.model.EncodedRecord;
import org.netquorum.model.FlowCacheLag;
import org.netquorum.model.OwnerTable;
import org.netquorum.model.PathVersion;
import org.netquorum.model.RecordChange;
import org.netquorum.model.ReservationIndex.State;
import org.netquorum.model.ReservationRecord;
import org.netquorum.model.ReservationTable;
import org.netquorum.model.VersionRange;
import org.netquorum.reservation.PathPlanner;
import org.netquorum.reservation.ReservationCounters;
import org.netquorum.reservation.ReservationCounters.Counter;
import org.netquorum.reservation.ReservationLog;
import org.netquorum.reservation.StateLimit;
import org.netquorum.reservation.restoration.RestorationAction.Kind;
import org.netquorum.reservation.restoration.RestorationPlanner.Plan;
import org.netquorum.reservation.restoration.RestorationPlanner.Purpose;
import org.netquorum.reservation.restoration.RestorationWindow.Pace;
import org.netquorum.reservation.state.DecisionListener;
import org.netquorum.reservation.state.LinkBookings;
import org.netquorum.reservation.state.Outcome;
import org.netquorum.reservation.state.ReservationStateMachine;
import org.netquorum.reservation.state.Routes;
import org.netquorum.reservation.wire.Proposal;
import org.netquorum.reservation.wire.Restore;
import org.netquorum.reservation.wire.Route;
import org.netquorum.runtime.ClientId;
import org.netquorum.runtime.Job;
import org.netquorum.runtime.PathStage;
import org.netquorum.runtime.ProposalTracker;
import org.netquorum.runtime.Scheduler;
import org.netquorum.runtime.WorkClass;
import org.netquorum.runtime.WorkScheduler;

/**
 * Moves the reservations that {@link FailureScanner} reports to new paths, or marks them down, in
 * batches. It is the one scheduler of that work (journal/restoration-scheduler.md):
 *
 * <ul>
 *   <li>Each {@link RestorationClass} has a queue, which is ordered by priority.
 *   <li>Records without traffic use the urgent window. All others, and while broken records wait
 *       also those that are down, use the background window, so every class makes progress.
 *   <li>A record whose search has failed waits in {@link FailedSearches}.
 * </ul>
 */
public final class Restorer
    implements DecisionListener, ReservationTable.Listener, FailureScanner.Sink {
  private static final int BATCH_SIZE = 64;

  /** For a batch after a full one. On a busy host, each waits long for its threads. */
  private static final int BROKEN_BATCH_SIZE = 4 * BATCH_SIZE;

  /** While broken records are searched for, each other queue gets one batch per this many. */
  private static final int BROKEN_BATCHES_PER_TURN = 8;

  /** Per record and {@link #STALE_RETRY_PERIOD_NANOS}. After further refusals it awaits a scan. */
  private static final int MAX_IMMEDIATE_RETRY_COUNT = 3;

  /** Above the longest time between two reports of one missing rule. */
  private static final long MISSING_RULE_TIMEOUT_NANOS = 3_500_000_000L;

  /** A record that stays down closes {@link #downBarrier} again only after this time. */
  private static final long BARRIER_PAUSE_NANOS = 1_000_000_000L;

  private static final long POLL_PERIOD_NANOS = 50_000_000L;
  private static final long STALE_RETRY_PERIOD_NANOS = 250_000_000L;

  private final ReservationLog log;
  private final ReservationStateMachine state;
  private final Scheduler scheduler;
  private final WorkScheduler<Job> searches;
  private final PathHealth pathHealth;

  private final FailureScanner scanner;
  private final ReservationCounters counters;
  private final RestorationWindow urgentWindow;
  private final RestorationWindow backgroundWindow;
  private final RestorationProgress progress;
  private final StateLimit stateLimit;
  private final Reoptimizer reoptimizer;

  private final Map<RestorationClass, PlanningQueue> queues = new EnumMap<>(RestorationClass.class);
  private final PlanningQueue brokenRecords;
  private final PlanningQueue flappingRecords;
  private final PlanningQueue movedRecords;
  private final PlanningQueue downRecords;
  private final PlanningQueue unprotectedRecords;
  private final PlanningQueue reoptimizedRecords;

  /** The slots that have had a search for a standby path in this period. */
  private final BitSet protectionAttempts = new BitSet();

  private final ProposalBackoff backoff = new ProposalBackoff();

  /**
   * The slots of the next proposal of promotions, which wait for neither a search nor the window.
   */
  private final IntLinkedOpenHashSet promotedSlots = new IntLinkedOpenHashSet();

  /** The slots whose change is undecided. */
  private final Int2ObjectOpenHashMap<ProposedBatch> proposalsBySlot =
      new Int2ObjectOpenHashMap<>();

  /** The times of the undecided changes that wait for no victims, oldest first. */
  private final Int2LongLinkedOpenHashMap proposalNanosBySlot = new Int2LongLinkedOpenHashMap();

  private final Int2IntOpenHashMap refusalCountsBySlot = new Int2IntOpenHashMap();

  private final RestorationWaits waits = new RestorationWaits();

  /** The broken records whose candidates the leader refuses for a limit that no search can see. */
  private final RestorationWaits refusals = new RestorationWaits();

  private final PriorityBarrier brokenBarrier;
  private final PriorityBarrier downBarrier;

  /** The topology version at which {@link #downBarrier} was last closed. */
  private long downBarrierVersion = -1;

  public Restorer(
      ReservationLog log,
      ReservationStateMachine state,
      Scheduler scheduler,
      WorkScheduler<Job> searches,
      PathPlanner planner,
      PathHealth pathHealth,
      ReservationCounters counters,
      StateLimit stateLimit,
      Supplier<FlowCacheLag> flowCacheLag,
      Function<FailureScanner.Sink, FailureScanner> createScanner) {
    this.log = log;
    this.state = state;
    this.scheduler = scheduler;
    this.searches = searches;
    this.pathHealth = pathHealth;

    this.counters = counters;
    this.stateLimit = stateLimit;
    progress = new RestorationProgress(scheduler);
    brokenBarrier =
        new PriorityBarrier(
            this::awaitsRestoration, scheduler::getNanos, this::getProgressTimeoutNanos);
    downBarrier =
        new PriorityBarrier(this::isDown, scheduler::getNanos, this::getProgressTimeoutNanos);
    reoptimizer = new Reoptimizer(state, pathHealth, stateLimit::isNearlyFull);
    brokenRecords = addQueue(RestorationClass.BROKEN, planner, Purpose.RESTORATION);
    flappingRecords = addQueue(RestorationClass.FLAPPING, planner, Purpose.RESTORATION);
    movedRecords = addQueue(RestorationClass.MOVE, planner, Purpose.RETRY);
    downRecords = addQueue(RestorationClass.DOWN, planner, Purpose.RETRY);
    unprotectedRecords = addQueue(RestorationClass.PROTECTION, planner, Purpose.PROTECTION);
    reoptimizedRecords =
        addQueue(RestorationClass.IMPROVEMENT, planner.withoutFurtherDrains(), Purpose.IMPROVEMENT);
    scanner = createScanner.apply(this);
    IntSupplier controllerCount = scanner::getLiveControllerCount;
    urgentWindow =
        new RestorationWindow(state, scheduler, flowCacheLag, controllerCount, Pace.URGENT);
    backgroundWindow =
        new RestorationWindow(state, scheduler, flowCacheLag, controllerCount, Pace.BACKGROUND);
    state.addListener(scanner);

    scheduler.repeat(POLL_PERIOD_NANOS, this::pollQueues);
    scheduler.repeat(STALE_RETRY_PERIOD_NANOS, this::retryWaitingRecords);
    scheduler.repeat(Reoptimizer.PERIOD_NANOS, this::selectReoptimizations);
    scheduler.repeat(FailedSearches.PROTECTION_PERIOD_NANOS, protectionAttempts::clear);
    scheduler.repeat(
        RestorationProgress.LOG_PERIOD_NANOS,
        () -> progress.logPeriod(queued -> getQueue(queued).slots.getSize()));
  }

  private PlanningQueue addQueue(
      RestorationClass restorationClass, PathPlanner planner, Purpose purpose) {
    PlanningQueue queue = new PlanningQueue(restorationClass, planner, purpose);
    queues.put(restorationClass, queue);
    return queue;
  }

  private PlanningQueue getQueue(RestorationClass restorationClass) {
    return Objects.requireNonNull(queues.get(restorationClass));
  }

  private void pollQueues() {
    urgentWindow.expireInstallations();
    backgroundWindow.expireInstallations();
    long topologyVersion = pathHealth.getTopologyVersion();
    for (PlanningQueue queue : queues.values()) {
      queue.failures.releaseDueSlots(
          scheduler.getNanos(), topologyVersion, state.getBookings(), queue::addReleasedSlot);
    }
    requestBatches();
  }

  /** Until this is called, planned moves are divided by the failure detector. */
  public void setOwners(OwnerTable owners) {
    scanner.setOwners(owners);
  }

  private void selectReoptimizations() {
    if (reoptimizedRecords.slots.isEmpty() && !reoptimizedRecords.isPlanning) {
      reoptimizer.selectSlots(
          scheduler.getNanos(),
          scanner.findPlannedShare(),
          scanner.getLiveControllerCount(),
          slot -> reoptimizedRecords.slots.addSlot(/* key= */ 0, /* group= */ 0, slot));
    }
  }

  @Override
  public void addAffected(ReservationRecord record) {
    int slot = record.slot();
    if (hasBlockingProposal(slot)) {
      return;
    }
    RestorationAction action = pathHealth.selectAction(record);
    ProposedBatch preemption = proposalsBySlot.get(slot);
    if (preemption != null) {
      if (action.kind() != Kind.RESTORE && action.kind() != Kind.PROMOTE) {
        return;
      }
      preemption.abandonProposal(slot);
    }
    RestorationClass restorationClass = pathHealth.selectClass(record, action);
    if (action.kind() == Kind.PROMOTE) {
      if (promotedSlots.isEmpty()) {
        scheduler.execute(this::proposePromotions);
      }
      promotedSlots.add(slot);
    } else if (restorationClass != null) {
      getQueue(restorationClass).addRecord(record, action);
    }
  }

  /** A preemption for a record whose path worked may last long, so a failure replaces it. */
  private boolean hasBlockingProposal(int slot) {
    ProposedBatch batch = proposalsBySlot.get(slot);
    return batch != null
        && !(batch.mayPreempt
            && (batch.restorationClass == RestorationClass.PROTECTION
                || batch.restorationClass == RestorationClass.MOVE));
  }

  /** Reads no record while all have the same priority. */
  @Override
  public void onCandidateAdded(int slot) {
    addToBarrier(brokenBarrier, slot, findOutrankedPriority());
  }

  /** Returns the lowest priority in use, or 0 if no other one is in use. */
  private int findOutrankedPriority() {
    LinkBookings bookings = state.getBookings();
    int highestPriority = 0;
    int lowestPriority = DemandOptions.LOWEST_PRIORITY;
    while (lowestPriority > 0 && !bookings.isPriorityInUse(lowestPriority)) {
      lowestPriority--;
    }
    while (highestPriority < lowestPriority && !bookings.isPriorityInUse(highestPriority)) {
      highestPriority++;
    }
    return highestPriority < lowestPriority ? lowestPriority : 0;
  }

  private void addToBarrier(PriorityBarrier barrier, int slot, int outrankedPriority) {
    EncodedRecord record = outrankedPriority > 0 ? state.getState().viewRecord(slot) : null;
    if (record != null && record.getPriority() < outrankedPriority) {
      barrier.addSlot(slot, record.getPriority());
    }
  }

  /**
   * A path for a record that is down shows that the network has gained capacity, which the records
   * of higher priorities in all shares must try first.
   */
  private void closeDownBarrier(int priority) {
    long topologyVersion = pathHealth.getTopologyVersion();
    int outrankedPriority = findOutrankedPriority();
    if (outrankedPriority > 0
        && topologyVersion != downBarrierVersion
        && (downBarrierVersion < 0 || downBarrier.hasBeenOpenFor(BARRIER_PAUSE_NANOS))) {
      downBarrierVersion = topologyVersion;
      for (int slot = 0; slot < state.getSlotLimit(); slot++) {
        if (isDown(slot)) {
          addToBarrier(downBarrier, slot, outrankedPriority);
        }
      }
      downRecords.failures.releaseHigherPriorities(priority, downRecords::addReleasedSlot);
    }
  }

  private boolean isDown(int slot) {
    return state.getIndex().hasState(slot, State.DOWN);
  }

  /** A record that may wait for a flapping link must delay no other. */
  private boolean awaitsRestoration(int slot) {
    ReservationRecord record = state.getRecord(slot);
    return record != null
        && pathHealth.selectClass(record, pathHealth.selectAction(record))
            == RestorationClass.BROKEN
        && !pathHealth.isBrokenOnlyByDampedLinks(record);
  }

  @Override
  public long getProgressTimeoutNanos() {
    long undecidedNanos =
        proposalNanosBySlot.isEmpty()
            ? 0
            : scheduler.getNanos() - proposalNanosBySlot.get(proposalNanosBySlot.firstIntKey());
    return Math.max(
        MIN_PROGRESS_TIMEOUT_NANOS, 2 * Math.max(undecidedNanos, log.getDecisionLatencyNanos()));
  }

  /** The log shows the loss of a rule only for the current path, which is renewed. */
  public void onRuleMissing(int slot, long pathRevision) {
    ReservationRecord record = state.getRecord(slot);
    PathVersion path = record == null ? null : record.getCurrentPath();
    if (record != null && path != null && pathRevision < path.revision()) {
      pathHealth.addIncompletePath(slot, pathRevision, scheduler.getNanos());
      if (pathHealth.selectAction(record).kind() == Kind.EVICT) {
        addAffected(record);
      }
    }
  }

  @Override
  public boolean isQueued(int slot) {
    for (PlanningQueue queue : queues.values()) {
      if (queue.restorationClass != RestorationClass.IMPROVEMENT && queue.containsSlot(slot)) {
        return true;
      }
    }
    return proposalsBySlot.containsKey(slot) || (hasBacklog() && waits.containsSlot(slot));
  }

  @Override
  public boolean isRestoring(int slot, boolean isFlapping) {
    return brokenRecords.containsSlot(slot)
        || (isFlapping && flappingRecords.containsSlot(slot))
        || hasBlockingProposal(slot);
  }

  /** Adds nothing to a backlog, which would otherwise never end. */
  private void retryWaitingRecords() {
    pathHealth.removeIncompletePathsBefore(scheduler.getNanos() - MISSING_RULE_TIMEOUT_NANOS);
    refusalCountsBySlot.clear();
    refusals.retainIf(this::isStillBroken);
    waits.retainIf(this::mayWait);
    if (!hasBacklog()) {
      waits.forEachRecord(this::addAffected);
    }
  }

  private boolean mayWait(ReservationRecord earlier) {
    ReservationRecord record = state.findSamePath(earlier);
    Kind kind = record == null ? Kind.NONE : pathHealth.selectAction(record).kind();
    return kind == Kind.RESTORE || kind == Kind.EVICT || kind == Kind.MOVE;
  }

  private boolean isStillBroken(ReservationRecord earlier) {
    ReservationRecord record = state.findSamePath(earlier);
    Kind kind = record == null ? Kind.NONE : pathHealth.selectAction(record).kind();
    return kind == Kind.RESTORE || kind == Kind.EVICT;
  }

  @Override
  public boolean hasBacklog() {
    return brokenRecords.slots.getSize() > BATCH_SIZE;
  }

  @Override
  public boolean hasFlappingBacklog() {
    return flappingRecords.slots.getSize() > BATCH_SIZE;
  }

  private void requestBatches() {
    queues.values().forEach(PlanningQueue::requestBatch);
  }

  /** Slots that wait for a search. One batch of them at a time is a job of the search pool. */
  private final class PlanningQueue implements Job {
    final RestorationClass restorationClass;
    final FairSlotQueue slots = new FairSlotQueue();
    final FailedSearches failures;
    private final RestorationPlanner planner;
    private final Purpose purpose;

    private boolean isPlanning;
    private long batchCount;

    /** The last time at which a record was added while none waited. */
    private long backlogStartNanos;

    /** The {@code batchCount} of the broken records at the start of the last batch. */
    private long seenBrokenBatchCount;

    /** The entries of {@link #records}, by slot. */
    private final Int2ObjectOpenHashMap<FairSlotQueue.Entry> takenEntries =
        new Int2ObjectOpenHashMap<>();

    /** Whether most searches of the last batch led to no proposal. */
    private boolean areSearchesFailing;

    /** After a batch that found no standby path, the next one starts at the next key in turn. */
    private boolean takesTurns;

    private int turnKey;

    // The input and the result of the current batch.
    private final List<ReservationRecord> records = new ArrayList<>();
    private LinkBookings bookings = state.getBookings();
    private long topologyVersion;
    private int controllerCount;
    private List<Plan> plans = List.of();
    private long plannedNanos;

    /** The time for which the result of the last batch waited for the state thread. */
    private long resultDelayNanos;

    PlanningQueue(RestorationClass restorationClass, PathPlanner pathPlanner, Purpose purpose) {
      this.restorationClass = restorationClass;
      this.purpose = purpose;
      planner = new RestorationPlanner(scheduler, pathPlanner);
      failures = new FailedSearches(slots, purpose == Purpose.PROTECTION, scheduler.getNanos());
    }

    boolean containsSlot(int slot) {
      return slots.containsSlot(slot)
          || failures.containsSlot(slot)
          || takenEntries.containsKey(slot);
    }

    void addRecord(ReservationRecord record, RestorationAction action) {
      int slot = record.slot();
      if (action.kind() == Kind.EVICT) {
        failures.removeSlot(slot);
      }
      boolean isAdopted = !scanner.isOwnSlot(slot);
      if (containsSlot(slot)
          || (purpose == Purpose.PROTECTION && protectionAttempts.get(slot))
          || (isAdopted && purpose == Purpose.RESTORATION && hasOwnSlots())) {
        return;
      }
      if (purpose == Purpose.PROTECTION) {
        protectionAttempts.set(slot);
      } else if (purpose == Purpose.RESTORATION) {
        PathStage.DETECTED.log(slot);
      }
      // The controller of an adopted record may resume its work, or its search may have failed.
      int keyOffset = isAdopted ? FairSlotQueue.LOW_KEY_OFFSET : 0;
      // Records with the same failed link, or else the same source, tend to fail alike.
      int group =
          action.link() == RestorationAction.NO_LINK ? ~record.demand().source() : action.link();
      backlogStartNanos = slots.isEmpty() && !isPlanning ? scheduler.getNanos() : backlogStartNanos;
      slots.addSlot(keyOffset + record.demand().options().priority(), group, slot);
      requestBatch();
    }

    /** A record of another share is left to that share's controller, or to a new adoption. */
    void addReleasedSlot(int slot) {
      EncodedRecord record = scanner.isOwnSlot(slot) ? state.getState().viewRecord(slot) : null;
      if (record != null) {
        slots.addSlot(failures.getQueueKey(record.getPriority()), ~record.getSource(), slot);
      }
    }

    private RestorationWindow selectWindow() {
      return switch (restorationClass) {
        case BROKEN -> urgentWindow;
        case MOVE, DOWN -> brokenRecords.slots.isEmpty() ? urgentWindow : backgroundWindow;
        case FLAPPING, PROTECTION, IMPROVEMENT -> backgroundWindow;
      };
    }

    private WorkClass selectWorkClass() {
      return switch (restorationClass) {
        case BROKEN -> WorkClass.RESTORATION;
        case FLAPPING, MOVE, DOWN ->
            areSearchesFailing ? WorkClass.BACKGROUND : WorkClass.RESTORATION;
        case PROTECTION, IMPROVEMENT -> WorkClass.BACKGROUND;
      };
    }

    private int findLowestAdmittedPriority() {
      return switch (restorationClass) {
        case BROKEN -> brokenBarrier.findLowestAdmittedPriority();
        case DOWN ->
            Math.min(
                brokenBarrier.findLowestAdmittedPriority(),
                downBarrier.findLowestAdmittedPriority());
        case FLAPPING, MOVE, PROTECTION, IMPROVEMENT -> DemandOptions.LOWEST_PRIORITY;
      };
    }

    void requestBatch() {
      boolean yields =
          brokenRecords.isPlanning
              && brokenRecords.batchCount - seenBrokenBatchCount < BROKEN_BATCHES_PER_TURN;
      if (!isPlanning && !yields && hasAdmittedSlots() && getFreeCount() > 0 && log.isReady()) {
        isPlanning = true;
        batchCount++;
        seenBrokenBatchCount = brokenRecords.batchCount;
        scheduler.execute(this::submitBatch);
      }
    }

    private boolean hasOwnSlots() {
      return !slots.isEmpty() && slots.getFirstKey() < FairSlotQueue.LOW_KEY_OFFSET;
    }

    /** Returns whether the slot was queued as one of this share, and the shares have changed. */
    private boolean hasLeftShare(FairSlotQueue.Entry entry) {
      return purpose != Purpose.IMPROVEMENT
          && entry.key() < FairSlotQueue.LOW_KEY_OFFSET
          && !scanner.isOwnSlot(entry.slot());
    }

    private int getFreeCount() {
      long nowNanos = scheduler.getNanos();
      return selectWindow()
          .getFreeCount(
              restorationClass == RestorationClass.BROKEN ? nowNanos - backlogStartNanos : 0);
    }

    private boolean hasAdmittedSlots() {
      return !slots.isEmpty()
          && slots.getFirstKey() % FairSlotQueue.LOW_KEY_OFFSET <= findLowestAdmittedPriority();
    }

    private void submitBatch() {
      // Few searches for an improvement lead to a move, and the reoptimizer bounds those.
      int limit =
          purpose == Purpose.IMPROVEMENT && areSearchesFailing
              ? BATCH_SIZE
              : Math.min(
                  restorationClass == RestorationClass.BROKEN && plans.size() >= BATCH_SIZE
                      ? BROKEN_BATCH_SIZE
                      : BATCH_SIZE,
                  getFreeCount());
      turnKey = takesTurns && !slots.isEmpty() ? slots.findNextKey(turnKey) : turnKey;
      while (records.size() < limit && hasAdmittedSlots()) {
        FairSlotQueue.Entry entry =
            slots.removeNextEntry(
                takesTurns && slots.containsKey(turnKey) ? turnKey : slots.getFirstKey());
        int slot = entry.slot();
        ReservationRecord record = hasLeftShare(entry) ? null : state.getRecord(slot);
        if (record == null || proposalsBySlot.containsKey(slot)) {
          continue;
        }
        if (needsSearch(record)) {
          records.add(record);
          takenEntries.put(slot, entry);
        } else if (purpose != Purpose.IMPROVEMENT) {
          addAffected(record);
        }
      }
      bookings = state.getBookings();
      topologyVersion = pathHealth.getTopologyVersion();
      controllerCount = scanner.getLiveControllerCount();
      if (records.isEmpty() || !searches.trySubmit(selectWorkClass(), ClientId.LOCAL, this)) {
        finishBatch();
      }
    }

    private boolean needsSearch(ReservationRecord record) {
      return purpose == Purpose.IMPROVEMENT
          ? pathHealth.canReoptimize(record)
          : pathHealth.selectClass(record, pathHealth.selectAction(record)) == restorationClass;
    }

    @Override
    public void run() {
      plans = planner.planBatch(bookings, records, controllerCount, purpose, resultDelayNanos);
      plannedNanos = scheduler.getNanos();
    }

    @Override
    public void onCompleted() {
      resultDelayNanos = scheduler.getNanos() - plannedNanos;
      List<Restore.Change> changes = new ArrayList<>();
      int successCount = 0;
      for (Plan found : plans) {
        Plan plan = removeOversizedCandidates(removeDrainedCandidates(found));
        plan.blockingLinks().forEach(reoptimizer::addBlockingLink);
        Restore.Change change = processPlan(plan);
        if (change != null) {
          changes.add(change);
          successCount += change.getCandidatesCount() > 0 ? 1 : 0;
        }
      }
      for (ReservationRecord unplanned : records.subList(plans.size(), records.size()).reversed()) {
        slots.restoreEntry(takenEntries.get(unplanned.slot()));
      }
      takesTurns =
          purpose == Purpose.PROTECTION
              && !takesTurns
              && plans.stream().noneMatch(Plan::hasNewStandby);
      areSearchesFailing = 2 * successCount <= plans.size();
      proposeChanges(
          bookings.getInventory().getRevision(), changes, restorationClass, selectWindow());
      finishBatch();
    }

    /** Returns null if the record is to stay as it is for now. */
    private Restore.@Nullable Change processPlan(Plan plan) {
      ReservationRecord record = plan.record();
      if (restorationClass == RestorationClass.DOWN && !plan.candidates().isEmpty()) {
        int priority = record.demand().options().priority();
        closeDownBarrier(priority);
        if (priority > findLowestAdmittedPriority()) {
          slots.restoreEntry(takenEntries.get(record.slot()));
          return null;
        }
      }
      return switch (purpose) {
        case RESTORATION -> createChange(plan);
        case IMPROVEMENT -> createImprovement(plan);
        case RETRY -> paceAttempt(plan, createChange(plan));
        case PROTECTION -> paceAttempt(plan, createStandbyChange(plan));
      };
    }

    /**
     * Lets a record without candidates wait. Returns {@code change}, or null if the leader has
     * refused the same one recently.
     */
    private Restore.@Nullable Change paceAttempt(Plan plan, Restore.@Nullable Change change) {
      ReservationRecord record = plan.record();
      ReservationRecord current = state.getRecord(record.slot());
      if (current == null
          || current.revision() != record.revision()
          || pathHealth.selectAction(record).kind() == Kind.EVICT) {
        return change;
      }
      long nowNanos = scheduler.getNanos();
      boolean isPaced = change != null && (change.getMayPreempt() || !plan.candidates().isEmpty());
      boolean isRefused =
          change != null
              && isPaced
              && !backoff.tryStartAttempt(change, plan.blockingLinks(), nowNanos);
      if (isRefused || plan.candidates().isEmpty()) {
        long backoffNanos =
            isPaced ? backoff.getRemainingNanos(record.slot(), nowNanos) : Long.MAX_VALUE;
        failures.addPlan(plan, bookings, topologyVersion, nowNanos, backoffNanos);
      }
      return isRefused ? null : change;
    }

    private void finishBatch() {
      takenEntries.clear();
      records.clear();
      isPlanning = false;
      requestBatches();
    }
  }

  /** One proposal, whose changes the leader decides separately. */
  private final class ProposedBatch implements ProposalTracker.Proposer {
    final long proposalNanos = scheduler.getNanos();
    final Int2LongOpenHashMap undecidedRevisionsBySlot = new Int2LongOpenHashMap();
    final RestorationClass restorationClass;
    final RestorationWindow window;

    /** Such changes wait for their victims, which says nothing about the load of the log. */
    final boolean mayPreempt;

    ProposedBatch(RestorationClass restorationClass, RestorationWindow window, boolean mayPreempt) {
      this.mayPreempt = mayPreempt;
      this.restorationClass = restorationClass;
      this.window = window;
    }

    @Override
    public boolean isAwaited(long proposalId) {
      return !undecidedRevisionsBySlot.isEmpty();
    }

    void removeProposal(int slot) {
      proposalsBySlot.remove(slot);
      if (!mayPreempt) {
        proposalNanosBySlot.remove(slot);
        window.getCommits().recordEnd(proposalNanos, scheduler.getNanos());
      }
    }

    /** The leader may still decide the change. */
    void abandonProposal(int slot) {
      undecidedRevisionsBySlot.remove(slot);
      removeProposal(slot);
      window.endChange(proposalNanos, /* isCompleted= */ false);
    }

    /** Searches again, since the links may have changed meanwhile. */
    @Override
    public void onLost() {
      for (int slot : undecidedRevisionsBySlot.keySet().toIntArray()) {
        abandonProposal(slot);
        ReservationRecord record = state.getRecord(slot);
        if (record != null && pathHealth.needsPath(record)) {
          addAffected(record);
        }
      }
    }
  }

  /** Returns the reason to propose for a plan without candidates, or null to propose nothing. */
  private @Nullable DownReason selectDownReason(Plan plan, RestorationAction action) {
    ReservationRecord record = plan.record();
    DownReason reason = plan.downReason();
    long nowNanos = scheduler.getNanos();
    return switch (action.kind()) {
      case RESTORE -> {
        boolean isWaiting = plan.mayHavePath() && waits.recordFailedSearch(record, nowNanos);
        if (isWaiting || !pathHealth.isNewlyBroken(record)) {
          yield null;
        }
        yield reason == DownReason.NONE ? DownReason.NO_PATH : reason;
      }
      case EVICT ->
          waits.recordFailedSearch(record, nowNanos, urgentWindow.getLagNanos(record.slot()))
              ? null
              : DownReason.NO_CAPACITY;
      case RETRY -> {
        if (plan.mayPreempt()) {
          yield DownReason.NO_CAPACITY;
        }
        yield reason == DownReason.NONE || record.downReason().implies(reason) ? null : reason;
      }
      case MOVE, PROMOTE, PROTECT, NONE -> null;
    };
  }

  /**
   * Returns whether the record keeps its path during a short outage of a flapping link. Without a
   * stable alternative, it would otherwise move or be marked down at every flap.
   */
  private boolean waitsForFlappingLink(Plan plan) {
    return pathHealth.isBrokenOnlyByDampedLinks(plan.record())
        && plan.candidates().stream().allMatch(pathHealth::hasDampedLink)
        && waits.recordFailedSearch(plan.record(), scheduler.getNanos());
  }

  /**
   * A broken path whose replacements do not fit waits, since moves in progress free memory. The
   * leader alone checks a record with a standby path, which may need no new one.
   */
  private Plan removeOversizedCandidates(Plan plan) {
    ReservationRecord record = plan.record();
    Plan fitting =
        plan.filterCandidates(route ->
            record.getStandbyPath() != null
                || stateLimit.canAddPath(record, route.getLinksCount()));
    return fitting.candidates().isEmpty() && !plan.candidates().isEmpty()
        ? new Plan(record, List.of(), pathHealth.selectAction(record).kind() == Kind.RESTORE)
        : fitting;
  }

  /** Admission lets no path that may still work enter a drain. */
  private Plan removeDrainedCandidates(Plan plan) {
    Inventory inventory = state.getInventory();
    return inventory.getDrains().isEmpty()
            || pathHealth.selectAction(plan.record()).cause() != DecisionCause.LINK_SUSPECT
        ? plan
        : plan.filterCandidates(
            route -> !Routes.entersDrain(inventory, plan.record(), List.of(route)));
  }

  private Restore.@Nullable Change createImprovement(Plan plan) {
    List<Route> routes = reoptimizer.selectImprovements(plan);
    DecisionCause cause = routes.isEmpty() ? null : reoptimizer.startMove(plan.record());
    return cause == null
        ? null
        : startChange(plan.record(), cause)
            .setChangesStandby(reoptimizer.rejectsStandby(plan.record()))
            .addAllCandidates(routes)
            .build();
  }

  private void proposePromotions() {
    List<Restore.Change> changes = new ArrayList<>();
    while (!promotedSlots.isEmpty()) {
      ReservationRecord record = state.getRecord(promotedSlots.removeFirstInt());
      RestorationAction action =
          record == null ? RestorationAction.NONE : pathHealth.selectAction(record);
      if (record != null && action.kind() == Kind.PROMOTE && log.isReady()) {
        changes.add(
            startChange(record, action)
                .addCandidates(Routes.createRoute(Routes.getStandbyLinks(record)))
                .build());
      }
    }
    proposeChanges(
        state.getInventory().getRevision(), changes, RestorationClass.BROKEN, urgentWindow);
  }

  private Restore.@Nullable Change createStandbyChange(Plan plan) {
    RestorationAction action = pathHealth.selectAction(plan.record());
    Restore.Change.Builder change = startChange(plan.record(), action).setChangesStandby(true);
    if (plan.candidates().isEmpty()) {
      // The leader would refuse it, since a drain preempts nothing.
      boolean awaitsDrain =
          plan.prefersDrain() && state.getIndex().mayLackStandbyDueToDrain(plan.record().slot());
      return action.cause() == DecisionCause.PROTECTION
              && !awaitsDrain
              && mayPreemptWhileActive(plan)
          ? change.setMayPreempt(true).build()
          : null;
    }
    return action.kind() == Kind.PROTECT
        ? change.addAllCandidates(plan.candidates()).build()
        : null;
  }

  private boolean mayPreemptWhileActive(Plan plan) {
    return plan.mayPreempt() && keepsPathIfPreemptionFails();
  }

  /** A leader of release 0.4.0 would mark the record down. */
  private boolean keepsPathIfPreemptionFails() {
    return state.getState().getClusterVersion() >= VersionRange.SECOND_VERSION;
  }

  /** Returns null if the record is to stay as it is for now. */
  private Restore.@Nullable Change createChange(Plan plan) {
    ReservationRecord record = plan.record();
    RestorationAction action = pathHealth.selectAction(record);
    if (!action.concernsPrimaryPath()) {
      return null;
    }
    Restore.Change.Builder change = startChange(record, action);
    if (waitsForFlappingLink(plan)) {
      return plan.mayLeaveDampedLinks()
              && action.cause() == DecisionCause.LINK_DOWN
              && keepsPathIfPreemptionFails()
          ? change.setMayPreempt(true).build()
          : null;
    }
    boolean isEviction = action.kind() == Kind.EVICT;
    boolean isRefused =
        (isEviction && pathHealth.hasUnavoidableShortage(record))
            || (refusals.hasExpired(record, scheduler.getNanos())
                && (isEviction || pathHealth.isNewlyBroken(record)));
    if (!plan.candidates().isEmpty() && !isRefused) {
      return change.addAllCandidates(plan.candidates()).build();
    }
    counters.increment(Counter.RESTORE_NO_PATH);
    if (action.kind() == Kind.MOVE) {
      // A switch is also unreachable while it changes its owner, which must cost no victim.
      return mayPreemptWhileActive(plan)
              && (action.cause() == DecisionCause.LINK_SUSPECT
                  || !waits.recordFailedSearch(record, scheduler.getNanos()))
          ? change.setMayPreempt(true).build()
          : null;
    }
    DownReason reason = selectDownReason(plan, action);
    return reason == null
        ? null
        : change
            .setDownReason(reason.ordinal())
            .setIsEviction(isEviction)
            .setMayPreempt(plan.mayPreempt() && !isEviction)
            .build();
  }

  private static Restore.Change.Builder startChange(
      ReservationRecord record, RestorationAction action) {
    Restore.Change.Builder change = startChange(record, action.cause());
    return action.link() == RestorationAction.NO_LINK ? change : change.setCauseLink(action.link());
  }

  private static Restore.Change.Builder startChange(ReservationRecord record, DecisionCause cause) {
    Restore.Change.Builder change =
        Restore.Change.newBuilder()
            .setSlot(record.slot())
            .setExpectedRevision(record.revision())
            .setCause(cause.ordinal());
    return record.getStandbyPath() == null
        ? change
        : change.setExpectedFirstLink(record.getFirstLink());
  }

  private void proposeChanges(
      long inventoryRevision,
      List<Restore.Change> changes,
      RestorationClass restorationClass,
      RestorationWindow window) {
    for (boolean mayPreempt : List.of(false, true)) {
      List<Restore.Change> selected =
          changes.stream().filter(change -> change.getMayPreempt() == mayPreempt).toList();
      for (List<Restore.Change> batch : Lists.partition(selected, BATCH_SIZE)) {
        proposeBatch(
            inventoryRevision, batch, new ProposedBatch(restorationClass, window, mayPreempt));
      }
    }
  }

  private void proposeBatch(
      long inventoryRevision, List<Restore.Change> changes, ProposedBatch batch) {
    Restore.Builder restore = Restore.newBuilder().setInventoryRevision(inventoryRevision);
    for (Restore.Change change : changes) {
      int slot = change.getSlot();
      // Several queues may have searched for the record.
      if (proposalsBySlot.containsKey(slot)) {
        continue;
      }
      restore.addChanges(change);
      PathStage.PROPOSED.log(slot);
      batch.undecidedRevisionsBySlot.put(slot, change.getExpectedRevision());
      proposalsBySlot.put(slot, batch);
      urgentWindow.cancelInstallation(slot);
      backgroundWindow.cancelInstallation(slot);
      batch.window.startChange();
      if (!batch.mayPreempt) {
        proposalNanosBySlot.put(slot, batch.proposalNanos);
        batch.window.getCommits().recordProposal();
      }
    }
    if (restore.getChangesCount() > 0) {
      log.propose(WorkClass.RESTORATION, Proposal.newBuilder().setRestore(restore), batch);
    }
  }

  @Override
  public void onRestorationDecided(int slot, long expectedRevision, Outcome outcome) {
    ReservationRecord record = state.getRecord(slot);
    boolean isMoved =
        outcome == Outcome.APPLIED && record != null && record.getCurrentPath() != null;
    if (isMoved) {
      counters.increment(Counter.RESTORE_MOVED);
    } else if (outcome != Outcome.APPLIED) {
      counters.increment(
          outcome == Outcome.SUPERSEDED ? Counter.RESTORE_OUTDATED : Counter.RESTORE_CONFLICT);
    }
    ProposedBatch batch = proposalsBySlot.get(slot);
    if (batch == null || !batch.undecidedRevisionsBySlot.remove(slot, expectedRevision)) {
      return;
    }
    batch.removeProposal(slot);
    RestorationWindow window = batch.window;
    progress.recordDecision(batch.restorationClass, batch.proposalNanos);
    if (outcome == Outcome.SUPERSEDED || (outcome == Outcome.CONFLICT && !batch.mayPreempt)) {
      backoff.removeSlot(slot);
    }
    boolean isMarkedDown = outcome == Outcome.APPLIED && !isMoved;
    // A lack of memory or labels lasts, so only the next scan retries it.
    boolean isExhausted = outcome == Outcome.STATE_FULL || outcome == Outcome.LABELS_EXHAUSTED;
    if (record != null
        && (isExhausted || outcome == Outcome.NO_CAPACITY)
        && isStillBroken(record)) {
      refusals.recordFailedSearch(record, scheduler.getNanos());
    }
    if (record != null && !isMarkedDown && !isExhausted && pathHealth.needsPath(record)) {
      // The change lost a race, or its new path has failed already.
      window.endChange(batch.proposalNanos, /* isCompleted= */ false);
      if (isMoved || refusalCountsBySlot.addTo(slot, 1) < MAX_IMMEDIATE_RETRY_COUNT) {
        addAffected(record);
      }
    } else if (isMoved) {
      window.awaitInstallation(slot, batch.proposalNanos);
      requestBatches();
    } else {
      window.endChange(batch.proposalNanos, /* isCompleted= */ isMarkedDown);
      requestBatches();
    }
  }

  @Override
  public void onSnapshotLoaded() {
    for (PlanningQueue queue : queues.values()) {
      queue.failures.releaseHigherPriorities(DemandOptions.LOWEST_PRIORITY + 1, _ -> {});
    }
  }

  @Override
  public void onRecordChanged(RecordChange change) {
    int slot = change.getSlot();
    movedRecords.failures.removeSlot(slot);
    downRecords.failures.removeSlot(slot);
    unprotectedRecords.failures.removeSlot(slot);
    backoff.removeSlot(slot);
    EncodedRecord after = change.getAfter();
    boolean mayAdmitMore = brokenBarrier.onRecordChanged(slot);
    mayAdmitMore |= downBarrier.onRecordChanged(slot);
    if (after == null || after.isConfirmed()) {
      mayAdmitMore |= urgentWindow.onRecordSettled(slot);
      mayAdmitMore |= backgroundWindow.onRecordSettled(slot);
    }
    if (mayAdmitMore) {
      requestBatches();
    }
  }
}
