package org.netquorum.server.service;

import java.util.List;
import java.util.stream.Collectors;
import org.netquorum.api.ClusterStatus;
import org.netquorum.api.ControllerStatus;
import org.netquorum.config.ControllerConfig;
import org.netquorum.consensus.ConsensusModule;
import org.netquorum.consensus.LogAdministration;
import org.netquorum.model.Inventory;
import org.netquorum.model.Member;
import org.netquorum.model.OwnerTable;
import org.netquorum.model.PeerHealth;
import org.netquorum.model.StateClass;
import org.netquorum.reservation.state.ReservationCounts;
import org.netquorum.reservation.state.ReservationStateMachine;
import org.netquorum.southbound.Southbound;
import org.netquorum.view.NetworkView;

/**
 * Describes the cluster as this controller sees it, with its problems in words. Log thread only.
 */
public final class StatusReporter {
  private final ControllerConfig config;
  private final ConsensusModule log;
  private final PeerHealth health;
  private final ReservationStateMachine reservations;
  private final OwnerTable owners;
  private final NetworkView view;
  private final Southbound southbound;

  public StatusReporter(
      ControllerConfig config,
      ConsensusModule log,
      PeerHealth health,
      ReservationStateMachine reservations,
      OwnerTable owners,
      NetworkView view,
      Southbound southbound) {
    this.config = config;
    this.log = log;
    this.health = health;
    this.reservations = reservations;
    this.owners = owners;
    this.view = view;
    this.southbound = southbound;
  }

  public ClusterStatus getStatus() {
    LogAdministration.LogStatus logStatus = log.getAdministration().getStatus();
    Inventory inventory = reservations.getInventory();
    ReservationCounts counts = reservations.getCounts();
    int[] ownedCounts = new int[Member.MAX_ID + 1];
    for (int index = 0; index < inventory.getSwitchCount(); index++) {
      ownedCounts[owners.getOwner(index).controllerId()] +=
          inventory.isSwitchRemoved(index) ? 0 : 1;
    }
    ClusterStatus.Builder status =
        ClusterStatus.newBuilder()
            .setClusterId(config.clusterId())
            .setController(Member.formatId(config.id()))
            .setReady(log.isReady())
            .setLeader(Member.formatId(log.getLeaderId()))
            .setTerm(logStatus.term())
            .setAppliedIndex(log.getAppliedIndex())
            .setSwitchCount(inventory.getPresentSwitchCount())
            .setLinkCount(inventory.getPresentLinkCount())
            .setOwnedSwitchCount(inventory.getPresentSwitchCount() - ownedCounts[0])
            .setReconciledSwitchCount(southbound.getReconciledSwitchCount())
            .setFreshLinkCount(view.getFreshLinkCount())
            .setReservationCount(counts.total())
            .setDownReservationCount(counts.down())
            .setPendingReservationCount(counts.unsettled())
            .setViewAgeMs(view.getAgeMillis());
    for (Member member : log.getMembers()) {
      status.addControllers(
          ControllerStatus.newBuilder()
              .setId(Member.formatId(member.id()))
              .setRegion(member.region())
              .setApiUrl(config.getApiUrl(member))
              .setAlive(health.isAlive(member.id()))
              .setConfirmed(logStatus.confirmedIds().contains(member.id()))
              .setOwnedSwitchCount(ownedCounts[member.id()])
              .setRoundTripMs(health.getRoundTripNanos(member.id()) / 1e6));
    }
    addQuorumProblems(status, logStatus);
    addNetworkProblems(status);
    return status.build();
  }

  private void addQuorumProblems(
      ClusterStatus.Builder status, LogAdministration.LogStatus logStatus) {
    if (log.getMembers().stream().noneMatch(member -> member.id() == config.id())) {
      status.addProblems("this controller is not a member; if it was removed, stop its process");
      return;
    }
    int memberCount = status.getControllersCount();
    List<String> silentIds =
        status.getControllersList().stream()
            .filter(controller -> !controller.getAlive())
            .map(ControllerStatus::getId)
            .toList();
    int liveCount = memberCount - silentIds.size();
    if (!silentIds.isEmpty()) {
      status.addProblems("no answer from " + String.join(", ", silentIds));
    }
    if (liveCount <= memberCount / 2) {
      status.addProblems(
          "no quorum: this controller reaches "
              + liveCount
              + " of "
              + memberCount
              + " controllers and needs "
              + (memberCount / 2 + 1));
    } else if (log.getLeaderId() == 0
        && !logStatus.confirmed()
        && !logStatus.awaitedIds().isEmpty()) {
      status.addProblems(
          "no leader: after a restart the election waits for "
              + logStatus.awaitedIds().stream()
                  .map(Member::formatId)
                  .collect(Collectors.joining(", "))
              + "; if they are lost and no disk was rolled back, run \"netquorum accept-disks\"");
    } else if (log.getLeaderId() == 0) {
      status.addProblems("no leader: an election is in progress");
    } else if (!status.getReady()) {
      status.addProblems(
          "this controller is catching up and has applied the log through index "
              + status.getAppliedIndex());
    }
    for (StateClass stateClass : List.of(StateClass.RESERVATION, StateClass.OWNERSHIP)) {
      LogAdministration.QuorumSetting quorum = log.getAdministration().getQuorum(stateClass);
      if (liveCount > memberCount / 2 && liveCount < quorum.size().write()) {
        status.addProblems(
            stateClass.getApiName()
                + " writes wait: write_quorum is "
                + quorum.size().write()
                + (quorum.adaptive() ? "" : ", pinned,")
                + " and "
                + liveCount
                + " controllers answer");
      }
    }
  }

  private void addNetworkProblems(ClusterStatus.Builder status) {
    if (status.getReady() && status.getSwitchCount() == 0) {
      status.addProblems("the inventory is empty; run \"netquorum topology load\"");
    }
    addCount(
        status,
        status.getSwitchCount() - status.getOwnedSwitchCount(),
        "switches without an owner, waiting for a connection");
    addCount(
        status,
        status.getLinkCount() - status.getFreshLinkCount(),
        "links that are stale or have an unreachable switch");
    addCount(
        status,
        status.getDownReservationCount(),
        "reservations that are DOWN, waiting for a repair or for capacity");
    status.addAllProblems(southbound.getProblems());
  }

  private static void addCount(ClusterStatus.Builder status, int count, String description) {
    if (count > 0) {
      status.addProblems(description + ": " + count);
    }
  }
}
