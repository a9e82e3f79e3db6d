package org.netquorum.consensus.replica;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.netquorum.consensus.ReplicatedLog.Listener;
import org.netquorum.consensus.StateMachine;
import org.netquorum.consensus.StrongClasses;
import org.netquorum.consensus.log.LogEntry;
import org.netquorum.consensus.log.SnapshotInfo;
import org.netquorum.consensus.log.WireCodec;
import org.netquorum.consensus.wire.Command;
import org.netquorum.consensus.wire.EntryPayload;
import org.netquorum.model.VersionRange;

/** Applies committed entries and runs the actions that wait for visibility. State thread only. */
public final class LogApplier {
  private record Waiter(long index, long sequence, Runnable action) {}

  private final List<Listener> listeners = new CopyOnWriteArrayList<>();
  private final List<PriorityQueue<Waiter>> waiters = new ArrayList<>();
  private volatile List<StateMachine> machines = List.of();
  private volatile @Nullable LogView view;
  private volatile int clusterVersion;
  private long appliedIndex;
  private long appliedTerm;
  private long waiterCount;

  public LogApplier() {
    for (int stateClass = 0; stateClass < StrongClasses.COUNT; stateClass++) {
      waiters.add(
          new PriorityQueue<>(
              Comparator.comparingLong(Waiter::index).thenComparingLong(Waiter::sequence)));
    }
  }

  public void setMachines(List<StateMachine> stateMachines) {
    machines = stateMachines;
  }

  /** Callable from any thread. */
  List<StateMachine> getMachines() {
    return machines;
  }

  /** Callable from any thread. */
  public int getClusterVersion() {
    return clusterVersion;
  }

  public long getAppliedIndex() {
    return appliedIndex;
  }

  public long getAppliedTerm() {
    return appliedTerm;
  }

  /** Callable from any thread. */
  public LogView getView() {
    return Objects.requireNonNull(view);
  }

  public long getVisibleIndex(int stateClass) {
    return getView().visibleIndexes().get(stateClass);
  }

  public void addListener(Listener listener) {
    listeners.add(listener);
  }

  void notifyListeners(Consumer<Listener> event) {
    listeners.forEach(event);
  }

  public void runWhenVisible(int stateClass, long index, Runnable action) {
    if (index <= getVisibleIndex(stateClass)) {
      action.run();
    } else {
      waiters.get(stateClass).add(new Waiter(index, waiterCount++, action));
    }
  }

  void applyEntry(LogEntry entry) {
    if (entry.index() != appliedIndex + 1) {
      throw new IllegalStateException(
          "entry index " + entry.index() + " does not follow appliedIndex " + appliedIndex);
    }
    appliedIndex = entry.index();
    appliedTerm = entry.term();
    EntryPayload payload = WireCodec.parseStoredPayload(entry);
    if (payload.hasCommand()) {
      Command command = payload.getCommand();
      machines.get(command.getStateClass()).apply(appliedIndex, command.getBody());
    }
    // A joint configuration can be repeated, but only its first entry has its own index.
    if (payload.getConfiguration().getMembershipIndex() == appliedIndex
        && payload.getConfiguration().getOutgoingMembersCount() > 0
        && payload.getConfiguration().getClusterVersion() >= VersionRange.SECOND_VERSION) {
      machines.forEach(StateMachine::applyMembershipChange);
    }
    if (payload.hasVersionChange()) {
      clusterVersion = payload.getVersionChange().getNewVersion();
      notifyListeners(listener -> listener.onVersionChanged(payload.getVersionChange()));
    }
    if (payload.hasRecoveryTimeMicros()) {
      machines.forEach(
          machine -> machine.skipLostIdentifiers(appliedIndex, payload.getRecoveryTimeMicros()));
    }
  }

  void restoreSnapshot(SnapshotInfo snapshot, int version, List<Runnable> restorers) {
    clusterVersion = version;
    appliedIndex = snapshot.index();
    appliedTerm = snapshot.term();
    restorers.forEach(Runnable::run);
  }

  /** Ends a batch of entries. */
  public void updateView(LogView newView) {
    LogView previous = view;
    view = newView;
    if (previous != null
        && !(previous.members().equals(newView.members())
            && previous.removedMembers().equals(newView.removedMembers()))) {
      notifyListeners(listener -> listener.onMembersChanged(newView.members()));
    }
    for (int stateClass = 0; stateClass < StrongClasses.COUNT; stateClass++) {
      long visibleIndex = getVisibleIndex(stateClass);
      if (visibleIndex > appliedIndex) {
        throw new IllegalStateException(
            "visibleIndex " + visibleIndex + " exceeds appliedIndex " + appliedIndex);
      }
      PriorityQueue<Waiter> queue = waiters.get(stateClass);
      while (!queue.isEmpty() && queue.element().index() <= visibleIndex) {
        queue.remove().action().run();
      }
    }
    notifyListeners(Listener::onProgress);
  }
}
