package org.netquorum.reservation;

import java.util.ArrayDeque;
import java.util.function.BooleanSupplier;
import java.util.function.IntSupplier;
import org.netquorum.api.Reason;
import org.netquorum.client.NetquorumException;
import org.netquorum.fairness.ClientId;
import org.netquorum.fairness.ClientQuota;
import org.netquorum.model.Scheduler;

/**
 * Limits the calls in progress, and so every queue behind the API (journal/overload.md).
 *
 * <p>The limit stays at its maximum while most calls are fast, so bursts are admitted. While most
 * are late, it is the throughput times {@link #TARGET_NANOS}, which by Little's law makes that the
 * latency. A minority of late calls, such as those for a failed switch, has no effect.
 *
 * <p>{@link #acquirePermit} is callable from any thread, the rest on the scheduler's only.
 */
final class AdmissionLimiter {
  /** The controllers share this minimum, so that a moderate closed loop is never refused. */
  private static final int MIN_CLUSTER_LIMIT = 3072;

  private static final int MIN_LIMIT = 128;

  /** One connection may fill the limit; a further quarter is left for other clients. */
  private static final int CONNECTION_FACTOR = 4;

  private static final long LATE_NANOS = 400_000_000L;
  private static final long TARGET_NANOS = 800_000_000L;

  /** A call this slow may have ended by a timeout, so it does not count as throughput. */
  private static final long EXPIRED_NANOS = 3_000_000_000L;

  /** Longer than the election timeout, so that the failure of a leader is not taken for a stall. */
  private static final int STALL_INTERVAL_COUNT = 8;

  /** The time after a change of leader in which the backlog of the election may delay new calls. */
  private static final long ELECTION_BACKLOG_NANOS = 1_000_000_000L;

  private static final long INTERVAL_NANOS = 100_000_000L;
  private static final int WINDOW_INTERVAL_COUNT = 5;

  /** The calls that ended in one interval. */
  private static final class Interval {
    long durationNanos;
    int completedCount;
    int fastCount;
    int lateCount;

    /** Late calls that an election may have delayed. They neither lower nor raise the limit. */
    int exemptCount;
  }

  /** One call in progress. */
  final class Permit {
    private final ClientId client;
    private long startNanos = scheduler.getNanos();
    private long suspensionNanos;
    private boolean suspended;
    private boolean released;

    private Permit(ClientId client) {
      this.client = client;
    }

    ClientId getClient() {
      return client;
    }

    /** Stops counting the call and its latency, while it waits in a queue with its own bound. */
    void suspend() {
      if (!released) {
        suspended = true;
        suspensionNanos = scheduler.getNanos();
        calls.addAmount(client, -1);
      }
    }

    void resume() {
      if (suspended) {
        suspended = false;
        startNanos += scheduler.getNanos() - suspensionNanos;
        calls.addAmount(client, 1);
      }
    }

    /** Call it exactly once. */
    void release() {
      resume();
      released = true;
      calls.addAmount(client, -1);
      long latencyNanos = scheduler.getNanos() - startNanos;
      current.completedCount += latencyNanos < EXPIRED_NANOS ? 1 : 0;
      if (latencyNanos < LATE_NANOS) {
        current.fastCount++;
      } else if (startNanos < electionBacklogEndNanos && latencyNanos < EXPIRED_NANOS) {
        current.exemptCount++;
      } else {
        current.lateCount++;
      }
    }
  }

  private final Scheduler scheduler;
  private final IntSupplier memberCount;
  private final BooleanSupplier hasLeader;
  private final int maxLimit;
  private final NetquorumException refusal;
  private final ClientQuota calls = new ClientQuota(CONNECTION_FACTOR);
  private final ArrayDeque<Interval> window = new ArrayDeque<>();
  private volatile int limit;
  private Interval current = new Interval();
  private long intervalStartNanos;
  private int stalledIntervalCount;
  private long electionBacklogEndNanos;

  /** {@code callName} is the plural that the refusal uses for the calls. */
  AdmissionLimiter(
      Scheduler scheduler,
      IntSupplier memberCount,
      BooleanSupplier hasLeader,
      String callName,
      int maxLimit) {
    this.hasLeader = hasLeader;
    this.memberCount = memberCount;
    this.scheduler = scheduler;
    this.maxLimit = maxLimit;
    limit = maxLimit;
    refusal =
        new NetquorumException(
            Reason.OVERLOADED,
            "this controller is at its limit of " + callName + " in progress; retry later");
    intervalStartNanos = scheduler.getNanos();

    electionBacklogEndNanos = intervalStartNanos;
    scheduler.repeat(INTERVAL_NANOS, this::updateLimit);
  }

  /** Throws {@code OVERLOADED} at the limit. */
  Permit acquirePermit(ClientId client) {
    if (!calls.tryAcquire(client, 1, limit + Math.ceilDiv(limit, CONNECTION_FACTOR))) {
      throw refusal;
    }
    return new Permit(client);
  }

  int getLimit() {
    return limit;
  }

  void onLeaderChanged() {
    electionBacklogEndNanos = scheduler.getNanos() + ELECTION_BACKLOG_NANOS;
    stalledIntervalCount = 0;
  }

  private void updateLimit() {
    long nowNanos = scheduler.getNanos();
    Interval ended = current;
    ended.durationNanos = nowNanos - intervalStartNanos;
    current = new Interval();
    intervalStartNanos = nowNanos;
    boolean hasProgress = ended.completedCount + ended.lateCount > 0;
    boolean isStalled =
        !hasProgress && calls.getTotal() > getMinLimit() && hasLeader.getAsBoolean();
    stalledIntervalCount = isStalled ? stalledIntervalCount + 1 : 0;
    if (hasProgress) {
      window.add(ended);
      if (window.size() > WINDOW_INTERVAL_COUNT) {
        window.remove();
      }
      applyWindow();
    } else if (calls.getTotal() == 0) {
      window.clear();
      raiseLimit();
    } else if (stalledIntervalCount >= STALL_INTERVAL_COUNT) {
      limit = getMinLimit();
    }
  }

  private void applyWindow() {
    Interval sum = new Interval();
    for (Interval interval : window) {
      sum.durationNanos += interval.durationNanos;
      sum.completedCount += interval.completedCount;
      sum.fastCount += interval.fastCount;
      sum.lateCount += interval.lateCount;
      sum.exemptCount += interval.exemptCount;
    }
    if (sum.lateCount > sum.fastCount) {
      long targetLimit = sum.completedCount * TARGET_NANOS / sum.durationNanos;
      limit = Math.clamp(targetLimit, getMinLimit(), maxLimit);
    } else if (sum.fastCount > sum.lateCount + sum.exemptCount) {
      raiseLimit();
    }
  }

  private int getMinLimit() {
    return Math.max(MIN_LIMIT, MIN_CLUSTER_LIMIT / Math.max(1, memberCount.getAsInt()));
  }

  private void raiseLimit() {
    limit = Math.min(maxLimit, limit + limit / 4);
  }
}
