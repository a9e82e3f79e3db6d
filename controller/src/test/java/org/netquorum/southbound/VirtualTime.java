package org.netquorum.southbound;

import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.PriorityQueue;
import org.netquorum.model.Scheduler;

/** A deterministic event queue, shared by the threads of a test. */
final class VirtualTime {
  static final long MILLISECOND = 1_000_000;

  private record Event(long nanos, long sequence, Runnable task) {}

  private final PriorityQueue<Event> events =
      new PriorityQueue<>(
          Comparator.comparingLong(Event::nanos).thenComparingLong(Event::sequence));
  private long nowNanos;
  private long nextSequence;

  void schedule(long delayNanos, Runnable task) {
    events.add(new Event(nowNanos + delayNanos, nextSequence++, task));
  }

  void advanceMillis(long millis) {
    long endNanos = nowNanos + millis * MILLISECOND;
    while (!events.isEmpty() && events.peek().nanos() <= endNanos) {
      Event event = events.remove();
      nowNanos = event.nanos();
      event.task().run();
    }
    nowNanos = endNanos;
  }

  /** Returns a thread whose tasks wait, in order, while it is paused. */
  PausableScheduler createScheduler() {
    return new PausableScheduler();
  }

  final class PausableScheduler implements Scheduler {
    private final ArrayDeque<Runnable> backlog = new ArrayDeque<>();
    private boolean paused;

    void setPaused(boolean paused) {
      this.paused = paused;
      while (!paused && !backlog.isEmpty()) {
        backlog.remove().run();
      }
    }

    @Override
    public long getNanos() {
      return nowNanos;
    }

    @Override
    public void execute(Runnable task) {
      schedule(0, task);
    }

    @Override
    public void schedule(long delayNanos, Runnable task) {
      VirtualTime.this.schedule(
          delayNanos,
          () -> {
            if (paused) {
              backlog.add(task);
            } else {
              task.run();
            }
          });
    }
  }
}
