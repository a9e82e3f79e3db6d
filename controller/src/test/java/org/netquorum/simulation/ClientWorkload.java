package org.netquorum.simulation;

import com.google.protobuf.Message;
import io.grpc.MethodDescriptor;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import org.netquorum.api.ClusterServiceGrpc;
import org.netquorum.api.GetOwnerRequest;
import org.netquorum.api.GetReservationRequest;
import org.netquorum.api.GetStatusRequest;
import org.netquorum.api.InventoryServiceGrpc;
import org.netquorum.api.ListLinksRequest;
import org.netquorum.api.ListReservationsRequest;
import org.netquorum.api.Match;
import org.netquorum.api.OwnershipServiceGrpc;
import org.netquorum.api.Payload;
import org.netquorum.api.Protection;
import org.netquorum.api.Reason;
import org.netquorum.api.ReleaseRequest;
import org.netquorum.api.Reservation;
import org.netquorum.api.ReservationServiceGrpc;
import org.netquorum.api.ReservationState;
import org.netquorum.api.ReserveRequest;
import org.netquorum.api.ResizeRequest;
import org.netquorum.api.ViewRequest;
import org.netquorum.api.ViewServiceGrpc;
import org.netquorum.model.EventQueue;

/**
 * Clients that race on a few reservation ids through the public API, and retry or abandon writes.
 * Each reserve has its own {@code max_delay_us} and {@code egress_port}, by which the checkers
 * recognize its reservation in replies and in packets.
 */
final class ClientWorkload {
  private static final int MAX_BANDWIDTH_MBPS = 100;
  private static final int FIRST_EGRESS_PORT = 100;
  private static final int FIRST_ETHERNET_PORT = 10_000;
  private static final int CALLS_PER_ID = 60;
  private static final int MAX_RETRY_COUNT = 3;

  /** What the clients know of an id, which may be outdated. */
  private static final class IdState {
    final int number;
    int callCount;
    ReserveRequest lastReserve;
    Reservation lastReply;

    IdState(int number) {
      this.number = number;
    }

    String getId() {
      return "r" + number;
    }
  }

  private final SimulatedDeployment deployment;
  private final RandomGenerator random;
  private final List<IdState> activeIds = new ArrayList<>();
  private final int maxRetryCount;

  /** The share of write attempts that get a timeout of at most 2 s. */
  private final double shortTimeoutProbability;

  /** Reserves take these in turn; without any, they name no priority. */
  List<Integer> priorities = List.of();

  /** Whether three of four reserves are bidirectional. */
  boolean hasTwoWayReserves;

  /** Whether those with a match may be Ethernet services, which need the full MTU on all links. */
  boolean hasEthernetServices;

  /** Whether two of three reserves ask for a standby path, and some resizes change that. */
  boolean hasStandbys;

  private int idCount;
  private int reserveCount;
  private int openWriteCount;
  private String sessionToken = "";
  private boolean sessionBusy;

  ClientWorkload(SimulatedDeployment deployment) {
    this.deployment = deployment;
    random = deployment.getRandom();
    maxRetryCount = random.nextBoolean() ? 0 : MAX_RETRY_COUNT;
    shortTimeoutProbability = random.nextBoolean() ? 0.1 : 0.8;
    for (int count = random.nextInt(2, 24); count > 0; count--) {
      activeIds.add(new IdState(idCount++));
    }
  }

  /** Returns whether no write is in progress or waits for a retry. */
  boolean isIdle() {
    return openWriteCount == 0;
  }

  /** Starts one call, or sometimes a burst that shares batches and races for capacity. */
  void startCalls() {
    for (int count = random.nextInt(20) == 0 ? random.nextInt(2, 12) : 1; count > 0; count--) {
      switch (random.nextInt(16)) {
        case 0 -> listReservations("", random.nextBoolean() ? 500 : random.nextInt(3, 10));
        case 1 ->
            deployment.startCall(
                drawControllerId(),
                InventoryServiceGrpc.getListLinksMethod(),
                ListLinksRequest.getDefaultInstance());
        case 2 ->
            deployment.startCall(
                drawControllerId(),
                OwnershipServiceGrpc.getGetOwnerMethod(),
                GetOwnerRequest.newBuilder().setId(drawSwitchId()).build());
        case 3, 4 -> readTopology();
        case 5 ->
            deployment.startCall(
                drawControllerId(),
                ViewServiceGrpc.getGetLoadMethod(),
                ViewRequest.newBuilder().setSwitch(drawSwitchId()).build());
        case 6 ->
            deployment.startCall(
                drawControllerId(),
                ClusterServiceGrpc.getGetStatusMethod(),
                GetStatusRequest.getDefaultInstance());
        default -> startReservationCall(drawId());
      }
    }
  }

  /** A few ids are far busier than the rest. An id that is replaced keeps its reservation. */
  private IdState drawId() {
    int index = (int) (activeIds.size() * Math.pow(random.nextDouble(), 2));
    if (activeIds.get(index).callCount++ == CALLS_PER_ID) {
      activeIds.set(index, new IdState(idCount++));
    }
    return activeIds.get(index);
  }

  private void startReservationCall(IdState state) {
    switch (state.lastReply == null && random.nextBoolean() ? 0 : random.nextInt(8)) {
      case 0 -> startReserve(state);
      case 1, 2, 3 ->
          startWrite(
              state,
              ReservationServiceGrpc.getResizeMethod(),
              ResizeRequest.newBuilder()
                  .setId(state.getId())
                  .setBandwidthMbps(drawBandwidthMbps())
                  .setProtection(
                      hasStandbys && random.nextInt(4) == 0
                          ? drawProtection()
                          : Protection.PROTECTION_UNSPECIFIED)
                  .setExpectedRevision(drawExpectedRevision(state))
                  .setWaitFor(drawWaitFor())
                  .setRequestId(drawRequestId())
                  .build());
      case 4 ->
          startWrite(
              state,
              ReservationServiceGrpc.getReleaseMethod(),
              ReleaseRequest.newBuilder()
                  .setId(state.getId())
                  .setExpectedRevision(drawExpectedRevision(state))
                  .setCancelRequestId(
                      state.lastReserve != null && random.nextInt(3) == 0
                          ? state.lastReserve.getRequestId()
                          : 0)
                  .setWaitFor(drawWaitFor())
                  .setRequestId(drawRequestId())
                  .build());
      default -> readReservation(state);
    }
  }

  private void startReserve(IdState state) {
    boolean repeatsBody = state.lastReserve != null && random.nextInt(8) == 0;
    ReserveRequest.Builder request =
        repeatsBody ? state.lastReserve.toBuilder() : drawReserveBody(state);
    state.lastReserve = request.setWaitFor(drawWaitFor()).setRequestId(drawRequestId()).build();
    startWrite(state, ReservationServiceGrpc.getReserveMethod(), state.lastReserve);
  }

  private ReserveRequest.Builder drawReserveBody(IdState state) {
    int switchCount = deployment.getDataPlane().getSwitches().size();
    int source =
        random.nextInt(4) == 0 ? random.nextInt(switchCount) : state.number / 4 % switchCount;
    int tag = ++reserveCount;
    ReserveRequest.Builder request =
        ReserveRequest.newBuilder()
            .setId(state.getId())
            .setSource(Topologies.formatSwitchId(source))
            .setDestination(
                Topologies.formatSwitchId((source + random.nextInt(1, switchCount)) % switchCount))
            .setBandwidthMbps(drawBandwidthMbps())
            .setMaxDelayUs(random.nextInt(2, 30) * Topologies.DELAY_UNIT_MICROS + tag);
    if (!priorities.isEmpty()) {
      request.setPriority(priorities.get(tag % priorities.size()));
    }
    // Of four consecutive ids, one has a wide match, two have matches inside it, and one has none.
    int groupOffset = state.number % 4;
    if (groupOffset < 3) {
      request
          .setAllowOverlap(true)
          .getMatchBuilder()
          .setIpv4Destination(
              "10.%d.%d.0/%d".formatted(state.number / 4, groupOffset, groupOffset == 0 ? 16 : 24))
          .setEgressPort(FIRST_EGRESS_PORT + tag);
      if (Topologies.hasSwitchLimits(deployment.getSettings().topology())) {
        request
            .setAllowOverlap(random.nextBoolean())
            .getMatchBuilder()
            .setInPort(Topologies.ACCESS_PORT);
      }
    }
    if (hasTwoWayReserves) {
      drawService(request, tag);
    }
    if (hasStandbys && !request.getSource().equals(request.getDestination())) {
      request.setProtection(drawProtection());
    }
    return request;
  }

  private Protection drawProtection() {
    return random.nextInt(3) == 0 ? Protection.NONE : Protection.STANDBY;
  }

  /** Every match gets an in_port, so that none overlaps the unique port of a reverse direction. */
  private void drawService(ReserveRequest.Builder request, int tag) {
    request.setBidirectional(random.nextInt(4) > 0).setPayload(Payload.IPV4);
    if (!request.hasMatch()) {
      return;
    }
    Match.Builder match = request.getMatchBuilder().setInPort(Topologies.ACCESS_PORT);
    if (hasEthernetServices
        && isOpenVSwitch(request.getSource())
        && isOpenVSwitch(request.getDestination())
        && random.nextBoolean()) {
      request.setPayload(Payload.ETHERNET).setAllowOverlap(false);
      match
          .clearIpv4Destination()
          .setInPort(FIRST_ETHERNET_PORT + tag)
          .setVlan(random.nextInt(3))
          .setEgressVlan(random.nextInt(3));
      if (random.nextInt(4) == 0) {
        request.setDestination(request.getSource());
      }
    }
  }

  private boolean isOpenVSwitch(String switchId) {
    DataPlane dataPlane = deployment.getDataPlane();
    return dataPlane
        .getSwitch(dataPlane.getSwitchIndex(switchId))
        .getTables()
        .model
        .isOpenVSwitch();
  }

  private <Q extends Message, R extends Message> void startWrite(
      IdState state, MethodDescriptor<Q, R> method, Q request) {
    openWriteCount++;
    sendAttempt(state, method, request, deployment.getNanos(), random.nextInt(maxRetryCount + 1));
  }

  private <Q extends Message, R extends Message> void sendAttempt(
      IdState state,
      MethodDescriptor<Q, R> method,
      Q request,
      long firstAttemptNanos,
      int remainingRetryCount) {
    ClientCall<Q, R> call = deployment.startCall(drawControllerId(), method, request);
    if (random.nextDouble() < shortTimeoutProbability) {
      deployment.getEvents().schedule(drawShortDelayNanos() + drawShortDelayNanos(), call::abandon);
    }
    call.addCallback(() -> {
      recordResult(state, call);
      if (call.isRetryable() && remainingRetryCount > 0) {
        deployment
            .getEvents()
            .schedule(
                drawShortDelayNanos(),
                () ->
                    sendAttempt(
                        state,
                        method,
                        setRetryAge(request, deployment.getNanos() - firstAttemptNanos),
                        firstAttemptNanos,
                        remainingRetryCount - 1));
      } else {
        openWriteCount--;
      }
    });
  }

  @SuppressWarnings("unchecked") // The builder of a Q builds a Q.
  private static <Q extends Message> Q setRetryAge(Q request, long ageNanos) {
    return (Q)
        request.toBuilder()
            .setField(
                request.getDescriptorForType().findFieldByName("retry_age_ms"),
                (int) Math.ceilDiv(ageNanos, EventQueue.MILLISECOND))
            .build();
  }

  private void readReservation(IdState state) {
    var call =
        deployment.startCall(
            drawControllerId(),
            ReservationServiceGrpc.getGetReservationMethod(),
            GetReservationRequest.newBuilder().setId(state.getId()).build());
    call.addCallback(() -> recordResult(state, call));
  }

  /** A stale answer is most likely directly after a reply, so a read often follows at once. */
  private void recordResult(IdState state, ClientCall<?, ?> call) {
    if (call.isSuccessful() || call.getReason() == Reason.NOT_FOUND) {
      state.lastReply = call.getResponse() instanceof Reservation reservation ? reservation : null;
      switch (random.nextInt(12)) {
        case 0, 1, 2, 3 -> readReservation(state);
        case 4 -> listReservations("", 500);
        case 5 -> startReservationCall(state);
        default -> {}
      }
    }
  }

  private void listReservations(String pageToken, int pageSize) {
    var call =
        deployment.startCall(
            drawControllerId(),
            ReservationServiceGrpc.getListReservationsMethod(),
            ListReservationsRequest.newBuilder()
                .setPageSize(pageSize)
                .setPageToken(pageToken)
                .build());
    call.addCallback(() -> {
      if (call.isSuccessful() && !call.getResponse().getNextPageToken().isEmpty()) {
        listReservations(call.getResponse().getNextPageToken(), pageSize);
      }
    });
  }

  /** All reads of the topology form one session, so one runs at a time. */
  private void readTopology() {
    if (sessionBusy) {
      return;
    }
    sessionBusy = true;
    var call =
        deployment.startCall(
            drawControllerId(),
            ViewServiceGrpc.getGetTopologyMethod(),
            ViewRequest.newBuilder()
                .setSwitch(random.nextBoolean() ? "" : drawSwitchId())
                .setPartial(random.nextBoolean())
                .setSessionToken(sessionToken)
                .build());
    deployment.getEvents().schedule(600 * EventQueue.MILLISECOND, call::abandon);
    call.addCallback(() -> {
      sessionBusy = false;
      if (call.isSuccessful()) {
        sessionToken = call.getResponse().getSessionToken();
        if (random.nextBoolean()) {
          readTopology();
        }
      }
    });
  }

  /** Returns up to 1 s, and mostly a few milliseconds. */
  private long drawShortDelayNanos() {
    return (long) (Math.pow(1000, random.nextDouble()) * EventQueue.MILLISECOND);
  }

  private long drawExpectedRevision(IdState state) {
    return state.lastReply != null && random.nextInt(3) == 0 ? state.lastReply.getRevision() : 0;
  }

  private ReservationState drawWaitFor() {
    return random.nextInt(4) == 0 ? ReservationState.COMMITTED : ReservationState.INSTALLED;
  }

  private long drawRequestId() {
    return random.nextLong(1, Long.MAX_VALUE);
  }

  private int drawBandwidthMbps() {
    // Preemption needs full links.
    return random.nextInt(1, MAX_BANDWIDTH_MBPS + 1) * (priorities.isEmpty() ? 1 : 3);
  }

  private int drawControllerId() {
    return deployment.drawElement(deployment.getHosts()).getId();
  }

  private String drawSwitchId() {
    return deployment.drawElement(deployment.getSettings().topology().getNodesList()).getId();
  }
}
