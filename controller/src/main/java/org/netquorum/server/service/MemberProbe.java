package org.netquorum.server.service;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.netquorum.consensus.ReplicatedLog;
import org.netquorum.consensus.core.ConsensusModule;
import org.netquorum.consensus.wire.WorkingMembers;
import org.netquorum.model.Member;
import org.netquorum.runtime.PeerChannel;
import org.netquorum.runtime.PeerHealth;
import org.netquorum.runtime.Scheduler;
import org.netquorum.server.wire.ProbeAnnouncement;

/**
 * Finds the working members for a drain or a removal. Each controller announces which members it
 * cannot reach; the announcements also carry each {@link DiskProbe}. State thread only.
 */
public final class MemberProbe {
  /** Repetition repairs lost messages. */
  private static final long INTERVAL_NANOS = 1_000_000_000L;

  private static final long CHANGE_POLL_INTERVAL_NANOS = 100_000_000L;

  private final ConsensusModule log;
  private final PeerChannel channel;
  private final PeerHealth health;
  private final DiskProbe diskProbe;
  private final Map<Integer, ProbeAnnouncement> announcementsById = new HashMap<>();

  public MemberProbe(ConsensusModule log, PeerChannel channel, PeerHealth health) {
    this.log = log;
    this.channel = channel;
    this.health = health;
    diskProbe = new DiskProbe(log);
  }

  /** Callable from any thread. */
  public void start(Scheduler scheduler) {
    scheduler.execute(() -> {
      channel.setReceiver((senderId, message) ->
          announcementsById.put(senderId, ProbeAnnouncement.parseFrom(message)));
      scheduler.repeat(INTERVAL_NANOS, this::announceState);
      scheduler.repeat(
          CHANGE_POLL_INTERVAL_NANOS,
          () -> {
            diskProbe.poll(announcementsById);
            if (!createAnnouncement().equals(getAnnouncement(log.getLocalId()))) {
              announceState();
            }
          });
      // A new process learns of a leader before it is ready, and so replaces its last announcement.
      log.addListener(
          new ReplicatedLog.Listener() {
            @Override
            public void onLeaderChanged() {
              announceState();
            }
          });
    });
  }

  /** Completes with the voters, other than {@code excludedId}, that store a new log entry. */
  CompletableFuture<WorkingMembers> probeMembers(int excludedId) {
    var answeredIds = diskProbe.startProbe(() -> listResponsiveIds(excludedId));
    announceState();
    return answeredIds.thenApply(ids ->
        describeMembers(listResponsiveIds(excludedId).stream().filter(ids::contains).toList()));
  }

  /** Returns the result of {@link #probeMembers} if no further disk turns out to hang. */
  WorkingMembers estimateMembers(int excludedId) {
    return describeMembers(listResponsiveIds(excludedId));
  }

  private List<Integer> listResponsiveIds(int excludedId) {
    List<Integer> stalledIds = log.getAdministration().getStalledIds();
    return log.getVoterIds().stream()
        .filter(id -> id != excludedId && health.isAlive(id) && !stalledIds.contains(id))
        .toList();
  }

  private WorkingMembers describeMembers(List<Integer> ids) {
    WorkingMembers.Builder working = WorkingMembers.newBuilder();
    for (int id : ids) {
      working
          .addEntriesBuilder()
          .setId(id)
          .addAllReachableIds(ids.stream().filter(peerId -> areConnected(id, peerId)).toList());
    }
    return working.build();
  }

  /** Returns false if both members have last announced that the other does not answer. */
  private boolean areConnected(int firstId, int secondId) {
    return !getAnnouncement(firstId).getUnreachableIdsList().contains(secondId)
        || !getAnnouncement(secondId).getUnreachableIdsList().contains(firstId);
  }

  private ProbeAnnouncement getAnnouncement(int id) {
    return announcementsById.getOrDefault(id, ProbeAnnouncement.getDefaultInstance());
  }

  private ProbeAnnouncement createAnnouncement() {
    return ProbeAnnouncement.newBuilder()
        .setDiskProbeId(diskProbe.getProbeId())
        .addAllAnsweredProbeIds(diskProbe.getAnsweredProbeIds())
        .addAllUnreachableIds(
            log.getMembers().stream().map(Member::id).filter(id -> !health.isAlive(id)).toList())
        .build();
  }

  private void announceState() {
    announcementsById.put(log.getLocalId(), createAnnouncement());
    byte[] message = getAnnouncement(log.getLocalId()).toByteArray();
    for (Member member : log.getMembers()) {
      if (member.id() != log.getLocalId()) {
        channel.send(member.id(), message);
      }
    }
  }
}
