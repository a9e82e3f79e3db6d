package org.netquorum.reservation.restoration;

import com.google.common.collect.Lists;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.Predicate;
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
 * batches. It leaves room for new requests at every stage (journal/restoration-pacing.md).
 */
public final class Restorer
    implements DecisionListener, ReservationTable.Listener, FailureScanner.Sink {
  private static final int BATCH_SIZE = 64;

  /** Per record and {@link #STALE_RETRY_PERIOD_NANOS}. After further refusals it awaits a scan. */
  private static final int MAX_IMMEDIATE_RETRY_COUNT = 3;

  /** The undecided changes of all controllers. The leader is serial, and its queue is bounded. */
  private static final int MAX_CLUSTER_PROPOSAL_COUNT = 32_768;

  /** Above the longest time between two reports of one missing rule. */
  private static final long MISSING_RULE_TIMEOUT_NANOS = 3_500_000_000L;

  private static final long EXPIRY_PERIOD_NANOS = 50_000_000L;
  private static final long STALE_RETRY_PERIOD_NANOS = 250_000_000L;

  private final ReservationLog log;
  private final ReservationStateMachine state;
  private final Scheduler scheduler;
  private final WorkScheduler<Job> searches;
  private final PathHealth pathHealth;

  private final FailureScanner scanner;
  private final ReservationCounters counters;
  private final RestorationWindow window;
  private final StateLimit stateLimit;
  private final Reoptimizer reoptimizer;

  /** Records whose current path is broken. */
  private final PlanningQueue brokenRecords;

  /** Records whose standby path is missing or broken. */
  private final PlanningQueue unprotectedRecords;

  private final ProtectionRetries protectionRetries = new ProtectionRetries();

  /**
   * The slots of the next proposal of promotions, which wait for neither a search nor the window.
   */
  private final IntLinkedOpenHashSet promotedSlots = new IntLinkedOpenHashSet();

  /** Records with any other action. */
  private final PlanningQueue retriedRecords;

  /** Records whose path works, but may be longer than necessary. */
  private final PlanningQueue reoptimizedRecords;

  /** The slots whose change is undecided. */
  private final Int2ObjectOpenHashMap<ProposedBatch> proposalsBySlot =
      new Int2ObjectOpenHashMap<>();

  private final Int2IntOpenHashMap refusalCountsBySlot = new Int2IntOpenHashMap();

  private final RestorationWaits waits = new RestorationWaits();

  /** The broken records whose candidates the leader refuses for a limit that no search can see. */
  private final RestorationWaits refusals = new RestorationWaits();

  private final PriorityBarrier barrier;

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
    barrier = new PriorityBarrier(this::awaitsRestoration, scheduler::getNanos);
    reoptimizer = new Reoptimizer(state, pathHealth, stateLimit::isNearlyFull);
    brokenRecords =
        new PlanningQueue(
            planner, Purpose.RESTORATION, this::needsPrimaryPath, this::proposeRestorations);
    retriedRecords =
        new PlanningQueue(
            planner, Purpose.RETRY, this::needsPrimaryPath, this::proposeRestorations);
    unprotectedRecords =
        new PlanningQueue(
            planner,
            Purpose.PROTECTION,
            record -> pathHealth.selectAction(record).kind() == Kind.PROTECT,
            this::proposeStandbys);
    reoptimizedRecords =
        new PlanningQueue(
            planner.withoutFurtherDrains(),
            Purpose.IMPROVEMENT,
            pathHealth::canReoptimize,
            this::proposeImprovements);
    scanner = createScanner.apply(this);

    window = new RestorationWindow(state, scheduler, flowCacheLag, scanner::getLiveControllerCount);
    state.addListener(scanner);

    scheduler.repeat(
        EXPIRY_PERIOD_NANOS,
        () -> {
          window.expireInstallations();
          requestBatches();
        });
    scheduler.repeat(STALE_RETRY_PERIOD_NANOS, this::retryWaitingRecords);
    scheduler.repeat(Reoptimizer.PERIOD_NANOS, this::selectReoptimizations);
    scheduler.repeat(
        ProtectionRetries.PERIOD_NANOS,
        () ->
            protectionRetries.startPeriod(
                pathHealth.getLinkStates().getChangeCount(), state.getInventory().getRevision()));
  }

  /** Until this is called, planned moves are divided by the failure detector. */
  public void setOwners(OwnerTable owners) {
    scanner.setOwners(owners);
  }

  private boolean needsPrimaryPath(ReservationRecord record) {
    return pathHealth.selectAction(record).concernsPrimaryPath();
  }

  private void selectReoptimizations() {
    if (!reoptimizedRecords.hasSlots() && !reoptimizedRecords.isPlanning) {
      reoptimizer.selectSlots(
          scheduler.getNanos(),
          scanner.findPlannedShare(),
          scanner.getLiveControllerCount(),
          slot -> reoptimizedRecords.slots.addSlot(/* priority= */ 0, /* group= */ 0, slot));
    }
  }

  @Override
  public void addAffected(ReservationRecord record) {
    if (!proposalsBySlot.containsKey(record.slot())) {
      RestorationAction action = pathHealth.selectAction(record);
      if (action.kind() == Kind.RESTORE) {
        PathStage.DETECTED.log(record.slot());
      }
      // Records with the same failed link, or else the same source, tend to fail alike.
      int group =
          action.link() == RestorationAction.NO_LINK ? ~record.demand().source() : action.link();
      int slot = record.slot();
      int priority = record.demand().options().priority();
      switch (action.kind()) {
        case PROMOTE -> {
          if (promotedSlots.isEmpty()) {
            scheduler.execute(this::proposePromotions);
          }
          promotedSlots.add(slot);
        }
        case PROTECT -> {
          if (protectionRetries.tryStartAttempt(slot)) {
            unprotectedRecords.slots.addSlot(priority, group, slot);
          }
        }
        case RESTORE -> brokenRecords.slots.addSlot(priority, group, slot);
        default -> retriedRecords.slots.addSlot(/* priority= */ 0, group, slot);
      }
      requestBatches();
    }
  }

  /** Reads no record while all have the same priority. */
  @Override
  public void onCandidateAdded(int slot) {
    LinkBookings bookings = state.getBookings();
    int highestPriority = 0;
    int lowestPriority = DemandOptions.LOWEST_PRIORITY;
    while (lowestPriority > 0 && !bookings.isPriorityInUse(lowestPriority)) {
      lowestPriority--;
    }
    while (highestPriority < lowestPriority && !bookings.isPriorityInUse(highestPriority)) {
      highestPriority++;
    }
    EncodedRecord record =
        highestPriority < lowestPriority ? state.getState().viewRecord(slot) : null;
    if (record != null && record.getPriority() < lowestPriority) {
      barrier.addSlot(slot, record.getPriority());
    }
  }

  /** A record that may wait for a flapping link must delay no other. */
  private boolean awaitsRestoration(int slot) {
    ReservationRecord record = state.getRecord(slot);
    return record != null
        && pathHealth.selectAction(record).kind() == Kind.RESTORE
        && !pathHealth.isBrokenOnlyByDampedLinks(record);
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
    return brokenRecords.slots.containsSlot(slot) || proposalsBySlot.containsKey(slot);
  }

  /** Adds nothing to a backlog, which would otherwise never end, and which suspends rescans. */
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

  /** Returns how many more changes may be proposed now. */
  private int computeFreeCount() {
    return Math.min(
        window.getFreeCount(),
        MAX_CLUSTER_PROPOSAL_COUNT / scanner.getLiveControllerCount() - proposalsBySlot.size());
  }

  private void requestBatches() {
    brokenRecords.requestBatch();
    if (!brokenRecords.hasSlots()) {
      retriedRecords.requestBatch();
      unprotectedRecords.requestBatch();
      reoptimizedRecords.requestBatch();
    }
  }

  /** Slots that wait for a search. One batch of them at a time is a job of the search pool. */
  private final class PlanningQueue implements Job {
    final FairSlotQueue slots = new FairSlotQueue();
    private final RestorationPlanner planner;
    private final Purpose purpose;
    private final boolean isRetry;
    private final Predicate<ReservationRecord> needsSearch;

    /** Receives the inventory revision and the plans of a batch. */
    private final BiConsumer<Long, List<Plan>> onPlanned;

    private boolean isPlanning;

    /** A stack of the slots for which the last batch had no time. They come first. */
    private final IntArrayList unplannedSlots = new IntArrayList();

    /** Retries are background work for as long as most of them fail again. */
    private WorkClass workClass;

    // The input and the result of the current batch.
    private final List<ReservationRecord> records = new ArrayList<>();
    private LinkBookings bookings = state.getBookings();
    private int controllerCount;
    private List<Plan> plans = List.of();

    PlanningQueue(
        PathPlanner pathPlanner,
        Purpose purpose,
        Predicate<ReservationRecord> needsSearch,
        BiConsumer<Long, List<Plan>> onPlanned) {
      this.needsSearch = needsSearch;
      this.onPlanned = onPlanned;
      this.purpose = purpose;
      isRetry = purpose != Purpose.RESTORATION;
      planner = new RestorationPlanner(scheduler, pathPlanner);
      workClass = isRetry ? WorkClass.BACKGROUND : WorkClass.RESTORATION;
    }

    void requestBatch() {
      if (!isPlanning && hasAdmittedSlots() && computeFreeCount() > 0) {
        isPlanning = true;
        scheduler.execute(this::submitBatch);
      }
    }

    boolean hasSlots() {
      return !slots.isEmpty() || !unplannedSlots.isEmpty();
    }

    private boolean hasAdmittedSlots() {
      return !unplannedSlots.isEmpty()
          || (!slots.isEmpty()
              && (isRetry || slots.getHighestPriority() <= barrier.findLowestAdmittedPriority()));
    }

    private void submitBatch() {
      int limit = Math.min(BATCH_SIZE, computeFreeCount());
      while (records.size() < limit && hasAdmittedSlots()) {
        int slot = unplannedSlots.isEmpty() ? slots.removeNextSlot() : unplannedSlots.popInt();
        ReservationRecord record = state.getRecord(slot);
        if (record != null
            && log.isReady()
            && !proposalsBySlot.containsKey(slot)
            && needsSearch.test(record)) {
          records.add(record);
        }
      }
      bookings = state.getBookings();
      controllerCount = scanner.getLiveControllerCount();
      if (records.isEmpty() || !searches.trySubmit(workClass, ClientId.LOCAL, this)) {
        finishBatch();
      }
    }

    @Override
    public void run() {
      plans = planner.planBatch(bookings, records, controllerCount, purpose);
    }

    @Override
    public void onCompleted() {
      plans =
          plans.stream()
              .map(Restorer.this::removeDrainedCandidates)
              .map(Restorer.this::removeOversizedCandidates)
              .toList();
      long failureCount = plans.stream().filter(plan -> plan.candidates().isEmpty()).count();
      boolean areSearchesFailing = 2 * failureCount >= plans.size();
      workClass =
          purpose == Purpose.IMPROVEMENT
                  || purpose == Purpose.PROTECTION
                  || (isRetry && areSearchesFailing)
              ? WorkClass.BACKGROUND
              : WorkClass.RESTORATION;
      records
          .subList(plans.size(), records.size())
          .reversed()
          .forEach(record -> unplannedSlots.push(record.slot()));
      plans.forEach(plan -> plan.blockingLinks().forEach(reoptimizer::addBlockingLink));
      onPlanned.accept(bookings.getInventory().getRevision(), plans);
      finishBatch();
    }

    private void finishBatch() {
      records.clear();
      isPlanning = false;
      requestBatches();
    }
  }

  /** One proposal, whose changes the leader decides separately. */
  private final class ProposedBatch implements ProposalTracker.Proposer {
    final long proposalNanos = scheduler.getNanos();
    final Int2LongOpenHashMap undecidedRevisionsBySlot = new Int2LongOpenHashMap();

    @Override
    public boolean isAwaited(long proposalId) {
      return !undecidedRevisionsBySlot.isEmpty();
    }

    /** Searches again, since the links may have changed meanwhile. */
    @Override
    public void onLost() {
      for (int slot : undecidedRevisionsBySlot.keySet().toIntArray()) {
        proposalsBySlot.remove(slot);
        window.endChange(proposalNanos, /* isCompleted= */ false);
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
          waits.recordFailedSearch(record, nowNanos, window.getLagNanos(record.slot()))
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

  private void proposeImprovements(long inventoryRevision, List<Plan> plans) {
    List<Restore.Change> changes = new ArrayList<>();
    for (Plan plan : plans) {
      List<Route> routes = reoptimizer.selectImprovements(plan);
      DecisionCause cause = routes.isEmpty() ? null : reoptimizer.startMove(plan.record());
      if (cause != null) {
        changes.add(
            startChange(plan.record(), cause)
                .setChangesStandby(reoptimizer.rejectsStandby(plan.record()))
                .addAllCandidates(routes)
                .build());
      }
    }
    proposeChanges(inventoryRevision, changes);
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
    proposeChanges(state.getInventory().getRevision(), changes);
  }

  private void proposeStandbys(long inventoryRevision, List<Plan> plans) {
    List<Restore.Change> changes = new ArrayList<>();
    for (Plan plan : plans) {
      RestorationAction action = pathHealth.selectAction(plan.record());
      if (action.cause() == DecisionCause.PROTECTION && plan.candidates().isEmpty()) {
        protectionRetries.recordFailure(plan.record().slot());
        if (mayPreemptWhileActive(plan)) {
          changes.add(
              startChange(plan.record(), action)
                  .setChangesStandby(true)
                  .setMayPreempt(true)
                  .build());
        }
      } else if (action.kind() == Kind.PROTECT && !plan.candidates().isEmpty()) {
        changes.add(
            startChange(plan.record(), action)
                .setChangesStandby(true)
                .addAllCandidates(plan.candidates())
                .build());
      }
    }
    proposeChanges(inventoryRevision, changes);
  }

  /** A leader of release 0.4.0 would mark the record down if the preemption fails. */
  private boolean mayPreemptWhileActive(Plan plan) {
    return plan.mayPreempt() && state.getState().getClusterVersion() >= VersionRange.SECOND_VERSION;
  }

  private void proposeRestorations(long inventoryRevision, List<Plan> plans) {
    proposeChanges(
        inventoryRevision,
        plans.stream().map(this::createChange).filter(Objects::nonNull).toList());
  }

  /** Returns null if the record is to stay as it is for now. */
  private Restore.@Nullable Change createChange(Plan plan) {
    ReservationRecord record = plan.record();
    RestorationAction action = pathHealth.selectAction(record);
    if (!action.concernsPrimaryPath() || waitsForFlappingLink(plan)) {
      return null;
    }
    Restore.Change.Builder change = startChange(record, action);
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

  private void proposeChanges(long inventoryRevision, List<Restore.Change> changes) {
    Lists.partition(changes, BATCH_SIZE).forEach(batch -> proposeBatch(inventoryRevision, batch));
  }

  private void proposeBatch(long inventoryRevision, List<Restore.Change> changes) {
    Restore.Builder restore = Restore.newBuilder().setInventoryRevision(inventoryRevision);
    ProposedBatch batch = new ProposedBatch();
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
      window.startChange(slot);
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
    proposalsBySlot.remove(slot);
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
  public void onRecordChanged(RecordChange change) {
    protectionRetries.onRecordChanged(change.getSlot());
    EncodedRecord after = change.getAfter();
    if (barrier.containsSlot(change.getSlot()) && !awaitsRestoration(change.getSlot())) {
      barrier.removeSlot(change.getSlot());
      requestBatches();
    }
    if ((after == null || after.isConfirmed()) && window.onRecordSettled(change.getSlot())) {
      requestBatches();
    }
  }
}
