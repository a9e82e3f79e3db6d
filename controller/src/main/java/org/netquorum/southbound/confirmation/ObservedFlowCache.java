package org.netquorum.southbound.confirmation;

import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;
import org.netquorum.runtime.Scheduler;

/**
 * Waits for evidence that Open vSwitch has revalidated its flow cache. A task needs three signals,
 * the first requested behind its change, and each other after the previous one has arrived:
 *
 * <ol>
 *   <li>The end of a main loop iteration, after which every new round uses the changed tables. The
 *       end of a round implies it.
 *   <li>The end of a round, which may have started before the change.
 *   <li>The end of another round, which has therefore started after it.
 * </ol>
 *
 * <p>A signal advances all tasks that were waiting at its request, so a busy switch needs one
 * request per round whatever its rate of changes. See journal/revalidation-evidence.md.
 */
public final class ObservedFlowCache implements FlowCache {
  /** While rounds are awaited, this limits the two commands of each loop end to 200/s. */
  private static final long MIN_LOOP_END_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  private final Scheduler scheduler;
  private final RevalidationSignals signals;
  private final FlowCache fallback;
  private final ArrayDeque<Runnable> tasks = new ArrayDeque<>(0);

  // Tasks are numbered from 1. Each field is the last task that has reached a stage.
  private long lastAdded;
  private long lastLoopEndRequested;
  private long lastCoveredByLoopEnd;
  private long lastPastLoopEnd;
  private long lastPastFirstRound;
  private long lastInFallback;
  private long lastCompleted;

  private boolean awaitsLoopEnd;
  private boolean awaitsRoundEnd;
  private boolean isFlushScheduled;
  private boolean isRequestScheduled;
  private long loopEndRequestNanos;

  /** {@code fallback} takes the tasks that wait while {@code signals} is unavailable. */
  public ObservedFlowCache(Scheduler scheduler, RevalidationSignals signals, FlowCache fallback) {
    this.scheduler = scheduler;
    this.signals = signals;
    this.fallback = fallback;
  }

  @Override
  public void runWhenRevalidated(Runnable task) {
    tasks.add(task);
    lastAdded++;
    if (!signals.isAvailable()) {
      delegateTasks();
    } else if (!isFlushScheduled) {
      // One barrier reply adds several tasks, which must share their first signal.
      isFlushScheduled = true;
      scheduler.execute(() -> {
        isFlushScheduled = false;
        requestSignals();
      });
    }
  }

  @Override
  public void prepareRevalidation() {
    if (mayRequestLoopEnd() && signals.isAvailable()) {
      requestLoopEnd();
    }
  }

  private void delegateTasks() {
    if (lastInFallback < lastAdded) {
      long awaited = lastAdded;
      lastInFallback = awaited;
      fallback.runWhenRevalidated(() -> completeTasks(awaited));
    }
  }

  private void requestSignals() {
    if (lastCompleted == lastAdded) {
      return;
    }
    if (!signals.isAvailable()) {
      delegateTasks();
      return;
    }
    if (lastLoopEndRequested < lastAdded && mayRequestLoopEnd()) {
      requestLoopEnd();
    }
    if (!awaitsRoundEnd && !isRequestScheduled && (hasTaskPastLoopEnd() || !awaitsLoopEnd)) {
      long delayNanos = signals.getRoundEndDelayNanos();
      if (delayNanos <= 0) {
        requestRoundEnd();
        return;
      }
      isRequestScheduled = true;
      scheduler.schedule(
          delayNanos,
          () -> {
            isRequestScheduled = false;
            requestSignals();
          });
    }
  }

  private boolean hasTaskPastLoopEnd() {
    return lastPastLoopEnd > lastCompleted;
  }

  private boolean mayRequestLoopEnd() {
    return !awaitsLoopEnd
        && (!hasTaskPastLoopEnd()
            || scheduler.getNanos() - loopEndRequestNanos >= MIN_LOOP_END_INTERVAL_NANOS);
  }

  private void requestLoopEnd() {
    coverTasksByLoopEnd();
    loopEndRequestNanos = scheduler.getNanos();
    awaitsLoopEnd =
        signals.tryRequestLoopEnd(
            this::coverTasksByLoopEnd,
            isObserved -> {
              awaitsLoopEnd = false;
              if (isObserved) {
                lastPastLoopEnd = Math.max(lastPastLoopEnd, lastCoveredByLoopEnd);
              }
              requestSignals();
            });
  }

  /** Until a loop end starts, each task is for changes that precede it in the connection. */
  private void coverTasksByLoopEnd() {
    lastCoveredByLoopEnd = lastAdded;
    lastLoopEndRequested = lastAdded;
  }

  private void requestRoundEnd() {
    long added = lastAdded;
    long pastLoopEnd = lastPastLoopEnd;
    long pastFirstRound = lastPastFirstRound;
    lastLoopEndRequested = added;
    awaitsRoundEnd = true;
    signals.requestRoundEnd(isObserved -> {
      if (isObserved) {
        lastPastLoopEnd = Math.max(lastPastLoopEnd, added);
        lastPastFirstRound = pastLoopEnd;
        completeTasks(pastFirstRound);
      }
      awaitsRoundEnd = false;
      requestSignals();
    });
  }

  private void completeTasks(long lastTask) {
    while (lastCompleted < lastTask) {
      lastCompleted++;
      tasks.remove().run();
    }
  }
}
