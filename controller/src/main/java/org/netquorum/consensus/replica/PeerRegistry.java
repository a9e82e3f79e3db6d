package org.netquorum.consensus.replica;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import org.netquorum.consensus.Timing;
import org.netquorum.consensus.configuration.MemberCodec;
import org.netquorum.consensus.configuration.MemberSecrets;
import org.netquorum.consensus.wire.Announcement;
import org.netquorum.consensus.wire.CommittedMembership;
import org.netquorum.consensus.wire.Origin;
import org.netquorum.consensus.wire.PeerMessage;
import org.netquorum.consensus.wire.ReplicaStatus;
import org.netquorum.model.Member;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What this controller knows about each peer, with or without a leader. It admits a message only
 * from a member's process that shares its history and was not replaced, and exchanges the
 * announcements. Time is counted in ticks, so that a pause of this process makes no peer look
 * silent.
 */
public final class PeerRegistry {
  private static final Logger LOGGER = LoggerFactory.getLogger(PeerRegistry.class);

  /** A replaced or forked process exits at once, so the status reports it for another minute. */
  private static final long DUPLICATE_REPORT_TICKS =
      60_000 * Timing.MILLISECOND / Timing.TICK_NANOS;

  private static final class Peer {
    ReplicaStatus status = ReplicaStatus.getDefaultInstance();
    Announcement announcement = Announcement.getDefaultInstance();
    long reachableUntilTick;
    long duplicateUntilTick;

    /** The last incarnation that had another history, or 0. */
    long forkedIncarnation;
  }

  private final Replica replica;
  private final MemberFilter filter;
  private final Peer[] peers = new Peer[Member.MAX_ID + 1];

  /** The peers that get an announcement at the next tick. */
  private final BitSet dueIds = new BitSet();

  /** The peers that had another history, until they have rejoined or were removed. */
  private final BitSet forkedIds = new BitSet();

  /** The peers that have ever had a duplicate process. */
  private final BitSet duplicatedIds = new BitSet();

  /** The peers whose last announcement named a forked or a duplicated controller. */
  private final BitSet faultReporterIds = new BitSet();

  private List<Member> previousMembers = List.of();
  private long tickCount;

  public PeerRegistry(Replica replica, MemberFilter filter) {
    this.replica = replica;
    this.filter = filter;
    Arrays.setAll(peers, _ -> new Peer());
  }

  /**
   * Records the origin of {@code message}, and returns whether the message may be processed. Of a
   * controller that is not a member, only an announcement may.
   */
  public boolean admitMessage(int senderId, PeerMessage message) {
    Origin origin = message.getOrigin();
    int id = origin.getControllerId();
    if (!message.hasAnnouncement() && !(filter.isAdmitted(senderId) && filter.isAdmitted(id))) {
      dueIds.set(senderId);
      return false;
    }
    Peer peer = peers[id];
    long incarnation = origin.getStatus().getIncarnation();
    boolean forked =
        (incarnation != 0 && peer.forkedIncarnation == incarnation)
            || (provesFork(message)
                && (filter.isAdmitted(id) || filter.mayHaveHeldLog(id, message.getAnnouncement())));
    if (!forked
        && filter.isAdmitted(id)
        && replica.incarnations().isReplaced(id, origin.getStatus())) {
      // A relay that was paused forwards the appends of a process that may be long dead.
      if (senderId == id) {
        reportDuplicate(id);
      }
      return false;
    }
    if (incarnation != peer.status.getIncarnation() || tickCount >= peer.reachableUntilTick) {
      peer.announcement = Announcement.getDefaultInstance();
      dueIds.set(id);
      if (!isReachable(id) && !filter.isAdmitted(id) && replica.lowerBound().isRemoved(id)) {
        LOGGER.warn(
            "{} runs although it was removed; its messages are ignored", Member.formatId(id));
      }
    }
    peer.status = origin.getStatus();
    peer.reachableUntilTick = tickCount + Timing.DISCOVERY_TICKS;
    if (message.hasAnnouncement()) {
      peer.announcement = message.getAnnouncement();
      faultReporterIds.set(
          id, peer.announcement.getForkedIdsCount() + peer.announcement.getDuplicateIdsCount() > 0);
      if (!hasSameLowerBound(peer)) {
        dueIds.set(id);
      }
    }
    if (forked) {
      reportFork(id);
    } else if (message.getAnnouncement().getCaughtUp()
        && replica.log().containsEntry(origin.getCommitted())) {
      forkedIds.clear(id);
    }
    return !forked && filter.canReportMembers(id, message.getAnnouncement());
  }

  /**
   * Applies changes of the log, the membership lower bound and the announcements to the admitted
   * members.
   */
  public void updateFilter(int leaderId) {
    Map<Integer, Announcement> announcementsById = new TreeMap<>();
    for (int id = 1; id < peers.length; id++) {
      if (isReachable(id) && !hasForkedProcess(id)) {
        announcementsById.put(id, peers[id].announcement);
      }
    }
    filter.updateIds(announcementsById, leaderId);
  }

  /**
   * Sends the announcements that are due; those to {@code members} are spread over the interval.
   * Removed members get them too, since restored images of their hosts would form a second cluster.
   */
  public void onTick(List<Member> members) {
    tickCount++;
    if (!members.equals(previousMembers)) {
      previousMembers.stream()
          .filter(member -> !members.contains(member))
          .forEach(member -> forkedIds.clear(member.id()));
      previousMembers = members;
    }
    replica
        .recoveryState()
        .setReachableIds(
            members.stream()
                .map(Member::id)
                .filter(id -> replica.health().isAlive(id) && !hasForkedProcess(id))
                .toList());
    // This controller is then about to stop, and no peer may have noticed the fork yet.
    boolean contradictsLowerBound = replica.contradictsLowerBound();
    for (Member member :
        MemberCodec.mergeMembers(List.of(members, replica.lowerBound().getRemovedMembers()))) {
      if (contradictsLowerBound || (tickCount + member.id()) % Timing.ANNOUNCEMENT_TICKS == 0) {
        dueIds.set(member.id());
      }
    }
    for (int id : listForkedIds()) {
      if (!filter.isAdmitted(id)
          && tickCount >= peers[id].reachableUntilTick + DUPLICATE_REPORT_TICKS) {
        forkedIds.clear(id);
      }
    }
    dueIds.clear(replica.getLocalId());
    dueIds.stream().forEach(this::sendAnnouncement);
    dueIds.clear();
  }

  /** Returns whether the controller is this one, or sent a message recently and has its history. */
  public boolean isAgreeing(int id) {
    return id == replica.getLocalId() || (isReachable(id) && !forkedIds.get(id));
  }

  public boolean isReachable(int id) {
    return tickCount < peers[id].reachableUntilTick;
  }

  public ReplicaStatus getStatus(int id) {
    return id == replica.getLocalId() ? replica.recoveryState().getStatus() : peers[id].status;
  }

  /** Returns the last announcement of the peer's current process, or the default instance. */
  public Announcement getAnnouncement(int id) {
    return peers[id].announcement;
  }

  /** Returns the reachable peers with another history whose membership may be the newest. */
  public List<Integer> listConflictingIds() {
    return listForkedIds().stream()
        .filter(id ->
            isReachable(id)
                && hasForkedProcess(id)
                && filter.canReportMembers(id, getAnnouncement(id)))
        .toList();
  }

  private List<Integer> listForkedIds() {
    return forkedIds.isEmpty() ? List.of() : forkedIds.stream().boxed().toList();
  }

  /** Returns the forked controllers that this controller or an agreeing peer has found. */
  public List<Integer> collectForkedIds() {
    return mergeAnnouncedIds(listForkedIds(), Announcement::getForkedIdsList);
  }

  /** Returns the duplicated members that this controller or an agreeing peer has found. */
  public List<Integer> collectDuplicateIds() {
    return mergeAnnouncedIds(listDuplicateIds(), Announcement::getDuplicateIdsList);
  }

  private List<Integer> mergeAnnouncedIds(
      List<Integer> localIds, Function<Announcement, List<Integer>> field) {
    Set<Integer> ids = new TreeSet<>(localIds);
    for (int id = faultReporterIds.nextSetBit(0);
        id >= 0;
        id = faultReporterIds.nextSetBit(id + 1)) {
      if (isAgreeing(id) && filter.isAdmitted(id)) {
        ids.addAll(field.apply(peers[id].announcement));
      }
    }
    return ids.isEmpty() ? List.of() : List.copyOf(ids);
  }

  private List<Integer> listDuplicateIds() {
    return duplicatedIds.isEmpty()
        ? List.of()
        : duplicatedIds.stream()
            .filter(id -> tickCount < peers[id].duplicateUntilTick)
            .boxed()
            .toList();
  }

  /** The controller with the longer history can always compare, and announces the result. */
  private boolean provesFork(PeerMessage message) {
    Announcement announcement = message.getAnnouncement();
    return replica.contradictsHistory(message.getOrigin().getCommitted())
        || replica.contradictsHistory(announcement.getMembership().getPosition())
        || announcement.getForkedIncarnation() == replica.recoveryState().getIncarnation();
  }

  /** Raises the alarm, and ignores the peer's current process from now on. */
  public void reportFork(int id) {
    if (!forkedIds.get(id)) {
      LOGGER.error(
          "The log has forked: {} and this controller have committed different entries. Its messages are ignored.",
          Member.formatId(id));
    }
    forkedIds.set(id);
    peers[id].forkedIncarnation = peers[id].status.getIncarnation();
    dueIds.set(id);
  }

  private void reportDuplicate(int id) {
    if (tickCount >= peers[id].duplicateUntilTick) {
      LOGGER.warn(
          "Ignoring a second process of {}: log entry {} replaced it",
          Member.formatId(id),
          replica.incarnations().getReplacement(id).getIndex());
    }
    duplicatedIds.set(id);
    peers[id].duplicateUntilTick = tickCount + DUPLICATE_REPORT_TICKS;
    dueIds.set(id);
  }

  /** Unlike the alarm, this ends when another process of the peer starts. */
  public boolean hasForkedProcess(int id) {
    return forkedIds.get(id) && peers[id].forkedIncarnation == peers[id].status.getIncarnation();
  }

  private boolean hasSameLowerBound(Peer peer) {
    return peer.announcement
        .getMembership()
        .getPosition()
        .equals(replica.lowerBound().getPosition());
  }

  private void sendAnnouncement(int id) {
    CommittedMembership membership = replica.lowerBound().getMembership();
    Announcement.Builder announcement =
        Announcement.newBuilder()
            .setMembership(
                hasSameLowerBound(peers[id])
                    ? membership.toBuilder().clearMembers().clearRemovedMembers().build()
                    : membership)
            .setSecretProof(replica.lowerBound().computeSecretProof(replica.getLocalId()))
            .setLacksMembership(!replica.containsLowerBound())
            .setForkedIncarnation(
                replica.contradictsLowerBound()
                    ? peers[id].status.getIncarnation()
                    : peers[id].forkedIncarnation);
    announcement.setMemberSecretProof(
        MemberSecrets.findProof(
            replica.configurations().getNewest().stored(),
            peers[id].announcement.getMembership().getMemberSecret().getPosition(),
            replica.getLocalId()));
    if (membership.hasMemberSecret()) {
      announcement.getMembershipBuilder().getMemberSecretBuilder().clearValue();
    }
    if (filter.isAdmitted(id)) {
      announcement
          .setLastEntry(replica.log().getLastPosition())
          .setMinVersion(replica.options().supportedVersions().min())
          .setMaxVersion(replica.options().supportedVersions().max())
          .setCaughtUp(replica.hasCaughtUp())
          .addAllForkedIds(listForkedIds())
          .addAllDuplicateIds(listDuplicateIds())
          .setReplacement(replica.incarnations().getReplacement(id))
          .addAllReplicaIds(filter.listReplicaIds());
      replica.send(id, PeerMessage.newBuilder().setAnnouncement(announcement));
    } else {
      announcement.getMembershipBuilder().clearLogSecret();
      Origin.Builder origin =
          Origin.newBuilder()
              .setControllerId(replica.getLocalId())
              .setStatus(
                  ReplicaStatus.newBuilder()
                      .setIncarnation(replica.recoveryState().getIncarnation()));
      replica
          .channel()
          .send(
              id,
              PeerMessage.newBuilder()
                  .setOrigin(origin)
                  .setAnnouncement(announcement)
                  .build()
                  .toByteArray());
    }
  }
}
