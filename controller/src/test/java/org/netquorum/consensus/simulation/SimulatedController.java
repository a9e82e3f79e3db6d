package org.netquorum.consensus.simulation;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.netquorum.consensus.ClusterBootstrap;
import org.netquorum.consensus.ConsensusModule;
import org.netquorum.consensus.LogAdministration;
import org.netquorum.consensus.LogEntry;
import org.netquorum.consensus.LogStorage;
import org.netquorum.consensus.ReplicatedLog;
import org.netquorum.consensus.StateMachine;
import org.netquorum.consensus.Vote;
import org.netquorum.model.EventQueue;
import org.netquorum.model.Member;
import org.netquorum.model.PeerChannel;

/** One controller across its boots. */
public final class SimulatedController {
  private static final long DISK_DELAY_NANOS = 2 * EventQueue.MILLISECOND;
  private static final long BOOTSTRAP_TIMEOUT_MILLIS = 100;

  private final SimulatedCluster cluster;
  private final int id;
  private DiskState disk = new DiskState();
  private DiskState backup;
  private SimulatedThread thread;
  private SimulatedStorage storage;
  private ConsensusModule log;
  private PeerChannel.Receiver receiver;
  private long diskDelayNanos = DISK_DELAY_NANOS;
  private double readErrorProbability;
  private boolean started;
  private boolean rolledBack;

  SimulatedController(SimulatedCluster cluster, int id) {
    this.cluster = cluster;
    this.id = id;
  }

  public int getId() {
    return id;
  }

  public ConsensusModule getLog() {
    return log;
  }

  public LogAdministration getAdministration() {
    return log.getAdministration();
  }

  public SimulatedThread getThread() {
    return thread;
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
    if (started) {
      thread.resume();
      return;
    }
    started = true;
    thread = new SimulatedThread(cluster.getEvents(), cluster.getRandom());
    storage = new SimulatedStorage(cluster, this, disk);
    log =
        new ConsensusModule(
            cluster.createOptions(id),
            thread,
            new Channel(),
            cluster.getNetwork().createHealth(id),
            storage,
            new SplittableRandom(cluster.getRandom().nextLong()));
    log.addListener(
        new ReplicatedLog.Listener() {
          @Override
          public void onProgress() {
            rolledBack = rolledBack && !log.isReady();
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

  /** Ends the process as a power loss does. */
  public void crash() {
    if (started) {
      started = false;
      thread.kill();
      storage.crash();
      cluster.scheduleHealthUpdate();
    }
  }

  public void takeBackup() {
    backup = disk.copy();
  }

  /** Crashes, and replaces the disk with the last backup. */
  public void restoreBackup() {
    damageDisk(_ -> disk = backup.copy());
  }

  public void wipeDisk() {
    damageDisk(_ -> disk = new DiskState());
  }

  /** Crashes, and applies {@code damage} to the disk. */
  void damageDisk(Consumer<DiskState> damage) {
    crash();
    damage.accept(disk);
    rolledBack = true;
  }

  /** Returns whether the disk lost state and has not been confirmed since. */
  boolean isRolledBack() {
    return rolledBack;
  }

  void storeFirstEntry(LogEntry entry) {
    disk.entries.add(entry);
    disk.vote = new Vote(1, 0, 0);
    disk.condition = LogStorage.Condition.CLEAN;
  }

  /** Runs {@link ClusterBootstrap} in a process of its own, which takes simulated time. */
  void storeFirstSnapshot(List<Member> members) {
    thread = new SimulatedThread(cluster.getEvents(), cluster.getRandom());
    ClusterBootstrap.storeFirstSnapshot(
        new SimulatedStorage(cluster, this, disk),
        members,
        1,
        cluster.getWorkload().createInitialStates(),
        thread::kill);
    InvariantViolation.check(
        cluster.getEvents().runUntil(BOOTSTRAP_TIMEOUT_MILLIS, () -> !thread.isRunning()),
        this,
        () -> "the first snapshot of c" + id + " did not become durable");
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

  long drawDiskDelayNanos() {
    return cluster.getRandom().nextLong(diskDelayNanos / 2, diskDelayNanos);
  }

  boolean drawReadError() {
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

  private final class Channel implements PeerChannel {
    @Override
    public void send(int controllerId, byte[] message) {
      cluster.getNetwork().send(id, controllerId, message);
    }

    @Override
    public void setReceiver(Receiver newReceiver) {
      receiver = newReceiver;
    }
  }
}
