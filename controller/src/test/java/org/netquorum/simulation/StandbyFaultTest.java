package org.netquorum.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.netquorum.api.DrainElementRequest;
import org.netquorum.api.Hop;
import org.netquorum.api.InventoryServiceGrpc;
import org.netquorum.api.LinkBooking;
import org.netquorum.api.ListLinksRequest;
import org.netquorum.api.ListReservationsRequest;
import org.netquorum.api.Protection;
import org.netquorum.api.ReleaseRequest;
import org.netquorum.api.RerouteRequest;
import org.netquorum.api.Reservation;
import org.netquorum.api.ReservationServiceGrpc;
import org.netquorum.api.ReservationState;
import org.netquorum.api.ReserveRequest;
import org.netquorum.api.ResizeRequest;
import org.netquorum.api.Topology;
import org.netquorum.model.TableKind;
import org.netquorum.simulation.checker.BookedForwarding;

/**
 * Random writes, drains, cuts and crashes on a small, crowded network with table limits and risk
 * groups. A controller stops the test if a decision overbooks a link or a table.
 */
class StandbyFaultTest {
  private static final List<Integer> MEMBER_IDS = List.of(1, 2, 3);
  private static final int SWITCH_COUNT = 8;
  private static final int ID_COUNT = 24;
  private static final int MIN_RULES = TableKind.FIXED_RULE_COUNT + 31;

  private SimulatedDeployment deployment;
  private RandomGenerator random;
  private Topology topology;

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void reservationsEndInstalledDisjointAndProtectedIfAPairFits(long seed) {
    random = new SplittableRandom(seed);
    startCluster(/* hasLimits= */ seed % 2 == 0);
    for (int step = 0; step < 400; step++) {
      if (random.nextInt(6) == 0) {
        injectFault();
      } else {
        startWrite("r" + random.nextInt(ID_COUNT));
      }
      deployment.getEvents().runFor(random.nextInt(8) == 0 ? 1500 : random.nextInt(30));
    }
    deployment.getEvents().runFor(ThreeRouteFixture.TWO_MINUTES_MILLIS);
    deployment.getEvents().runFor(ThreeRouteFixture.TWO_MINUTES_MILLIS);

    List<Reservation> reservations = listReservations();
    assertExactBookings(
        reservations,
        deployment
            .retryCall(
                MEMBER_IDS,
                InventoryServiceGrpc.getListLinksMethod(),
                ListLinksRequest.getDefaultInstance())
            .awaitResponse()
            .getLinksList());
    assertTrue(
        reservations.stream().anyMatch(reservation -> reservation.getStandbyPathCount() > 0));
    for (Reservation reservation : reservations) {
      if (reservation.getState() != ReservationState.DOWN) {
        assertWorking(reservation);
      }
    }
    assertEquals(reservations, listReservations());
    for (Reservation reservation : reservations) {
      assertTrue(
          deployment
              .retryCall(
                  MEMBER_IDS,
                  ReservationServiceGrpc.getReleaseMethod(),
                  ReleaseRequest.newBuilder().setId(reservation.getId()).build())
              .awaitResponse()
              .getConfirmed());
    }
    assertEquals(
        0,
        deployment
            .findLeader()
            .orElseThrow()
            .getAssembly()
            .getReservations()
            .getSharedRules()
            .getRuleCount());
  }

  private void assertWorking(Reservation reservation) {
    String message = reservation.toString();
    DataPlane dataPlane = deployment.getDataPlane();
    assertEquals(ReservationState.INSTALLED, reservation.getState(), message);
    for (Reservation direction : ReservationDirections.listDirections(reservation)) {
      assertTrue(dataPlane.isDelivered(direction, dataPlane.tracePacket(direction)), message);
    }
    if (reservation.getStandbyPathCount() > 0) {
      assertEquals(Protection.STANDBY, reservation.getProtection(), message);
      assertTrue(reservation.getStandbyDelayUs() <= reservation.getMaxDelayUs(), message);
      assertTrue(
          Collections.disjoint(
              listRisks(reservation.getPathList()), listRisks(reservation.getStandbyPathList())),
          message);
    } else if (reservation.getProtection() == Protection.STANDBY) {
      // A pair that fits beside its path would fit instead of it too.
      var twin =
          ReserveRequest.newBuilder()
              .setId("twin")
              .setSource(reservation.getSource())
              .setDestination(reservation.getDestination())
              .setBandwidthMbps(reservation.getBandwidthMbps())
              .setMaxDelayUs(reservation.getMaxDelayUs())
              .setBidirectional(reservation.getBidirectional())
              .setProtection(Protection.STANDBY)
              .setPriority(7)
              .setDryRun(true);
      assertFalse(
          deployment
              .retryCall(MEMBER_IDS, ReservationServiceGrpc.getReserveMethod(), twin.build())
              .awaitCompletion()
              .isSuccessful(),
          message);
    }
  }

  /** Asserts that each link books the paths and standby paths across it, and nothing else. */
  static void assertExactBookings(List<Reservation> reservations, List<LinkBooking> links) {
    Map<String, Long> expectedMbps = new HashMap<>();
    for (Reservation reservation : reservations) {
      for (List<Hop> path : List.of(reservation.getPathList(), reservation.getStandbyPathList())) {
        for (int hop = 1; hop < path.size(); hop++) {
          expectedMbps.merge(
              path.get(hop - 1).getSwitch() + ":" + path.get(hop - 1).getOutPort(),
              reservation.getBandwidthMbps(),
              Long::sum);
          if (reservation.getBidirectional()) {
            expectedMbps.merge(
                path.get(hop).getSwitch() + ":" + path.get(hop).getInPort(),
                reservation.getBandwidthMbps(),
                Long::sum);
          }
        }
      }
    }
    for (LinkBooking link : links) {
      assertEquals(
          expectedMbps.getOrDefault(link.getSource() + ":" + link.getSourcePort(), 0L),
          link.getReservedMbps(),
          link::toString);
      assertEquals(0, link.getRetiringMbps(), link::toString);
    }
  }

  private Set<String> listRisks(List<Hop> path) {
    Set<String> risks = new HashSet<>();
    for (Hop hop : path.subList(0, path.size() - 1)) {
      int linkIndex = deployment.getDataPlane().getDirection(hop.getSwitch(), hop.getOutPort()) / 2;
      risks.add("link " + linkIndex);
      risks.addAll(topology.getLinks(linkIndex).getRiskGroupsList());
      risks.add(hop.getSwitch());
    }
    risks.remove(path.getFirst().getSwitch());
    return risks;
  }

  /** A ring with chords. */
  private void startCluster(boolean hasLimits) {
    Topology.Builder builder = Topology.newBuilder();
    for (int index = 0; index < SWITCH_COUNT; index++) {
      var node = builder.addNodesBuilder().setId("s" + index);
      if (hasLimits) {
        node.setMaxRules(random.nextInt(MIN_RULES, MIN_RULES + 25))
            .setMaxMeters(random.nextInt(6, 14));
      }
    }
    for (int index = 0; index < 2 * SWITCH_COUNT; index++) {
      var link =
          builder
              .addLinksBuilder()
              .setSource("s" + index % SWITCH_COUNT)
              .setSourcePort(2 * index + 1)
              .setTarget(
                  "s" + (index + (index < SWITCH_COUNT ? 1 : random.nextInt(1, 4))) % SWITCH_COUNT)
              .setTargetPort(2 * index + 2)
              .setCapacityMbps(100)
              .setDelayUs(random.nextInt(500, 3000));
      if (random.nextInt(3) == 0) {
        link.addRiskGroups("duct" + random.nextInt(3));
      }
    }
    topology = builder.build();
    deployment = new SimulatedDeployment(DeploymentSettings.create(3, topology), random);
    deployment.loadInventory();
    for (SimulatedSwitch simulatedSwitch : deployment.getDataPlane().getSwitches()) {
      simulatedSwitch.setControllers(MEMBER_IDS);
      simulatedSwitch.dialControllers();
      simulatedSwitch.dialPeriodically();
    }
    deployment.getEvents().runFor(5_000);
    deployment.addObserver(new BookedForwarding(deployment));
  }

  private void startWrite(String id) {
    Protection protection = random.nextInt(4) == 0 ? Protection.NONE : Protection.STANDBY;
    long bandwidthMbps = random.nextInt(1, 50);
    long maxDelayMicros = random.nextInt(4000, 15_000);
    int source = random.nextInt(SWITCH_COUNT);
    ResizeRequest.Builder edit = ResizeRequest.newBuilder().setId(id);
    switch (random.nextInt(9)) {
      case 0 ->
          deployment.retryCall(
              MEMBER_IDS,
              ReservationServiceGrpc.getReleaseMethod(),
              ReleaseRequest.newBuilder().setId(id).build());
      case 1 ->
          deployment.retryCall(
              MEMBER_IDS,
              ReservationServiceGrpc.getRerouteMethod(),
              RerouteRequest.newBuilder().setId(id).build());
      case 2, 3 -> startEdit(edit.setBandwidthMbps(bandwidthMbps));
      case 4 ->
          startEdit(
              edit.setProtection(protection)
                  .setBandwidthMbps(random.nextBoolean() ? 0 : bandwidthMbps));
      case 5 -> startEdit(edit.setMaxDelayUs(maxDelayMicros));
      default ->
          deployment.retryCall(
              MEMBER_IDS,
              ReservationServiceGrpc.getReserveMethod(),
              ReserveRequest.newBuilder()
                  .setId(id)
                  .setSource("s" + source)
                  .setDestination("s" + (source + random.nextInt(1, SWITCH_COUNT)) % SWITCH_COUNT)
                  .setBandwidthMbps(bandwidthMbps)
                  .setMaxDelayUs(maxDelayMicros)
                  .setBidirectional(random.nextBoolean())
                  .setPriority(random.nextInt(3, 6))
                  .setProtection(protection)
                  .build());
    }
  }

  private void startEdit(ResizeRequest.Builder edit) {
    deployment.retryCall(MEMBER_IDS, ReservationServiceGrpc.getResizeMethod(), edit.build());
  }

  /** Each fault ends by itself. */
  private void injectFault() {
    int linkIndex = random.nextInt(topology.getLinksCount());
    int switchIndex = random.nextInt(SWITCH_COUNT);
    DataPlane dataPlane = deployment.getDataPlane();
    Runnable repair =
        switch (random.nextInt(8)) {
          case 0 -> {
            ControllerHost leader = deployment.findLeader().orElse(null);
            if (leader == null
                || !deployment.getHosts().stream().allMatch(ControllerHost::isReady)) {
              yield () -> {};
            }
            leader.killProcess();
            yield leader::startProcess;
          }
          case 1 -> {
            dataPlane.setSwitchPowered(switchIndex, false);
            yield () -> dataPlane.setSwitchPowered(switchIndex, true);
          }
          case 2 -> {
            var element = DrainElementRequest.newBuilder().setSwitch("s" + switchIndex).build();
            deployment.retryCall(MEMBER_IDS, InventoryServiceGrpc.getStartDrainMethod(), element);
            yield () ->
                deployment.retryCall(MEMBER_IDS, InventoryServiceGrpc.getEndDrainMethod(), element);
          }
          default -> {
            dataPlane.setLinkCut(linkIndex, true);
            yield () -> dataPlane.setLinkCut(linkIndex, false);
          }
        };
    deployment.getEvents().schedule(random.nextLong(10, 4000) * 1_000_000, repair);
  }

  private List<Reservation> listReservations() {
    return deployment
        .retryCall(
            MEMBER_IDS,
            ReservationServiceGrpc.getListReservationsMethod(),
            ListReservationsRequest.getDefaultInstance())
        .awaitResponse()
        .getReservationsList();
  }
}
