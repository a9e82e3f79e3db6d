package org.netquorum.model;

import java.util.PriorityQueue;
import java.util.function.BooleanSupplier;

/** Simulated true time and everything that is scheduled on it. */
public final class EventQueue {
  public static final long MILLISECOND = 1_000_000;

  private record Event(long nanos, long sequence, Runnable task) implements Comparable<Event> {
    @Override
    public int compareTo(Event other) {
      return nanos != other.nanos
          ? Long.compare(nanos, other.nanos)
          : Long.compare(sequence, other.sequence);
    }
  }

  private final PriorityQueue<Event> events = new PriorityQueue<>();
  private long nanos;
  private long eventCount;

  public long getNanos() {
    return nanos;
  }

  public void schedule(long delayNanos, Runnable task) {
    events.add(new Event(nanos + delayNanos, eventCount++, task));
  }

  /** Runs events until {@code condition} holds, and returns false after the timeout. */
  public boolean runUntil(long timeoutMillis, BooleanSupplier condition) {
    long endNanos = nanos + timeoutMillis * MILLISECOND;
    while (!condition.getAsBoolean()) {
      if (events.isEmpty() || events.peek().nanos() > endNanos) {
        nanos = endNanos;
        return false;
      }
      Event event = events.remove();
      nanos = Math.max(nanos, event.nanos());
      event.task().run();
    }
    return true;
  }

  /** Advances the time without running the events that become due. */
  public void skipMillis(long durationMillis) {
    nanos += durationMillis * MILLISECOND;
  }

  public void runFor(long durationMillis) {
    runUntil(durationMillis, () -> false);
  }
}
