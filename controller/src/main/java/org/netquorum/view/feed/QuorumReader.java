package org.netquorum.view.feed;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.netquorum.view.peer.Peers;
import org.netquorum.view.peer.ViewClock;
import org.netquorum.view.wire.ViewMessage;

/**
 * Merges the feeds of other replicas into the local one before a read. Concurrent reads share a
 * round, but never one that began before them.
 */
public final class QuorumReader {
  private static final int TIMEOUT_TICKS = 12;

  private static final class Round {
    final Set<Integer> awaitedIds = new TreeSet<>();
    final List<Runnable> callbacks = new ArrayList<>();
    long startTick;
  }

  private final Peers peers;
  private final ViewClock clock;
  private final FeedStore store;
  private Round nextRound = new Round();
  private @Nullable Round activeRound;
  private long roundNumber;

  public QuorumReader(Peers peers, ViewClock clock, FeedStore store) {
    this.peers = peers;
    this.clock = clock;
    this.store = store;
  }

  /** Runs {@code callback} once the peers have answered, or at the timeout. */
  public void queryPeers(Collection<Integer> peerIds, Runnable callback) {
    if (peerIds.isEmpty()) {
      callback.run();
      return;
    }
    nextRound.awaitedIds.addAll(peerIds);
    nextRound.callbacks.add(callback);
    startRound();
  }

  /** Asks a peer for what it has beyond the local feeds, under a number that no round has. */
  void requestFeeds(int peerId) {
    peers.send(peerId, createRequest(0));
  }

  public void answerRequest(int senderId, ViewMessage request) {
    store.applyCompleteCursors(senderId, request.getCursorsList());
    ViewMessage.Builder reply = ViewMessage.newBuilder().setReadRoundReply(request.getReadRound());
    store.addDeltas(reply, senderId, _ -> true);
    peers.send(senderId, reply);
  }

  public void receiveReply(int senderId, long number) {
    Round round = activeRound;
    if (round != null && number == roundNumber && round.awaitedIds.remove(senderId)) {
      if (round.awaitedIds.isEmpty()) {
        finishRound(round);
      }
    }
  }

  public void onTick() {
    if (activeRound != null && clock.getTicksSince(activeRound.startTick) > TIMEOUT_TICKS) {
      finishRound(activeRound);
    }
  }

  private void startRound() {
    if (activeRound != null || nextRound.callbacks.isEmpty()) {
      return;
    }
    Round round = nextRound;
    nextRound = new Round();
    activeRound = round;
    round.startTick = clock.getTick();
    ViewMessage.Builder request = createRequest(++roundNumber);
    round.awaitedIds.forEach(id -> peers.send(id, request));
  }

  private ViewMessage.Builder createRequest(long number) {
    ViewMessage.Builder request = ViewMessage.newBuilder().setReadRound(number);
    store.addCursors(request);
    return request;
  }

  private void finishRound(Round round) {
    activeRound = null;
    round.callbacks.forEach(Runnable::run);
    startRound();
  }
}
