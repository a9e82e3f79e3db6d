package org.netquorum.consensus.simulation;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.netquorum.consensus.BlockLog;
import org.netquorum.consensus.LogAdministration;
import org.netquorum.consensus.ReplicatedLog;
import org.netquorum.consensus.StateMachine;
import org.netquorum.consensus.core.ConsensusModule;
import org.netquorum.consensus.election.ClusterBootstrap;
import org.netquorum.consensus.log.LogEntry;
import org.netquorum.consensus.wire.CommittedMembership;
import org.netquorum.consensus.wire.RuntimeRecord;
import org.netquorum.model.EventQueue;
import org.netquorum.model.Member;
import org.netquorum.model.VersionRange;
import org.netquorum.runtime.PeerChannel;

/** One host of a controller, across its boots. */
public final class SimulatedController {
  private static final long DISK_DELAY_NANOS = 2 * EventQueue.MILLISECOND;
  private static final long BOOTSTRAP_TIMEOUT_MILLIS = 100;

  private record Backup(DiskState disk, CommittedMembership membership) {}

  private final SimulatedCluster cluster;
  private final int id;
  private DiskState disk = new DiskState();
  private final List<Backup> backups = new ArrayList<>();
  private final SimulatedHostRecords records = new SimulatedHostRecords(this::createStorageHost);
  private SimulatedThread thread;
  private SimulatedThread stateThread;
  private SimulatedThread admissionThread;
  private double preemptionProbability;
  private SimulatedStorage storage;
  private ConsensusModule log;
  private BlockLog blockLog;
  private PeerChannel.Receiver receiver;
  private long diskDelayNanos = DISK_DELAY_NANOS;
  private double readErrorProbability;
  private boolean started;
  private boolean rolledBack;

  /** A rolled-back disk is repaired once its process is ready and has applied this index. */
  private long repairIndex;

  private boolean cleanRestart;
  private boolean cloned;
  private boolean hostDestroyed;
  private String exitReason = "";

  SimulatedController(SimulatedCluster cluster, int id) {
    this.cluster = cluster;
    this.id = id;
  }

  public int getId() {
    return id;
  }

  int getStoredVersion() {
    return disk.clusterVersion;
  }

  public ConsensusModule getLog() {
    return log;
  }

  public BlockLog getBlockLog() {
    return blockLog;
  }

  public LogAdministration getAdministration() {
    return log.getAdministration();
  }

  /** Returns the consensus thread. */
  public SimulatedThread getThread() {
    return thread;
  }

  public SimulatedThread getStateThread() {
    return stateThread;
  }

  public SimulatedThread getAdmissionThread() {
    return admissionThread;
  }

  /** Applies to this boot and all later ones. */
  void setPreemptionProbability(double probability) {
    preemptionProbability = probability;
    thread.setPreemptionProbability(probability);
  }

  public boolean isRunning() {
    return started && thread.isRunning();
  }

  public boolean isLeader() {
    return started && log.getLeaderId() == id;
  }

  /** Starts the process, or resumes it if it is paused. */
  public void start() {
    cluster.scheduleHealthUpdate();
    if (started || hostDestroyed) {
      thread.resume();
      return;
    }
    started = true;
    receiver = (_, _) -> {};
    exitReason = "";
    cleanRestart = !rolledBack && records.getRuntimeRecord().getStatus().getConfirmed();
    thread = new SimulatedThread(cluster.getEvents(), cluster.getRandom(), this::handleExit);

    storage = new SimulatedStorage(createStorageHost(), disk, cluster.getCopies());
    thread.setPreemptionProbability(preemptionProbability);

    stateThread = thread.createSibling();
    admissionThread = thread.createSibling();
    log =
        new ConsensusModule(
            cluster.createOptions(id),
            thread,
            stateThread,
            new Channel(),
            cluster.getNetwork().createHealth(this),
            storage,
            records,
            new SplittableRandom(cluster.getRandom().nextLong()));
    blockLog = log.openBlockLog(admissionThread);
    log.addListener(
        new ReplicatedLog.Listener() {
          @Override
          public void onProgress() {
            rolledBack &= !log.isReady() || log.getAppliedIndex() < repairIndex;
            cluster.getInvariants().forEach(check -> check.onProgress(SimulatedController.this));
          }
        });
    List<StateMachine> machines = cluster.getWorkload().createStateMachines(this);
    log.start(machines.get(0), machines.get(1));
  }

  public void pause() {
    thread.pause();
    cluster.scheduleHealthUpdate();
  }

  /** Ends the process and the kernel, as a power loss does. */
  public void crash() {
    killProcess();
    records.writeRuntimeRecord(RuntimeRecord.getDefaultInstance());
  }

  /** Ends the process, with the writes that it had queued. The runtime record remains. */
  public void killProcess() {
    if (started) {
      started = false;
      thread.kill();
      storage.crash();
      cluster.scheduleHealthUpdate();
    }
  }

  public void takeBackup() {
    backups.add(new Backup(disk.copy(), records.getMembership()));
  }

  /** Crashes, and replaces the disk with the last backup. */
  public void restoreBackup() {
    crash();
    restoreDataDirectory(backups.size() - 1);
  }

  int getBackupCount() {
    return backups.size();
  }

  /** Kills the process and restores its data directory; both records remain. */
  void restoreDataDirectory(int backupIndex) {
    editDisk(_ -> disk = backups.get(backupIndex).disk().copy());
  }

  /** Crashes, and restores an image of the whole host, with its membership record. */
  void restoreHost(int backupIndex) {
    crash();
    restoreDataDirectory(backupIndex);
    records.restoreMembership(backups.get(backupIndex).membership());
  }

  /** Returns a stopped host with a copy of this one's durable files. */
  SimulatedController cloneHost() {
    SimulatedController clone = new SimulatedController(cluster, id);
    takeBackup();
    clone.backups.addAll(backups);
    clone.restoreHost(backups.size() - 1);
    clone.cloned = true;
    cloned = true;
    return clone;
  }

  /**
   * Counts this host as rolled back until it has what {@code destroyed}, the member's other host,
   * had stored.
   */
  void succeedHost(SimulatedController destroyed) {
    rolledBack = true;
    repairIndex = Math.max(destroyed.disk.getNextIndex(), cluster.getCommittedIndex() + 1);
  }

  /** Crashes for good; later starts have no effect. */
  void destroyHost() {
    crash();
    hostDestroyed = true;
  }

  boolean wasCloned() {
    return cloned;
  }

  /** Returns whether this process followed a confirmed one, without a reboot or a disk fault. */
  boolean isCleanRestart() {
    return cleanRestart;
  }

  /** Returns why the last process ended itself, or an empty string. */
  String getExitReason() {
    return exitReason;
  }

  SimulatedHostRecords getRecords() {
    return records;
  }

  public void wipeDisk() {
    damageDisk(_ -> disk = new DiskState());
  }

  /** Crashes, and applies {@code damage} to the disk. */
  void damageDisk(Consumer<DiskState> damage) {
    crash();
    editDisk(damage);
  }

  /** Kills the process, and applies {@code damage} to the disk. */
  void editDisk(Consumer<DiskState> damage) {
    killProcess();
    damage.accept(disk);
    rolledBack = true;
  }

  /** Returns whether the disk lost state and has not been confirmed since. */
  boolean isRolledBack() {
    return rolledBack;
  }

  /** Runs {@link ClusterBootstrap} in a process of its own, which takes simulated time. */
  void storeFirstSnapshot(List<Member> members) {
    thread = new SimulatedThread(cluster.getEvents(), cluster.getRandom(), this::handleExit);
    ClusterBootstrap.storeFirstSnapshot(
        new SimulatedStorage(createStorageHost(), disk, cluster.getCopies()),
        members,
        cluster.getSettings().logSecret(),
        VersionRange.FIRST_VERSION,
        1,
        cluster.getWorkload().createInitialStates(),
        thread::kill);
    InvariantViolation.check(
        cluster.getEvents().runUntil(BOOTSTRAP_TIMEOUT_MILLIS, () -> !thread.isRunning()),
        this,
        () -> "the first snapshot of c" + id + " did not become durable");
  }

  /** Removes the last byte of the snapshot file, while the process runs. */
  void truncateSnapshot() {
    disk.snapshotContent = disk.snapshotContent.substring(0, disk.snapshotContent.size() - 1);
  }

  long getDurableSnapshotIndex() {
    return disk.getSnapshotIndex();
  }

  LogEntry getWrittenEntry(long index) {
    return storage.getWrittenEntry(index);
  }

  /** Makes every disk operation take between a half and the whole of {@code delayMillis}. */
  public void degradeDisk(long delayMillis, double newReadErrorProbability) {
    diskDelayNanos = delayMillis * EventQueue.MILLISECOND;
    readErrorProbability = newReadErrorProbability;
  }

  public void repairDisk() {
    diskDelayNanos = DISK_DELAY_NANOS;
    readErrorProbability = 0;
  }

  private StorageHost createStorageHost() {
    return new StorageHost(
        id,
        cluster.getEvents(),
        cluster.getRandom(),
        thread,
        thread::runTask,
        this::drawDiskDelayNanos,
        this::drawReadError);
  }

  private long drawDiskDelayNanos() {
    return cluster.getRandom().nextLong(diskDelayNanos / 2, diskDelayNanos);
  }

  private boolean drawReadError() {
    return cluster.getRandom().nextDouble() < readErrorProbability;
  }

  /** Passes {@code message} to the process; a parse failure is thrown as unchecked. */
  void receive(int senderId, byte[] message) {
    thread.runTask(() -> {
      try {
        receiver.receive(senderId, message);
      } catch (IOException exception) {
        throw new UncheckedIOException(exception);
      }
    });
  }

  /** Sends a message of another protocol than consensus, under the same network faults. */
  public void sendOtherMessage(int receiverId, Consumer<SimulatedController> onDelivery) {
    cluster.getNetwork().sendOtherMessage(this, receiverId, onDelivery);
  }

  private void handleExit(String reason) {
    exitReason = reason;
    killProcess();
    cluster.getInvariants().forEach(check -> check.onExit(this, reason));
  }

  private final class Channel implements PeerChannel {
    @Override
    public void send(int controllerId, byte[] message) {
      cluster.getNetwork().send(SimulatedController.this, controllerId, message);
    }

    @Override
    public int getIncompleteMessageBytes(int controllerId) {
      return cluster.getNetwork().getIncompleteMessageBytes(controllerId, getId());
    }

    @Override
    public void setReceiver(Receiver newReceiver) {
      receiver = newReceiver;
    }
  }
}
