package org.netquorum.client;

import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the attempts in flight to one controller by a base count plus the answers of about the
 * last second. An excess would wait in the connection, where nothing can refuse it, until it timed
 * out with an unknown outcome. It waits here instead, and is shed unsent. Thread-safe.
 *
 * <p>A call that the controller has acknowledged is no longer in the connection. It does not count,
 * since it may wait for a faulty switch that other calls do not need. That allowance falls to zero
 * as the answers rise to the base count per second: the queue then moves anyway, and more calls
 * would only add to an overload.
 */
final class CallQueue {
  static final int BASE_WINDOW_SIZE = 512;

  private static final int MAX_UNCOUNTED_CALLS = 8 * BASE_WINDOW_SIZE;

  private static final long ANSWER_DECAY_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** While shedding continues, a longer wait only adds latency. */
  private static final long OVERLOAD_MAX_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** An overload has ended once nothing was shed for this long. */
  private static final long RECOVERY_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** Gets one call of {@link #start} or {@link #shed}, without the lock, unless it is removed. */
  interface Entry {
    long getEnqueueNanos();

    /** A started entry needs one call of {@link #endCall}. */
    void start();

    void shed();
  }

  private final LongSupplier clock;
  private final SequencedSet<Entry> urgentEntries = new LinkedHashSet<>();
  private final SequencedSet<Entry> otherEntries = new LinkedHashSet<>();
  private int inFlightCount;
  private int acknowledgedCount;
  private double recentAnswerCount;
  private long decayNanos;
  private long lastShedNanos;

  /** A thread is in {@link #runEntries}, whose callbacks may end calls in turn. */
  private boolean isRunningEntries;

  CallQueue(LongSupplier clock) {
    this.clock = clock;
    decayNanos = clock.getAsLong();
    lastShedNanos = decayNanos - RECOVERY_NANOS;
  }

  /** Returns true if the caller may start {@code entry} itself, and otherwise queues it. */
  synchronized boolean startOrEnqueue(Entry entry, boolean isUrgent) {
    if (urgentEntries.isEmpty() && otherEntries.isEmpty() && hasFreeSlot()) {
      inFlightCount++;
      return true;
    }
    (isUrgent ? urgentEntries : otherEntries).add(entry);
    return false;
  }

  /** Returns false if {@code entry} is not waiting. */
  synchronized boolean removeEntry(Entry entry) {
    return urgentEntries.remove(entry) || otherEntries.remove(entry);
  }

  /** Sheds {@code entry} if it still waits, because it can wait no longer. */
  void expireEntry(Entry entry) {
    synchronized (this) {
      if (!removeEntry(entry)) {
        return;
      }
      lastShedNanos = clock.getAsLong();
    }
    entry.shed();
  }

  /** Records that the controller has read a started call. */
  void acknowledgeCall() {
    synchronized (this) {
      acknowledgedCount++;
    }
    runEntries();
  }

  /** A refusal by the controller counts as an answer. */
  void endCall(boolean isAnswered, boolean isAcknowledged) {
    synchronized (this) {
      inFlightCount--;
      acknowledgedCount -= isAcknowledged ? 1 : 0;
      decayAnswers();
      recentAnswerCount += isAnswered ? 1 : 0;
    }
    runEntries();
  }

  /** Starts or sheds the entries that are due. Call it periodically, as the allowance recovers. */
  void runEntries() {
    synchronized (this) {
      if (isRunningEntries) {
        return;
      }
      isRunningEntries = true;
    }
    for (Runnable action = pollAction(); action != null; action = pollAction()) {
      action.run();
    }
  }

  private synchronized @Nullable Runnable pollAction() {
    long nowNanos = clock.getAsLong();
    boolean isOtherExpired =
        !otherEntries.isEmpty() && isExpired(otherEntries.getFirst(), nowNanos);
    SequencedSet<Entry> entries =
        isOtherExpired || urgentEntries.isEmpty() ? otherEntries : urgentEntries;
    if (!entries.isEmpty() && isExpired(entries.getFirst(), nowNanos)) {
      lastShedNanos = nowNanos;
      return entries.removeFirst()::shed;
    }
    if (!entries.isEmpty() && hasFreeSlot()) {
      inFlightCount++;
      return entries.removeFirst()::start;
    }
    isRunningEntries = false;
    return null;
  }

  private boolean isExpired(Entry entry, long nowNanos) {
    return nowNanos - lastShedNanos < RECOVERY_NANOS
        && nowNanos - entry.getEnqueueNanos() > OVERLOAD_MAX_WAIT_NANOS;
  }

  private boolean hasFreeSlot() {
    decayAnswers();
    long allowance = Math.round(MAX_UNCOUNTED_CALLS * (1 - recentAnswerCount / BASE_WINDOW_SIZE));
    return inFlightCount - Math.clamp(allowance, 0, acknowledgedCount)
        < BASE_WINDOW_SIZE + (int) recentAnswerCount;
  }

  private void decayAnswers() {
    long nowNanos = clock.getAsLong();
    recentAnswerCount *= Math.exp((double) (decayNanos - nowNanos) / ANSWER_DECAY_NANOS);
    decayNanos = nowNanos;
  }
}
