package org.netquorum.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.netquorum.api.GetReservationRequest;
import org.netquorum.api.InventoryServiceGrpc;
import org.netquorum.api.Link;
import org.netquorum.api.Match;
import org.netquorum.api.Reason;
import org.netquorum.api.ReleaseRequest;
import org.netquorum.api.RemoveLinkRequest;
import org.netquorum.api.RemoveSwitchRequest;
import org.netquorum.api.Reservation;
import org.netquorum.api.ReservationServiceGrpc;
import org.netquorum.api.ReservationState;
import org.netquorum.api.ReserveRequest;
import org.netquorum.api.Topology;
import org.netquorum.model.PortGates;
import org.netquorum.southbound.openflow.Pipeline;
import org.netquorum.switchmodel.PortId;

/**
 * Whole controllers in virtual time. Switches a, b, c and d each have a link to m, on its ports 1
 * to 4. The reservations from a and from c end at b, so they share the rule of m.
 */
class PortRoleTest {
  private static final List<Integer> CONTROLLER_IDS = List.of(1, 2, 3);
  private static final int LINK_OF_A = 0;
  private static final int LINK_OF_D = 3;
  private static final long TIMEOUT_MILLIS = 30_000;

  private final SimulatedDeployment deployment =
      new SimulatedDeployment(
          DeploymentSettings.create(3, createTopology()), new SplittableRandom(1));
  private final DataPlane dataPlane = deployment.getDataPlane();
  private final Reservation fromA;

  PortRoleTest() {
    deployment.loadInventory();
    dataPlane.getSwitches().forEach(PortRoleTest::connectSwitch);
    deployment.getEvents().runFor(5_000);
    fromA = reservePath(createRequest("a", "b"));
    reservePath(createRequest("c", "b"));
  }

  private static Topology createTopology() {
    Topology.Builder topology = Topology.newBuilder();
    topology.addNodesBuilder().setId("m");
    for (String id : List.of("a", "b", "c", "d")) {
      topology.addNodesBuilder().setId(id);
      topology.addLinks(createLink(id, topology.getLinksCount() + 1));
    }
    return topology.build();
  }

  private static Link createLink(String source, int portOfM) {
    return Link.newBuilder()
        .setSource(source)
        .setSourcePort(1)
        .setTarget("m")
        .setTargetPort(portOfM)
        .setCapacityMbps(100)
        .setDelayUs(Topologies.DELAY_UNIT_MICROS)
        .build();
  }

  private SimulatedSwitch getSwitch(String id) {
    return dataPlane.getSwitch(dataPlane.getSwitchIndex(id));
  }

  private static void connectSwitch(SimulatedSwitch simulatedSwitch) {
    simulatedSwitch.setControllers(CONTROLLER_IDS);
    simulatedSwitch.dialControllers();
  }

  private static ReserveRequest.Builder createRequest(String source, String destination) {
    return ReserveRequest.newBuilder()
        .setId(source + "-" + destination)
        .setSource(source)
        .setDestination(destination)
        .setBandwidthMbps(10)
        .setMaxDelayUs(1_000_000)
        .setWaitFor(ReservationState.INSTALLED);
  }

  private Reservation reservePath(ReserveRequest.Builder request) {
    return deployment
        .retryCall(CONTROLLER_IDS, ReservationServiceGrpc.getReserveMethod(), request.build())
        .awaitResponse();
  }

  private void releaseReservation(String id) {
    deployment
        .retryCall(
            CONTROLLER_IDS,
            ReservationServiceGrpc.getReleaseMethod(),
            ReleaseRequest.newBuilder().setId(id).build())
        .awaitResponse();
  }

  private void removeLink(int portOfM) {
    deployment
        .retryCall(
            CONTROLLER_IDS,
            InventoryServiceGrpc.getRemoveLinkMethod(),
            RemoveLinkRequest.newBuilder().setSwitch("m").setPort(portOfM).setForce(true).build())
        .awaitResponse();
  }

  private void addLink(String source, int portOfM) {
    deployment
        .retryCall(
            CONTROLLER_IDS,
            InventoryServiceGrpc.getLoadTopologyMethod(),
            Topology.newBuilder().addLinks(createLink(source, portOfM)).build())
        .awaitResponse();
  }

  private PortGates getGates() {
    return deployment.getHost(1).getAssembly().getReservations().getGates();
  }

  /** Switch a keeps the rule of its released reservation, whose path a gate frees. */
  private void releaseBehindGate() {
    getSwitch("a").setControllers(List.of());
    deployment.getEvents().runFor(2000);
    releaseReservation(fromA.getId());
    dataPlane.setLinkCut(LINK_OF_A, true);
    deployment.getEvents().runFor(5000);
    assertFalse(getGates().isEmpty());
    dataPlane.setLinkCut(LINK_OF_A, false);
  }

  private void swapCablesOfAAndD() {
    dataPlane.swapCablesWithCarrierLoss(2 * LINK_OF_A, 2 * LINK_OF_D, /* downMillis= */ 1000);
  }

  private void assertReleasedTrafficIsDropped(int durationMillis) {
    for (int millis = 0; millis < durationMillis; millis++) {
      assertNotEquals(PacketTrace.Result.DELIVERED, dataPlane.tracePacket(fromA).result());
      deployment.getEvents().runFor(1);
    }
  }

  /** Gives d the port of the gated link, which opens the gate, and a the former port of d. */
  private void replaceGatedLink() {
    swapCablesOfAAndD();
    removeLink(1);
    removeLink(4);
    assertReleasedTrafficIsDropped(3000);
    addLink("d", 1);
  }

  private void assertNewPathDelivers(String source, String destination) {
    Reservation reservation = reservePath(createRequest(source, destination).setId("new"));
    assertEquals(PacketTrace.Result.DELIVERED, dataPlane.tracePacket(reservation).result());
  }

  /** SECURITY-613. */
  @Test
  void gatedSourceThatIsPluggedIntoAnotherLinksPortIsDropped() {
    releaseBehindGate();
    swapCablesOfAAndD();
    assertReleasedTrafficIsDropped(5000);
  }

  /** SECURITY-613. */
  @Test
  void recabledSourceIsDroppedUntilItHasDeletedItsRule() {
    releaseBehindGate();
    replaceGatedLink();
    addLink("a", 4);
    assertReleasedTrafficIsDropped(5000);
    assertTrue(getGates().isEmpty());
    getSwitch("a").setSlowdown(20_000);
    connectSwitch(getSwitch("a"));
    assertReleasedTrafficIsDropped(10_000);
    getSwitch("a").setSlowdown(1);
    assertNewPathDelivers("a", "b");
  }

  /** SECURITY-613. Switch a still returns the probes of its first link. */
  @Test
  void linkThatIsAddedAgainAfterItsGateOpenedIsNotVerifiedWithoutItsSource() {
    releaseBehindGate();
    replaceGatedLink();
    deployment.runUntil(TIMEOUT_MILLIS, "the gate is open", () -> getGates().isEmpty());
    swapCablesOfAAndD();
    removeLink(1);
    addLink("a", 1);
    assertReleasedTrafficIsDropped(5000);
  }

  @Test
  void guardedPortAcceptsLabelsBeforeItsLinkGetsAPath() {
    releaseBehindGate();
    dataPlane.setLinkCut(LINK_OF_D, true);
    deployment.getEvents().runFor(2000);
    getSwitch("m").setSlowdown(20_000);
    dataPlane.setLinkCut(LINK_OF_D, false);
    deployment.getEvents().runFor(50);
    assertNewPathDelivers("d", "b");
  }

  /** SECURITY-614. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void portOfARemovedLinkGetsNoServiceWhileAPathCrossesIt(boolean isEgress) {
    getSwitch("a").setControllers(List.of());
    deployment.getEvents().runFor(2000);
    removeLink(2);
    ReserveRequest.Builder request =
        isEgress
            ? createRequest("d", "m").setMatch(Match.newBuilder().setInPort(9).setEgressPort(2))
            : createRequest("m", "d")
                .setBidirectional(true)
                .setMatch(Match.newBuilder().setInPort(2).setEgressPort(9));
    var call =
        deployment
            .startCall(1, ReservationServiceGrpc.getReserveMethod(), request.build())
            .awaitCompletion();
    assertEquals(Reason.OVERLOADED, call.getReason());
    connectSwitch(getSwitch("a"));
    deployment.getEvents().runFor(5000);
    assertEquals(ReservationState.INSTALLED, reservePath(request).getState());
  }

  /** WRONG-622. */
  @Test
  void portOfARemovedSwitchPassesBindingLabelsButNotItsReleasedTraffic() {
    getSwitch("a").setControllers(List.of());
    deployment.getEvents().runFor(2000);
    deployment
        .retryCall(
            CONTROLLER_IDS,
            InventoryServiceGrpc.getRemoveSwitchMethod(),
            RemoveSwitchRequest.newBuilder().setId("a").setReleaseReservations(true).build())
        .awaitResponse();
    assertReleasedTrafficIsDropped(5000);
    int[] labels = {reservePath(createRequest("m", "d")).getBindingLabel()};
    assertEquals(
        PacketTrace.Result.DELIVERED,
        dataPlane.traceLabels(2 * LINK_OF_A, labels, /* isEthernet= */ false).result());
  }

  /** WRONG-623. Switch a refuses the probe rules of its new link. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restorationTakesALinkWithoutProbeRulesOnlyIfItsFarEndVerifiesIt(boolean isMiscabled) {
    removeLink(1);
    deployment.getEvents().runFor(3000);
    getSwitch("a").setRefusedRules(rule -> rule.getKey().priority() == Pipeline.PROBE_PRIORITY + 1);
    if (isMiscabled) {
      dataPlane
          .getCabling()
          .swapCables(
              new PortId(getSwitch("m").getIndex(), 1), dataPlane.getSourcePort(2 * LINK_OF_D));
    }
    addLink("a", 1);
    deployment.getEvents().runFor(20_000);
    Reservation reservation =
        deployment
            .retryCall(
                CONTROLLER_IDS,
                ReservationServiceGrpc.getGetReservationMethod(),
                GetReservationRequest.newBuilder().setId(fromA.getId()).build())
            .awaitResponse();
    assertEquals(
        isMiscabled ? ReservationState.DOWN : ReservationState.INSTALLED, reservation.getState());
    assertEquals(
        !isMiscabled, dataPlane.tracePacket(fromA).result() == PacketTrace.Result.DELIVERED);
  }
}
