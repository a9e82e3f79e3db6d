package org.netquorum.consensus.replication;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.netquorum.consensus.ConsensusOptions;
import org.netquorum.consensus.Replica;
import org.netquorum.consensus.WireCodec;
import org.netquorum.consensus.log.EntryCache;
import org.netquorum.consensus.log.LocalLog;
import org.netquorum.consensus.log.LogEntry;
import org.netquorum.consensus.snapshot.SnapshotInfo;
import org.netquorum.consensus.snapshot.SnapshotManager;
import org.netquorum.consensus.wire.Ack;
import org.netquorum.consensus.wire.Append;
import org.netquorum.consensus.wire.Rejection;
import org.netquorum.consensus.wire.RelayPlan;
import org.netquorum.model.Member;

/**
 * Sends the leader's log to the followers. Those that keep up share one message per batch, through
 * the relays. Each of the others gets its own batches from memory or disk, or a snapshot offer.
 *
 * <p>Heartbeats wait behind entries, so the entries in flight must drain quickly. The leader's
 * admission keeps the shared batches within the throughput of a majority. A follower that is slower
 * gets entries only within its own {@link ThroughputWindow}.
 */
public final class Replicator {
  private static final int BATCHES_PER_WINDOW = 4;

  private final Replica replica;
  private final SnapshotManager snapshots;
  private final RegionRelay relay;
  private final RelayPlanner planner;
  private final Map<Integer, PeerProgress> peers = new TreeMap<>();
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
    for (PeerProgress peer : peers.values()) {
      if (!peer.isReachable(nowNanos, replica.health())) {
        // Its answer to a heartbeat will say where to continue.
        peer.rewindTo(broadcastIndex + 1, 0);
      } else if (peer.nextIndex == previousIndex + 1
          && cache.getBytesAfter(peer.getWindowStartIndex()) <= 2 * limits.getWindowBytes()
          && (!stalledIds.get(peer.member.id())
              || cache.getBytesAfter(peer.receivedIndex) <= computeWindowBytes(peer))) {
        currentPeers.add(peer);
        peer.nextIndex = broadcastIndex + 1;
        continue;
      }
      sendCatchUpBatches(peer);
      if (peer.isHeartbeatDue(nowNanos)) {
        sendHeartbeat(peer);
      }
    }
    sendSharedBatch(currentPeers, createAppend(previousIndex, entries));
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

  private long computeWindowBytes(PeerProgress peer) {
    return peer.computeWindowBytes(replica.getNanos(), replica.health());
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
    send(peer, createAppend(peer.nextIndex - 1, entries));
    peer.recordCatchUpBatch(
        entries.getLast().index(), entries.stream().mapToLong(EntryCache::getSizeBytes).sum());
  }

  private void sendHeartbeat(PeerProgress peer) {
    SnapshotInfo snapshot = needsSnapshot(peer) ? snapshots.requireSnapshot(peer.nextIndex) : null;
    if (snapshot == null) {
      long previousIndex = Math.max(peer.nextIndex - 1, replica.log().getBaseIndex());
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
