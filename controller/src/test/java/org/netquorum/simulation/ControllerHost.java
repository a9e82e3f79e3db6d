package org.netquorum.simulation;

import com.google.protobuf.ByteString;
import io.grpc.BindableService;
import io.grpc.ServerMethodDefinition;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import org.netquorum.backup.InitialState;
import org.netquorum.config.ConfigFile;
import org.netquorum.config.ControllerConfig;
import org.netquorum.consensus.ConsensusOptions;
import org.netquorum.consensus.StateMachine.Snapshot;
import org.netquorum.consensus.election.ClusterBootstrap;
import org.netquorum.consensus.log.HostRecords;
import org.netquorum.consensus.log.LogStorage;
import org.netquorum.consensus.simulation.DiskState;
import org.netquorum.consensus.simulation.SimulatedHostRecords;
import org.netquorum.consensus.simulation.SimulatedStorage;
import org.netquorum.consensus.simulation.StorageHost;
import org.netquorum.consensus.wire.CommittedMembership;
import org.netquorum.consensus.wire.RuntimeRecord;
import org.netquorum.model.EventQueue;
import org.netquorum.model.HandoffTable;
import org.netquorum.model.Member;
import org.netquorum.model.MeterBurst;
import org.netquorum.model.MeterIds;
import org.netquorum.model.RecordChange;
import org.netquorum.model.ReservationTable;
import org.netquorum.model.VersionRange;
import org.netquorum.ownership.OwnershipStateMachine;
import org.netquorum.reservation.state.RequestLimits;
import org.netquorum.reservation.state.ReservationStateMachine;
import org.netquorum.reservation.wire.SnapshotHeader;
import org.netquorum.runtime.ControllerThread;
import org.netquorum.runtime.HeapStore;
import org.netquorum.runtime.PeerTransport;
import org.netquorum.runtime.Scheduler;
import org.netquorum.runtime.WorkerPool;
import org.netquorum.server.ControllerAssembly;
import org.netquorum.server.ControllerEnvironment;
import org.netquorum.token.TokenStore;

/** The host of one controller, with its disk, across the boots of its process. */
public final class ControllerHost {
  private static final long DISK_DELAY_NANOS = 2 * EventQueue.MILLISECOND;
  private static final long BOOTSTRAP_TIMEOUT_MILLIS = 1000;
  private static final long HEAP_BYTES = 2L << 30;

  private long heapBytes = HEAP_BYTES;
  private static final Instant START_TIME = Instant.parse("2030-01-01T00:00:00Z");

  private final SimulatedDeployment deployment;
  private final int id;
  private final SimulatedHostRecords records;
  private final List<DiskState> backups = new ArrayList<>();
  private DiskState disk = new DiskState();
  private long diskDelayNanos = DISK_DELAY_NANOS;
  private Function<Scheduler, TokenStore> tokenStoreFactory = _ -> null;
  private Instant recoveryTime = Instant.EPOCH;
  private SimulatedCpu cpu = new SimulatedCpu(1, SimulatedCpu.Costs.NONE);
  private Boot boot;

  ControllerHost(SimulatedDeployment deployment, int id) {
    this.deployment = deployment;
    this.id = id;
    records = new SimulatedHostRecords(() -> boot.recordsHost);
  }

  public int getId() {
    return id;
  }

  public SimulatedProcess getProcess() {
    return boot.process;
  }

  public SimulatedProcess.ProcessThread getThread(ControllerThread thread) {
    return boot.threads.get(thread);
  }

  /** Returns the thread whose pause stalls all of {@code pool}. */
  public SimulatedProcess.ProcessThread getPoolThread(WorkerPool pool) {
    return boot.poolThreads.get(pool);
  }

  /** Returns the parts of the last boot, for a scenario that the public API cannot express. */
  public ControllerAssembly getAssembly() {
    return boot.assembly;
  }

  /** Makes the following boots require tokens, which they keep in the store of {@code factory}. */
  public void setTokenStoreFactory(Function<Scheduler, TokenStore> factory) {
    tokenStoreFactory = factory;
  }

  /** Makes the tasks of this and later boots run on {@code cpu}, which hosts may share. */
  public void setCpu(SimulatedCpu cpu) {
    this.cpu = cpu;
    boot.process.setCpu(cpu);
  }

  /** Takes effect at the next start of the process. */
  public void setHeapBytes(long value) {
    heapBytes = value;
  }

  public boolean isLeader() {
    return boot.process.isAlive() && boot.assembly.getLog().getLeaderId() == id;
  }

  public boolean isReady() {
    return boot.process.isAlive() && boot.assembly.isReady();
  }

  SimulatedProcess.ProcessThread getApiThread() {
    return boot.apiThread;
  }

  SimulatedPeerTransport getTransport() {
    return boot.transport;
  }

  ServerMethodDefinition<?, ?> findMethod(String fullMethodName) {
    return boot.methods.get(fullMethodName);
  }

  /** Starts the process, unless it is alive. */
  public void startProcess() {
    if (boot != null && boot.process.isAlive()) {
      return;
    }
    boot = new Boot();
    boot.startAssembly();
    deployment.notifyObservers(observer -> observer.onProcessStarted(this));
  }

  /** Ends the process. The kernel resets its connections, and keeps the runtime record. */
  public void killProcess() {
    if (boot.process.isAlive()) {
      stopProcess();
      boot.transport.resetConnections();
      deployment.resetConnections(this);
    }
  }

  /** Ends the process and the kernel. No peer is told, and the runtime record is lost. */
  public void cutPower() {
    if (boot.process.isAlive()) {
      stopProcess();
    }
    records.writeRuntimeRecord(RuntimeRecord.getDefaultInstance());
  }

  private void stopProcess() {
    boot.process.kill();
    boot.storage.crash();
  }

  public void takeBackup() {
    backups.add(disk.copy());
  }

  /** Returns the action that cuts the power and restores the present disk and membership record. */
  public Runnable captureImage() {
    DiskState diskImage = disk.copy();
    CommittedMembership membership = records.getMembership();
    return () -> {
      cutPower();
      disk = diskImage.copy();
      records.restoreMembership(membership);
    };
  }

  public int getBackupCount() {
    return backups.size();
  }

  /** Kills the process, and replaces its data directory with a backup. */
  public void restoreBackup(int backupIndex) {
    killProcess();
    disk = backups.get(backupIndex).copy();
  }

  /** Kills the process, and empties its data directory. */
  public void wipeDisk() {
    killProcess();
    disk = new DiskState();
  }

  /** Kills the process, and damages its vote, its snapshot or one log entry. */
  public void corruptDisk() {
    killProcess();
    disk.corrupt(deployment.getRandom());
  }

  /** Makes every disk operation take between a half and the whole of {@code delayMillis}. */
  public void degradeDisk(long delayMillis) {
    diskDelayNanos = delayMillis * EventQueue.MILLISECOND;
  }

  public void repairDisk() {
    diskDelayNanos = DISK_DELAY_NANOS;
  }

  /** Sets the Unix time that this host logs if it leads after a break in the history. */
  void setRecoveryTime(Instant time) {
    recoveryTime = time;
  }

  /** The process notices the deletion at its next start. */
  void deleteMembershipRecord() {
    records.restoreMembership(CommittedMembership.getDefaultInstance());
  }

  /** Erases the host, and installs the directory of {@code netquorum init --restore}. */
  void installState(InitialState state, List<Member> founders) {
    cutPower();
    wipeDisk();
    deleteMembershipRecord();
    Boot initializer = new Boot();
    state.storeSnapshot(
        initializer.openLogStorage(initializer.apiThread), founders, initializer.process::kill);
    waitUntilInitialized(initializer);
  }

  /** Does what {@code netquorum init} does, which takes simulated time. */
  void initializeDisk(List<Member> founders, int clusterVersion) {
    Snapshot current = new ReservationStateMachine(id).captureSnapshot();
    Snapshot reservations =
        clusterVersion == VersionRange.FIRST_VERSION ? removeClusterVersion(current) : current;
    Boot initializer = new Boot();
    ClusterBootstrap.storeFirstSnapshot(
        initializer.openLogStorage(initializer.apiThread),
        founders,
        "secret",
        clusterVersion,
        1,
        List.of(
            reservations, OwnershipStateMachine.createEmptySnapshot(0, MeterIds.DEFAULT_FIRST_ID)),
        initializer.process::kill);
    waitUntilInitialized(initializer);
  }

  /** Release 0.4.0 wrote no version into the header. */
  private static Snapshot removeClusterVersion(Snapshot reservations) {
    return output -> {
      ByteString.Output encoded = ByteString.newOutput();
      reservations.writeTo(encoded);
      InputStream input = encoded.toByteString().newInput();
      SnapshotHeader.parseDelimitedFrom(input).toBuilder()
          .clearClusterVersion()
          .build()
          .writeDelimitedTo(output);
      input.transferTo(output);
    };
  }

  private void waitUntilInitialized(Boot initializer) {
    deployment.runUntil(
        BOOTSTRAP_TIMEOUT_MILLIS,
        "the first snapshot is durable",
        () -> !initializer.process.isAlive());
  }

  private final class Boot implements ControllerEnvironment {
    final DeploymentSettings settings = deployment.getSettings();
    final List<Member> configuredMembers =
        settings.createMembers(Math.max(id, settings.memberCount()));
    final SimulatedProcess process =
        new SimulatedProcess(
            deployment.getEvents(), deployment.getRandom(), settings.maxJitterMicros() * 1000L);
    final Map<ControllerThread, SimulatedProcess.ProcessThread> threads =
        new EnumMap<>(ControllerThread.class);
    final Map<WorkerPool, SimulatedProcess.ProcessThread> poolThreads =
        new EnumMap<>(WorkerPool.class);
    final SimulatedProcess.ProcessThread apiThread = process.createThread();
    final Map<String, ServerMethodDefinition<?, ?>> methods = new HashMap<>();
    SimulatedPeerTransport transport;
    SimulatedStorage storage;
    StorageHost recordsHost;
    ControllerAssembly assembly;
    long chargedDecisionCount;

    Boot() {
      for (ControllerThread thread : ControllerThread.values()) {
        threads.put(thread, process.createThread());
      }
      for (WorkerPool pool : WorkerPool.values()) {
        poolThreads.put(pool, process.createThread());
      }
    }

    void startAssembly() {
      transport = new SimulatedPeerTransport(deployment, id, threads);
      Path unusedPath = Path.of("unused");
      ControllerConfig config =
          new ControllerConfig(
              "simulated",
              id,
              unusedPath,
              unusedPath,
              configuredMembers,
              "host" + id,
              null,
              null,
              ConfigFile.DEFAULT_WRITE_BUDGET_MILLIS,
              MeterBurst.DEFAULT,
              deployment.getSettings().flowCacheLag(),
              HandoffTable.DEFAULT,
              Set.of());
      try {
        assembly = new ControllerAssembly(config, this);
      } catch (IOException failure) {
        throw new UncheckedIOException(failure);
      }
      transport.setMembers(assembly.getLog().getMembers());
      startCostAccounting();
      for (BindableService service : assembly.getServices()) {
        service
            .bindService()
            .getMethods()
            .forEach(
                method -> methods.put(method.getMethodDescriptor().getFullMethodName(), method));
      }
    }

    private void startCostAccounting() {
      process.setCpu(cpu);
      assembly
          .getReservations()
          .addListener(
              new ReservationTable.Listener() {
                @Override
                public void onRecordChanged(RecordChange change) {
                  threads
                      .get(ControllerThread.STATE)
                      .addCost(SimulatedCpu.Costs::recordChangeNanos, 1);
                }
              });
      SimulatedProcess.ProcessThread admissionThread = threads.get(ControllerThread.ADMISSION);
      admissionThread.setTaskObserver(() -> {
        long count = assembly.getAdmission().getDecisionCount();
        admissionThread.addCost(
            SimulatedCpu.Costs::decisionNanos, Math.max(0, count - chargedDecisionCount));
        chargedDecisionCount = count;
      });
    }

    private StorageHost createStorageHost(Scheduler owner) {
      RandomGenerator random = deployment.getRandom();
      return new StorageHost(
          id,
          deployment.getEvents(),
          random,
          owner,
          owner,
          () -> random.nextLong(diskDelayNanos / 2, diskDelayNanos),
          () -> false);
    }

    @Override
    public Scheduler getScheduler(ControllerThread thread) {
      return threads.get(thread);
    }

    @Override
    public Executor getPool(WorkerPool pool) {
      return process.createPool(poolThreads.get(pool));
    }

    @Override
    public PeerTransport getPeerTransport() {
      return transport;
    }

    @Override
    public LogStorage openLogStorage(Scheduler owner) {
      storage = new SimulatedStorage(createStorageHost(owner), disk);
      return storage;
    }

    @Override
    public HostRecords openHostRecords(Scheduler owner) {
      recordsHost = createStorageHost(owner);
      return records;
    }

    @Override
    public TokenStore openTokenStore(Scheduler owner) {
      return tokenStoreFactory.apply(owner);
    }

    @Override
    public HeapStore openHeapStore() {
      // All simulated heaps are equal.
      return new HeapStore() {
        @Override
        public Map<Integer, Size> readSizes() {
          return Map.of();
        }

        @Override
        public void saveSizes(Map<Integer, Size> sizesById) {}
      };
    }

    @Override
    public RandomGenerator createSecureRandom() {
      return createRandom();
    }

    @Override
    public RandomGenerator createRandom() {
      return new SplittableRandom(deployment.getRandom().nextLong());
    }

    @Override
    public InstantSource getWallClock() {
      return () -> START_TIME.plusNanos(deployment.getNanos());
    }

    @Override
    public RequestLimits getRequestLimits() {
      return settings.requestLimits();
    }

    @Override
    public int getLinkLabelCount() {
      return settings.linkLabelCount();
    }

    @Override
    public long getMaxHeapBytes() {
      return heapBytes;
    }

    @Override
    public ConsensusOptions getConsensusOptions() {
      return ConsensusOptions.create(id, configuredMembers, null)
          .withWallClock(() -> recoveryTime)
          .withLimits(settings.limits());
    }
  }
}
