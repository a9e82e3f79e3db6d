package org.netquorum.view.feed;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.netquorum.model.Member;
import org.netquorum.view.peer.Peers;
import org.netquorum.view.peer.ViewClock;
import org.netquorum.view.wire.ViewMessage;

/**
 * Chooses the relay of each region: its controller with the highest id that is not suspected, and
 * if possible not degraded. Controllers need not agree, since each one serves whoever subscribes to
 * it.
 *
 * <p>The cluster's failure detector is too slow for the age bound, so a relay is suspected after a
 * few missing heartbeats. Timeouts are in ticks, so that a local pause suspects nobody.
 *
 * <p>A relay that returns from a partition or a restart answers before it has all its connections
 * and feeds. Its predecessor therefore remains a second relay for some time.
 */
final class RelaySelector {
  private static final int TIMEOUT_TICKS = 5;
  private static final int PING_PERIOD_TICKS = 16;

  /** Covers the longest backoff of a connection between peers, and the transfer of the feeds. */
  private static final long OVERLAP_TICKS =
      2000 * ViewClock.MILLISECOND_NANOS / ViewClock.TICK_NANOS;

  private record Selection(int controllerId, long firstReplyTick) {}

  private final Peers peers;
  private final ViewClock clock;
  private final BitSet suspectedIds = new BitSet();
  private final Map<String, Selection> selectionsByRegion = new HashMap<>();
  private final Map<String, Integer> settledIdsByRegion = new HashMap<>();

  /** By controller id: the last tick in which it was a candidate, and was not alive. */
  private final long[] deadTicks = new long[Member.MAX_ID + 1];

  RelaySelector(Peers peers, ViewClock clock) {
    this.peers = peers;
    this.clock = clock;
    Arrays.fill(deadTicks, ViewClock.NEVER);
  }

  void clearSuspicion(int controllerId) {
    suspectedIds.clear(controllerId);
  }

  /** Must be called when this controller stops subscribing to {@code region}. */
  void clearSelection(String region) {
    selectionsByRegion.remove(region);
    settledIdsByRegion.remove(region);
  }

  /** Returns up to two relays of {@code region}; none if all are suspected. Call it once a tick. */
  List<Integer> selectRelays(String region) {
    int id = selectRelay(region);
    if (id == 0) {
      return List.of();
    }
    if (clock.getTicksSince(deadTicks[id]) > OVERLAP_TICKS) {
      settledIdsByRegion.put(region, id);
    }
    int settledId = settledIdsByRegion.getOrDefault(region, id);
    return settledId != id && peers.isAlive(settledId) ? List.of(id, settledId) : List.of(id);
  }

  private int selectRelay(String region) {
    Selection previous = selectionsByRegion.remove(region);
    if (previous != null && hasTimedOut(previous)) {
      suspectedIds.set(previous.controllerId());
    }
    List<Integer> ids = new ArrayList<>(peers.getIdsByRegion().getOrDefault(region, List.of()));
    ids.sort(Comparator.comparing(peers::isDegraded));
    for (int id : ids) {
      if (id == peers.getLocalId()) {
        return id;
      }
      if (!peers.isAlive(id)) {
        deadTicks[id] = clock.getTick();
      }
      if (!suspectedIds.get(id) && (peers.isAlive(id) || hasRespondedRecently(id))) {
        selectionsByRegion.put(
            region,
            previous != null && previous.controllerId() == id
                ? previous
                : new Selection(id, clock.getTick() + peers.getRoundTripTicks(id)));
        return id;
      }
      if (clock.getTick() % PING_PERIOD_TICKS == 0) {
        peers.send(id, ViewMessage.newBuilder().setPing(true));
      }
    }
    return 0;
  }

  private boolean hasTimedOut(Selection selection) {
    return clock.getTicksSince(selection.firstReplyTick()) > TIMEOUT_TICKS
        && !hasRespondedRecently(selection.controllerId());
  }

  private boolean hasRespondedRecently(int controllerId) {
    return clock.getTicksSince(peers.getReceivedTick(controllerId)) <= TIMEOUT_TICKS;
  }
}
