package org.netquorum.southbound.probe;

import java.util.Comparator;
import java.util.EnumMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Objects;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.netquorum.runtime.Scheduler;

/**
 * Runs the steps of all ports of one controller, at a limited rate. A port has at most one pending
 * step, so the queues are bounded by the number of ports, and a tick costs nothing per idle port.
 */
final class ProbeScheduler {
  private static final long TICK_NANOS = 20_000_000;

  /** Flapping ports get this many prompt probes, and one more per tick. */
  private static final int MAX_FLAP_PERMIT_COUNT = 500;

  /**
   * The others must keep their carrier this long, which few do in a storm. It leaves time for the
   * probe while a request waits for the link.
   */
  private static final long STABLE_CARRIER_NANOS = 800_000_000;

  /** Each has its own queue and rate, so that none delays another. */
  enum Priority {
    /** 20,000 a second: links that wait for their first verification. */
    URGENT(400, 400),
    /** 500 a second: links that keep losing their carrier. */
    FLAPPING(10, 10),
    /** 5,000 a second: periodic probes. */
    BACKGROUND(100, 100),
    /** 2,500 a second, and 100 while the feed is late: measurements of the MTU. */
    MEASUREMENT(50, 2);

    private final int stepsPerTick;
    private final int stepsPerLateTick;

    Priority(int stepsPerTick, int stepsPerLateTick) {
      this.stepsPerTick = stepsPerTick;
      this.stepsPerLateTick = stepsPerLateTick;
    }
  }

  /** The pending step of one port. */
  abstract static class Task {
    private long dueNanos;

    /** Orders tasks of equal {@link #dueNanos}; 0 unless the task waits for that time. */
    private long timerNumber;

    /** Null without a pending step. */
    private @Nullable RateLimitedQueue queue;

    abstract void runStep();
  }

  private static final class RateLimitedQueue {
    final LinkedHashSet<Task> tasks = new LinkedHashSet<>();
    int remainingStepCount;
  }

  private final Scheduler scheduler;
  private final BooleanSupplier isFeedLate;
  private final Map<Priority, RateLimitedQueue> queues = new EnumMap<>(Priority.class);
  private final TreeSet<Task> timers =
      new TreeSet<>(
          Comparator.<Task>comparingLong(task -> task.dueNanos)
              .thenComparingLong(task -> task.timerNumber));
  private long timerCount;
  private int flapPermitCount = MAX_FLAP_PERMIT_COUNT;

  ProbeScheduler(Scheduler scheduler, BooleanSupplier isFeedLate) {
    this.scheduler = scheduler;
    this.isFeedLate = isFeedLate;
    for (Priority priority : Priority.values()) {
      queues.put(priority, new RateLimitedQueue());
    }
  }

  void start() {
    tick();
    scheduler.repeat(TICK_NANOS, this::tick);
  }

  long getNanos() {
    return scheduler.getNanos();
  }

  /** Replaces the pending step of {@code task}. The step may run within this call. */
  void submitStep(Task task, Priority priority) {
    if (priority == Priority.FLAPPING) {
      if (flapPermitCount == 0) {
        runAfter(task, Priority.BACKGROUND, STABLE_CARRIER_NANOS);
        return;
      }
      flapPermitCount--;
    }
    cancel(task);
    RateLimitedQueue queue = Objects.requireNonNull(queues.get(priority));
    if (queue.remainingStepCount > 0 && queue.tasks.isEmpty()) {
      queue.remainingStepCount--;
      task.runStep();
    } else {
      task.queue = queue;
      queue.tasks.add(task);
    }
  }

  /** Replaces the pending step of {@code task}. */
  void runAfter(Task task, Priority priority, long delayNanos) {
    cancel(task);
    task.queue = queues.get(priority);
    task.dueNanos = scheduler.getNanos() + delayNanos;
    task.timerNumber = ++timerCount;
    timers.add(task);
  }

  void cancel(Task task) {
    if (task.timerNumber != 0) {
      timers.remove(task);
      task.timerNumber = 0;
    } else if (task.queue != null) {
      task.queue.tasks.remove(task);
    }
    task.queue = null;
  }

  private void tick() {
    long nowNanos = scheduler.getNanos();
    flapPermitCount = Math.min(flapPermitCount + 1, MAX_FLAP_PERMIT_COUNT);
    while (!timers.isEmpty() && timers.first().dueNanos <= nowNanos) {
      Task task = timers.removeFirst();
      task.timerNumber = 0;
      Objects.requireNonNull(task.queue).tasks.add(task);
    }
    boolean isLate = isFeedLate.getAsBoolean();
    queues.forEach((priority, queue) -> {
      queue.remainingStepCount = isLate ? priority.stepsPerLateTick : priority.stepsPerTick;
      while (queue.remainingStepCount > 0 && !queue.tasks.isEmpty()) {
        queue.remainingStepCount--;
        Task task = queue.tasks.removeFirst();
        task.queue = null;
        task.runStep();
      }
    });
  }
}
