package org.netquorum.server;

import io.grpc.BindableService;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.security.SecureRandom;
import java.time.InstantSource;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.netquorum.config.ControllerConfig;
import org.netquorum.config.ControllerConfig.Credentials;
import org.netquorum.consensus.ConsensusModule;
import org.netquorum.consensus.ConsensusOptions;
import org.netquorum.consensus.HostRecords;
import org.netquorum.consensus.LogStorage;
import org.netquorum.consensus.ReplicatedLog;
import org.netquorum.model.Member;
import org.netquorum.model.PeerHealth;
import org.netquorum.ownership.OwnershipManager;
import org.netquorum.ownership.OwnershipStateMachine;
import org.netquorum.policy.CountingLog;
import org.netquorum.policy.PolicyRunner;
import org.netquorum.reservation.MemberHeaps;
import org.netquorum.reservation.ReservationManager;
import org.netquorum.reservation.state.CommandForecast;
import org.netquorum.reservation.state.ReservationStateMachine;
import org.netquorum.security.TlsContexts;
import org.netquorum.server.api.ApiServer;
import org.netquorum.server.service.BackupExporter;
import org.netquorum.server.service.ClusterGrpcService;
import org.netquorum.server.service.InventoryGrpcService;
import org.netquorum.server.service.Lifecycle;
import org.netquorum.server.service.OwnershipGrpcService;
import org.netquorum.server.service.QuorumGrpcService;
import org.netquorum.server.service.ReservationEncoder;
import org.netquorum.server.service.ReservationGrpcService;
import org.netquorum.server.service.ViewGrpcService;
import org.netquorum.server.status.NetworkMonitor;
import org.netquorum.server.status.QuorumProblems;
import org.netquorum.server.status.Readiness;
import org.netquorum.server.status.StatusReporter;
import org.netquorum.server.watch.OwnerFeed;
import org.netquorum.server.watch.ReservationFeed;
import org.netquorum.southbound.IsolationDetector;
import org.netquorum.southbound.Southbound;
import org.netquorum.storage.FileHostRecords;
import org.netquorum.storage.FileLogStorage;
import org.netquorum.storage.RuntimeRecordFile;
import org.netquorum.transport.EventLoopScheduler;
import org.netquorum.transport.LinkConditions;
import org.netquorum.transport.PeerNetwork;
import org.netquorum.view.NetworkView;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One controller: creates its threads and parts, and connects them. A controller stops only with
 * its process, since everything that it acknowledged is already durable.
 */
public final class Controller {
  private static final Logger LOG = LoggerFactory.getLogger(Controller.class);

  // The topics of the peer channels are part of the wire format.
  private static final int CONSENSUS_TOPIC = 1;

  private static final int OWNERSHIP_TOPIC = 3;
  private static final int HOP_TOPIC = 4;
  private static final int VIEW_TOPIC = 5;
  private static final int POLICY_TOPIC = 6;
  private static final int HEAP_TOPIC = 7;
  private static final int TOKEN_TOPIC = 8;

  private static final long FAULT_LOG_PERIOD_NANOS = 1_000_000_000L;

  private final ControllerConfig config;
  private final EventLoopScheduler logThread;
  private final EventLoopScheduler switchThread;
  private final ExecutorService backgroundPool =
      Executors.newFixedThreadPool(2, Thread.ofPlatform().name("background-", 1).factory());
  private final PeerNetwork network;
  private final ConsensusModule log;
  private final CountingLog countingLog;
  private final ReservationStateMachine reservationState;
  private final OwnershipStateMachine ownershipState = new OwnershipStateMachine();
  private final NetworkView view;
  private final ReservationManager reservations;
  private final OwnershipManager ownership;
  private final Southbound southbound;
  private final PolicyRunner policy;
  private final TokenModule tokens;
  private final Readiness readiness;
  private final NetworkMonitor networkMonitor;
  private final StatusReporter status;
  private final List<BindableService> services;

  /**
   * Returns once all three listeners are bound; the controller then catches up in the background.
   */
  public static void start(ControllerConfig config, LinkConditions conditions) throws IOException {
    EventLoopScheduler logThread = new EventLoopScheduler("log");
    // If requests starve this thread, the view goes stale, and their retries then keep it so.
    EventLoopScheduler switchThread = new EventLoopScheduler("switch", Thread.MAX_PRIORITY);
    Credentials credentials = config.credentials();
    PeerNetwork network =
        new PeerNetwork(
            config.clusterId(),
            config.id(),
            logThread,
            switchThread,
            credentials == null ? null : TlsContexts.createPeerServer(credentials),
            credentials == null ? null : TlsContexts.createPeerClient(credentials),
            conditions);
    LogStorage storage =
        FileLogStorage.open(config.dataDirectory(), config.clusterId(), config.id(), logThread);
    HostRecords records =
        new FileHostRecords(
            RuntimeRecordFile.open(
                RuntimeRecordFile.getRuntimeDirectory(), config.clusterId(), config.id()),
            config.membershipFile(),
            config.clusterId(),
            logThread);
    CompletableFuture.supplyAsync(
            () -> new Controller(config, logThread, switchThread, network, storage, records),
            logThread)
        .join()
        .listen();
  }

  /** Runs on the log thread. */
  private Controller(
      ControllerConfig config,
      EventLoopScheduler logThread,
      EventLoopScheduler switchThread,
      PeerNetwork network,
      LogStorage storage,
      HostRecords records) {
    this.config = config;
    this.logThread = logThread;
    this.switchThread = switchThread;
    this.network = network;
    SplittableRandom random = new SplittableRandom(new SecureRandom().nextLong());
    PeerHealth health = network.getHealth();
    log =
        new ConsensusModule(
            createConsensusOptions(config),
            logThread,
            network.openChannel(logThread, CONSENSUS_TOPIC),
            health,
            storage,
            records,
            random.split());
    // The policy counts the operations of clients, but not the bursts of reads that fence switches.
    countingLog = new CountingLog(log);
    readiness = new Readiness(log, new QuorumProblems(log, health), logThread);
    reservationState = new ReservationStateMachine(config.id());
    view =
        new NetworkView(
            config.getLocalMember(),
            log::getMembers,
            new LogBackedState(
                config.clusterId(), logThread, log, reservationState::getInventory, ownershipState),
            health,
            network.openChannel(switchThread, VIEW_TOPIC),
            switchThread,
            random.split(),
            this::requestPortStatistics);

    PathFinderCache pathFinders = new PathFinderCache(backgroundPool);
    reservationState.addListener(pathFinders);
    MemberHeaps heaps =
        new MemberHeaps(
            config.id(),
            Runtime.getRuntime().maxMemory(),
            log::getMembers,
            network.openChannel(logThread, HEAP_TOPIC),
            logThread);
    reservations =
        new ReservationManager(
            countingLog,
            reservationState,
            logThread,
            health,
            new ReservationManager.Routing(
                pathFinders,
                view.getLinkStates(),
                view.getSwitchStates(),
                createSearchPool("search-"),
                createSearchPool("long-search-")),
            heaps::getSmallestHeap,
            backgroundPool,
            random.split());
    ownership =
        new OwnershipManager(
            logThread,
            countingLog,
            ownershipState,
            reservationState,
            network.openChannel(logThread, OWNERSHIP_TOPIC),
            health);
    southbound =
        new Southbound(
            logThread,
            switchThread,
            log,
            reservationState,
            new CommandForecast(reservationState),
            ownershipState,
            network.openChannel(switchThread, HOP_TOPIC),
            reservations.getInstallListener(),
            ownership,
            view.getObserver(),
            view.getSwitchStates()::getConditions,
            config.meterBurst());
    policy =
        new PolicyRunner(
            config,
            logThread,
            countingLog,
            log.getAdministration(),
            network.openChannel(logThread, POLICY_TOPIC),
            health,
            view,
            ownership::isDraining,
            InstantSource.system());
    tokens =
        TokenModule.start(
            config,
            logThread,
            log,
            ownershipState.getTokens(),
            network.openChannel(logThread, TOKEN_TOPIC),
            health,
            random.split());
    networkMonitor =
        new NetworkMonitor(
            reservationState::getInventory,
            view.getLinkStates(),
            view.getSwitchStates(),
            readiness::isReady,
            logThread::getNanos);
    status =
        new StatusReporter(
            config,
            log,
            network,
            reservationState,
            ownershipState,
            view,
            southbound,
            reservations.getStateLimit(),
            networkMonitor,
            readiness,
            logThread);
    services = createServices();

    log.addListener(
        new ReplicatedLog.Listener() {
          @Override
          public void onMembersChanged(List<Member> members) {
            network.setMembers(members);
          }

          @Override
          public void onLeaderChanged() {
            // The whole cluster waits for the leader's log thread, and elects another if it is
            // starved (journal/overload.md).
            logThread.setPriority(
                log.getLeaderId() == config.id() ? Thread.MAX_PRIORITY : Thread.NORM_PRIORITY);
          }
        });
    log.start(reservationState, ownershipState);
    view.start();
    ownership.start();
    southbound.start();
    new IsolationDetector(log::getMembers, network.getHealth(), southbound::setIsolated)
        .start(logThread);
    policy.start();
    logThread.repeat(FAULT_LOG_PERIOD_NANOS, this::logNetworkFaults);
  }

  private void logNetworkFaults() {
    if (readiness.hasCaughtUp()) {
      backgroundPool.execute(() -> networkMonitor.describeChanges().forEach(LOG::warn));
    }
  }

  private List<BindableService> createServices() {
    ReservationEncoder encoder =
        new ReservationEncoder(
            reservationState::getBookings, view.getLinkStates(), view.getSwitchStates());
    ReservationFeed reservationFeed =
        new ReservationFeed(logThread, log, reservationState, encoder::encodeReservation);
    Lifecycle lifecycle =
        new Lifecycle(log, log.getAdministration(), network.getHealth(), ownership);
    return List.of(
        new ReservationGrpcService(
            logThread, reservations, reservationFeed, encoder, backgroundPool),
        new InventoryGrpcService(logThread, reservations, backgroundPool),
        new OwnershipGrpcService(
            logThread,
            countingLog,
            ownershipState,
            reservationState,
            new OwnerFeed(logThread, log, ownershipState, reservationState)),
        new ViewGrpcService(view, readiness::hasCaughtUp, backgroundPool, logThread::getNanos),
        new QuorumGrpcService(logThread, policy),
        tokens.service(),
        new ClusterGrpcService(
            logThread,
            status,
            lifecycle,
            new BackupExporter(
                logThread, log, reservations.getReader(), reservationState, ownershipState)));
  }

  private Executor createSearchPool(String threadPrefix) {
    Executor pool =
        Executors.newFixedThreadPool(
            Math.max(1, Runtime.getRuntime().availableProcessors() / 2),
            Thread.ofPlatform().name(threadPrefix, 1).factory());
    return task -> pool.execute(() -> logThread.runGuarded(task));
  }

  private void requestPortStatistics(int switchIndex) {
    southbound.requestPortStatistics(switchIndex);
  }

  private void listen() throws IOException {
    Member local = config.getLocalMember();
    Credentials credentials = config.credentials();
    network.start(config.bindAddress(), local, log.getIncarnation());
    network.setMembers(log.getMembers());
    southbound.listen(
        switchThread.getEventLoop(),
        new InetSocketAddress(config.bindAddress(), local.openflowPort()),
        credentials == null ? null : TlsContexts.createOpenflowServer(credentials));
    PrometheusMeterRegistry registry =
        StatusMetrics.createRegistry(logThread, status, networkMonitor, backgroundPool);
    StatusMetrics.registerQuorums(registry, policy, view);
    StatusMetrics.registerReservations(registry, reservations);
    new ApiServer(
            config.bindAddress(),
            local.apiPort(),
            credentials,
            tokens.source(),
            services,
            registry,
            readiness::isReady)
        .start();
    LOG.info(
        "{} listens on {}: peers {}, API {}, OpenFlow {}",
        Member.formatId(local.id()),
        config.bindAddress(),
        local.peerPort(),
        local.apiPort(),
        local.openflowPort());
  }

  /** {@link ConsensusOptions} says what each property gains and why it is off by default. */
  private static ConsensusOptions createConsensusOptions(ControllerConfig config) {
    ConsensusOptions options =
        ConsensusOptions.create(config.id(), config.members(), config.toleratedRollbacks());
    if (Boolean.getBoolean("netquorum.directFanOut")) {
      options = options.withDirectFanOut();
    }
    return Boolean.getBoolean("netquorum.commitNoticesOnly")
        ? options.withCommitNoticesOnly()
        : options;
  }
}
