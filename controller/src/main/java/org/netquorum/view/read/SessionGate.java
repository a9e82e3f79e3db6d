package org.netquorum.view.read;

import org.netquorum.client.wire.Session;
import org.netquorum.view.ViewClock;
import org.netquorum.view.feed.Feed;
import org.netquorum.view.feed.FeedStore;
import org.netquorum.view.topology.TopologyTable;

/**
 * Holds a read until the local replica is at least as new as its session token.
 *
 * <p>A position that has existed for longer than the age bound is implied by every reply, since a
 * reply is younger than that. Such positions are removed from tokens, and a position that never
 * arrives, because its owner died or is partitioned, delays one read by the age bound.
 */
public final class SessionGate {
  private final ViewClock clock;
  private final FeedStore store;
  private final TopologyTable table;
  private final ReadWaiters waiters;

  public SessionGate(ViewClock clock, FeedStore store, TopologyTable table, ReadWaiters waiters) {
    this.clock = clock;
    this.store = store;
    this.table = table;
    this.waiters = waiters;
  }

  /** Runs {@code action} once the feeds satisfy {@code token}; the inventory may still be older. */
  public void runWhenSatisfied(SessionToken token, Runnable action) {
    waiters.waitUntil(
        () -> isSatisfied(token),
        satisfied -> {
          if (!satisfied) {
            token.getPositions().clear();
          }
          action.run();
        });
  }

  /** Returns the text of {@code token}, without the positions that every reply implies. */
  public String encodeToken(SessionToken token) {
    token.getPositions().removeIf(this::isImplied);
    return token.encode();
  }

  private boolean isSatisfied(SessionToken token) {
    return token.getInventoryRevision() <= table.getInventory().getRevision()
        && token.getPositions().stream().allMatch(this::isApplied);
  }

  private boolean isApplied(Session.Position.Builder position) {
    Feed feed = store.findFeed(position.getStream());
    return feed != null
        && feed.sequence >= position.getTopologySequence()
        && clock.getTicksSince(feed.supersededTick) >= ViewClock.MAX_AGE_TICKS;
  }

  private boolean isImplied(Session.Position.Builder position) {
    Feed feed = store.findFeed(position.getStream());
    return feed != null
        && position.getLoadSequence() == 0
        && feed.sequence >= position.getTopologySequence()
        && clock.getTicksSince(feed.changedTick) >= ViewClock.MAX_AGE_TICKS;
  }
}
