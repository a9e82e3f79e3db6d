package org.netquorum.southbound.confirmation;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.netquorum.runtime.Scheduler;

/** The switch model has no main loop, so the loop end is tested with scripted signals. */
class ObservedFlowCacheTest implements RevalidationSignals, Scheduler {
  private final ObservedFlowCache cache = new ObservedFlowCache(this, this, _ -> {});
  private final ArrayDeque<Runnable> loopTasks = new ArrayDeque<>();
  private final ArrayDeque<Listener> listeners = new ArrayDeque<>();
  private final List<String> events = new ArrayList<>();
  private Runnable startListener = () -> {};

  @Test
  void preparedLoopEndCoversOnlyTheTasksOfEarlierBarriers() {
    cache.prepareRevalidation();
    cache.runWhenRevalidated(() -> events.add("earlier task"));
    startListener.run();
    cache.runWhenRevalidated(() -> events.add("later task"));
    while (!loopTasks.isEmpty()) {
      loopTasks.remove().run();
    }
    while (!listeners.isEmpty()) {
      listeners.remove().onCompleted(/* isObserved= */ true);
    }
    assertEquals(
        List.of("loop end", "round", "round", "earlier task", "round", "later task"), events);
  }

  @Override
  public boolean isAvailable() {
    return true;
  }

  @Override
  public boolean tryRequestLoopEnd(Runnable startListener, Listener listener) {
    this.startListener = startListener;
    events.add("loop end");
    return listeners.add(listener);
  }

  @Override
  public long getRoundEndDelayNanos() {
    return 0;
  }

  @Override
  public void requestRoundEnd(Listener listener) {
    events.add("round");
    listeners.add(listener);
  }

  @Override
  public long getNanos() {
    return 0;
  }

  @Override
  public void execute(Runnable task) {
    loopTasks.add(task);
  }

  @Override
  public void schedule(long delayNanos, Runnable task) {
    throw new AssertionError("no timer is expected");
  }
}
