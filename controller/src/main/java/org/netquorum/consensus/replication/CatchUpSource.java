package org.netquorum.consensus.replication;

import org.jspecify.annotations.Nullable;
import org.netquorum.consensus.Timing;

/**
 * The follower of its own region from which a lagging follower gets its entries, so that a
 * congested leader sends no further copy of them (journal/bugs/OUTAGE-1-overload-collapse.md).
 */
final class CatchUpSource {
  /** The connection from the leader may still be the cause of the lag when that has ended. */
  private static final long MIN_DURATION_NANOS = 5 * Timing.STALL_TIMEOUT_NANOS;

  /** A source that has read the requests may not reach the follower, and then has this time. */
  private static final long PROGRESS_TIMEOUT_NANOS = Timing.STALL_TIMEOUT_NANOS / 2;

  private @Nullable PeerProgress peer;
  private long startNanos;
  private long suspendedUntilNanos;

  /**
   * What the follower had received, and the leader had sent to the source, at the last progress.
   */
  private long receivedIndex;

  private long progressBroadcastIndex;
  private long progressNanos;

  CatchUpSource(long nowNanos) {
    suspendedUntilNanos = nowNanos;
  }

  /** Returns null if the leader sends the entries itself. */
  @Nullable PeerProgress getPeer() {
    return peer;
  }

  void start(PeerProgress candidate, long nowNanos) {
    if (peer == null && nowNanos >= suspendedUntilNanos) {
      peer = candidate;
      startNanos = nowNanos;
      progressNanos = nowNanos;
    }
  }

  void stop() {
    peer = null;
  }

  /**
   * Ends the use of a source that has failed, or that is no longer needed.
   *
   * @param followerIndex what the follower has received
   * @param sentIndex what was sent to it, by the source or by the leader
   * @param broadcastIndex the end of the shared batches that were sent
   */
  void checkProgress(long followerIndex, long sentIndex, long broadcastIndex, long nowNanos) {
    if (peer == null) {
      return;
    }
    if (followerIndex != receivedIndex || followerIndex >= sentIndex) {
      receivedIndex = followerIndex;
      progressBroadcastIndex = broadcastIndex;
      progressNanos = nowNanos;
    } else if (peer.receivedIndex < progressBroadcastIndex) {
      progressNanos = nowNanos;
    }
    if (nowNanos - progressNanos > PROGRESS_TIMEOUT_NANOS) {
      suspendedUntilNanos = nowNanos + MIN_DURATION_NANOS;
      stop();
    } else if (followerIndex >= broadcastIndex && nowNanos - startNanos > MIN_DURATION_NANOS) {
      stop();
    }
  }
}
