package org.netquorum.simulation;

import com.google.protobuf.Message;
import io.grpc.MethodDescriptor;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.netquorum.api.AddControllerRequest;
import org.netquorum.api.ApiException;
import org.netquorum.api.ClusterServiceGrpc;
import org.netquorum.api.Done;
import org.netquorum.api.DrainRequest;
import org.netquorum.api.DrainResponse;
import org.netquorum.api.InventoryServiceGrpc;
import org.netquorum.api.Link;
import org.netquorum.api.LinkBooking;
import org.netquorum.api.ListLinksRequest;
import org.netquorum.api.ListReservationsRequest;
import org.netquorum.api.QuorumServiceGrpc;
import org.netquorum.api.Reason;
import org.netquorum.api.ReleaseRequest;
import org.netquorum.api.RemoveControllerRequest;
import org.netquorum.api.RemoveLinkRequest;
import org.netquorum.api.Reservation;
import org.netquorum.api.ReservationServiceGrpc;
import org.netquorum.api.SetQuorumRequest;
import org.netquorum.api.Topology;
import org.netquorum.model.EventQueue;
import org.netquorum.model.Member;
import org.netquorum.model.StateClass;

/** Changes the members, the quorums, the leader and the inventory through the public API. */
public final class SimulatedOperator {
  private static final long RETRY_PERIOD_NANOS = 300 * EventQueue.MILLISECOND;
  private static final long MEMBERSHIP_TIMEOUT_MILLIS = 60_000;
  private static final long RESTORE_TIMEOUT_NANOS = 30_000 * EventQueue.MILLISECOND;
  private static final Pattern FULL_TABLE_ERROR =
      Pattern.compile("max_rules [0-9]+ of switch \"(s[0-9]+)\"");

  private final SimulatedDeployment deployment;
  private final RandomGenerator random;
  private final BitSet changedLinks = new BitSet();
  private final BitSet requestedDrains = new BitSet();
  private final BitSet polledDrains = new BitSet();
  private List<Integer> memberIds;

  /** Differs from {@link #memberIds} until the requested change is acknowledged. */
  private List<Integer> nextMemberIds;

  SimulatedOperator(SimulatedDeployment deployment) {
    this.deployment = deployment;
    random = deployment.getRandom();
    memberIds = IntStream.rangeClosed(1, deployment.getSettings().memberCount()).boxed().toList();
    nextMemberIds = memberIds;
  }

  public List<Integer> getMemberIds() {
    return memberIds;
  }

  /** Returns each set of members that may be the committed one. */
  public List<List<Integer>> getPossibleMemberships() {
    return List.of(memberIds, nextMemberIds);
  }

  /** Reads the bookings of all links, by direction. */
  public Map<Integer, LinkBooking> readBookings() {
    return deployment
        .retryCall(
            memberIds,
            InventoryServiceGrpc.getListLinksMethod(),
            ListLinksRequest.getDefaultInstance())
        .awaitResponse()
        .getLinksList()
        .stream()
        .collect(
            Collectors.toMap(
                link ->
                    deployment.getDataPlane().getDirection(link.getSource(), link.getSourcePort()),
                link -> link));
  }

  public List<Reservation> listReservations() {
    return deployment
        .retryCall(
            memberIds,
            ReservationServiceGrpc.getListReservationsMethod(),
            ListReservationsRequest.newBuilder().setPageSize(500).build())
        .awaitResponse()
        .getReservationsList();
  }

  public void releaseReservation(Reservation reservation) {
    deployment.retryCall(
        memberIds,
        ReservationServiceGrpc.getReleaseMethod(),
        ReleaseRequest.newBuilder()
            .setId(reservation.getId())
            .setRequestId(random.nextLong())
            .build());
  }

  /** Adds or removes one controller. The cluster never gets smaller than it was at first. */
  void changeMembers() {
    DeploymentSettings settings = deployment.getSettings();
    if (!memberIds.equals(nextMemberIds) || settings.spareCount() == 0) {
      return;
    }
    List<Integer> spareIds =
        deployment.getHosts().stream()
            .map(ControllerHost::getId)
            .filter(id -> !memberIds.contains(id))
            .toList();
    if (memberIds.size() == settings.memberCount()
        || (!spareIds.isEmpty() && random.nextBoolean())) {
      Member added = settings.createMember(deployment.drawElement(spareIds));
      nextMemberIds = Stream.concat(memberIds.stream(), Stream.of(added.id())).toList();
      requestMembershipChange(
          ClusterServiceGrpc.getAddControllerMethod(),
          AddControllerRequest.newBuilder()
              .setId(Member.formatId(added.id()))
              .setRegion(added.region())
              .setHost(added.host())
              .setPeerPort(added.peerPort())
              .setApiPort(added.apiPort())
              .setOpenflowPort(added.openflowPort())
              .build());
    } else {
      int removedId = deployment.drawElement(memberIds);
      nextMemberIds = memberIds.stream().filter(id -> id != removedId).toList();
      requestMembershipChange(
          ClusterServiceGrpc.getRemoveControllerMethod(),
          RemoveControllerRequest.newBuilder().setId(Member.formatId(removedId)).build());
    }
  }

  private <Q extends Message> void requestMembershipChange(
      MethodDescriptor<Q, Done> method, Q request) {
    var call = deployment.startCall(deployment.drawElement(memberIds), method, request);
    call.addCallback(() -> {
      if (call.isSuccessful() || call.getReason() == Reason.NOT_FOUND) {
        memberIds = nextMemberIds;
      } else {
        deployment
            .getEvents()
            .schedule(RETRY_PERIOD_NANOS, () -> requestMembershipChange(method, request));
      }
    });
  }

  /**
   * Pins the read quorum of reservations to 1 or 2, so that entries become visible well after their
   * commit.
   */
  void pinSmallReadQuorum() {
    int readQuorum = random.nextInt(1, 3);
    deployment
        .retryCall(
            memberIds,
            QuorumServiceGrpc.getSetQuorumMethod(),
            SetQuorumRequest.newBuilder()
                .setClass_(StateClass.RESERVATION.getApiName())
                .setWriteQuorum(memberIds.size() + 1 - readQuorum)
                .setReadQuorum(readQuorum)
                .build())
        .awaitResponse();
  }

  /** Pins a class to any size, unsafe ones included, or returns it to the policy. */
  void changeQuorum() {
    StateClass stateClass =
        random.nextBoolean()
            ? StateClass.RESERVATION
            : deployment.drawElement(List.of(StateClass.values()));
    SetQuorumRequest.Builder request =
        SetQuorumRequest.newBuilder().setClass_(stateClass.getApiName());
    if (random.nextInt(4) == 0) {
      request.setAdaptive(true);
    } else {
      int writeQuorum = random.nextInt(memberIds.size() / 2, memberIds.size() + 1);
      request
          .setWriteQuorum(writeQuorum)
          .setReadQuorum(
              memberIds.size() - writeQuorum + (random.nextInt(4) == 0 ? random.nextInt(3) : 1));
    }
    deployment.startCall(
        deployment.drawElement(memberIds), QuorumServiceGrpc.getSetQuorumMethod(), request.build());
  }

  /**
   * Drains {@code controllerId} and a random subset of the other members at once, sometimes during
   * a membership change. Returns the action that cancels these drains.
   */
  Runnable startConcurrentDrains(int controllerId) {
    List<Integer> ids =
        Stream.concat(Stream.of(controllerId), memberIds.stream().filter(_ -> random.nextBoolean()))
            .distinct()
            .toList();
    if (random.nextBoolean()) {
      changeMembers();
    }
    ids.forEach(id -> setDraining(id, true));
    return () -> ids.forEach(id -> setDraining(id, false));
  }

  private void setDraining(int controllerId, boolean isDraining) {
    requestedDrains.set(controllerId, isDraining);
    if (!polledDrains.get(controllerId)) {
      polledDrains.set(controllerId);
      pollDrain(controllerId);
    }
  }

  /** Repeats the call, like the command line, until it has the requested result or is refused. */
  private void pollDrain(int controllerId) {
    boolean isDraining = requestedDrains.get(controllerId);
    var call =
        deployment.startCall(
            controllerId,
            ClusterServiceGrpc.getDrainMethod(),
            DrainRequest.newBuilder().setCancel(!isDraining).build());
    call.addCallback(() -> {
      boolean isUnfinished =
          call.isSuccessful()
              ? isDraining && !call.getResponse().equals(DrainResponse.getDefaultInstance())
              : (call.isRetryable() || call.getReason() == Reason.STALE_FENCE)
                  && memberIds.contains(controllerId);
      if (isUnfinished || isDraining != requestedDrains.get(controllerId)) {
        deployment.getEvents().schedule(RETRY_PERIOD_NANOS, () -> pollDrain(controllerId));
      } else {
        polledDrains.clear(controllerId);
      }
    });
  }

  /** Removes a link of limited capacity, or loads it with another capacity. */
  void changeInventory() {
    int linkIndex =
        random.nextBoolean() && !changedLinks.isEmpty()
            ? changedLinks.nextSetBit(0)
            : random.nextInt(deployment.getDataPlane().getLinkCount());
    Link link = deployment.getDataPlane().getLink(linkIndex);
    if (link.getCapacityMbps() == Topologies.UNLIMITED_MBPS) {
      return;
    }
    changedLinks.set(linkIndex);
    int controllerId = deployment.drawElement(memberIds);
    if (random.nextInt(3) == 0) {
      deployment.startCall(
          controllerId,
          InventoryServiceGrpc.getRemoveLinkMethod(),
          RemoveLinkRequest.newBuilder()
              .setSwitch(link.getSource())
              .setPort(link.getSourcePort())
              .setForce(true)
              .build());
    } else {
      long capacityMbps = random.nextLong(link.getCapacityMbps() / 2, 2 * link.getCapacityMbps());
      deployment.startCall(
          controllerId,
          InventoryServiceGrpc.getLoadTopologyMethod(),
          Topology.newBuilder().addLinks(link.toBuilder().setCapacityMbps(capacityMbps)).build());
    }
  }

  /** Ends all drains, completes the membership change, and restores the removed links. */
  void finishChanges() {
    requestedDrains.stream().boxed().toList().forEach(id -> setDraining(id, false));
    deployment.runUntil(
        MEMBERSHIP_TIMEOUT_MILLIS,
        "the members " + memberIds + " become " + nextMemberIds,
        () -> memberIds.equals(nextMemberIds));
    deployment.runUntil(MEMBERSHIP_TIMEOUT_MILLIS, "all drains have ended", polledDrains::isEmpty);
    Topology.Builder topology = Topology.newBuilder();
    changedLinks.stream()
        .mapToObj(deployment.getDataPlane()::getLink)
        .forEach(link ->
            topology.addLinks(link.toBuilder().setCapacityMbps(2 * link.getCapacityMbps())));
    if (!changedLinks.isEmpty()) {
      restoreLinks(topology.build());
    }
  }

  /**
   * Reservations may have booked the rules that a removed link had. Releases one at a time at such
   * a switch, until the link's static rules fit. Any other refusal fails the run.
   */
  private void restoreLinks(Topology topology) {
    long deadlineNanos = deployment.getNanos() + RESTORE_TIMEOUT_NANOS;
    while (true) {
      var call =
          deployment.retryCall(memberIds, InventoryServiceGrpc.getLoadTopologyMethod(), topology);
      try {
        call.awaitResponse();
        return;
      } catch (ApiException refusal) {
        Matcher fullTable = FULL_TABLE_ERROR.matcher(refusal.getMessage());
        if (!fullTable.lookingAt()
            || !hasRemovedLink(fullTable.group(1))
            || deployment.getNanos() > deadlineNanos) {
          throw refusal;
        }
        releaseReservationAt(fullTable.group(1));
        deployment.getEvents().runFor(RETRY_PERIOD_NANOS / EventQueue.MILLISECOND);
      }
    }
  }

  private boolean hasRemovedLink(String switchId) {
    Map<Integer, LinkBooking> bookings = readBookings();
    return changedLinks.stream()
        .filter(linkIndex -> !bookings.containsKey(2 * linkIndex))
        .mapToObj(deployment.getDataPlane()::getLink)
        .anyMatch(link -> link.getSource().equals(switchId) || link.getTarget().equals(switchId));
  }

  private void releaseReservationAt(String switchId) {
    listReservations().stream()
        .filter(reservation ->
            reservation.getSource().equals(switchId)
                || reservation.getDestination().equals(switchId)
                || reservation.getPathList().stream()
                    .anyMatch(hop -> hop.getSwitch().equals(switchId)))
        .findFirst()
        .ifPresent(this::releaseReservation);
  }
}
