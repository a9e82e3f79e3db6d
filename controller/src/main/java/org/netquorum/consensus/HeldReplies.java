package org.netquorum.consensus;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.netquorum.model.StateClass;

/**
 * The replies that wait for the write quorum of one class, which a pin can make unreachable for any
 * time. A reply that ends first, as by a timeout, releases its action and the data that it holds.
 * The log retains only one small waiter per index.
 */
@SuppressWarnings("UndefinedEquals") // Replies are keys by their identity.
public final class HeldReplies {
  private final ReplicatedLog log;
  private final StateClass stateClass;
  private final Map<Long, Map<CompletableFuture<?>, Runnable>> actionsByIndex = new HashMap<>();
  private int count;

  public HeldReplies(ReplicatedLog log, StateClass stateClass) {
    this.log = log;
    this.stateClass = stateClass;
  }

  public synchronized int getCount() {
    return count;
  }

  /**
   * Runs {@code action} once {@code index} is visible, unless {@code reply} completes during the
   * wait. Call it on the state thread; any thread may complete {@code reply}.
   */
  public void runWhenVisible(long index, CompletableFuture<?> reply, Runnable action) {
    if (index <= log.getVisibleIndex(stateClass)) {
      action.run();
      return;
    }
    if (addAction(index, reply, action)) {
      log.runWhenVisible(stateClass, index, () -> removeActions(index).forEach(Runnable::run));
    }
    var _ = reply.whenComplete((_, _) -> removeAction(index, reply));
  }

  /** Returns whether the log has no waiter for {@code index} yet. */
  private synchronized boolean addAction(long index, CompletableFuture<?> reply, Runnable action) {
    boolean isNewIndex = !actionsByIndex.containsKey(index);
    if (actionsByIndex.computeIfAbsent(index, _ -> new LinkedHashMap<>()).put(reply, action)
        == null) {
      count++;
    }
    return isNewIndex;
  }

  private synchronized void removeAction(long index, CompletableFuture<?> reply) {
    Map<CompletableFuture<?>, Runnable> actions = actionsByIndex.get(index);
    if (actions != null && actions.remove(reply) != null) {
      count--;
    }
  }

  private synchronized List<Runnable> removeActions(long index) {
    List<Runnable> actions =
        List.copyOf(Objects.requireNonNull(actionsByIndex.remove(index)).values());
    count -= actions.size();
    return actions;
  }
}
