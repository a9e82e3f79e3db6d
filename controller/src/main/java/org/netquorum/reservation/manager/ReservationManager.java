package org.netquorum.reservation.manager;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.netquorum.api.ApiException;
import org.netquorum.api.Reason;
import org.netquorum.consensus.ReplicatedLog;
import org.netquorum.inventory.Inventory;
import org.netquorum.model.FlowCacheLag;
import org.netquorum.model.GateListener;
import org.netquorum.model.Grant;
import org.netquorum.model.InstallListener;
import org.netquorum.model.LinkStateTable;
import org.netquorum.model.LostLabelListener;
import org.netquorum.model.MissingRuleListener;
import org.netquorum.model.OwnerTable;
import org.netquorum.model.SwitchStateTable;
import org.netquorum.model.TableLimitListener;
import org.netquorum.reservation.GatedLinkStates;
import org.netquorum.reservation.LeaderPathSearch;
import org.netquorum.reservation.PathPlanner;
import org.netquorum.reservation.RemovalBarrier;
import org.netquorum.reservation.ReservationCounters;
import org.netquorum.reservation.ReservationLog;
import org.netquorum.reservation.ReservationView;
import org.netquorum.reservation.StateLimit;
import org.netquorum.reservation.admission.PathSearch;
import org.netquorum.reservation.admission.ProposalChannel;
import org.netquorum.reservation.installation.GateMonitor;
import org.netquorum.reservation.installation.GateProposer;
import org.netquorum.reservation.installation.InstallTracker;
import org.netquorum.reservation.installation.LostLabelProposer;
import org.netquorum.reservation.installation.ReinstallProposer;
import org.netquorum.reservation.installation.RetirementProposer;
import org.netquorum.reservation.installation.TableLimitProposer;
import org.netquorum.reservation.inventory.InventoryLoader;
import org.netquorum.reservation.request.ReservationReader;
import org.netquorum.reservation.request.WriteContext;
import org.netquorum.reservation.request.WriteDispatcher;
import org.netquorum.reservation.request.WriteRequest;
import org.netquorum.reservation.request.WriteStart;
import org.netquorum.reservation.restoration.FailureScanner;
import org.netquorum.reservation.restoration.PathHealth;
import org.netquorum.reservation.restoration.Restorer;
import org.netquorum.reservation.state.ReservationStateMachine;
import org.netquorum.reservation.wire.Heap;
import org.netquorum.routing.PathFinder;
import org.netquorum.runtime.ClientId;
import org.netquorum.runtime.FairExecutor;
import org.netquorum.runtime.Job;
import org.netquorum.runtime.PeerHealth;
import org.netquorum.runtime.Scheduler;
import org.netquorum.runtime.WorkClass;
import org.netquorum.runtime.WorkScheduler;

/**
 * Assembles the reservation logic of one controller. Construct and call it on the state thread,
 * unless a method says otherwise.
 */
public final class ReservationManager {
  /**
   * The means of path computation.
   *
   * @param pathFinders returns the path finder of an inventory version; called on both pools
   */
  public record Routing(
      Function<Inventory, PathFinder> pathFinders,
      LinkStateTable linkStates,
      SwitchStateTable switchStates,
      Executor searchPool,
      Executor longSearchPool) {}

  /** Per class. One connection gets 16,384, which is as many calls as it can have open. */
  private static final int QUEUE_CAPACITY = 20_480;

  /** The searches of a batch take about half a millisecond. */
  private static final int SEARCH_BATCH_SIZE = 32;

  private static final int READ_BATCH_SIZE = 256;
  private static final int READ_WINDOW_SIZE = 4096;
  private static final int REPLY_THREAD_COUNT = 2;

  private final Scheduler scheduler;
  private final WorkScheduler<Job> searches;

  /** Reads of one reservation, and scans. */
  private final WorkScheduler<Job> stateJobs;

  private final StateLimit stateLimit;
  private final ReservationCounters counters = new ReservationCounters();
  private final InstallTracker installs;
  private final WriteDispatcher writes;
  private final ReservationReader reader;
  private final FairExecutor replyPool;
  private final DrainReader drains;
  private final FailureSimulations simulations;
  private final InventoryLoader inventoryLoader;
  private final RetirementProposer retirements;
  private final ReinstallProposer reinstalls;
  private final Restorer restorer;
  private final LostLabelProposer lostLabels;
  private final TableLimitProposer tableLimits;
  private final GateProposer gateProposer;
  private final PathSearch leaderPathSearch;

  public ReservationManager(
      ReplicatedLog replicatedLog,
      ProposalChannel proposals,
      ReservationStateMachine state,
      Scheduler scheduler,
      PeerHealth health,
      Routing routing,
      Supplier<FlowCacheLag> flowCacheLag,
      Supplier<Heap> smallestHeap,
      Executor backgroundPool,
      RandomGenerator random) {
    var removals = RemovalBarrier.trackRemovals(scheduler, replicatedLog, state);
    ReservationLog log =
        new ReservationLog(replicatedLog, state, removals, proposals, scheduler, smallestHeap);
    this.scheduler = scheduler;
    searches =
        new WorkScheduler<>(
            scheduler,
            routing.searchPool(),
            new WorkScheduler.Limits(WorkScheduler.ALL_THREADS, SEARCH_BATCH_SIZE, QUEUE_CAPACITY),
            Job.createHandler(scheduler));
    WorkScheduler<Job> longSearches =
        new WorkScheduler<>(
            scheduler,
            routing.longSearchPool(),
            new WorkScheduler.Limits(
                WorkScheduler.ALL_THREADS, /* batchSize= */ 1, QUEUE_CAPACITY / 4),
            Job.createHandler(scheduler));
    stateJobs =
        new WorkScheduler<>(
            scheduler,
            scheduler,
            new WorkScheduler.Limits(/* threadCount= */ 1, READ_BATCH_SIZE, QUEUE_CAPACITY),
            Job.createHandler(Runnable::run));
    stateJobs.addWindow(WorkClass.REQUEST, () -> READ_WINDOW_SIZE);
    stateLimit = new StateLimit(state, smallestHeap, () -> replicatedLog.getVoters().size());
    PathPlanner planner =
        new PathPlanner(
            routing.pathFinders(),
            GatedLinkStates.forSearches(routing.linkStates(), state::getGates),
            routing.switchStates());
    installs = new InstallTracker(state, scheduler, routing.switchStates());
    writes =
        new WriteDispatcher(
            new WriteContext(
                log,
                state,
                scheduler,
                searches,
                longSearches,
                planner,
                stateLimit,
                installs,
                flowCacheLag,
                counters),
            () -> replicatedLog.getMembers().size(),
            random);
    reader = new ReservationReader(log, state, FairExecutor.createForThread(scheduler));
    replyPool = FairExecutor.createForPool(scheduler::getNanos, backgroundPool, REPLY_THREAD_COUNT);
    drains = new DrainReader(scheduler, reader, state, planner, replyPool);
    simulations = new FailureSimulations(scheduler, reader, stateLimit, planner, backgroundPool);
    gateProposer = new GateProposer(log, state, scheduler);
    GateMonitor gateMonitor =
        new GateMonitor(
            state,
            scheduler,
            routing.linkStates(),
            routing.switchStates(),
            gateProposer,
            () ->
                replicatedLog.isReady()
                    && replicatedLog.getLeaderId() == replicatedLog.getLocalId());
    state.addListener(gateMonitor);
    inventoryLoader =
        new InventoryLoader(
            log,
            state,
            stateLimit,
            planner,
            gateMonitor::hasAbandonedPath,
            scheduler,
            backgroundPool,
            random);
    retirements = new RetirementProposer(log, state, scheduler);
    reinstalls = new ReinstallProposer(log, state, scheduler);
    lostLabels = new LostLabelProposer(log, state);
    tableLimits = new TableLimitProposer(log, state);
    leaderPathSearch = new LeaderPathSearch(planner, counters);
    state.addListener(installs);
    state.addDecisionListener(writes);
    state.addDecisionListener(inventoryLoader);
    LinkStateTable gatedLinkStates =
        GatedLinkStates.forExistingPaths(routing.linkStates(), state::getGates);
    PathHealth pathHealth =
        new PathHealth(
            state::getBookings,
            gatedLinkStates,
            routing.switchStates(),
            () -> state.getState().getRecoverySequence());
    restorer =
        new Restorer(
            log,
            state,
            scheduler,
            searches,
            planner,
            pathHealth,
            counters,
            stateLimit,
            flowCacheLag,
            sink ->
                new FailureScanner(
                    replicatedLog,
                    state,
                    scheduler,
                    stateJobs,
                    gatedLinkStates,
                    pathHealth,
                    health,
                    random,
                    sink));
    state.addListener(restorer);
    state.addDecisionListener(restorer);
  }

  /** See {@link Restorer#setOwners}. */
  public void setOwners(OwnerTable owners) {
    restorer.setOwners(owners);
    scheduler.execute(() -> owners.addListener(writes::onOwnersChanged));
  }

  /** See {@link WriteDispatcher#submitWrite}. Callable from any thread. */
  public void submitWrite(
      ClientId client,
      WriteRequest request,
      WriteStart start,
      CompletableFuture<Optional<ReservationView>> reply) {
    writes.submitWrite(client, request, start, reply);
  }

  /** Reads one reservation. Callable from any thread, and throws like {@link #submitWrite}. */
  public void submitRead(
      ClientId client, String id, Grant grant, CompletableFuture<ReservationView> reply) {
    if (!stateJobs.trySubmit(WorkClass.REQUEST, client, new ReadJob(id, grant, reply))) {
      throw createReadRefusal();
    }
  }

  private final class ReadJob implements Job {
    private final String id;
    private final Grant grant;
    private final CompletableFuture<ReservationView> reply;

    ReadJob(String id, Grant grant, CompletableFuture<ReservationView> reply) {
      this.grant = grant;
      this.id = id;
      this.reply = reply;
    }

    @Override
    public void run() {
      long startNanos = scheduler.getNanos();
      reply.whenComplete(
          (_, failure) -> stateJobs.endWork(WorkClass.REQUEST, startNanos, failure == null));
      reader.getReservation(id, grant, reply);
    }

    @Override
    public void onShed() {
      reply.completeExceptionally(createReadRefusal());
    }
  }

  private static ApiException createReadRefusal() {
    return new ApiException(
        Reason.OVERLOADED, "too many reads wait at this controller; retry later");
  }

  /** Returns the number of writes that have not started yet. Callable from any thread. */
  public int getQueuedWriteCount() {
    return searches.getWaitingCount(WorkClass.RELEASE)
        + searches.getWaitingCount(WorkClass.REQUEST);
  }

  public PathSearch getLeaderPathSearch() {
    return leaderPathSearch;
  }

  public StateLimit getStateLimit() {
    return stateLimit;
  }

  public ReservationCounters getCounters() {
    return counters;
  }

  public ReservationReader getReader() {
    return reader;
  }

  /** Returns the clients' share of the background pool. Callable from any thread. */
  public FairExecutor getReplyPool() {
    return replyPool;
  }

  public DrainReader getDrainReader() {
    return drains;
  }

  public FailureSimulations getSimulations() {
    return simulations;
  }

  public InventoryLoader getInventoryLoader() {
    return inventoryLoader;
  }

  public GateListener getGateListener() {
    return gateProposer;
  }

  public MissingRuleListener getMissingRuleListener() {
    return (slot, pathRevision) -> {
      reinstalls.onRuleMissing(slot, pathRevision);
      restorer.onRuleMissing(slot, pathRevision);
    };
  }

  public LostLabelListener getLostLabelListener() {
    return lostLabels;
  }

  public TableLimitListener getTableLimitListener() {
    return tableLimits;
  }

  public InstallListener getInstallListener() {
    return retirements;
  }
}
