package org.netquorum.consensus.replica;

import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.netquorum.consensus.ReplicatedLog;
import org.netquorum.consensus.StateMachine;
import org.netquorum.consensus.log.LogEntry;
import org.netquorum.consensus.log.SnapshotInfo;

/**
 * The consensus thread's only access to the state thread.
 *
 * <p>Everything travels through one queue. Whatever is sent after an entry therefore runs after
 * that entry is applied, and the consensus thread need not wait for the state thread to complete a
 * read, to take a snapshot or to start a producer at the delivered index.
 */
public final class StateChannel implements Executor {
  private final Executor consensusThread;
  private final Executor stateThread;
  private final LogApplier applier;

  /** Both executors must run their tasks in order. */
  public StateChannel(Executor consensusThread, Executor stateThread, LogApplier applier) {
    this.consensusThread = consensusThread;
    this.stateThread = stateThread;
    this.applier = applier;
  }

  /** Only {@link StateMachine#readSnapshot} may be called outside the state thread. */
  public List<StateMachine> getMachines() {
    return applier.getMachines();
  }

  @Override
  public void execute(Runnable task) {
    stateThread.execute(task);
  }

  public void deliverEntry(LogEntry entry) {
    execute(() -> applier.applyEntry(entry));
  }

  public void deliverSnapshot(SnapshotInfo snapshot, int clusterVersion, List<Runnable> restorers) {
    execute(() -> applier.restoreSnapshot(snapshot, clusterVersion, restorers));
  }

  public void deliverView(LogView view) {
    execute(() -> applier.updateView(view));
  }

  public void notifyListeners(Consumer<ReplicatedLog.Listener> event) {
    execute(() -> applier.notifyListeners(event));
  }

  /** Passes the state at the delivered index to {@code callback}, on the consensus thread. */
  public void captureSnapshots(Consumer<List<StateMachine.Snapshot>> callback) {
    execute(() -> {
      var snapshots = getMachines().stream().map(StateMachine::captureSnapshot).toList();
      consensusThread.execute(() -> callback.accept(snapshots));
    });
  }

  /** Runs {@code callback} on the consensus thread once all that was sent so far is processed. */
  public void runWhenProcessed(Runnable callback) {
    execute(() -> consensusThread.execute(callback));
  }
}
