package org.netquorum.consensus;

/** The protocol's durations. Only the two lease durations matter for safety. */
public final class Timing {
  public static final long MILLISECOND = 1_000_000;
  public static final long TICK_NANOS = 50 * MILLISECOND;

  /** Just under two ticks, so that an idle leader broadcasts on every second tick. */
  public static final long HEARTBEAT_NANOS = 90 * MILLISECOND;

  /** A heartbeat interval, a 200 ms pause of the leader and the bypass of a relay fit in it. */
  public static final long ELECTION_TIMEOUT_NANOS = 500 * MILLISECOND;

  /** Replaces the election timeout while the failure detector reports the leader as dead. */
  public static final long DEAD_LEADER_TIMEOUT_NANOS = 150 * MILLISECOND;

  /** Replaces the election timeout for a live leader whose predecessor is alive too. */
  public static final long BACKOFF_ELECTION_TIMEOUT_NANOS = 3 * ELECTION_TIMEOUT_NANOS;

  /** How long {@link #BACKOFF_ELECTION_TIMEOUT_NANOS} applies. */
  public static final long ELECTION_BACKOFF_NANOS = 20_000 * MILLISECOND;

  /** A leader that has not heard from a quorum for this long steps down. */
  public static final long QUORUM_TIMEOUT_NANOS = 800 * MILLISECOND;

  /** A voter that has not stored an entry this long after its commit is stalled. */
  public static final long STALL_TIMEOUT_NANOS = 1000 * MILLISECOND;

  /** The same for an entry that no quorum has stored; the write has timed out by then. */
  public static final long SHARED_STALL_TIMEOUT_NANOS = 5 * STALL_TIMEOUT_NANOS;

  public static final long LEASE_NANOS = 590 * MILLISECOND;

  /**
   * How long the leader assumes that a lease lasts: 10% longer, for a difference in clock rates,
   * plus the tick in progress. It counts ticks because its clock follows forward steps of the wall
   * clock, which is safe for a holder but would end the leader's wait early.
   */
  public static final long LEASE_TICKS = Math.ceilDiv(LEASE_NANOS * 11 / 10, TICK_NANOS) + 1;

  /** The interval between announcements to one peer. */
  public static final long ANNOUNCEMENT_TICKS = ELECTION_TIMEOUT_NANOS / TICK_NANOS;

  /**
   * Within this time a running peer has redialed, which takes up to 1.25 s, and announced itself.
   */
  public static final long DISCOVERY_TICKS = 4 * ANNOUNCEMENT_TICKS;

  private Timing() {}

  /**
   * Returns the shortest time between batches: 3 ms for 48 members. Every batch costs each member
   * an fsync and a few messages, so this bounds the cluster's total at 16,000 fsyncs per second.
   * Below 1 ms, more batches cost much CPU and save little time.
   */
  public static long getMinBatchIntervalNanos(int memberCount) {
    return Math.max(MILLISECOND, memberCount * 62_500L);
  }

  /**
   * Returns the time between batches of the log. An entry waits for half of it on average, so a
   * distant majority allows fewer batches for 1/16 of its round trip (journal/batch-interval.md).
   */
  public static long getBatchIntervalNanos(int memberCount, long majorityRoundTripNanos) {
    return Math.max(
        getMinBatchIntervalNanos(memberCount),
        Math.min(3 * MILLISECOND, majorityRoundTripNanos / 8));
  }
}
