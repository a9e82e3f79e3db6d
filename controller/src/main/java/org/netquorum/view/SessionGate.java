package org.netquorum.view;

import java.util.ArrayList;
import java.util.List;
import org.netquorum.view.wire.Session;

/**
 * Holds a read until the local replica is at least as new as its session token.
 *
 * <p>A position that has existed for longer than the age bound is implied by every reply, since a
 * reply is younger than that. Such positions are removed from tokens, and a position that never
 * arrives, because its owner died or is partitioned, delays one read by the age bound.
 */
final class SessionGate {
  private record Waiter(SessionToken token, long arrivalTick, Runnable action) {}

  private final ViewClock clock;
  private final FeedStore store;
  private final TopologyTable table;
  private List<Waiter> waiters = new ArrayList<>();

  SessionGate(ViewClock clock, FeedStore store, TopologyTable table) {
    this.clock = clock;
    this.store = store;
    this.table = table;
  }

  /** Runs {@code action} once the feeds satisfy {@code token}; the inventory may still be older. */
  void runWhenSatisfied(SessionToken token, Runnable action) {
    admitWaiter(new Waiter(token, clock.getTick(), action));
  }

  void releaseWaiters() {
    if (!waiters.isEmpty()) {
      List<Waiter> previous = waiters;
      waiters = new ArrayList<>();
      previous.forEach(this::admitWaiter);
    }
  }

  /** Returns the text of {@code token}, without the positions that every reply implies. */
  String encodeToken(SessionToken token) {
    token.getPositions().removeIf(this::isImplied);
    return token.encode();
  }

  private void admitWaiter(Waiter waiter) {
    SessionToken token = waiter.token();
    if (clock.getTicksSince(waiter.arrivalTick()) >= ViewClock.MAX_AGE_TICKS) {
      token.getPositions().clear();
      waiter.action().run();
    } else if (token.getInventoryRevision() <= table.getInventory().getRevision()
        && token.getPositions().stream().allMatch(this::isApplied)) {
      waiter.action().run();
    } else {
      waiters.add(waiter);
    }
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
