package org.netquorum.consensus.replication;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import org.netquorum.consensus.replica.Replica;
import org.netquorum.consensus.wire.Ack;
import org.netquorum.consensus.wire.AckBatch;
import org.netquorum.consensus.wire.FrontierNotice;
import org.netquorum.model.Member;
import org.netquorum.runtime.Pacer;

/**
 * The return path of one region: it sends the region's acknowledgements out in batches, and tells
 * the region when a frontier advances. The leader does this for the followers that it serves
 * directly.
 */
public final class RegionRelay {
  /**
   * Whom a relay talks to.
   *
   * @param ackCount the acknowledgements, its own included, that complete a batch
   * @param noticeIds the controllers that learn the commit and visible indexes from it
   * @param relayIds the other relays that count acknowledgements
   * @param forwarderId the relay through which the leader reaches {@code relayIds}, or 0
   */
  public record Route(
      int ackCount, List<Integer> noticeIds, List<Integer> relayIds, int forwarderId) {
    public static final Route NONE = new Route(1, List.of(), List.of(), 0);
  }

  private final Replica replica;
  private final int leaderId;
  private final LongSupplier verifiedIndex;
  private final Map<Integer, Ack> pendingAcks = new TreeMap<>();
  private final long[] sharedMatchIndexes = new long[Member.MAX_ID + 1];
  private final Pacer noticePacer;
  private Route route = Route.NONE;
  private FrontierNotice announced = FrontierNotice.getDefaultInstance();
  private long batchNumber;

  public RegionRelay(Replica replica, int leaderId, LongSupplier verifiedIndex) {
    this.replica = replica;
    this.leaderId = leaderId;
    this.verifiedIndex = verifiedIndex;
    noticePacer =
        new Pacer(replica.scheduler(), () -> replica.getBatchIntervalNanos() / 3, this::sendNotice);
  }

  /**
   * Sets the route of a broadcast that itself carried the commit and visible indexes {@code
   * carried}.
   */
  public void setRoute(Route newRoute, FrontierNotice carried) {
    route = newRoute;
    if (carried.getCommitIndex() >= announced.getCommitIndex()) {
      announced = carried;
    }
  }

  /**
   * Queues {@code ack}. A batch waits for the slowest member for a third of the batch interval, and
   * for the only member for half of it, since a commit then usually needs that member too.
   */
  public void addAck(Ack ack) {
    pendingAcks.put(ack.getControllerId(), ack);
    if (pendingAcks.size() >= route.ackCount()) {
      sendAcks();
    } else if (pendingAcks.size() == 1) {
      long timedBatchNumber = batchNumber;
      replica
          .scheduler()
          .schedule(
              replica.getBatchIntervalNanos() / Math.min(3, route.ackCount()),
              () -> {
                if (batchNumber == timedBatchNumber) {
                  sendAcks();
                }
              });
    }
  }

  /** Tells the region the current indexes soon, unless it knows them. */
  public void announceIndexes() {
    if (!route.noticeIds().isEmpty() && !createNotice().equals(announced)) {
      noticePacer.requestRun();
    }
  }

  public void close() {
    batchNumber++;
    noticePacer.close();
  }

  private void sendAcks() {
    batchNumber++;
    boolean advanced = false;
    for (Ack ack : pendingAcks.values()) {
      advanced |= ack.getMatchIndex() != sharedMatchIndexes[ack.getControllerId()];
      sharedMatchIndexes[ack.getControllerId()] = ack.getMatchIndex();
    }
    // Answers to heartbeats concern only the leader.
    List<Integer> targetIds = new ArrayList<>();
    boolean forwarded = route.forwarderId() != 0;
    if (advanced) {
      targetIds.addAll(forwarded ? List.of(route.forwarderId()) : route.relayIds());
    }
    if (leaderId != replica.getLocalId()) {
      targetIds.addFirst(leaderId);
    }
    replica.sendToAll(
        targetIds,
        replica
            .createMessage()
            .setAcks(
                AckBatch.newBuilder().addAllAcks(pendingAcks.values()).setForRelay(forwarded)));
    pendingAcks.clear();
  }

  private void sendNotice() {
    FrontierNotice notice = createNotice();
    if (!notice.equals(announced)) {
      announced = notice;
      replica.sendToAll(route.noticeIds(), replica.createMessage().setNotice(notice));
    }
  }

  private FrontierNotice createNotice() {
    return replica.commitTracker().createNotice(verifiedIndex.getAsLong());
  }
}
