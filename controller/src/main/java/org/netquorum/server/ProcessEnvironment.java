package org.netquorum.server;

import java.io.IOException;
import java.security.SecureRandom;
import java.time.InstantSource;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.netquorum.config.ControllerConfig;
import org.netquorum.config.ControllerConfig.Credentials;
import org.netquorum.consensus.ConsensusOptions;
import org.netquorum.consensus.log.HostRecords;
import org.netquorum.consensus.log.LogStorage;
import org.netquorum.model.VersionRange;
import org.netquorum.reservation.state.RequestLimits;
import org.netquorum.reservation.state.ReservationStateMachine;
import org.netquorum.runtime.ControllerThread;
import org.netquorum.runtime.HeapStore;
import org.netquorum.runtime.Scheduler;
import org.netquorum.runtime.WorkerPool;
import org.netquorum.security.TlsContexts;
import org.netquorum.storage.FileHeapStore;
import org.netquorum.storage.FileHostRecords;
import org.netquorum.storage.FileLogStorage;
import org.netquorum.storage.RuntimeRecordFile;
import org.netquorum.token.FileTokenStore;
import org.netquorum.token.TokenStore;
import org.netquorum.transport.ConnectionInterceptor;
import org.netquorum.transport.EventLoopScheduler;
import org.netquorum.transport.PeerNetwork;

/** The threads, sockets, files and clocks of a controller that runs as a process. */
final class ProcessEnvironment implements ControllerEnvironment {
  private static final int BACKGROUND_THREAD_COUNT = 2;

  private final ControllerConfig config;
  private final VersionRange supportedVersions;
  private final Map<ControllerThread, EventLoopScheduler> schedulers =
      new EnumMap<>(ControllerThread.class);
  private final Map<WorkerPool, Executor> pools = new EnumMap<>(WorkerPool.class);
  private final SplittableRandom random = new SplittableRandom(new SecureRandom().nextLong());
  private final Set<Integer> revokedIds = ConcurrentHashMap.newKeySet();
  private final PeerNetwork network;

  ProcessEnvironment(
      ControllerConfig config, VersionRange supportedVersions, ConnectionInterceptor interceptor)
      throws IOException {
    this.config = config;
    this.supportedVersions = supportedVersions;
    addRevokedIds(config.revokedIds());
    for (ControllerThread thread : ControllerThread.values()) {
      schedulers.put(thread, new EventLoopScheduler(getThreadName(thread)));
    }
    // The timers of the other threads affect ages and leases.
    getScheduler(ControllerThread.STATE).alignTimers();
    getScheduler(ControllerThread.ADMISSION).alignTimers();
    for (WorkerPool pool : WorkerPool.values()) {
      pools.put(pool, createPool(pool));
    }
    Credentials credentials = config.credentials();
    network =
        new PeerNetwork(
            config.clusterId(),
            config.id(),
            supportedVersions,
            getScheduler(ControllerThread.SWITCH),
            List.of(
                getScheduler(ControllerThread.CONSENSUS),
                getScheduler(ControllerThread.STATE),
                getScheduler(ControllerThread.ADMISSION)),
            credentials == null ? null : TlsContexts.createPeerServer(credentials),
            credentials == null ? null : TlsContexts.createPeerClient(credentials),
            interceptor);
  }

  /** Callable from any thread. A revocation lasts until the process ends. */
  void addRevokedIds(Set<Integer> ids) {
    revokedIds.addAll(ids);
  }

  private static String getThreadName(Enum<?> threadOrPool) {
    return threadOrPool.name().toLowerCase(Locale.ROOT).replace('_', '-');
  }

  private Executor createPool(WorkerPool pool) {
    var factory = Thread.ofPlatform().name(getThreadName(pool) + "-", 1).factory();
    if (pool == WorkerPool.BACKGROUND) {
      return Executors.newFixedThreadPool(BACKGROUND_THREAD_COUNT, factory);
    }
    Executor executor =
        Executors.newFixedThreadPool(
            Math.max(1, Runtime.getRuntime().availableProcessors() / 2), factory);
    EventLoopScheduler stateThread = getScheduler(ControllerThread.STATE);
    return task -> executor.execute(() -> stateThread.runGuarded(task));
  }

  @Override
  public EventLoopScheduler getScheduler(ControllerThread thread) {
    return Objects.requireNonNull(schedulers.get(thread));
  }

  @Override
  public Executor getPool(WorkerPool pool) {
    return Objects.requireNonNull(pools.get(pool));
  }

  @Override
  public PeerNetwork getPeerTransport() {
    return network;
  }

  @Override
  public LogStorage openLogStorage(Scheduler owner) throws IOException {
    return FileLogStorage.open(
        config.dataDirectory(), config.clusterId(), config.id(), supportedVersions, owner);
  }

  @Override
  public HostRecords openHostRecords(Scheduler owner) throws IOException {
    return new FileHostRecords(
        RuntimeRecordFile.open(
            RuntimeRecordFile.getRuntimeDirectory(), config.clusterId(), config.id()),
        config.membershipFile(),
        config.clusterId(),
        owner);
  }

  @Override
  public @Nullable TokenStore openTokenStore(Scheduler owner) throws IOException {
    Credentials credentials = config.credentials();
    return credentials == null
        ? null
        : new FileTokenStore(
            config.dataDirectory(),
            config.clusterId(),
            FileLogStorage.containsLog(config.dataDirectory()),
            credentials.tokens(),
            owner);
  }

  @Override
  public HeapStore openHeapStore() {
    // A hung disk must not occupy a thread of a pool.
    return new FileHeapStore(
        config.dataDirectory(),
        config.clusterId(),
        Thread.ofPlatform().name("heaps").daemon()::start);
  }

  @Override
  public RandomGenerator createSecureRandom() {
    return new SecureRandom();
  }

  @Override
  public RandomGenerator createRandom() {
    return random.split();
  }

  @Override
  public InstantSource getWallClock() {
    return InstantSource.system();
  }

  @Override
  public RequestLimits getRequestLimits() {
    return RequestLimits.DEFAULT;
  }

  @Override
  public int getLinkLabelCount() {
    return ReservationStateMachine.MAX_LINK_LABEL_COUNT;
  }

  @Override
  public long getMaxHeapBytes() {
    return Runtime.getRuntime().maxMemory();
  }

  /** {@link ConsensusOptions} says what each property gains and why it is off by default. */
  @Override
  public ConsensusOptions getConsensusOptions() {
    ConsensusOptions options =
        ConsensusOptions.create(config.id(), config.members(), config.toleratedRollbacks())
            .withWallClock(getWallClock())
            .withSupportedVersions(supportedVersions)
            .withRevokedIds(revokedIds);
    if (Boolean.getBoolean("netquorum.directFanOut")) {
      options = options.withDirectFanOut();
    }
    return Boolean.getBoolean("netquorum.commitNoticesOnly")
        ? options.withCommitNoticesOnly()
        : options;
  }
}
