package org.netquorum.server;

import io.grpc.BindableService;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.netquorum.api.MoveForeignRulesResponse;
import org.netquorum.config.ControllerConfig;
import org.netquorum.config.SharedSettings;
import org.netquorum.consensus.ReplicatedLog;
import org.netquorum.consensus.core.ConsensusModule;
import org.netquorum.migration.MigratingStateMachine;
import org.netquorum.model.Member;
import org.netquorum.model.OwnerTable;
import org.netquorum.model.ReservationTable;
import org.netquorum.ownership.OwnershipManager;
import org.netquorum.ownership.OwnershipStateMachine;
import org.netquorum.policy.CountingLog;
import org.netquorum.policy.HealthMonitor;
import org.netquorum.policy.PolicyRunner;
import org.netquorum.reservation.GatedLinkStates;
import org.netquorum.reservation.MemberHeaps;
import org.netquorum.reservation.RemovalBarrier;
import org.netquorum.reservation.admission.Admission;
import org.netquorum.reservation.admission.ProposalExchange;
import org.netquorum.reservation.manager.ReservationManager;
import org.netquorum.reservation.state.LocalRuleMemoryLimit;
import org.netquorum.reservation.state.MemoryBudget;
import org.netquorum.reservation.state.ReservationStateMachine;
import org.netquorum.runtime.ControllerThread;
import org.netquorum.runtime.MemberTransport;
import org.netquorum.runtime.PeerTransport;
import org.netquorum.runtime.Scheduler;
import org.netquorum.runtime.WorkerPool;
import org.netquorum.server.api.FenceSource;
import org.netquorum.server.fence.FenceTracker;
import org.netquorum.server.service.BackupExporter;
import org.netquorum.server.service.ClusterGrpcService;
import org.netquorum.server.service.EventGrpcService;
import org.netquorum.server.service.InventoryGrpcService;
import org.netquorum.server.service.Lifecycle;
import org.netquorum.server.service.MemberProbe;
import org.netquorum.server.service.OwnershipGrpcService;
import org.netquorum.server.service.QuorumGrpcService;
import org.netquorum.server.service.ReservationEncoder;
import org.netquorum.server.service.ReservationGrpcService;
import org.netquorum.server.service.TenantGrpcService;
import org.netquorum.server.service.UsageReader;
import org.netquorum.server.service.ViewGrpcService;
import org.netquorum.server.status.NetworkMonitor;
import org.netquorum.server.status.QuorumProblems;
import org.netquorum.server.status.Readiness;
import org.netquorum.server.status.StatusReporter;
import org.netquorum.server.watch.OwnerFeed;
import org.netquorum.server.watch.ReservationFeed;
import org.netquorum.server.watch.WatchPositions;
import org.netquorum.southbound.OwnerCalls;
import org.netquorum.southbound.Southbound;
import org.netquorum.southbound.discovery.LinkDiscovery;
import org.netquorum.southbound.session.IsolationDetector;
import org.netquorum.southbound.wire.MoveRequest;
import org.netquorum.token.TokenSource;
import org.netquorum.view.NetworkView;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * All protocol parts of one controller, connected to each other. It does no I/O of its own and
 * starts no thread, so the process and the simulator run the same wiring.
 */
public final class ControllerAssembly {
  private static final Logger LOG = LoggerFactory.getLogger(ControllerAssembly.class);

  // The topics of the peer channels are part of the wire format.
  public static final int CONSENSUS_TOPIC = 1;

  private static final int PROPOSAL_TOPIC = 2;
  private static final int OWNERSHIP_TOPIC = 3;
  private static final int HOP_TOPIC = 4;
  private static final int VIEW_TOPIC = 5;
  private static final int POLICY_TOPIC = 6;
  private static final int HEAP_TOPIC = 7;
  public static final int TOKEN_TOPIC = 8;
  private static final int FENCE_TOPIC = 9;
  private static final int MEMBER_PROBE_TOPIC = 10;
  private static final int HEALTH_TOPIC = 17;
  private static final int RULE_MOVE_TOPIC = 20;
  private static final int DISCOVERY_TOPIC = 21;
  private static final int USAGE_TOPIC = 26;

  private static final long FAULT_LOG_PERIOD_NANOS = 1_000_000_000L;

  private final Scheduler stateThread;
  private final Executor backgroundPool;
  private final Executor searchPool;
  private final PeerTransport network;
  private final HealthMonitor health;
  private final ConsensusModule log;
  private final CountingLog countingLog;
  private final ReservationStateMachine reservationState;
  private final OwnershipStateMachine ownershipState = new OwnershipStateMachine();
  private final NetworkView view;
  private final ReservationManager reservations;
  private final OwnershipManager ownership;
  private final Admission admission;
  private final Southbound southbound;
  private final OwnerCalls<MoveRequest, MoveForeignRulesResponse> ruleMoves;
  private final UsageReader usageReader;
  private final LinkDiscovery discovery;
  private final PolicyRunner policy;
  private final FenceTracker fences;
  private final TokenModule tokens;
  private final Readiness readiness;
  private final NetworkMonitor networkMonitor;
  private final StatusReporter status;
  private final List<BindableService> services;

  /** Recovers the stored state and starts all protocols. Runs on the state thread. */
  public ControllerAssembly(ControllerConfig config, ControllerEnvironment environment)
      throws IOException {
    stateThread = environment.getScheduler(ControllerThread.STATE);
    Scheduler switchThread = environment.getScheduler(ControllerThread.SWITCH);
    backgroundPool = environment.getPool(WorkerPool.BACKGROUND);
    searchPool = environment.getPool(WorkerPool.SEARCH);
    PeerTransport transport = environment.getPeerTransport();
    Scheduler consensusThread = environment.getScheduler(ControllerThread.CONSENSUS);
    health = new HealthMonitor(config.id(), transport.getHealth(), consensusThread);
    log =
        new ConsensusModule(
            environment.getConsensusOptions(),
            consensusThread,
            stateThread,
            transport.openChannel(consensusThread, CONSENSUS_TOPIC),
            health,
            environment.openLogStorage(consensusThread),
            environment.openHostRecords(consensusThread),
            environment.createSecureRandom());
    // Only consensus exchanges messages with controllers that are not members.
    network = new MemberTransport(transport, log::isPeerAdmitted);
    // The policy counts the operations of clients, but not the bursts of reads that fence switches.
    countingLog = new CountingLog(log);
    QuorumProblems quorum = new QuorumProblems(log, health, this::areTokensCurrent);
    reservationState =
        new ReservationStateMachine(
            config.id(), environment.getRequestLimits(), environment.getLinkLabelCount());
    readiness = new Readiness(log, quorum, reservationState, stateThread);
    view =
        new NetworkView(
            config.getLocalMember(),
            log::getMembers,
            new LogBackedState(
                config.clusterId(),
                stateThread,
                log,
                reservationState::getInventory,
                RemovalBarrier.trackRemovals(stateThread, log, reservationState),
                ownershipState),
            health,
            network.openChannel(switchThread, VIEW_TOPIC),
            switchThread,
            environment.createRandom(),
            this::requestPortStatistics);

    PathFinderCache pathFinders = new PathFinderCache(backgroundPool);
    reservationState.addListener(pathFinders);
    MemberHeaps heaps =
        new MemberHeaps(
            config.id(),
            environment.getMaxHeapBytes(),
            log::getVoters,
            network.openChannel(stateThread, HEAP_TOPIC),
            environment.openHeapStore(),
            stateThread);
    var flowCacheLag = new ClusterFlowCacheLag(config.flowCacheLag(), log::getMembers, network);
    Scheduler admissionThread = environment.getScheduler(ControllerThread.ADMISSION);
    ProposalExchange proposals =
        new ProposalExchange(
            config.id(),
            log::getIncarnation,
            log::getBatchIntervalNanos,
            stateThread,
            admissionThread,
            network.openChannel(admissionThread, PROPOSAL_TOPIC));
    proposals.setWriteCounter(countingLog::countReservationWrites);
    reservations =
        new ReservationManager(
            countingLog,
            proposals,
            reservationState,
            stateThread,
            health,
            new ReservationManager.Routing(
                pathFinders,
                view.getLinkStates(),
                view.getSwitchStates(),
                searchPool,
                environment.getPool(WorkerPool.LONG_SEARCH)),
            flowCacheLag,
            heaps::getSmallestHeap,
            backgroundPool,
            environment.createRandom());
    reservations.setOwners(ownershipState);
    MigratingStateMachine migratingState = new MigratingStateMachine(reservationState);
    admission =
        new Admission(
            admissionThread,
            environment.getWallClock(),
            log.openBlockLog(admissionThread),
            proposals,
            migratingState,
            new Admission.Routing(
                reservations.getLeaderPathSearch(), searchPool, view.getSwitchStates()));
    admission.setMemoryBudget(reservations.getStateLimit()::getBudget);
    admission.setCommittedVersion(log::getClusterVersion);
    admission.start();
    ownership =
        new OwnershipManager(
            stateThread,
            countingLog,
            ownershipState,
            reservationState,
            network.openChannel(stateThread, OWNERSHIP_TOPIC),
            health,
            log::isDrained);
    southbound =
        new Southbound(
            stateThread,
            switchThread,
            log,
            reservationState,
            ownershipState,
            network.openChannel(switchThread, HOP_TOPIC),
            network.getHealth(),
            reservations.getInstallListener(),
            reservations.getTableLimitListener(),
            reservations.getMissingRuleListener(),
            reservations.getLostLabelListener(),
            reservations.getGateListener(),
            ownership,
            view.getObserver(),
            view.getLinkStates(),
            view.getSwitchStates()::getConditions,
            config.meterBurst(),
            config.handoffTable(),
            flowCacheLag,
            new LocalRuleMemoryLimit(
                reservationState,
                () -> new MemoryBudget(environment.getMaxHeapBytes(), log.getVoterIds().size())));
    usageReader =
        new UsageReader(
            stateThread,
            ownershipState,
            view,
            new OwnerCalls<>(
                OwnerCalls.MEASURE_USAGE,
                switchThread,
                network.openChannel(switchThread, USAGE_TOPIC),
                config.id(),
                southbound::measureUsage));
    ruleMoves =
        new OwnerCalls<>(
            OwnerCalls.MOVE_FOREIGN_RULES,
            switchThread,
            network.openChannel(switchThread, RULE_MOVE_TOPIC),
            config.id(),
            southbound::moveForeignRules);
    discovery =
        southbound.createLinkDiscovery(
            network.openChannel(switchThread, DISCOVERY_TOPIC),
            health,
            environment.createSecureRandom());
    policy =
        new PolicyRunner(
            config,
            stateThread,
            countingLog,
            log.getAdministration(),
            network.openChannel(stateThread, POLICY_TOPIC),
            health,
            view,
            () -> log.isDrained() || health.isDegraded(config.id()) || ownership.isOverloaded(),
            environment.getWallClock());
    tokens =
        TokenModule.start(
            environment.openTokenStore(stateThread),
            stateThread,
            log,
            ownershipState.getTokens(),
            reservationState::getWatchPositionOffset,
            environment.getWallClock(),
            network.openChannel(stateThread, TOKEN_TOPIC),
            health,
            environment.createRandom());
    ownershipState.getTokens().setChangeListener(new TokenEventRecorder(reservationState));
    log.setTokenValidator(tokens::isTokenValid);
    admission.setTokenValidator(tokens::isTokenValid);
    admission.setTokenCount(tokens::getTokenCount);
    networkMonitor =
        new NetworkMonitor(
            reservationState::getInventory,
            view.getLinkStates(),
            view.getSwitchStates(),
            readiness::isReady,
            stateThread::getNanos);
    status =
        new StatusReporter(
            config,
            log,
            network,
            health,
            reservationState,
            ownershipState,
            view,
            southbound,
            reservations.getStateLimit(),
            networkMonitor,
            quorum,
            readiness,
            stateThread);
    fences =
        new FenceTracker(
            config.clusterId(),
            stateThread,
            log,
            reservationState::getLastSequence,
            reservationState::getWatchPositionOffset,
            network.openChannel(stateThread, FENCE_TOPIC),
            health);
    services = createServices(config.clusterId(), SharedSettings.from(config));

    log.addListener(
        new ReplicatedLog.Listener() {
          @Override
          public void onMembersChanged(List<Member> members) {
            network.setMembers(members);
            network.setRemovedMembers(log.getRemovedMembers());
          }
        });
    log.addListener(new VersionEventRecorder(reservationState));
    log.start(migratingState, ownershipState);
    view.setProbeExtensionMillis(Integer.getInteger("netquorum.probeExtensionMillis", 0));
    view.start();
    ownership.start(southbound::getReconciledSwitchCount, health::isFeedLate);
    southbound.start();
    new IsolationDetector(
            config.id(),
            log::getVoterIds,
            network.getHealth(),
            () -> readiness.hasCaughtUp() && log.getLeaderId() == 0,
            southbound::setIsolated,
            southbound::closeConnections)
        .start(stateThread);
    policy.start();
    health.start(
        network.openChannel(consensusThread, HEALTH_TOPIC),
        log::getVoterIds,
        log::getLeaderId,
        readiness::hasCaughtUp,
        view::getLocalFeedAgeNanos,
        ownership::isInLargeTakeover);
    stateThread.repeat(FAULT_LOG_PERIOD_NANOS, this::logNetworkFaults);
  }

  private boolean areTokensCurrent() {
    return tokens.isCurrent();
  }

  private void logNetworkFaults() {
    if (readiness.hasCaughtUp()) {
      backgroundPool.execute(() -> networkMonitor.describeChanges().forEach(LOG::warn));
    }
  }

  private List<BindableService> createServices(String clusterId, SharedSettings settings) {
    ReservationEncoder encoder =
        new ReservationEncoder(
            reservationState::getBookings,
            GatedLinkStates.forExistingPaths(view.getLinkStates(), reservationState::getGates),
            view.getSwitchStates(),
            readiness::isReady);
    LongSupplier positionOffset = WatchPositions.createOffsetSupplier(clusterId, reservationState);
    ReservationFeed reservationFeed =
        new ReservationFeed(
            stateThread,
            log,
            reservationState,
            () -> reservationState.getState().getTenants(),
            positionOffset,
            new ReservationFeed.Encoder(encoder::encodeReservation, encoder::findFaults));

    MemberProbe memberProbe =
        new MemberProbe(
            log, network.openChannel(stateThread, MEMBER_PROBE_TOPIC), network.getHealth());
    memberProbe.start(stateThread);
    Lifecycle lifecycle = new Lifecycle(log, network, ownership, memberProbe);
    return List.of(
        new ReservationGrpcService(
            stateThread, reservations, reservationFeed, encoder, usageReader),
        new InventoryGrpcService(
            stateThread, reservations, view.getLinkStates(), discovery, backgroundPool),
        new OwnershipGrpcService(
            stateThread,
            countingLog,
            ownershipState,
            reservationState,
            new OwnerFeed(stateThread, log, ownershipState, reservationState, positionOffset),
            ruleMoves),
        new ViewGrpcService(
            view,
            readiness::hasCaughtUp,
            backgroundPool,
            stateThread::getNanos,
            stateThread::getMonotonicNanos),
        new QuorumGrpcService(stateThread, policy),
        tokens.service(),
        new TenantGrpcService(stateThread, reservations, tokens::hasTokenOfTenant),
        new EventGrpcService(
            stateThread,
            reservations.getReplyPool(),
            reservations.getReader(),
            reservationState,
            ownershipState.getTokens(),
            tokens.service()),
        new ClusterGrpcService(
            stateThread,
            searchPool,
            status,
            lifecycle,
            new BackupExporter(
                stateThread,
                log,
                reservations.getReader(),
                reservationState,
                ownershipState,
                settings)));
  }

  private void requestPortStatistics(int switchIndex) {
    southbound.requestPortStatistics(switchIndex);
  }

  /** Returns the gRPC services, whose methods are callable from any thread. */
  public List<BindableService> getServices() {
    return services;
  }

  /** Returns the part that accepts the connections of switches. */
  public Southbound getSouthbound() {
    return southbound;
  }

  public Admission getAdmission() {
    return admission;
  }

  public FenceSource getFenceSource() {
    return fences;
  }

  public ReservationTable getReservations() {
    return reservationState;
  }

  public OwnerTable getOwners() {
    return ownershipState;
  }

  public Readiness getReadiness() {
    return readiness;
  }

  public ConsensusModule getLog() {
    return log;
  }

  /** Returns the tokens that the API accepts, or null if it requires none. */
  public @Nullable TokenSource getTokenSource() {
    return tokens.source();
  }

  /** Returns whether a load balancer should send requests here. Callable from any thread. */
  public boolean isReady() {
    return readiness.isReady() && !health.isDegraded(log.getLocalId());
  }

  PrometheusMeterRegistry createMetricsRegistry() {
    PrometheusMeterRegistry registry =
        StatusMetrics.createRegistry(stateThread, status, networkMonitor, backgroundPool);
    StatusMetrics.registerQuorums(registry, policy, view);
    StatusMetrics.registerReservations(registry, reservations);
    return registry;
  }
}
