package org.netquorum.client;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SequencedSet;
import java.util.concurrent.Executor;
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
 *
 * <p>Each method has a few slots whatever the others occupy, so any number of waiting calls delays
 * only calls of the same method, or those beyond their own method's slots.
 *
 * <p>A burst ends, and may wait here for seconds. A queue that keeps growing although it moves is
 * an overload: a new call is then refused at once, unless it would start soon.
 *
 * <p>Invariant: refusals delay neither the replies nor the start of other calls by more than one
 * batch, however many there are.
 */
final class CallQueue {
  static final int BASE_WINDOW_SIZE = 512;

  static final int GUARANTEED_CALLS_PER_METHOD = 64;

  private static final int MAX_UNCOUNTED_CALLS = 8 * BASE_WINDOW_SIZE;

  /** A busy thread runs few tasks a second, and must still refuse calls as fast as they arrive. */
  private static final int SHED_BATCH_SIZE = 512;

  private static final long DECAY_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** While shedding continues, a longer wait only adds latency. */
  private static final long OVERLOAD_MAX_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** An overload has ended once nothing was shed for this long. */
  private static final long RECOVERY_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** A burst may last this long, which exceeds an election and the takeover of switches. */
  private static final long MAX_BURST_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** A longer time between two starts is a stall, and counts only as this. */
  private static final long MAX_START_GAP_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  /** A queue of this delay suffices to keep the window full. */
  private static final long OVERLOAD_QUEUE_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** Gets one call of {@link #start} or {@link #shed}, without the lock, unless it is removed. */
  interface Entry {
    long getEnqueueNanos();

    String getMethodName();

    /** A started entry needs one call of {@link #endCall}. */
    void start();

    void shed();
  }

  private static final class MethodCalls {
    /** Each is also in {@code urgentEntries} or {@code otherEntries}. */
    final SequencedSet<Entry> entries = new LinkedHashSet<>();

    int inFlightCount;

    boolean hasGuaranteedSlot() {
      return inFlightCount < GUARANTEED_CALLS_PER_METHOD;
    }
  }

  private final LongSupplier clock;
  private final Executor shedExecutor;
  private final Queue<Entry> expiredEntries = new ArrayDeque<>();
  private final SequencedSet<Entry> urgentEntries = new LinkedHashSet<>();
  private final SequencedSet<Entry> otherEntries = new LinkedHashSet<>();
  private final Map<String, MethodCalls> callsByMethod = new HashMap<>();
  private int inFlightCount;
  private int acknowledgedCount;
  private double recentAnswerCount;
  private long decayNanos;
  private long lastShedNanos;
  private long overloadNanos;
  private long lastStartNanos;

  /** For how long entries have started since the queue was empty. */
  private long movingNanos;

  /** The entries that were queued in about the last second, minus those that started. */
  private double recentGrowth;

  /** The same for a quarter of that time, which shows the end of a burst sooner. */
  private double currentGrowth;

  /** A thread is in {@link #runEntries}, whose callbacks may end calls in turn. */
  private boolean isRunningEntries;

  private boolean isShedScheduled;

  /** {@code shedExecutor} lets its thread read the connections between two tasks. */
  CallQueue(LongSupplier clock, Executor shedExecutor) {
    this.shedExecutor = shedExecutor;
    this.clock = clock;
    decayNanos = clock.getAsLong();
    lastShedNanos = decayNanos - RECOVERY_NANOS;
    overloadNanos = lastShedNanos;
    lastStartNanos = decayNanos;
  }

  /**
   * Returns true if the caller may start {@code entry} itself, and otherwise queues or sheds it.
   */
  boolean startOrEnqueue(Entry entry, boolean isUrgent) {
    synchronized (this) {
      MethodCalls calls = getMethodCalls(entry);
      if ((calls.entries.isEmpty() && calls.hasGuaranteedSlot())
          || (urgentEntries.isEmpty() && otherEntries.isEmpty() && hasFreeSlot())) {
        addInFlightCount(entry, 1);
        return true;
      }
      if (isUrgent || !detectOverload(calls)) {
        recentGrowth++;
        currentGrowth++;
        calls.entries.add(entry);
        (isUrgent ? urgentEntries : otherEntries).add(entry);
        return false;
      }
      expiredEntries.add(entry);
    }
    scheduleShedding();
    return false;
  }

  /** Returns whether a new call of that method must be refused. */
  private boolean detectOverload(MethodCalls calls) {
    long nowNanos = clock.getAsLong();
    decayCounts();
    if (otherEntries.isEmpty()) {
      movingNanos = 0;
      recentGrowth = 0;
      currentGrowth = 0;
    }
    boolean isOverloaded =
        ((movingNanos > MAX_BURST_NANOS && recentGrowth > 0 && currentGrowth > 0)
                || nowNanos - overloadNanos < RECOVERY_NANOS)
            && !calls.entries.isEmpty()
            && nowNanos - calls.entries.getFirst().getEnqueueNanos() > OVERLOAD_QUEUE_NANOS;
    overloadNanos = isOverloaded ? nowNanos : overloadNanos;
    return isOverloaded;
  }

  /** Returns false if {@code entry} is not waiting. */
  synchronized boolean removeEntry(Entry entry) {
    getMethodCalls(entry).entries.remove(entry);
    return urgentEntries.remove(entry) || otherEntries.remove(entry);
  }

  /** Sheds {@code entry} if it still waits, because it can wait no longer. */
  void expireEntry(Entry entry) {
    synchronized (this) {
      if (!removeEntry(entry)) {
        return;
      }
      lastShedNanos = clock.getAsLong();
      expiredEntries.add(entry);
    }
    scheduleShedding();
  }

  /** Records that the controller has read a started call. */
  void acknowledgeCall() {
    synchronized (this) {
      acknowledgedCount++;
    }
    runEntries();
  }

  /** A refusal by the controller counts as an answer. */
  void endCall(Entry entry, boolean isAnswered, boolean isAcknowledged) {
    synchronized (this) {
      addInFlightCount(entry, -1);
      acknowledgedCount -= isAcknowledged ? 1 : 0;
      decayCounts();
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
    for (Entry entry = pollStartableEntry(); entry != null; entry = pollStartableEntry()) {
      entry.start();
    }
    scheduleShedding();
  }

  private synchronized @Nullable Entry pollStartableEntry() {
    collectExpiredEntries(otherEntries);
    collectExpiredEntries(urgentEntries);
    Entry entry = findStartableEntry();
    if (entry == null) {
      isRunningEntries = false;
    } else {
      removeEntry(entry);
      addInFlightCount(entry, 1);
      recentGrowth--;
      currentGrowth--;
      movingNanos += Math.min(decayNanos - lastStartNanos, MAX_START_GAP_NANOS);
      lastStartNanos = decayNanos;
    }
    return entry;
  }

  private @Nullable Entry findStartableEntry() {
    SequencedSet<Entry> entries = urgentEntries.isEmpty() ? otherEntries : urgentEntries;
    if (!entries.isEmpty() && hasFreeSlot()) {
      return entries.getFirst();
    }
    for (MethodCalls calls : callsByMethod.values()) {
      if (!calls.entries.isEmpty() && calls.hasGuaranteedSlot()) {
        return calls.entries.getFirst();
      }
    }
    return null;
  }

  private MethodCalls getMethodCalls(Entry entry) {
    return callsByMethod.computeIfAbsent(entry.getMethodName(), _ -> new MethodCalls());
  }

  private void addInFlightCount(Entry entry, int delta) {
    inFlightCount += delta;
    getMethodCalls(entry).inFlightCount += delta;
  }

  private void collectExpiredEntries(SequencedSet<Entry> entries) {
    long nowNanos = clock.getAsLong();
    while (!entries.isEmpty() && isExpired(entries.getFirst(), nowNanos)) {
      lastShedNanos = nowNanos;
      Entry expired = entries.getFirst();
      removeEntry(expired);
      expiredEntries.add(expired);
    }
  }

  private void scheduleShedding() {
    synchronized (this) {
      if (isShedScheduled || expiredEntries.isEmpty()) {
        return;
      }
      isShedScheduled = true;
    }
    shedExecutor.execute(this::shedBatch);
  }

  private void shedBatch() {
    List<Entry> batch = new ArrayList<>();
    synchronized (this) {
      while (batch.size() < SHED_BATCH_SIZE && !expiredEntries.isEmpty()) {
        batch.add(expiredEntries.remove());
      }
    }
    batch.forEach(Entry::shed);
    synchronized (this) {
      isShedScheduled = false;
    }
    scheduleShedding();
  }

  private boolean isExpired(Entry entry, long nowNanos) {
    return nowNanos - lastShedNanos < RECOVERY_NANOS
        && nowNanos - entry.getEnqueueNanos() > OVERLOAD_MAX_WAIT_NANOS;
  }

  private boolean hasFreeSlot() {
    decayCounts();
    long allowance = Math.round(MAX_UNCOUNTED_CALLS * (1 - recentAnswerCount / BASE_WINDOW_SIZE));
    return inFlightCount - Math.clamp(allowance, 0, acknowledgedCount)
        < BASE_WINDOW_SIZE + (int) recentAnswerCount;
  }

  private void decayCounts() {
    long nowNanos = clock.getAsLong();
    double factor = Math.exp((double) (decayNanos - nowNanos) / DECAY_NANOS);
    recentAnswerCount *= factor;
    recentGrowth *= factor;
    currentGrowth *= Math.pow(factor, 4);
    decayNanos = nowNanos;
  }
}
