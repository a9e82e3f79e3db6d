package org.netquorum.view.read;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.function.BooleanSupplier;
import org.netquorum.client.wire.Session;
import org.netquorum.view.feed.Feed;
import org.netquorum.view.feed.FeedStore;
import org.netquorum.view.feed.TopologyTable;
import org.netquorum.view.peer.ViewClock;

/**
 * Holds a read until the local replica is at least as new as its session token.
 *
 * <p>A position that has existed for longer than the age bound is implied by every reply, since a
 * reply is younger than that. Such positions are removed from tokens, and a position that never
 * arrives, because its owner died or is partitioned, delays one read by the age bound.
 */
public final class SessionGate {
  private static final int MAX_UNSATISFIED_TOKEN_COUNT = 4096;

  /** By the hash of a token: when it first had to wait. A caller may time out and send it again. */
  private final SequencedMap<HashCode, Long> firstWaitTicks = new LinkedHashMap<>();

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
    runWhenSatisfied(token, () -> isSatisfied(token), action);
  }

  private void runWhenSatisfied(SessionToken token, BooleanSupplier isSatisfied, Runnable action) {
    if (isSatisfied.getAsBoolean()) {
      action.run();
      return;
    }
    long firstWaitTick =
        firstWaitTicks.computeIfAbsent(
            Hashing.sha256().hashUnencodedChars(token.encodeRequirements()), _ -> clock.getTick());
    if (firstWaitTicks.size() > MAX_UNSATISFIED_TOKEN_COUNT) {
      firstWaitTicks.pollFirstEntry();
    }
    waiters.waitUntil(
        () -> {
          if (clock.getTicksSince(firstWaitTick) >= ViewClock.MAX_AGE_TICKS) {
            token.getPositions().clear();
          }
          return isSatisfied.getAsBoolean();
        },
        _ -> action.run());
  }

  /**
   * Like {@link #runWhenSatisfied(SessionToken, Runnable)}, for the load of {@code switches}. The
   * samples of two owners have no order, so the token must not cover those of another owner.
   */
  public void runWhenLoadSatisfied(SessionToken token, int[] switches, Runnable action) {
    runWhenSatisfied(
        token,
        () ->
            isSatisfied(token)
                && Arrays.stream(switches).noneMatch(index -> mayCoverOtherOwner(token, index)),
        action);
  }

  private boolean mayCoverOtherOwner(SessionToken token, int switchIndex) {
    TopologyTable.Entry entry = table.findFreshEntry(switchIndex);
    return entry != null
        && store
            .getClaims()
            .hasClaim(
                switchIndex,
                feed -> feed.stream != entry.feed.stream && token.getLoadSequence(feed.stream) > 0);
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
