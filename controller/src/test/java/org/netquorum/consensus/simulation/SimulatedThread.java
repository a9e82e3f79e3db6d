package org.netquorum.consensus.simulation;

import java.util.ArrayDeque;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.netquorum.consensus.ControllerStoppedException;
import org.netquorum.model.EventQueue;
import org.netquorum.model.Scheduler;

/** The log thread of one boot, with a clock that drifts and steps. It can be paused and killed. */
public final class SimulatedThread implements Scheduler {
  private static final double MAX_DRIFT = 0.04;

  private final EventQueue events;
  private final double clockRate;
  private final ArrayDeque<Runnable> deferredTasks = new ArrayDeque<>();
  private final Consumer<String> exitHandler;
  private long clockOffsetNanos;
  private boolean paused;
  private boolean killed;

  SimulatedThread(EventQueue events, RandomGenerator random, Consumer<String> exitHandler) {
    this.exitHandler = exitHandler;
    this.events = events;
    clockRate = random.nextDouble(1 - MAX_DRIFT, 1 + MAX_DRIFT);
    clockOffsetNanos = random.nextLong(-(1L << 50), 1L << 50);
  }

  @Override
  public long getNanos() {
    return clockOffsetNanos + (long) (events.getNanos() * clockRate);
  }

  @Override
  public void execute(Runnable task) {
    schedule(0, task);
  }

  @Override
  public void schedule(long delayNanos, Runnable task) {
    events.schedule((long) Math.ceil(delayNanos / clockRate), () -> runTask(task));
  }

  /** Runs {@code task} now, or after the pause. */
  void runTask(Runnable task) {
    if (paused) {
      deferredTasks.add(task);
    } else if (!killed) {
      try {
        task.run();
      } catch (ControllerStoppedException exception) {
        exitHandler.accept(exception.getMessage());
      }
    }
  }

  /** A backward step of the wall clock never reaches a scheduler, so steps are forward. */
  void stepClock(long nanos) {
    clockOffsetNanos += nanos;
  }

  boolean isRunning() {
    return !paused && !killed;
  }

  void pause() {
    paused = !killed;
  }

  void resume() {
    paused = false;
    while (!paused && !deferredTasks.isEmpty()) {
      runTask(deferredTasks.remove());
    }
  }

  void kill() {
    killed = true;
    paused = false;
    deferredTasks.clear();
  }
}
