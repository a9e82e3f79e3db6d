package org.netquorum.reservation;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.netquorum.consensus.ReplicatedLog;
import org.netquorum.fairness.ClientId;
import org.netquorum.model.InstallListener;
import org.netquorum.model.Inventory;
import org.netquorum.model.LinkStateTable;
import org.netquorum.model.NoticeListener;
import org.netquorum.model.PeerHealth;
import org.netquorum.model.Scheduler;
import org.netquorum.model.SwitchStateTable;
import org.netquorum.reservation.admission.PathSearch;
import org.netquorum.reservation.admission.ProposalChannel;
import org.netquorum.reservation.installation.InstallTracker;
import org.netquorum.reservation.installation.NoticeBarrier;
import org.netquorum.reservation.state.ReservationStateMachine;
import org.netquorum.reservation.wire.Heap;
import org.netquorum.reservation.wire.Proposal;
import org.netquorum.reservation.wire.Request;
import org.netquorum.reservation.wire.Supersession;
import org.netquorum.routing.PathFinder;
import org.netquorum.runtime.WorkClass;

/**
 * Assembles the reservation logic of one controller. Construct and call it on the log thread,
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

  private static final int MAX_WRITES_IN_PROGRESS = 4096;
  private static final int MAX_READS_IN_PROGRESS = 32_768;

  private final Scheduler scheduler;
  private final AdmissionLimiter writeLimiter;
  private final AdmissionLimiter releaseLimiter;
  private final AdmissionLimiter readLimiter;
  private final StateLimit stateLimit;
  private final ReservationCounters counters = new ReservationCounters();
  private final NoticeBarrier barrier;
  private final InstallTracker installs;
  private final WriteCoordinator writes;
  private final ReservationReader reader;
  private final InventoryLoader inventoryLoader;
  private final RetirementProposer retirements;
  private final PathSearch leaderPathSearch;

  public ReservationManager(
      ReplicatedLog replicatedLog,
      ProposalChannel proposals,
      ReservationStateMachine state,
      Scheduler scheduler,
      PeerHealth health,
      Routing routing,
      Supplier<Heap> smallestHeap,
      Executor backgroundPool,
      RandomGenerator random) {
    ReservationLog log = new ReservationLog(replicatedLog, proposals, scheduler);
    this.scheduler = scheduler;
    IntSupplier memberCount = () -> replicatedLog.getMembers().size();
    writeLimiter =
        new AdmissionLimiter(
            scheduler, memberCount, log::isReady, "writes", MAX_WRITES_IN_PROGRESS);
    // Releases relieve an overload, so other writes cannot take their permits.
    releaseLimiter =
        new AdmissionLimiter(
            scheduler, memberCount, log::isReady, "releases", MAX_WRITES_IN_PROGRESS);
    readLimiter =
        new AdmissionLimiter(scheduler, memberCount, log::isReady, "reads", MAX_READS_IN_PROGRESS);
    log.addLeaderListener(writeLimiter::onLeaderChanged);
    log.addLeaderListener(releaseLimiter::onLeaderChanged);
    log.addLeaderListener(readLimiter::onLeaderChanged);
    stateLimit = new StateLimit(state, smallestHeap);
    SearchScheduler searches =
        new SearchScheduler(scheduler, routing.searchPool(), routing.longSearchPool());
    PathPlanner planner =
        new PathPlanner(routing.pathFinders(), routing.linkStates(), routing.switchStates());
    barrier =
        new NoticeBarrier(
            state,
            scheduler,
            (firstSlot, endSlot) ->
                log.propose(
                    WorkClass.CONFIRMATION,
                    Proposal.newBuilder()
                        .setSupersession(
                            Supersession.newBuilder()
                                .setFirstSlot(firstSlot)
                                .setEndSlot(endSlot))));
    installs = new InstallTracker(state, scheduler, routing.switchStates(), barrier);
    writes =
        new WriteCoordinator(
            log, state, scheduler, searches, stateLimit, planner, installs, counters);
    reader = new ReservationReader(log, state, barrier);
    inventoryLoader =
        new InventoryLoader(log, state, barrier, stateLimit, scheduler, backgroundPool, random);
    retirements = new RetirementProposer(log, state, scheduler);
    state.addListener(barrier);
    leaderPathSearch = new LeaderPathSearch(planner, counters);
    state.addListener(installs);
    state.addDecisionListener(writes);
    state.addDecisionListener(inventoryLoader);
    PathHealth pathHealth = new PathHealth(state, routing.linkStates(), routing.switchStates());
    Restorer restorer =
        new Restorer(
            log,
            state,
            scheduler,
            searches::executeLocalSearch,
            new RestorationPlanner(scheduler, planner),
            pathHealth,
            counters,
            sink ->
                new FailureScanner(
                    replicatedLog,
                    state,
                    scheduler,
                    routing.linkStates(),
                    pathHealth,
                    health,
                    random,
                    sink));
    state.addListener(restorer);
    state.addDecisionListener(restorer);
  }

  /**
   * Completes {@code reply} within 5 seconds; its value is empty only for a retired release.
   * Callable from any thread. Throws {@code OVERLOADED} there, so that an excess write costs the
   * log thread nothing.
   */
  public void submitWrite(
      ClientId client, WriteRequest request, CompletableFuture<Optional<ReservationView>> reply) {
    AdmissionLimiter.Permit permit =
        (request.kind() == Request.Kind.RELEASE ? releaseLimiter : writeLimiter)
            .acquirePermit(client);
    scheduler.execute(() -> writes.submitWrite(request, reply, permit));
  }

  /** Reads one reservation. Callable from any thread, and throws like {@link #submitWrite}. */
  public void submitRead(ClientId client, String id, CompletableFuture<ReservationView> reply) {
    AdmissionLimiter.Permit permit = readLimiter.acquirePermit(client);
    scheduler.execute(() -> {
      reply.whenComplete((_, _) -> permit.release());
      reader.getReservation(id, reply);
    });
  }

  /** Returns the current limit of writes in progress. Callable from any thread. */
  public int getWriteLimit() {
    return writeLimiter.getLimit();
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

  public InventoryLoader getInventoryLoader() {
    return inventoryLoader;
  }

  public NoticeBarrier getNoticeBarrier() {
    return barrier;
  }

  public NoticeListener getNoticeListener() {
    return installs;
  }

  public InstallListener getInstallListener() {
    return retirements;
  }
}
