package org.netquorum.simulation;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.ToLongFunction;
import java.util.random.RandomGenerator;
import org.netquorum.model.EventQueue;
import org.netquorum.runtime.Scheduler;

/**
 * The threads and the clock of one boot of a controller. Tasks take no time unless the process has
 * a {@link SimulatedCpu}. A thread is often descheduled briefly before one, so that threads
 * interleave differently in each run.
 */
public final class SimulatedProcess {
  /** Within the 0.5% that the ages of the view assume. */
  private static final double MAX_CLOCK_DRIFT = 0.004;

  private static final long TIME_SLICE_NANOS = EventQueue.MILLISECOND;

  private final EventQueue events;
  private final RandomGenerator random;
  private final long maxJitterNanos;
  private final double clockRate;
  private final List<ProcessThread> threads = new ArrayList<>();
  private final long monotonicOffsetNanos;
  private SimulatedCpu cpu = new SimulatedCpu(1, SimulatedCpu.Costs.NONE);
  private long clockStepNanos;
  private long lastResumeNanos;
  private boolean killed;

  SimulatedProcess(EventQueue events, RandomGenerator random, long maxJitterNanos) {
    this.events = events;
    this.random = random;
    this.maxJitterNanos = maxJitterNanos;
    clockRate = random.nextDouble(1 - MAX_CLOCK_DRIFT, 1 + MAX_CLOCK_DRIFT);
    monotonicOffsetNanos = random.nextLong(1, 1L << 50);
  }

  ProcessThread createThread() {
    threads.add(new ProcessThread());
    return threads.getLast();
  }

  /** Returns a pool whose tasks finish in any order. */
  Executor createPool(ProcessThread thread) {
    return task ->
        thread.schedule(
            drawJitterNanos(),
            () -> {
              thread.addCost(SimulatedCpu.Costs::poolTaskNanos, 1);
              task.run();
            });
  }

  void setCpu(SimulatedCpu cpu) {
    this.cpu = cpu;
  }

  public void pause() {
    threads.forEach(ProcessThread::pause);
  }

  /** Resumes all threads, also those that were paused individually. */
  public void resume() {
    List<ProcessThread> shuffled = new ArrayList<>(threads);
    Collections.shuffle(shuffled, random);
    shuffled.forEach(ProcessThread::resume);
  }

  /** A backward step of the wall clock never reaches a scheduler, so steps are forward. */
  public void stepClock(long stepNanos) {
    clockStepNanos += stepNanos;
  }

  void kill() {
    killed = true;
  }

  public boolean isAlive() {
    return !killed;
  }

  /** Returns whether all threads have run without a pause since {@code nanos} of true time. */
  public boolean hasRunSince(long nanos) {
    return !killed
        && lastResumeNanos <= nanos
        && threads.stream().noneMatch(thread -> thread.paused);
  }

  /** Most delays are far below the maximum. */
  private long drawJitterNanos() {
    return (long) (maxJitterNanos * Math.pow(random.nextDouble(), 8));
  }

  /** A thread that runs its tasks in the order of their submission. */
  public final class ProcessThread implements Scheduler {
    private final ArrayDeque<Runnable> tasks = new ArrayDeque<>();
    private final ArrayDeque<Runnable> dueTimers = new ArrayDeque<>();
    private boolean dispatchScheduled;
    private boolean paused;
    private long pendingCostNanos;
    private Runnable taskObserver = () -> {};

    /** Adds the cost of {@code count} units of work to the running task. */
    public void addCost(ToLongFunction<SimulatedCpu.Costs> unitCost, long count) {
      pendingCostNanos += count * unitCost.applyAsLong(cpu.getCosts());
    }

    /** Sets the action that ends each task. */
    void setTaskObserver(Runnable observer) {
      taskObserver = observer;
    }

    @Override
    public long getNanos() {
      return getMonotonicNanos() + clockStepNanos;
    }

    @Override
    public long getMonotonicNanos() {
      return monotonicOffsetNanos + (long) (events.getNanos() * clockRate);
    }

    @Override
    public void execute(Runnable task) {
      enqueueTask(tasks, task);
    }

    @Override
    public void schedule(long delayNanos, Runnable task) {
      events.schedule(
          Math.max(0, (long) Math.ceil(delayNanos / clockRate)),
          () -> enqueueTask(dueTimers, task));
    }

    public void pause() {
      paused = true;
    }

    public void resume() {
      if (paused) {
        paused = false;
        lastResumeNanos = events.getNanos();
        scheduleDispatch();
      }
    }

    public boolean isRunning() {
      return !paused && !killed;
    }

    private void enqueueTask(ArrayDeque<Runnable> queue, Runnable task) {
      if (!killed) {
        queue.add(task);
        scheduleDispatch();
      }
    }

    private void scheduleDispatch() {
      if (!dispatchScheduled && isRunning()) {
        dispatchScheduled = true;
        events.schedule(drawJitterNanos(), this::dispatchTasks);
      }
    }

    /** After a pause, the expired timers may run before or after the input that has waited. */
    private void dispatchTasks() {
      if (pendingCostNanos > 0) {
        waitForCore();
        return;
      }
      dispatchScheduled = false;
      boolean timersFirst = random.nextBoolean();
      runBatch(timersFirst ? dueTimers : tasks);
      runBatch(timersFirst ? tasks : dueTimers);
      if (pendingCostNanos > 0) {
        scheduleDispatch();
      }
    }

    /**
     * Spends at most one time slice, so that a long task does not keep a core from other threads.
     */
    private void waitForCore() {
      long costNanos = Math.min(pendingCostNanos, TIME_SLICE_NANOS);
      pendingCostNanos -= costNanos;
      long nowNanos = events.getNanos();
      events.schedule(cpu.reserveCore(nowNanos, costNanos) - nowNanos, this::dispatchTasks);
    }

    private void runBatch(ArrayDeque<Runnable> queue) {
      for (int count = queue.size();
          count > 0 && isRunning() && pendingCostNanos < TIME_SLICE_NANOS;
          count--) {
        addCost(SimulatedCpu.Costs::taskNanos, 1);
        queue.remove().run();
        taskObserver.run();
      }
    }
  }
}
