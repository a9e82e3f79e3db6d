package org.netquorum.server.service;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.netquorum.consensus.ConsensusModule;
import org.netquorum.consensus.ReplicatedLog;
import org.netquorum.model.Member;
import org.netquorum.runtime.PeerChannel;
import org.netquorum.runtime.PeerHealth;
import org.netquorum.runtime.Scheduler;
import org.netquorum.server.wire.DrainAnnouncement;

/**
 * Tells the members whether this controller is draining and which of them it cannot reach, and
 * records their announcements, which also carry each {@link DiskProbe}. State thread only.
 */
public final class DrainAnnouncer {
  /** Repetition repairs lost messages. */
  private static final long INTERVAL_NANOS = 1_000_000_000L;

  private static final long CHANGE_POLL_INTERVAL_NANOS = 100_000_000L;

  private final ReplicatedLog log;
  private final PeerChannel channel;
  private final PeerHealth health;
  private final BooleanSupplier draining;
  private final DiskProbe diskProbe;
  private final Map<Integer, DrainAnnouncement> announcementsById = new HashMap<>();

  public DrainAnnouncer(
      ConsensusModule log, PeerChannel channel, PeerHealth health, BooleanSupplier draining) {
    this.log = log;
    this.channel = channel;
    this.health = health;
    this.draining = draining;
    diskProbe = new DiskProbe(log);
  }

  /** Callable from any thread. */
  public void start(Scheduler scheduler) {
    scheduler.execute(() -> {
      channel.setReceiver((senderId, message) ->
          announcementsById.put(senderId, DrainAnnouncement.parseFrom(message)));
      scheduler.repeat(INTERVAL_NANOS, this::announceState);
      scheduler.repeat(
          CHANGE_POLL_INTERVAL_NANOS,
          () -> {
            diskProbe.poll(announcementsById);
            if (!createAnnouncement().equals(getAnnouncement(log.getLocalId()))) {
              announceState();
            }
          });
      // A restart ends a drain, and the new process learns of a leader before it is ready.
      log.addListener(
          new ReplicatedLog.Listener() {
            @Override
            public void onLeaderChanged() {
              announceState();
            }
          });
    });
  }

  /** See {@link DiskProbe#startProbe}. */
  CompletableFuture<Set<Integer>> probeDisks(Supplier<List<Integer>> awaitedIds) {
    CompletableFuture<Set<Integer>> answeredIds = diskProbe.startProbe(awaitedIds);
    announceState();
    return answeredIds;
  }

  boolean isDraining(int id) {
    return id == log.getLocalId() ? draining.getAsBoolean() : getAnnouncement(id).getDraining();
  }

  /** Returns false if both members have last announced that the other does not answer. */
  boolean areConnected(int firstId, int secondId) {
    return !getAnnouncement(firstId).getUnreachableIdsList().contains(secondId)
        || !getAnnouncement(secondId).getUnreachableIdsList().contains(firstId);
  }

  private DrainAnnouncement getAnnouncement(int id) {
    return announcementsById.getOrDefault(id, DrainAnnouncement.getDefaultInstance());
  }

  private DrainAnnouncement createAnnouncement() {
    return DrainAnnouncement.newBuilder()
        .setDraining(draining.getAsBoolean())
        .setDiskProbeId(diskProbe.getProbeId())
        .addAllAnsweredProbeIds(diskProbe.getAnsweredProbeIds())
        .addAllUnreachableIds(
            log.getMembers().stream().map(Member::id).filter(id -> !health.isAlive(id)).toList())
        .build();
  }

  void announceState() {
    announcementsById.put(log.getLocalId(), createAnnouncement());
    byte[] message = getAnnouncement(log.getLocalId()).toByteArray();
    for (Member member : log.getMembers()) {
      if (member.id() != log.getLocalId()) {
        channel.send(member.id(), message);
      }
    }
  }
}
