package org.netquorum.view.feed;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import org.netquorum.view.peer.Peers;
import org.netquorum.view.peer.ViewClock;
import org.netquorum.view.wire.FeedCursor;
import org.netquorum.view.wire.Subscription;
import org.netquorum.view.wire.ViewMessage;

/**
 * Spreads the feeds: from an owner to its region's relay, to the other relays, to their regions.
 *
 * <p>A controller subscribes to all feeds at its region's relay and sends its own feed there. A
 * relay subscribes to the regional feeds at every other relay and sends its region's feeds there.
 * Each message carries all watermarks of its scope, and whatever the receiver lacks, so nothing is
 * queued and a storm increases only the size of messages.
 *
 * <p>The feed of an unreachable owner takes an extra hop, which leaves no time to poll for it. A
 * controller subscribes to such a feed at each peer that has recently advanced its watermark.
 * {@link FeedRepair} finds the first of those.
 */
public final class FeedExchange {
  private static final int SUBSCRIPTION_TICKS = 12;
  private static final int RESYNCHRONIZATION_TICKS = 6;

  /** Covers the time in which the relays resume after an owner has become reachable. */
  private static final long OWNER_SUBSCRIPTION_TICKS = 2 * ViewClock.MAX_AGE_TICKS;

  /** The exchange with one peer. */
  private static final class Route {
    Subscription outgoing = Subscription.NONE;
    Subscription incoming = Subscription.NONE;

    /** The tick in which the peer last advanced the watermark of each unreachable owner. */
    final Map<Integer, Long> advancedTicksByOwner = new TreeMap<>();

    /** The owners whose feeds the peer requests in addition to {@link #incoming}. */
    List<Integer> requestedOwnerIds = List.of();

    long subscribedTick = ViewClock.NEVER;
    long sentNanos = ViewClock.NEVER;
    long resynchronizedTick = ViewClock.NEVER;
    boolean cursorsSent;

    /** The store's count at the last message. */
    long urgentReportCount;

    boolean hasSubscriber() {
      return incoming != Subscription.NONE || !requestedOwnerIds.isEmpty();
    }

    boolean isUnused() {
      return !hasSubscriber() && outgoing == Subscription.NONE && advancedTicksByOwner.isEmpty();
    }
  }

  private final Peers peers;
  private final ViewClock clock;
  private final FeedStore store;
  private final RelaySelector selector;
  private final Map<Integer, Route> routes = new TreeMap<>();
  private boolean relaying;

  public FeedExchange(Peers peers, ViewClock clock, FeedStore store) {
    this.peers = peers;
    this.clock = clock;
    this.store = store;
    selector = new RelaySelector(peers, clock);
  }

  /** Returns whether this controller forwards feeds other than its own. */
  public boolean isRelaying() {
    return relaying || routes.values().stream().anyMatch(Route::hasSubscriber);
  }

  /** Applies the feed part of {@code message}. */
  public void receiveFeeds(int senderId, ViewMessage message, long echoNanos) throws IOException {
    selector.clearSuspicion(senderId);
    List<FeedCursor> gaps = new ArrayList<>();
    for (ByteString encoded : message.getDeltasList()) {
      Delta delta = new Delta(encoded);
      int ownerId = Peers.getControllerId(delta.stream);
      long previousNanos = getWatermarkNanos(delta.stream);
      if (!store.applyDelta(senderId, delta, echoNanos)) {
        gaps.add(Objects.requireNonNull(store.findFeed(delta.stream)).createCursor());
      } else if (getWatermarkNanos(delta.stream) > previousNanos && !peers.isAlive(ownerId)) {
        getOrCreateRoute(senderId).advancedTicksByOwner.put(ownerId, clock.getTick());
      }
    }
    message.getCursorsList().forEach(cursor -> store.applyCursor(senderId, cursor));
    Route route = routes.get(senderId);
    if (message.getSubscription() != Subscription.NONE || message.getRequestedOwnerIdsCount() > 0) {
      route = getOrCreateRoute(senderId);
      route.requestedOwnerIds = message.getRequestedOwnerIdsList();
      route.incoming = message.getSubscription();
      route.subscribedTick = clock.getTick();
      if (!route.cursorsSent) {
        sendFeeds(senderId, route);
      }
    }
    if (route != null
        && !gaps.isEmpty()
        && clock.getTicksSince(route.resynchronizedTick) >= RESYNCHRONIZATION_TICKS) {
      route.resynchronizedTick = clock.getTick();
      peers.send(senderId, ViewMessage.newBuilder().addAllCursors(gaps));
    }
  }

  /** Updates the routes, and sends on those that were idle for {@code idleNanos}. */
  public void sendHeartbeats(long idleNanos) {
    updateRoutes();
    long nowNanos = clock.getNanos();
    routes.forEach((peerId, route) -> {
      if (nowNanos - route.sentNanos >= idleNanos) {
        sendFeeds(peerId, route);
      }
    });
  }

  /**
   * Returns whether any peer was sent a change. Within a region, the flaps of damped ports wait for
   * the next heartbeat.
   */
  public boolean sendChanges() {
    boolean sent = false;
    for (Map.Entry<Integer, Route> entry : routes.entrySet()) {
      int peerId = entry.getKey();
      Route route = entry.getValue();
      if ((route.urgentReportCount != store.getUrgentReportCount()
              || !peers.isInLocalRegion(peerId))
          && store.hasChanges(peerId, getFeedFilter(route))) {
        sendFeeds(peerId, route);
        sent = true;
      }
    }
    return sent;
  }

  private void updateRoutes() {
    List<Integer> localRelayIds = selector.selectRelays(peers.getLocalRegion());
    relaying = localRelayIds.contains(peers.getLocalId()) || localRelayIds.isEmpty();
    for (Route route : routes.values()) {
      route.outgoing = Subscription.NONE;
      if (clock.getTicksSince(route.subscribedTick) > SUBSCRIPTION_TICKS) {
        route.incoming = Subscription.NONE;
        route.requestedOwnerIds = List.of();
      }
      route
          .advancedTicksByOwner
          .values()
          .removeIf(tick -> clock.getTicksSince(tick) > OWNER_SUBSCRIPTION_TICKS);
      relaying |= route.incoming == Subscription.ALL;
    }
    subscribeTo(localRelayIds, Subscription.ALL);
    for (String region : peers.getIdsByRegion().keySet()) {
      if (region.equals(peers.getLocalRegion())) {
        continue;
      }
      if (relaying) {
        subscribeTo(selector.selectRelays(region), Subscription.REGION);
      } else {
        selector.clearSelection(region);
      }
    }
    routes.values().removeIf(Route::isUnused);
  }

  private void subscribeTo(List<Integer> relayIds, Subscription subscription) {
    for (int relayId : relayIds) {
      if (relayId != peers.getLocalId()) {
        getOrCreateRoute(relayId).outgoing = subscription;
      }
    }
  }

  private Route getOrCreateRoute(int peerId) {
    return routes.computeIfAbsent(peerId, _ -> new Route());
  }

  private long getWatermarkNanos(long stream) {
    Feed feed = store.findFeed(stream);
    return feed == null ? ViewClock.NEVER : feed.lastVerifiedNanos;
  }

  private IntPredicate getFeedFilter(Route route) {
    if (route.incoming == Subscription.ALL) {
      return _ -> true;
    }
    IntPredicate isRelayed =
        relaying || route.incoming == Subscription.REGION
            ? peers::isInLocalRegion
            : id -> id == peers.getLocalId();
    return isRelayed.or(route.requestedOwnerIds::contains);
  }

  private void sendFeeds(int peerId, Route route) {
    ViewMessage.Builder message =
        ViewMessage.newBuilder()
            .setSubscription(route.outgoing)
            .addAllRequestedOwnerIds(route.advancedTicksByOwner.keySet());
    if (!route.cursorsSent) {
      // Saves the round trip of a gap after a change of relay.
      store.addCursors(message);
      route.cursorsSent = true;
    }
    store.addDeltas(message, peerId, getFeedFilter(route));
    route.urgentReportCount = store.getUrgentReportCount();
    route.sentNanos = clock.getNanos();
    peers.send(peerId, message);
  }
}
