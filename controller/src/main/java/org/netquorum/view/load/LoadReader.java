package org.netquorum.view.load;

import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.netquorum.api.ApiException;
import org.netquorum.api.Reason;
import org.netquorum.view.feed.Feed;
import org.netquorum.view.feed.TopologyTable;
import org.netquorum.view.peer.Peers;
import org.netquorum.view.peer.ViewClock;
import org.netquorum.view.read.ReplyLabel;
import org.netquorum.view.read.SessionGate;
import org.netquorum.view.read.ViewRead;
import org.netquorum.view.read.ViewScope;
import org.netquorum.view.topology.FreshnessGate;
import org.netquorum.view.wire.LoadRequest;
import org.netquorum.view.wire.LoadSample;
import org.netquorum.view.wire.LoadUpdate;
import org.netquorum.view.wire.ViewMessage;

/** Reads the load of each switch from the R nearest of its owner's W replicas. */
public final class LoadReader {
  /** A read makes the owners poll each switch 6 to 8 times a second for 3 seconds. */
  public static final int MAX_SWITCH_COUNT = 5000;

  private static final int TIMEOUT_TICKS = LoadReplica.HOLD_TICKS + 8;

  /** How long the remaining replicas are awaited once every switch has a sample. */
  private static final int QUORUM_TIMEOUT_TICKS = 6;

  /** The first attempt may only start the polling. */
  private static final int MAX_ATTEMPTS = 3;

  /** Older samples are read again, since they might pass the bound before the reply is sent. */
  private static final long RETRY_AGE_NANOS = 380 * ViewClock.MILLISECOND_NANOS;

  private static final class Attempt {
    final ViewRead<LoadSnapshot> read;
    final int number;

    /** Those of the scope, and the far ends of its virtual links that are known so far. */
    final int[] switches;

    final Int2ObjectOpenHashMap<TimedSample> samplesBySwitch = new Int2ObjectOpenHashMap<>();
    final Int2LongOpenHashMap sequencesBySwitch = new Int2LongOpenHashMap();
    final BitSet requestedSwitches = new BitSet();
    final BitSet unreachableSwitches = new BitSet();
    long deadlineTick;
    int awaitedCount;

    Attempt(ViewRead<LoadSnapshot> read, int number, int[] switches) {
      this.switches = switches;
      this.read = read;
      this.number = number;
    }
  }

  private final Peers peers;
  private final ViewClock clock;
  private final TopologyTable table;
  private final SessionGate gate;
  private final FreshnessGate freshnessGate;
  private final LoadReplica replica;
  private final Map<Long, Attempt> attemptsById = new TreeMap<>();
  private long lastRequestId;
  private int readQuorum = 1;

  public LoadReader(
      Peers peers,
      ViewClock clock,
      TopologyTable table,
      SessionGate gate,
      FreshnessGate freshnessGate,
      LoadReplica replica) {
    this.peers = peers;
    this.clock = clock;
    this.table = table;
    this.gate = gate;
    this.freshnessGate = freshnessGate;
    this.replica = replica;
  }

  public void setReadQuorum(int size) {
    readQuorum = size;
  }

  public void readLoad(ViewRead<LoadSnapshot> read) {
    int switchCount = read.scope().switches().length;
    if (switchCount > MAX_SWITCH_COUNT) {
      throw new ApiException(
          Reason.INVALID_ARGUMENT,
          "the scope has %d switches, and a load read is limited to %d; set page_size, region or switch"
              .formatted(switchCount, MAX_SWITCH_COUNT));
    }
    scheduleAttempt(new Attempt(read, 1, read.scope().switches()));
  }

  public void receiveReply(long requestId, LoadUpdate update, long echoNanos) {
    Attempt attempt = attemptsById.get(requestId);
    if (attempt == null) {
      return;
    }
    for (LoadSample sample : update.getSamplesList()) {
      int switchIndex = sample.getSwitchIndex();
      if (switchIndex >= 0
          && attempt.requestedSwitches.get(switchIndex)
          && update.getSequence() > attempt.sequencesBySwitch.get(switchIndex)) {
        attempt.sequencesBySwitch.put(switchIndex, update.getSequence());
        attempt.samplesBySwitch.put(switchIndex, TimedSample.decode(sample, echoNanos));
        attempt.read.token().recordLoad(update.getStream(), update.getSequence());
      }
    }
    if (--attempt.awaitedCount == 0) {
      finishAttempt(requestId);
    } else if (attempt.samplesBySwitch.size() == attempt.requestedSwitches.cardinality()) {
      attempt.deadlineTick = Math.min(attempt.deadlineTick, clock.getTick() + QUORUM_TIMEOUT_TICKS);
    }
  }

  public void onTick() {
    if (!attemptsById.isEmpty()) {
      attemptsById.entrySet().stream()
          .filter(entry -> entry.getValue().deadlineTick <= clock.getTick())
          .map(Map.Entry::getKey)
          .toList()
          .forEach(this::finishAttempt);
    }
  }

  /** Only a fresh topology report names the owner to ask, so a late one is awaited first. */
  private void scheduleAttempt(Attempt attempt) {
    ViewRead<LoadSnapshot> read = attempt.read;
    // An owner may change during a wait.
    Runnable start =
        () ->
            gate.runWhenLoadSatisfied(read.token(), attempt.switches, () -> startAttempt(attempt));
    if (read.partial()
        || Arrays.stream(read.scope().switches())
            .allMatch(index -> table.findFreshEntry(index) != null)) {
      start.run();
    } else {
      freshnessGate.runWhenRecent(read.scope(), start);
    }
  }

  private void startAttempt(Attempt attempt) {
    long requestId = ++lastRequestId;
    List<Runnable> sends = new ArrayList<>();
    groupByOwner(attempt)
        .forEach((feed, switchIndexes) -> {
          // The position of the feed keeps the session from returning to an earlier owner.
          attempt.read.token().recordTopology(feed);
          LoadRequest request =
              LoadRequest.newBuilder()
                  .setRequestId(requestId)
                  .setStream(feed.stream)
                  .addAllSwitchIndexes(switchIndexes)
                  .setMinimumSequence(attempt.read.token().getLoadSequence(feed.stream))
                  .build();
          for (int id : selectReplicas(feed, attempt.number)) {
            sends.add(() -> sendRequest(id, request));
          }
        });
    attempt.awaitedCount = sends.size();
    attempt.deadlineTick = clock.getTick() + TIMEOUT_TICKS;
    attemptsById.put(requestId, attempt);
    sends.forEach(Runnable::run);
    if (sends.isEmpty()) {
      finishAttempt(requestId);
    }
  }

  /** If no replica can be expected to reach the owner, the nearest peers are queried. */
  private List<Integer> selectReplicas(Feed feed, int attemptNumber) {
    int ownerId = Peers.getControllerId(feed.stream);
    List<Integer> replicaIds =
        peers.getLoadReplicas(ownerId, feed.loadWriteQuorum).stream()
            .filter(id -> id != peers.getLocalId() || peers.isAlive(ownerId))
            .toList();
    // A retry also asks the owner, in case the nearest replicas cannot reach it.
    List<Integer> ids =
        peers.selectNearest(replicaIds, attemptNumber == 1 ? readQuorum : replicaIds.size());
    return ids.isEmpty() ? peers.findNearestPeers(attemptNumber) : ids;
  }

  private Map<Feed, List<Integer>> groupByOwner(Attempt attempt) {
    Map<Feed, List<Integer>> switchesByFeed = new LinkedHashMap<>();
    ViewScope scope = attempt.read.scope();
    for (int switchIndex : attempt.switches) {
      TopologyTable.Entry entry = table.findFreshEntry(switchIndex);
      if (entry == null || scope.getLoadLinks(switchIndex).length == 0) {
        continue;
      }
      if (entry.isUnreachable()) {
        attempt.unreachableSwitches.set(switchIndex);
      } else {
        attempt.requestedSwitches.set(switchIndex);
        switchesByFeed.computeIfAbsent(entry.feed, _ -> new ArrayList<>()).add(switchIndex);
      }
    }
    return switchesByFeed;
  }

  private void sendRequest(int replicaId, LoadRequest request) {
    if (replicaId == peers.getLocalId()) {
      replica.answerRequest(
          request,
          (update, measuredNanos) -> receiveReply(request.getRequestId(), update, measuredNanos));
    } else {
      peers.send(replicaId, ViewMessage.newBuilder().setLoadRequest(request));
    }
  }

  private void finishAttempt(long requestId) {
    Attempt attempt = attemptsById.remove(requestId);
    if (attempt == null) {
      return;
    }
    ViewRead<LoadSnapshot> read = attempt.read;
    attempt.samplesBySwitch.values().removeIf(timed -> !clock.isFresh(timed.countersNanos()));
    long recentCount =
        attempt.samplesBySwitch.values().stream()
            .filter(timed -> clock.getAgeNanos(timed.countersNanos()) <= RETRY_AGE_NANOS)
            .count();
    int[] switches = addFarEnds(attempt);
    boolean hasNewSwitches = switches.length > attempt.switches.length;
    if (hasNewSwitches
        || (recentCount < attempt.requestedSwitches.cardinality()
            && attempt.number < MAX_ATTEMPTS)) {
      int nextNumber = hasNewSwitches ? 1 : attempt.number + 1;
      // An owner may have changed during the attempt.
      gate.runWhenSatisfied(
          read.token(), () -> scheduleAttempt(new Attempt(read, nextNumber, switches)));
      return;
    }
    ReplyLabel label = createLabel(attempt);
    // An unreachable switch has no load to report, and must not fail wider reads indefinitely.
    int toleratedCount =
        attempt.switches.length > 1 && !read.scope().singlePort()
            ? attempt.unreachableSwitches.cardinality()
            : 0;
    if (read.partial() || label.staleSwitches().cardinality() <= toleratedCount) {
      read.result().complete(new LoadSnapshot(read.scope(), attempt.samplesBySwitch, label));
    } else {
      read.result().completeExceptionally(label.createStaleError());
    }
  }

  /** Returns the attempt's switches, and those that measure the virtual links of the scope. */
  private static int[] addFarEnds(Attempt attempt) {
    ViewScope scope = attempt.read.scope();
    BitSet switches = new BitSet();
    Arrays.stream(attempt.switches).forEach(switches::set);
    for (int switchIndex : scope.switches()) {
      TimedSample timed = attempt.samplesBySwitch.get(switchIndex);
      if (timed != null && timed.sample().getVirtualPortsCount() > 0) {
        List<Integer> ports = timed.sample().getVirtualPortsList();
        Arrays.stream(scope.getLoadLinks(switchIndex))
            .filter(link -> ports.contains(scope.inventory().getSourcePort(link)))
            .forEach(link -> switches.set(scope.inventory().getTarget(link)));
      }
    }
    return switches.stream().toArray();
  }

  private ReplyLabel createLabel(Attempt attempt) {
    ViewScope scope = attempt.read.scope();
    BitSet staleSwitches = new BitSet();
    long lastVerifiedNanos = clock.getNanos();
    for (int switchIndex : attempt.switches) {
      TimedSample timed = attempt.samplesBySwitch.get(switchIndex);
      if (timed != null) {
        lastVerifiedNanos = Math.min(lastVerifiedNanos, timed.countersNanos());
      } else if (scope.getLoadLinks(switchIndex).length > 0) {
        staleSwitches.set(switchIndex);
      }
    }
    return attempt.read.createLabel(
        clock, lastVerifiedNanos, staleSwitches, gate.encodeToken(attempt.read.token()));
  }
}
