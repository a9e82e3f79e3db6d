package org.netquorum.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.protobuf.Message;
import io.grpc.MethodDescriptor;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import org.netquorum.api.Hop;
import org.netquorum.api.ListReservationsRequest;
import org.netquorum.api.Reason;
import org.netquorum.api.Reservation;
import org.netquorum.api.ReservationServiceGrpc;
import org.netquorum.api.ReservationState;
import org.netquorum.api.ReserveRequest;
import org.netquorum.api.Topology;
import org.netquorum.model.VersionRange;

/**
 * Whole controllers in virtual time. Paths from a to b cross x, the slower y whose links have 100
 * Mbit/s, or the slowest z. {@code losses} gets each moment at which a {@code watched} path drops.
 */
abstract class ThreeRouteFixture {
  static final List<Integer> MEMBER_IDS = List.of(1, 2, 3);
  private static final List<String> TRANSIT_IDS = List.of("x", "y", "z");
  static final int FIRST_LINK_OF_X = 0;
  static final int FIRST_LINK_OF_Y = 2;
  static final int FIRST_LINK_OF_Z = 4;
  static final long TWO_MINUTES_MILLIS = 120_000;

  SimulatedDeployment deployment;
  final List<Reservation> watched = new ArrayList<>();
  final List<String> losses = new ArrayList<>();

  static Topology.Builder createTopology(long delayOfYMicros) {
    Topology.Builder topology = Topology.newBuilder();
    List.of("a", "b", "x", "y", "z").forEach(id -> topology.addNodesBuilder().setId(id));
    for (int port = 1; port <= 3; port++) {
      for (String end : List.of("a", "b")) {
        topology
            .addLinksBuilder()
            .setSource(end)
            .setSourcePort(port)
            .setTarget(TRANSIT_IDS.get(port - 1))
            .setTargetPort(end.equals("a") ? 1 : 2)
            .setCapacityMbps(port == 2 ? 100 : 1000)
            .setDelayUs(port == 2 ? delayOfYMicros : port * 1000L);
      }
    }
    return topology;
  }

  void startCluster(long seed, long delayOfYMicros) {
    startCluster(seed, createTopology(delayOfYMicros).build());
  }

  void startCluster(long seed, Topology topology) {
    deployment =
        new SimulatedDeployment(DeploymentSettings.create(3, topology), new SplittableRandom(seed));
    deployment.loadInventory();
    for (SimulatedSwitch simulatedSwitch : deployment.getDataPlane().getSwitches()) {
      simulatedSwitch.setControllers(MEMBER_IDS);
      simulatedSwitch.dialControllers();
      simulatedSwitch.dialPeriodically();
    }
    deployment.getEvents().runFor(5_000);
    observeLosses();
  }

  void observeLosses() {
    deployment.addObserver(
        new DeploymentObserver() {
          @Override
          public void onForwardingChanged(int switchIndex) {
            recordLosses();
          }
        });
  }

  void startCluster() {
    startCluster(/* seed= */ 1, /* delayOfYMicros= */ 2000);
  }

  void startFirstVersionCluster() {
    DeploymentSettings settings = DeploymentSettings.create(3, createTopology(2000).build());
    deployment =
        new SimulatedDeployment(settings, new SplittableRandom(1), VersionRange.FIRST_VERSION);
    deployment
        .getHosts()
        .forEach(host -> host.setRecoveryTime(Instant.parse("2030-01-01T00:01:00Z")));
    deployment.loadInventory();
    for (SimulatedSwitch simulatedSwitch : deployment.getDataPlane().getSwitches()) {
      simulatedSwitch.setControllers(MEMBER_IDS);
      simulatedSwitch.dialPeriodically();
    }
    deployment.getEvents().runFor(15_000);
    assertEquals(VersionRange.FIRST_VERSION, deployment.readStatus(1).getClusterVersion());
  }

  SimulatedSwitch getSwitch(String id) {
    return deployment.getDataPlane().getSwitch(deployment.getDataPlane().getSwitchIndex(id));
  }

  /** Leaves {@code freeCount} entries besides those that the switch holds now. */
  void limitTable(String id, int freeCount) {
    var tables = getSwitch(id).getTables();
    tables.model.setMaxRuleCount(tables.listAllRules().size() + freeCount);
  }

  void recordLosses() {
    DataPlane dataPlane = deployment.getDataPlane();
    for (Reservation reservation : watched) {
      PacketTrace trace = dataPlane.tracePacket(reservation);
      if (!dataPlane.isDelivered(reservation, trace)) {
        losses.add(reservation.getId() + " " + trace);
      }
    }
  }

  <Q extends Message, R extends Message> R call(MethodDescriptor<Q, R> method, Q request) {
    return deployment.retryCall(MEMBER_IDS, method, request).awaitResponse();
  }

  /** Returns the message of the refusal, which must contain {@code text}. */
  <Q extends Message, R extends Message> String assertCallRefused(
      Reason expected, String text, MethodDescriptor<Q, R> method, Q request) {
    ClientCall<Q, R> refused = deployment.startCall(2, method, request).awaitCompletion();
    assertEquals(expected, refused.getReason(), refused::toString);
    assertTrue(refused.getErrorMessage().contains(text), refused.getErrorMessage());
    return refused.getErrorMessage();
  }

  static ReserveRequest createRequest(String id, long bandwidthMbps, long maxDelayMicros) {
    return ReserveRequest.newBuilder()
        .setId(id)
        .setSource("a")
        .setDestination("b")
        .setBandwidthMbps(bandwidthMbps)
        .setMaxDelayUs(maxDelayMicros)
        .build();
  }

  Reservation reserve(ReserveRequest request) {
    Reservation reservation = call(ReservationServiceGrpc.getReserveMethod(), request);
    assertEquals(ReservationState.INSTALLED, reservation.getState());
    return reservation;
  }

  List<Reservation> listReservations() {
    return call(
            ReservationServiceGrpc.getListReservationsMethod(),
            ListReservationsRequest.getDefaultInstance())
        .getReservationsList();
  }

  /** Returns the switches of each installed path, such as "axb", by id. */
  Map<String, String> readPaths() {
    return listReservations().stream()
        .collect(
            Collectors.toMap(
                Reservation::getId,
                reservation ->
                    reservation.getState() == ReservationState.INSTALLED
                        ? reservation.getPathList().stream()
                            .map(Hop::getSwitch)
                            .collect(Collectors.joining())
                        : reservation.getState().name()));
  }
}
