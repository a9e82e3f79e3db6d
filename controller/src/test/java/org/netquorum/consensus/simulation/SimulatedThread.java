package org.netquorum.consensus.simulation;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.netquorum.consensus.ControllerStoppedException;
import org.netquorum.model.EventQueue;
import org.netquorum.runtime.Scheduler;

/**
 * One thread of a boot. It can stall by itself; the clock, which drifts and steps, a pause and a
 * kill affect all threads of its process.
 */
public final class SimulatedThread implements Scheduler {
  private static final double MAX_DRIFT = 0.04;

  private static final long MAX_PREEMPTION_NANOS = 2 * EventQueue.MILLISECOND;

  /** The state that the threads of one process share. */
  private static final class ProcessState {
    final List<SimulatedThread> threads = new ArrayList<>();
    double clockRate;
    long clockOffsetNanos;
    double preemptionProbability;
    boolean paused;
    boolean killed;
  }

  private final EventQueue events;
  private final RandomGenerator random;
  private final Consumer<String> exitHandler;
  private final ProcessState process;
  private final ArrayDeque<Runnable> deferredTasks = new ArrayDeque<>();
  private int stallCount;

  /** Creates the first thread of a process. */
  SimulatedThread(EventQueue events, RandomGenerator random, Consumer<String> exitHandler) {
    this(events, random, exitHandler, new ProcessState());
    process.clockRate = random.nextDouble(1 - MAX_DRIFT, 1 + MAX_DRIFT);
    process.clockOffsetNanos = random.nextLong(-(1L << 50), 1L << 50);
  }

  private SimulatedThread(
      EventQueue events,
      RandomGenerator random,
      Consumer<String> exitHandler,
      ProcessState process) {
    this.events = events;
    this.random = random;
    this.exitHandler = exitHandler;
    this.process = process;
    process.threads.add(this);
  }

  SimulatedThread createSibling() {
    return new SimulatedThread(events, random, exitHandler, process);
  }

  @Override
  public long getNanos() {
    return process.clockOffsetNanos + (long) (events.getNanos() * process.clockRate);
  }

  @Override
  public void execute(Runnable task) {
    schedule(0, task);
  }

  @Override
  public void schedule(long delayNanos, Runnable task) {
    events.schedule((long) Math.ceil(delayNanos / process.clockRate), () -> runTask(task));
  }

  /** Runs {@code task} now, or after the pause or stall. */
  void runTask(Runnable task) {
    if (isSuspended()) {
      deferredTasks.add(task);
    } else if (!process.killed) {
      try {
        task.run();
      } catch (ControllerStoppedException exception) {
        exitHandler.accept(exception.getMessage());
      }
      if (process.preemptionProbability > 0
          && random.nextDouble() < process.preemptionProbability) {
        stallFor(random.nextLong(MAX_PREEMPTION_NANOS));
      }
    }
  }

  /** Sets the probability that a thread of the process stalls briefly after a task. */
  void setPreemptionProbability(double probability) {
    process.preemptionProbability = probability;
  }

  /** Suspends only this thread. */
  void stallFor(long durationNanos) {
    stallCount++;
    events.schedule(
        durationNanos,
        () -> {
          stallCount--;
          runDeferredTasks();
        });
  }

  /** A backward step of the wall clock never reaches a scheduler, so steps are forward. */
  void stepClock(long nanos) {
    process.clockOffsetNanos += nanos;
  }

  boolean isRunning() {
    return !process.paused && !process.killed;
  }

  void pause() {
    process.paused = !process.killed;
  }

  void resume() {
    process.paused = false;
    process.threads.forEach(SimulatedThread::runDeferredTasks);
  }

  void kill() {
    process.killed = true;
    process.paused = false;
    process.threads.forEach(thread -> thread.deferredTasks.clear());
  }

  private boolean isSuspended() {
    return process.paused || stallCount > 0;
  }

  private void runDeferredTasks() {
    while (!isSuspended() && !deferredTasks.isEmpty()) {
      runTask(deferredTasks.remove());
    }
  }
}
