package org.netquorum.server.status;

import java.util.Optional;
import org.netquorum.api.ClusterStatus;
import org.netquorum.api.ControllerStatus;
import org.netquorum.config.ControllerConfig;
import org.netquorum.consensus.LogAdministration;
import org.netquorum.consensus.core.ConsensusModule;
import org.netquorum.inventory.Inventory;
import org.netquorum.model.Grant;
import org.netquorum.model.Member;
import org.netquorum.model.OwnerTable;
import org.netquorum.model.VersionRange;
import org.netquorum.policy.HealthMonitor;
import org.netquorum.reservation.StateLimit;
import org.netquorum.reservation.state.ReservationCounts;
import org.netquorum.reservation.state.ReservationStateMachine;
import org.netquorum.runtime.PeerTransport;
import org.netquorum.runtime.Scheduler;
import org.netquorum.southbound.Southbound;
import org.netquorum.transport.ConnectionLimiter;
import org.netquorum.view.NetworkView;

/**
 * Describes the cluster as this controller sees it, with its problems in words. State thread only.
 */
public final class StatusReporter {
  /** The part of the status whose cost grows with the number of links. */
  public record ViewSummary(NetworkMonitor.Scan scan, int freshLinkCount, int pendingLinkCount) {}

  private final ControllerConfig config;
  private final ConsensusModule log;
  private final PeerTransport peers;
  private final HealthMonitor health;
  private final ReservationStateMachine reservations;
  private final OwnerTable owners;
  private final NetworkView view;
  private final Southbound southbound;
  private final NetworkMonitor network;
  private final AccessPortMonitor accessPorts;
  private final PathMonitor paths;
  private final QuorumProblems quorum;
  private final StateLimit stateLimit;
  private final Readiness readiness;
  private final Scheduler stateThread;
  private final long startNanos;

  public StatusReporter(
      ControllerConfig config,
      ConsensusModule log,
      PeerTransport peers,
      HealthMonitor health,
      ReservationStateMachine reservations,
      OwnerTable owners,
      NetworkView view,
      Southbound southbound,
      StateLimit stateLimit,
      NetworkMonitor network,
      QuorumProblems quorum,
      Readiness readiness,
      Scheduler stateThread) {
    this.config = config;
    this.log = log;
    this.peers = peers;
    this.health = health;
    this.reservations = reservations;
    this.owners = owners;
    this.view = view;
    this.southbound = southbound;
    this.network = network;
    this.readiness = readiness;
    this.stateThread = stateThread;
    this.stateLimit = stateLimit;
    startNanos = stateThread.getNanos();
    this.quorum = quorum;
    accessPorts = new AccessPortMonitor(reservations, view.getSwitchStates());
    paths = new PathMonitor(reservations);
    reservations.addListener(accessPorts);
    reservations.addListener(paths);
    view.setDetailListener(accessPorts::markSwitchChanged);
  }

  /** Visits all links, on any thread. */
  public ViewSummary summarizeView() {
    return new ViewSummary(network.getScan(), view.getFreshLinkCount(), view.getPendingLinkCount());
  }

  public ClusterStatus getStatus() {
    return getStatus(summarizeView(), Grant.UNRESTRICTED);
  }

  /** Returns only what a client needs to choose a controller. */
  public ClusterStatus getReadiness() {
    return createStatus(ConnectionLimiter.PROCESS.findProblem().isEmpty())
        .setReadinessOnly(true)
        .addControllers(
            ControllerStatus.newBuilder()
                .setId(Member.formatId(config.id()))
                .setAlive(true)
                .setDegradedReason(health.isDegraded(config.id()) ? "slow" : ""))
        .build();
  }

  private ClusterStatus.Builder createStatus(boolean hasFreeDescriptors) {
    boolean isServing = quorum.findUnreadyCause() == null;
    return ClusterStatus.newBuilder()
        .setClusterId(config.clusterId())
        .setController(Member.formatId(config.id()))
        .setServing(isServing)
        .setReady(isServing && hasFreeDescriptors && !health.isDegraded(config.id()));
  }

  /** The problems name only reservations within {@code grant}. */
  public ClusterStatus getStatus(ViewSummary summary, Grant grant) {
    LogAdministration.LogStatus logStatus = log.getAdministration().getStatus();
    NetworkMonitor.Scan scan = summary.scan();
    Inventory inventory = scan.inventory();
    ReservationCounts counts = reservations.getCounts();
    int[] ownedCounts = new int[Member.MAX_ID + 1];
    for (int index = 0; index < inventory.getSwitchCount(); index++) {
      ownedCounts[owners.getOwner(index).controllerId()] +=
          inventory.isSwitchRemoved(index) ? 0 : 1;
    }
    Optional<String> descriptorProblem = ConnectionLimiter.PROCESS.findProblem();
    ClusterStatus.Builder status =
        createStatus(descriptorProblem.isEmpty())
            .setClusterVersion(log.getClusterVersion())
            .setCaughtUp(hasCaughtUp())
            .setLeader(Member.formatId(log.getLeaderId()))
            .setTerm(logStatus.term())
            .setAppliedIndex(log.getAppliedIndex())
            .setSwitchCount(inventory.getPresentSwitchCount())
            .setLinkCount(inventory.getPresentLinkCount())
            .setOwnedSwitchCount(inventory.getPresentSwitchCount() - ownedCounts[0])
            .setReconciledSwitchCount(southbound.getReconciledSwitchCount())
            .setFreshLinkCount(summary.freshLinkCount())
            .setPendingLinkCount(summary.pendingLinkCount())
            .setDownLinkCount(scan.getCount(NetworkFault.LINK_DOWN))
            .setUnreachableSwitchCount(scan.getCount(NetworkFault.SWITCH_UNREACHABLE))
            .setReservationCount(counts.total())
            .setDownReservationCount(counts.down())
            .setUnprotectedReservationCount(reservations.getIndex().countUnprotected())
            .setPendingReservationCount(counts.unconfirmed())
            .setViewAgeMs(getViewAgeMillis(scan));
    for (Member member : quorum.listMembers()) {
      VersionRange versions =
          member.id() == config.id()
              ? log.getSupportedVersions()
              : peers.findSupportedVersions(member.id());
      status.addControllers(
          ControllerStatus.newBuilder()
              .setId(Member.formatId(member.id()))
              .setRegion(member.region())
              .setApiUrl(config.getApiUrl(member))
              .setAlive(health.isAlive(member.id()))
              .setConfirmed(logStatus.confirmedIds().contains(member.id()))
              .setDrained(log.getDrainedIds().contains(member.id()))
              .setDegradedReason(health.describeDegradation(member.id()))
              .setMinVersion(versions == null ? 0 : versions.min())
              .setMaxVersion(versions == null ? 0 : versions.max())
              .setOwnedSwitchCount(ownedCounts[member.id()])
              .setRoundTripMs(health.getRoundTripNanos(member.id()) / 1e6));
      addConfigurationProblem(status, member);
      if (health.isDegraded(member.id())) {
        status.addProblems(
            "%s is degraded and only votes: %s; check its CPU and network"
                .formatted(Member.formatId(member.id()), health.describeDegradation(member.id())));
      }
    }
    descriptorProblem.ifPresent(status::addProblems);
    if (peers.isReleaseOutdated()) {
      // The refused peers look dead, so the remedies for a lost quorum would be wrong.
      status.addProblems(
          "this controller cannot join, since its release is older than the cluster version; upgrade it");
    } else {
      status.addAllProblems(quorum.describeProblems());
    }
    status.addAllProblems(peers.getProblems());
    if (status.getCaughtUp()) {
      addNetworkProblems(status, scan, grant);
    } else {
      status.addProblems(
          "the numbers of switches, links and reservations are unknown until this controller has caught up");
    }
    return status.build();
  }

  private void addConfigurationProblem(ClusterStatus.Builder status, Member member) {
    Member configured =
        member.id() == config.id()
            ? config.getLocalMember()
            : peers.findConfiguredMember(member.id());
    if (configured != null && !configured.equals(member)) {
      status.addProblems(
          "the config.json of %s states %s, but the cluster uses %s; restore the file, or replace the controller"
              .formatted(
                  Member.formatId(member.id()),
                  describeMember(configured),
                  describeMember(member)));
    }
  }

  private static String describeMember(Member member) {
    return "(region %s, host %s, peer_port %d, api_port %d, openflow_port %d)"
        .formatted(
            member.region(),
            member.host(),
            member.peerPort(),
            member.apiPort(),
            member.openflowPort());
  }

  private boolean hasCaughtUp() {
    return log.isReady() || readiness.hasCaughtUp();
  }

  private double getViewAgeMillis(NetworkMonitor.Scan scan) {
    long staleSinceNanos = hasCaughtUp() ? scan.staleSinceNanos() : startNanos;
    return hasCaughtUp() && scan.getCount(NetworkFault.SWITCH_STALE) == 0
        ? view.getAgeMillis()
        : (NetworkView.MAX_AGE_NANOS + stateThread.getNanos() - staleSinceNanos) / 1e6;
  }

  private void addNetworkProblems(
      ClusterStatus.Builder status, NetworkMonitor.Scan scan, Grant grant) {
    if (status.getReady() && status.getSwitchCount() == 0) {
      status.addProblems("the inventory is empty; run \"netquorum topology load\"");
    }
    addCount(
        status,
        status.getSwitchCount() - status.getOwnedSwitchCount(),
        "switches without an owner, waiting for a connection");
    status.addAllProblems(network.describeProblems(scan));
    status
        .addAllProblems(accessPorts.describeProblems())
        .addAllProblems(paths.describeProblems(grant));
    addCount(
        status,
        status.getDownReservationCount(),
        "reservations that are DOWN, waiting for a repair or for capacity");
    addCount(
        status,
        status.getUnprotectedReservationCount(),
        "reservations without the standby path that they ask for (\"netquorum list --unprotected\")");
    status.addAllProblems(southbound.getProblems());
    NestedPrefixProblem.findProblem(reservations.getState(), view.getSwitchStates())
        .ifPresent(status::addProblems);
    RuleLimitProblem.findProblem(reservations.getBookings()).ifPresent(status::addProblems);
    stateLimit.findProblem().ifPresent(status::addProblems);
  }

  private static void addCount(ClusterStatus.Builder status, int count, String description) {
    if (count > 0) {
      status.addProblems(description + ": " + count);
    }
  }
}
