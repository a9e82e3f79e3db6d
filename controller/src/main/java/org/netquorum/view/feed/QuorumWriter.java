package org.netquorum.view.feed;

import java.util.Arrays;
import java.util.List;
import org.netquorum.model.Member;
import org.netquorum.view.peer.Peers;
import org.netquorum.view.peer.ViewClock;
import org.netquorum.view.wire.FeedCursor;
import org.netquorum.view.wire.ViewMessage;

/**
 * Writes this controller's feed directly to its W - 1 nearest peers, and tracks the sequence that W
 * replicas hold. The relays carry the same changes independently, so W delays no event.
 */
public final class QuorumWriter {
  /** Rounds are this far apart per replica, which bounds the message rate for any W. */
  private static final long SPACING_PER_REPLICA_NANOS = 4 * ViewClock.MILLISECOND_NANOS;

  private static final int RETRY_TICKS = 16;
  private static final int SELECTION_PERIOD_TICKS = 16;

  private final Peers peers;
  private final ViewClock clock;
  private final FeedStore store;
  private final Feed feed;
  private final long[] heldSequences = new long[Member.MAX_ID + 1];
  private final long[] requestTicks = new long[Member.MAX_ID + 1];
  private List<Integer> replicaIds = List.of();
  private int writeQuorum = 1;
  private long roundNanos = ViewClock.NEVER;
  private long acknowledgedSequence;

  public QuorumWriter(Peers peers, ViewClock clock, FeedStore store) {
    this.peers = peers;
    this.clock = clock;
    this.store = store;
    feed = store.getLocalFeed();
    Arrays.fill(requestTicks, ViewClock.NEVER);
  }

  public long getUnacknowledgedCount() {
    return feed.sequence - acknowledgedSequence;
  }

  public void setWriteQuorum(int size) {
    writeQuorum = size;
    replicaIds = peers.findNearestPeers(size - 1);
  }

  public void onTick() {
    if (clock.getTick() % SELECTION_PERIOD_TICKS == 0) {
      replicaIds = peers.findNearestPeers(writeQuorum - 1);
    }
    sendWrites();
    advanceAcknowledgement();
  }

  public void sendWrites() {
    long nowNanos = clock.getNanos();
    if (nowNanos - roundNanos < SPACING_PER_REPLICA_NANOS * replicaIds.size()) {
      return;
    }
    for (int id : replicaIds) {
      if (heldSequences[id] < feed.sequence
          && clock.getTicksSince(requestTicks[id]) > RETRY_TICKS) {
        requestTicks[id] = clock.getTick();
        roundNanos = nowNanos;
        peers.send(
            id,
            ViewMessage.newBuilder()
                .setWrite(true)
                .addDeltas(feed.createDelta(heldSequences[id], peers.getAgeReferenceNanos(id))));
      }
    }
  }

  /** Answers a write whose delta has been applied, or has been dropped for a gap. */
  public void acknowledgeWrite(int senderId, long stream) {
    Feed written = store.findFeed(stream);
    if (written != null) {
      peers.send(
          senderId, ViewMessage.newBuilder().setWriteAcknowledgement(written.createCursor()));
    }
  }

  public void receiveAcknowledgement(int senderId, FeedCursor cursor) {
    if (cursor.getStream() == feed.stream) {
      heldSequences[senderId] = cursor.getSequence();
      requestTicks[senderId] = ViewClock.NEVER;
    }
  }

  private void advanceAcknowledgement() {
    if (replicaIds.size() < writeQuorum - 1) {
      return;
    }
    long heldSequence = feed.sequence;
    for (int id : replicaIds) {
      heldSequence = Math.min(heldSequence, heldSequences[id]);
    }
    acknowledgedSequence = Math.max(acknowledgedSequence, heldSequence);
  }
}
