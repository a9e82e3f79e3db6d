package org.netquorum.view.load;

import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.ObjLongConsumer;
import org.netquorum.view.feed.Feed;
import org.netquorum.view.peer.Peers;
import org.netquorum.view.peer.ViewClock;
import org.netquorum.view.wire.LoadRequest;
import org.netquorum.view.wire.LoadUpdate;
import org.netquorum.view.wire.ViewMessage;

/**
 * Writes this controller's load samples to their W replicas, holds the samples of nearby owners,
 * and answers a request once it has a recent sample of each switch.
 */
public final class LoadReplica {
  static final int HOLD_TICKS = 16;

  /** Leaves the rest of the age bound for the way to the reader. */
  private static final long RECENT_AGE_NANOS = 300 * ViewClock.MILLISECOND_NANOS;

  private static final int MAX_HELD_REQUESTS = 8192;

  /** The samples of one owner process, with no gap before {@code sequence}. */
  private static final class Copy {
    final Int2ObjectOpenHashMap<TimedSample> samplesBySwitch = new Int2ObjectOpenHashMap<>();
    long sequence;
    long activeTick;
  }

  private record HeldRequest(
      LoadRequest request, long arrivalTick, ObjLongConsumer<LoadUpdate> sink) {}

  private final Peers peers;
  private final ViewClock clock;
  private final Feed localFeed;
  private final LoadPoller poller;
  private final Map<Long, Copy> copiesByStream = new TreeMap<>();
  private final Map<Integer, Long> interestTicksByPeer = new TreeMap<>();
  private List<HeldRequest> heldRequests = new ArrayList<>();
  private long localSequence;

  public LoadReplica(Peers peers, ViewClock clock, Feed localFeed, LoadPoller poller) {
    this.peers = peers;
    this.clock = clock;
    this.localFeed = localFeed;
    this.poller = poller;
  }

  /** Passes {@code sink} the samples and the local time of their ages, unless it is overloaded. */
  public void answerRequest(LoadRequest request, ObjLongConsumer<LoadUpdate> sink) {
    int ownerId = Peers.getControllerId(request.getStream());
    if (ownerId == peers.getLocalId()) {
      recordInterest(request);
    } else {
      peers.send(ownerId, ViewMessage.newBuilder().setLoadInterest(request));
    }
    if (heldRequests.size() < MAX_HELD_REQUESTS) {
      answerOrHold(new HeldRequest(request, clock.getTick(), sink));
    }
  }

  /** The sender gets the next samples, also if it only forwards them to a reader. */
  public void receiveInterest(int senderId, LoadRequest request) {
    interestTicksByPeer.put(senderId, clock.getTick());
    recordInterest(request);
  }

  private void recordInterest(LoadRequest request) {
    request.getSwitchIndexesList().forEach(poller::recordInterest);
  }

  public void applyUpdate(LoadUpdate update, long echoNanos) {
    Copy copy = getOrCreateCopy(update.getStream());
    if (update.getSequence() <= copy.sequence) {
      return;
    }
    if (update.getSequence() != copy.sequence + 1) {
      copy.samplesBySwitch.clear();
    }
    copy.sequence = update.getSequence();
    update
        .getSamplesList()
        .forEach(sample ->
            copy.samplesBySwitch.put(
                sample.getSwitchIndex(), TimedSample.decode(sample, echoNanos)));
  }

  public void onTick() {
    publishSamples(poller.pollSwitches());
    copiesByStream
        .values()
        .removeIf(copy -> clock.getTicksSince(copy.activeTick) > ViewClock.MAX_AGE_TICKS);
    if (clock.getTick() % 2 == 0) {
      // The ages of an update are only as precise as the timestamp that it echoes is recent.
      copiesByStream.keySet().stream()
          .map(Peers::getControllerId)
          .filter(ownerId -> ownerId != peers.getLocalId())
          .forEach(ownerId -> peers.send(ownerId, ViewMessage.newBuilder()));
    }
    if (!heldRequests.isEmpty()) {
      List<HeldRequest> previous = heldRequests;
      heldRequests = new ArrayList<>();
      previous.forEach(this::answerOrHold);
    }
  }

  private void publishSamples(List<TimedSample> samples) {
    if (samples.isEmpty()) {
      return;
    }
    long nowNanos = clock.getNanos();
    LoadUpdate update = createUpdate(localFeed.stream, ++localSequence, samples, nowNanos);
    applyUpdate(update, nowNanos);
    interestTicksByPeer
        .values()
        .removeIf(tick -> clock.getTicksSince(tick) > ViewClock.MAX_AGE_TICKS);
    Set<Integer> receiverIds =
        new LinkedHashSet<>(peers.getLoadReplicas(peers.getLocalId(), localFeed.loadWriteQuorum));
    receiverIds.addAll(interestTicksByPeer.keySet());
    for (int id : receiverIds) {
      if (id != peers.getLocalId()) {
        peers.send(id, ViewMessage.newBuilder().setLoadUpdate(update));
      }
    }
  }

  private void answerOrHold(HeldRequest held) {
    LoadRequest request = held.request();
    Copy copy = getOrCreateCopy(request.getStream());
    long nowNanos = clock.getNanos();
    List<TimedSample> samples = new ArrayList<>();
    if (copy.sequence >= request.getMinimumSequence()) {
      for (int switchIndex : request.getSwitchIndexesList()) {
        TimedSample timed = copy.samplesBySwitch.get(switchIndex);
        if (timed != null && nowNanos - timed.countersNanos() <= RECENT_AGE_NANOS) {
          samples.add(timed);
        }
      }
    }
    if (samples.size() == request.getSwitchIndexesCount()
        || clock.getTicksSince(held.arrivalTick()) >= HOLD_TICKS) {
      held.sink()
          .accept(createUpdate(request.getStream(), copy.sequence, samples, nowNanos), nowNanos);
    } else {
      heldRequests.add(held);
    }
  }

  private Copy getOrCreateCopy(long stream) {
    Copy copy = copiesByStream.computeIfAbsent(stream, _ -> new Copy());
    copy.activeTick = clock.getTick();
    return copy;
  }

  private static LoadUpdate createUpdate(
      long stream, long sequence, List<TimedSample> samples, long nowNanos) {
    LoadUpdate.Builder update = LoadUpdate.newBuilder().setStream(stream).setSequence(sequence);
    samples.forEach(timed -> update.addSamples(timed.encode(nowNanos)));
    return update.build();
  }
}
