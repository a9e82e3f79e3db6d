package org.netquorum.view.feed;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.netquorum.model.Member;
import org.netquorum.view.peer.Peers;
import org.netquorum.view.peer.ViewClock;

/**
 * Fetches the feeds that the relays do not deliver, as in a partial partition: from their owner, or
 * else from any peer that has them. One request is outstanding at a time, so overload slows the
 * requests down, and a member that no peer can reach is asked for rarely.
 */
public final class FeedRepair {
  /** A feed is late once its watermark has this age and has stalled for {@link #STALL_TICKS}. */
  private static final long LATE_AGE_NANOS = 280 * ViewClock.MILLISECOND_NANOS;

  private static final int STALL_TICKS = 4;
  private static final int RETRY_TICKS = 3;

  /** A feed that this many requests left stale is requested every {@link #SLOW_RETRY_TICKS}. */
  private static final int MAX_FAST_ATTEMPTS = 4;

  private static final int SLOW_RETRY_TICKS = 16;
  private static final int TIMEOUT_TICKS = 8;

  /** The repair of one member's feed. */
  private static final class Repair {
    int sourceId;
    int failureCount;
    long requestTick = ViewClock.NEVER;

    Repair(int ownerId) {
      sourceId = ownerId;
    }
  }

  private final Peers peers;
  private final ViewClock clock;
  private final FeedStore store;
  private final QuorumReader quorumReader;
  private final Map<Integer, Repair> repairsByOwner = new HashMap<>();
  private final boolean[] isCurrentByOwner = new boolean[Member.MAX_ID + 1];
  private final boolean[] isFreshByOwner = new boolean[Member.MAX_ID + 1];

  /** The peer of the outstanding request, or 0. */
  private int awaitedId;

  /** The first tick of the next request. The relays have until then to deliver after a start. */
  private long deadlineTick = ViewClock.MAX_AGE_TICKS;

  public FeedRepair(Peers peers, ViewClock clock, FeedStore store, QuorumReader quorumReader) {
    this.peers = peers;
    this.clock = clock;
    this.store = store;
    this.quorumReader = quorumReader;
  }

  public void onTick() {
    if (clock.getTick() < deadlineTick || peers.isReceivingFragments()) {
      return;
    }
    for (Repair repair : repairsByOwner.values()) {
      if (awaitedId != 0 && repair.sourceId == awaitedId) {
        repair.sourceId = findNextSource(awaitedId);
      }
    }
    awaitedId = 0;
    classifyFeeds();
    int ownerId = findDueOwner();
    if (ownerId == 0) {
      return;
    }
    Repair repair = repairsByOwner.computeIfAbsent(ownerId, Repair::new);
    // FeedExchange keeps the best source of an unreachable owner, so requests try the others.
    if (repair.failureCount > 0 || !peers.isAlive(ownerId) || !peers.isAlive(repair.sourceId)) {
      repair.sourceId = findNextSource(repair.sourceId);
    }
    // A reply has all feeds, so the members that no peer can reach share their requests.
    for (Repair other : repairsByOwner.values()) {
      if (other.failureCount == MAX_FAST_ATTEMPTS && repair.failureCount == MAX_FAST_ATTEMPTS) {
        other.requestTick = clock.getTick();
      }
    }
    repair.requestTick = clock.getTick();
    if (!isFreshByOwner[ownerId]) {
      repair.failureCount = Math.min(repair.failureCount + 1, MAX_FAST_ATTEMPTS);
    }
    if (repair.sourceId != 0) {
      awaitedId = repair.sourceId;
      deadlineTick = clock.getTick() + peers.getRoundTripTicks(awaitedId) + TIMEOUT_TICKS;
      quorumReader.requestFeeds(awaitedId);
    }
  }

  public void receiveReply(int senderId) {
    if (senderId == awaitedId) {
      awaitedId = 0;
      deadlineTick = clock.getTick();
    }
  }

  private void classifyFeeds() {
    Arrays.fill(isCurrentByOwner, false);
    Arrays.fill(isFreshByOwner, false);
    for (Feed feed : store.getFeeds()) {
      int ownerId = Peers.getControllerId(feed.stream);
      if (feed.fresh) {
        isFreshByOwner[ownerId] = true;
        isCurrentByOwner[ownerId] |=
            clock.getAgeNanos(feed.lastVerifiedNanos) < LATE_AGE_NANOS
                || clock.getTicksSince(feed.refreshedTick) < STALL_TICKS;
      }
    }
    repairsByOwner.forEach((ownerId, repair) -> {
      if (isFreshByOwner[ownerId]) {
        repair.failureCount = 0;
      }
    });
  }

  /** Returns the member whose late feed has waited longest for a request, or 0. */
  private int findDueOwner() {
    int dueId = 0;
    long dueTick = clock.getTick() + 1;
    for (List<Integer> ids : peers.getIdsByRegion().values()) {
      for (int id : ids) {
        if (id == peers.getLocalId() || isCurrentByOwner[id]) {
          continue;
        }
        Repair repair = repairsByOwner.computeIfAbsent(id, Repair::new);
        long tick =
            repair.requestTick
                + (repair.failureCount < MAX_FAST_ATTEMPTS ? RETRY_TICKS : SLOW_RETRY_TICKS);
        if (tick < dueTick) {
          dueId = id;
          dueTick = tick;
        }
      }
    }
    return dueId;
  }

  /**
   * Returns the live peer after {@code previousId} in cyclic order of id, or 0 if there is none.
   */
  private int findNextSource(int previousId) {
    for (int step = 1; step <= Member.MAX_ID; step++) {
      int id = (previousId + step - 1) % Member.MAX_ID + 1;
      if (id != peers.getLocalId() && peers.isAlive(id)) {
        return id;
      }
    }
    return 0;
  }
}
