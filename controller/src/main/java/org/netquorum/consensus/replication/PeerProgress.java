package org.netquorum.consensus.replication;

import java.util.ArrayDeque;
import org.netquorum.consensus.Timing;
import org.netquorum.consensus.wire.Ack;
import org.netquorum.model.Member;
import org.netquorum.runtime.PeerHealth;

/** What the leader has sent to one follower and received from it. */
public final class PeerProgress {
  private static final long UNREACHABLE_NANOS = 1000 * Timing.MILLISECOND;
  private static final long RESPONSE_TIMEOUT_NANOS = 100 * Timing.MILLISECOND;
  private static final long BYPASS_NANOS = 1000 * Timing.MILLISECOND;

  /** The catch-up batches of the largest size that a follower may have left to store. */
  private static final int MAX_CATCH_UP_BATCHES = 4;

  static final int BASE_WINDOW_BYTES = 64 << 10;

  private record Batch(long endIndex, long sizeBytes) {}

  final Member member;
  final CatchUpSource source;

  /** The next entry to send. */
  long nextIndex;

  long matchIndex;

  /** The entry that names the follower's incarnation, or 0. */
  public long confirmationIndex;

  /** An entry that the leader failed to read from its disk, or 0. */
  long unreadableIndex;

  boolean readingDisk;

  /** The end of the prefix that has reached the follower, durably or not. */
  long receivedIndex;

  /** The catch-up batches that the follower has not stored. */
  private final ArrayDeque<Batch> catchUpBatches = new ArrayDeque<>();

  private final ThroughputWindow window;
  private final long startIndex;
  private long incarnation;
  private long rewindIndex;
  private long rewindRound;
  private long lastSentNanos;
  private long lastReceivedNanos;
  private long bypassUntilNanos;
  private long unansweredSinceNanos;
  private boolean unanswered;

  /** What the follower's region had received at {@link #lagStartNanos}. */
  private long awaitedRegionIndex;

  private long lagStartNanos;

  PeerProgress(Member member, long nextIndex, long nowNanos) {
    this.member = member;
    source = new CatchUpSource(nowNanos);
    this.nextIndex = nextIndex;
    startIndex = nextIndex - 1;
    window = new ThroughputWindow(BASE_WINDOW_BYTES, nowNanos);
    lastSentNanos = nowNanos - Timing.HEARTBEAT_NANOS;
    lastReceivedNanos = nowNanos;
    bypassUntilNanos = nowNanos;
  }

  /**
   * Returns the index after which entries count as in flight. Unless it rejects an append, a
   * follower is assumed to hold the earlier log, so it gets the shared batches from the first one
   * on.
   */
  long getWindowStartIndex() {
    return Math.max(matchIndex, startIndex);
  }

  public long getLastReceivedNanos() {
    return lastReceivedNanos;
  }

  boolean isReachable(long nowNanos, PeerHealth health) {
    return health.isAlive(member.id()) && nowNanos - lastReceivedNanos < UNREACHABLE_NANOS;
  }

  /** Returns for how long the follower has lacked an entry that its region has. */
  long measureLagNanos(long regionIndex, long nowNanos) {
    if (receivedIndex >= awaitedRegionIndex) {
      awaitedRegionIndex = regionIndex;
      lagStartNanos = nowNanos;
    }
    return nowNanos - lagStartNanos;
  }

  boolean hasAnswered() {
    return incarnation != 0;
  }

  boolean isHeartbeatDue(long nowNanos) {
    return nowNanos - lastSentNanos >= Timing.TICK_NANOS;
  }

  /**
   * Returns whether the follower may be, or be served by, a relay. An overdue answer may be the
   * fault of either, so the leader then serves the follower directly for a while.
   */
  boolean canUseRelay(long nowNanos, PeerHealth health) {
    long timeoutNanos = RESPONSE_TIMEOUT_NANOS + 2 * health.getRoundTripNanos(member.id());
    if (unanswered && nowNanos - unansweredSinceNanos > timeoutNanos) {
      bypassUntilNanos = nowNanos + BYPASS_NANOS;
    }
    return nowNanos >= bypassUntilNanos;
  }

  /** Returns the bound on the bytes that are on their way to the follower. */
  long computeWindowBytes(long nowNanos, PeerHealth health) {
    return window.computeSizeBytes(nowNanos, health.getRoundTripNanos(member.id()));
  }

  boolean canSendCatchUpBatch(long maxInFlightBytes, int maxBatchBytes) {
    return !readingDisk
        && countBytesAfter(receivedIndex) <= maxInFlightBytes
        && countBytesAfter(matchIndex) < (long) MAX_CATCH_UP_BATCHES * maxBatchBytes;
  }

  private long countBytesAfter(long index) {
    long byteCount = 0;
    for (Batch batch : catchUpBatches) {
      byteCount += batch.endIndex() > index ? batch.sizeBytes() : 0;
    }
    return byteCount;
  }

  void recordSend(long nowNanos) {
    lastSentNanos = nowNanos;
    if (!unanswered) {
      unanswered = true;
      unansweredSinceNanos = nowNanos;
    }
  }

  void recordCatchUpBatch(long endIndex, long sizeBytes) {
    catchUpBatches.add(new Batch(endIndex, sizeBytes));
    nextIndex = endIndex + 1;
  }

  void recordAck(Ack ack, long nowNanos) {
    lastReceivedNanos = nowNanos;
    unanswered = false;
    if (ack.getStatus().getIncarnation() != incarnation) {
      incarnation = ack.getStatus().getIncarnation();
      matchIndex = 0;
      receivedIndex = 0;
      confirmationIndex = 0;
    }
    matchIndex = Math.max(matchIndex, ack.getMatchIndex());
    long inFlightBytes = countBytesAfter(receivedIndex);
    receivedIndex = Math.max(receivedIndex, ack.getVerifiedIndex());
    window.addDeliveredBytes(inFlightBytes - countBytesAfter(receivedIndex));
    catchUpBatches.removeIf(batch -> batch.endIndex() <= matchIndex);
  }

  /**
   * Returns whether a rejection in {@code round}, which leads back to {@code nextIndex}, concerns a
   * message sent after the last rewind. The first of those share the round of the rewind; their
   * rejection leads further back than it did.
   */
  boolean isCurrent(long round, long nextIndex) {
    return round > rewindRound || nextIndex < rewindIndex;
  }

  /** Continues at {@code index}; messages through {@code round} are presumed lost. */
  void rewindTo(long index, long round) {
    nextIndex = index;
    rewindIndex = index;
    rewindRound = round;
    receivedIndex = Math.min(receivedIndex, index - 1);
    catchUpBatches.clear();
  }
}
