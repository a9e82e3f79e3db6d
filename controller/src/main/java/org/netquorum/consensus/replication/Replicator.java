package org.netquorum.consensus.replication;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.netquorum.consensus.ConsensusOptions;
import org.netquorum.consensus.Timing;
import org.netquorum.consensus.log.EntryCache;
import org.netquorum.consensus.log.LocalLog;
import org.netquorum.consensus.log.LogEntry;
import org.netquorum.consensus.log.SnapshotInfo;
import org.netquorum.consensus.log.WireCodec;
import org.netquorum.consensus.replica.Replica;
import org.netquorum.consensus.snapshot.SnapshotManager;
import org.netquorum.consensus.wire.Ack;
import org.netquorum.consensus.wire.Append;
import org.netquorum.consensus.wire.Delegation;
import org.netquorum.consensus.wire.Rejection;
import org.netquorum.consensus.wire.RelayPlan;
import org.netquorum.model.Member;

/**
 * Sends the leader's log to the followers. Those that keep up share one message per batch, through
 * the relays. Each of the others gets its own batches from memory or disk, or a snapshot offer.
 *
 * <p>Heartbeats wait behind entries, so the entries in flight must drain quickly. The leader's
 * admission keeps the shared batches within the throughput of a majority. A follower that is slower
 * gets entries only within its own {@link ThroughputWindow}, if possible from a {@link
 * CatchUpSource}.
 */
public final class Replicator {
  private static final int BATCHES_PER_WINDOW = 4;

  /** A follower that is this far behind its region's source leaves the shared batches. */
  private static final long MAX_REGION_LAG_NANOS = Timing.STALL_TIMEOUT_NANOS / 4;

  private final Replica replica;
  private final SnapshotManager snapshots;
  private final RegionRelay relay;
  private final RelayPlanner planner;
  private final Map<Integer, PeerProgress> peers = new TreeMap<>();

  /** By region: a follower to which the leader itself has sent the last shared batch. */
  private final Map<String, PeerProgress> sourcesByRegion = new HashMap<>();

  private String localRegion = "";

  /** The fields that all appends of the current round share. */
  private Append header = Append.getDefaultInstance();

  private long broadcastIndex;
  private boolean closed;

  public Replicator(
      Replica replica, SnapshotManager snapshots, RegionRelay relay, RelayPlanner planner) {
    this.replica = replica;
    this.snapshots = snapshots;
    this.relay = relay;
    this.planner = planner;
    broadcastIndex = replica.log().getLastIndex();
  }

  public @Nullable PeerProgress getPeer(int controllerId) {
    return peers.get(controllerId);
  }

  public boolean hasUnsentEntries() {
    return broadcastIndex < replica.log().getLastIndex();
  }

  public void setReplicas(List<Member> replicas) {
    peers.values().removeIf(peer -> !replicas.contains(peer.member));
    for (Member member : replicas) {
      if (member.id() == replica.getLocalId()) {
        localRegion = member.region();
      } else {
        peers.putIfAbsent(
            member.id(), new PeerProgress(member, broadcastIndex + 1, replica.getNanos()));
      }
    }
  }

  /** Starts the round of {@code newHeader} with the next batch, which may be empty. */
  public void broadcast(Append newHeader) {
    header = newHeader;
    EntryCache cache = replica.log().getCache();
    ConsensusOptions.Limits limits = replica.options().limits();
    long previousIndex = Math.max(broadcastIndex, cache.getFirstIndex() - 1);
    List<LogEntry> entries =
        cache.getEntries(previousIndex + 1, cache.getLastIndex(), limits.batchBytes());
    broadcastIndex = previousIndex + entries.size();
    long nowNanos = replica.getNanos();
    BitSet stalledIds = BitSet.valueOf(header.getStalledIds().asReadOnlyByteBuffer());
    List<PeerProgress> currentPeers = new ArrayList<>();
    List<PeerProgress> otherPeers = new ArrayList<>();
    for (PeerProgress peer : peers.values()) {
      updateSource(peer, previousIndex, nowNanos);
      if (!peer.isReachable(nowNanos, replica.health())) {
        // Its answer to a heartbeat will say where to continue.
        peer.rewindTo(broadcastIndex + 1, 0);
        peer.source.stop();
      } else if (peer.nextIndex == previousIndex + 1
          && peer.source.getPeer() == null
          && cache.getBytesAfter(peer.getWindowStartIndex()) <= 2 * limits.getWindowBytes()
          && (!stalledIds.get(peer.member.id())
              || cache.getBytesAfter(peer.receivedIndex) <= computeWindowBytes(peer))) {
        currentPeers.add(peer);
        peer.nextIndex = broadcastIndex + 1;
        continue;
      }
      otherPeers.add(peer);
    }
    // A source gets the batch before it is told to forward it.
    sendSharedBatch(currentPeers, createAppend(previousIndex, entries));
    for (PeerProgress peer : otherPeers) {
      sendCatchUpBatches(peer);
      if (peer.isHeartbeatDue(nowNanos)) {
        sendHeartbeat(peer);
      }
    }
  }

  private void updateSource(PeerProgress peer, long previousIndex, long nowNanos) {
    PeerProgress candidate = sourcesByRegion.get(peer.member.region());
    if (candidate == null || !candidate.equals(peer.source.getPeer())) {
      peer.source.stop();
    }
    peer.source.checkProgress(peer.receivedIndex, peer.nextIndex - 1, previousIndex, nowNanos);
    // A follower that has matched no append is still searching for the end of the common prefix.
    if (candidate != null
        && peer.measureLagNanos(candidate.receivedIndex, nowNanos) > MAX_REGION_LAG_NANOS
        && peer.receivedIndex > 0
        && !candidate.equals(peer)) {
      peer.source.start(candidate, nowNanos);
    }
  }

  /** Keeps a region's source until another is clearly ahead of it. */
  private void selectSources(List<PeerProgress> adjacentPeers) {
    sourcesByRegion.values().retainAll(adjacentPeers);
    EntryCache cache = replica.log().getCache();
    for (PeerProgress peer : adjacentPeers) {
      sourcesByRegion.merge(
          peer.member.region(),
          peer,
          (kept, other) ->
              cache.getBytesAfter(kept.receivedIndex) - cache.getBytesAfter(other.receivedIndex)
                      > PeerProgress.BASE_WINDOW_BYTES
                  ? other
                  : kept);
    }
  }

  public void receiveAck(PeerProgress peer, Ack ack) {
    peer.recordAck(ack, replica.getNanos());
    Rejection rejection = ack.getRejection();
    if (ack.hasRejection()) {
      long hintIndex = Math.min(rejection.getHintIndex(), broadcastIndex);
      long index = replica.log().findLastIndex(hintIndex, rejection.getHintTerm());
      long nextIndex = Math.max(index, 0) + 1;
      if (peer.isCurrent(rejection.getRound(), nextIndex)) {
        peer.rewindTo(nextIndex, header.getRound());
      }
    }
    peer.nextIndex = Math.max(peer.nextIndex, Math.min(ack.getVerifiedIndex(), broadcastIndex) + 1);
    sendCatchUpBatches(peer);
  }

  public void close() {
    closed = true;
  }

  private void sendSharedBatch(List<PeerProgress> currentPeers, Append.Builder append) {
    RelayPlan plan = planner.createPlan(currentPeers, localRegion);
    BitSet relayedIds = new BitSet();
    plan.getGroupsList().forEach(group -> group.getMemberIdsList().forEach(relayedIds::set));
    List<Integer> allIds = new ArrayList<>();
    List<Integer> adjacentIds = new ArrayList<>();
    selectSources(currentPeers.stream().filter(peer -> !relayedIds.get(peer.member.id())).toList());
    long nowNanos = replica.getNanos();
    for (PeerProgress peer : currentPeers) {
      peer.recordSend(nowNanos);
      allIds.add(peer.member.id());
      if (!relayedIds.get(peer.member.id())) {
        adjacentIds.add(peer.member.id());
      }
    }
    replica.sendToAll(
        plan.getForwardEntries() ? adjacentIds : allIds,
        replica.createMessage().setAppend(append.setPlan(plan)));
    relay.setRoute(createRoute(plan, adjacentIds), header.getIndexes());
  }

  /** Relays that count acknowledgements themselves need no notice from the leader. */
  private static RegionRelay.Route createRoute(RelayPlan plan, List<Integer> adjacentIds) {
    List<Integer> relayIds = plan.getShareAcks() ? RelayPlanner.getRelayIds(plan) : List.of();
    return new RegionRelay.Route(
        adjacentIds.size() - plan.getGroupsCount() + 1,
        adjacentIds.stream().filter(id -> !relayIds.contains(id)).toList(),
        relayIds,
        plan.getLeaderRelayId());
  }

  private void sendCatchUpBatches(PeerProgress peer) {
    LocalLog log = replica.log();
    int maxBatchBytes = replica.options().limits().batchBytes();
    while (peer.nextIndex <= broadcastIndex && !needsSnapshot(peer)) {
      long windowBytes = computeWindowBytes(peer);
      int batchBytes = (int) Math.min(maxBatchBytes, windowBytes / BATCHES_PER_WINDOW);
      if (!peer.canSendCatchUpBatch(windowBytes - batchBytes, maxBatchBytes)) {
        return;
      }
      long fromIndex = peer.nextIndex;
      if (fromIndex >= log.getCache().getFirstIndex()) {
        sendEntries(peer, log.getCache().getEntries(fromIndex, broadcastIndex, batchBytes));
      } else {
        peer.readingDisk = true;
        log.readEvictedEntries(
            fromIndex, batchBytes, entries -> sendEntriesFromDisk(peer, fromIndex, entries));
      }
    }
  }

  /** Requests to a source wait behind its own entries, and are not yet on their way to the peer. */
  private long computeWindowBytes(PeerProgress peer) {
    PeerProgress source = findSource(peer);
    long waitingBytes =
        source == null ? 0 : replica.log().getCache().getBytesAfter(source.receivedIndex);
    return peer.computeWindowBytes(replica.getNanos(), replica.health())
        + Math.min(waitingBytes, replica.options().limits().getWindowBytes());
  }

  private void sendEntriesFromDisk(PeerProgress peer, long fromIndex, List<LogEntry> entries) {
    peer.readingDisk = false;
    if (closed || peer.nextIndex != fromIndex || needsSnapshot(peer)) {
      return;
    }
    if (entries.isEmpty()) {
      peer.unreadableIndex = fromIndex;
    } else {
      sendEntries(peer, entries);
      sendCatchUpBatches(peer);
    }
  }

  private void sendEntries(PeerProgress peer, List<LogEntry> entries) {
    PeerProgress source = findSource(peer);
    if (source != null) {
      long lastIndex = entries.getLast().index();
      Append.Builder append =
          createAppend(peer.nextIndex - 1, List.of())
              .setDelegation(
                  Delegation.newBuilder().setFollowerId(peer.member.id()).setLastIndex(lastIndex));
      replica.send(source.member.id(), replica.createMessage().setAppend(append));
    } else {
      send(peer, createAppend(peer.nextIndex - 1, entries));
    }
    peer.recordCatchUpBatch(
        entries.getLast().index(), entries.stream().mapToLong(EntryCache::getSizeBytes).sum());
  }

  /** A source serves only from its memory, which holds about what the leader's does. */
  private @Nullable PeerProgress findSource(PeerProgress peer) {
    long lagBytes = replica.log().getCache().getBytesAfter(peer.nextIndex - 1);
    return lagBytes < replica.options().limits().cacheBytes() / 2 ? peer.source.getPeer() : null;
  }

  private void sendHeartbeat(PeerProgress peer) {
    SnapshotInfo snapshot = needsSnapshot(peer) ? snapshots.requireSnapshot(peer.nextIndex) : null;
    if (snapshot == null) {
      // It may overtake the entries that a source sends, and must not be rejected for that.
      long sentIndex =
          findSource(peer) != null
              ? Math.min(peer.receivedIndex, peer.nextIndex - 1)
              : peer.nextIndex - 1;
      long previousIndex = Math.max(sentIndex, replica.log().getBaseIndex());
      send(peer, createAppend(previousIndex, List.of()));
    } else {
      send(
          peer,
          createAppend(snapshot.index(), List.of())
              .setSnapshot(WireCodec.encodeSnapshot(snapshot)));
    }
  }

  private boolean needsSnapshot(PeerProgress peer) {
    return peer.nextIndex <= replica.log().getBaseIndex() || peer.nextIndex == peer.unreadableIndex;
  }

  private Append.Builder createAppend(long previousIndex, List<LogEntry> entries) {
    Append.Builder append =
        header.toBuilder()
            .setPreviousIndex(previousIndex)
            .setPreviousTerm(replica.log().getTermAt(previousIndex))
            .setPreviousTermId(replica.log().getTerms().getTermStart(previousIndex).getTermId());
    for (LogEntry entry : entries) {
      append.addTerms(entry.term()).addPayloads(entry.payload());
    }
    return append;
  }

  private void send(PeerProgress peer, Append.Builder append) {
    peer.recordSend(replica.getNanos());
    replica.send(peer.member.id(), replica.createMessage().setAppend(append));
  }
}
