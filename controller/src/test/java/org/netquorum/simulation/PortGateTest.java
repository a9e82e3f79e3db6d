package org.netquorum.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.netquorum.api.GetReservationRequest;
import org.netquorum.api.InventoryServiceGrpc;
import org.netquorum.api.ReleaseRequest;
import org.netquorum.api.RemoveLinkRequest;
import org.netquorum.api.RemoveSwitchRequest;
import org.netquorum.api.Reservation;
import org.netquorum.api.ReservationServiceGrpc;
import org.netquorum.api.ReservationState;
import org.netquorum.api.ReserveRequest;
import org.netquorum.api.Topology;
import org.netquorum.model.ReservationTable;
import org.netquorum.simulation.checker.BookedForwarding;
import org.netquorum.southbound.SwitchTables;
import org.netquorum.southbound.openflow.ControllerMessage;
import org.netquorum.southbound.openflow.FlowRule;
import org.netquorum.southbound.openflow.GateRules;
import org.netquorum.southbound.openflow.Role;

/**
 * Whole controllers in virtual time, under {@link BookedForwarding}. Switches a, b and c each have
 * one link, to m. The reservations from a and from c fill the link to b.
 */
class PortGateTest {
  private static final List<Integer> CONTROLLER_IDS = List.of(1, 2, 3);
  private static final int LINK_OF_A = 0;
  private static final int LINK_OF_C = 2;
  private static final int DIRECTION_TO_B = 3;
  private static final int PORT_FROM_A = 1;
  private static final long TIMEOUT_MILLIS = 30_000;

  private final Topology topology = createTopology();
  private final SimulatedDeployment deployment =
      new SimulatedDeployment(DeploymentSettings.create(3, topology), new SplittableRandom(1));
  private final DataPlane dataPlane = deployment.getDataPlane();
  private final SimulatedOperator operator = new SimulatedOperator(deployment);
  private final BookedForwarding checker = new BookedForwarding(deployment);
  private final Reservation fromA;

  PortGateTest() {
    deployment.addObserver(checker);
    deployment.loadInventory();
    dataPlane.getSwitches().forEach(this::connectSwitch);
    deployment.getEvents().runFor(5_000);
    fromA = reservePath("a");
    reservePath("c");
  }

  private static Topology createTopology() {
    Topology.Builder topology = Topology.newBuilder();
    topology.addNodesBuilder().setId("m");
    for (String id : List.of("a", "b", "c")) {
      topology.addNodesBuilder().setId(id);
      int port = topology.getLinksCount() + 1;
      topology
          .addLinksBuilder()
          .setSource(id)
          .setSourcePort(1)
          .setTarget("m")
          .setTargetPort(port)
          .setCapacityMbps(100)
          .setDelayUs(Topologies.DELAY_UNIT_MICROS);
    }
    return topology.build();
  }

  private SimulatedSwitch getSwitch(String id) {
    return dataPlane.getSwitch(dataPlane.getSwitchIndex(id));
  }

  private void connectSwitch(SimulatedSwitch simulatedSwitch) {
    simulatedSwitch.setControllers(CONTROLLER_IDS);
    simulatedSwitch.dialControllers();
  }

  private Reservation reservePath(String source) {
    return deployment
        .retryCall(
            CONTROLLER_IDS,
            ReservationServiceGrpc.getReserveMethod(),
            ReserveRequest.newBuilder()
                .setId(source)
                .setSource(source)
                .setDestination("b")
                .setBandwidthMbps(50)
                .setMaxDelayUs(1_000_000)
                .setWaitFor(ReservationState.INSTALLED)
                .build())
        .awaitResponse();
  }

  private long readBookedMbps() {
    var booking = operator.readBookings().get(DIRECTION_TO_B);
    return booking.getReservedMbps() + booking.getRetiringMbps();
  }

  private FlowRule findGateRule() {
    return getSwitch("m").getTables().findRule(GateRules.getKey(PORT_FROM_A));
  }

  private ReservationTable getReplica() {
    return deployment.getHost(1).getAssembly().getReservations();
  }

  /** Switch a keeps its rules, and its link returns after the gate has closed. */
  private void isolateIngress() {
    getSwitch("a").setControllers(List.of());
    dataPlane.setLinkCut(LINK_OF_A, true);
    deployment.runUntil(
        TIMEOUT_MILLIS, "the gate is closed", () -> checker.getClosedGateCount() > 0);
    dataPlane.setLinkCut(LINK_OF_A, false);
    deployment.getEvents().runFor(2000);
    assertEquals(50, readBookedMbps());
    assertEquals(PacketTrace.Result.GATED, dataPlane.tracePacket(fromA).result());
  }

  private void assertRestored() {
    deployment.runUntil(
        TIMEOUT_MILLIS, "the gate is open", () -> getReplica().getGates().isEmpty());
    deployment.getEvents().runFor(5000);
    Reservation restored =
        deployment
            .retryCall(
                CONTROLLER_IDS,
                ReservationServiceGrpc.getGetReservationMethod(),
                GetReservationRequest.newBuilder().setId("a").build())
            .awaitResponse();
    assertEquals(ReservationState.INSTALLED, restored.getState());
    assertTrue(dataPlane.isDelivered(restored, dataPlane.tracePacket(restored)));
    assertNull(findGateRule());
  }

  @Test
  void gateFreesTheLinksBehindAnIsolatedIngressAndOpensAtItsReturn() {
    isolateIngress();
    connectSwitch(getSwitch("a"));
    assertRestored();
  }

  @Test
  void gateStaysUntilASlowIngressHasDroppedItsRule() {
    isolateIngress();
    getSwitch("a").setSlowdown(20_000);
    connectSwitch(getSwitch("a"));
    deployment.runUntil(
        TIMEOUT_MILLIS, "the gate is open", () -> getReplica().getGates().isEmpty());
    getSwitch("a").setSlowdown(1);
    assertRestored();
  }

  @Test
  void miscabledLinkGetsNoGate() {
    getSwitch("a").setControllers(List.of());
    dataPlane.swapCablesWithCarrierLoss(2 * LINK_OF_A, 2 * LINK_OF_C, /* downMillis= */ 100);
    deployment.getEvents().runFor(10_000);
    assertTrue(getReplica().getGates().isEmpty());
  }

  @Test
  void unreachableNeighborFreesNothing() {
    getSwitch("a").setControllers(List.of());
    dataPlane.setLinkCut(LINK_OF_A, true);
    deployment.runUntil(
        TIMEOUT_MILLIS, "the gate is closing", () -> !getReplica().getGates().isEmpty());
    getSwitch("m").setControllers(List.of());
    deployment.getEvents().runFor(20_000);
    assertEquals(100, readBookedMbps());

    connectSwitch(getSwitch("m"));
    deployment.getEvents().runFor(5000);
    assertEquals(50, readBookedMbps());
  }

  @Test
  void releaseBehindAGateIsUnconfirmedUntilTheIngressReturns() {
    isolateIngress();
    assertFalse(
        deployment
            .retryCall(
                CONTROLLER_IDS,
                ReservationServiceGrpc.getReleaseMethod(),
                ReleaseRequest.newBuilder().setId("a").build())
            .awaitResponse()
            .getConfirmed());
    connectSwitch(getSwitch("a"));
    deployment.runUntil(
        TIMEOUT_MILLIS, "the gate is open", () -> getReplica().getGates().isEmpty());
    assertEquals(List.of(), getSwitch("a").getTables().listRules());
  }

  @Test
  void noLaterOwnerRemovesAClosedGate() {
    isolateIngress();
    for (ControllerHost host : deployment.getHosts()) {
      host.killProcess();
      deployment.getEvents().runFor(5000);
      host.startProcess();
      deployment.getEvents().runFor(3000);
      List.of("m", "b", "c").forEach(id -> getSwitch(id).dialControllers());
      deployment.getEvents().runFor(2000);
      assertNotNull(findGateRule());
    }
  }

  @Test
  void restartedNeighborGetsItsGateBeforeAnyRuleOfAPath() {
    isolateIngress();
    SimulatedSwitch neighbor = getSwitch("m");
    deployment.addObserver(
        new DeploymentObserver() {
          @Override
          public void onCommandExecuted(
              int switchIndex, int controllerId, Role role, ControllerMessage.Command command) {
            if (switchIndex == neighbor.getIndex() && !SwitchTables.isStaticCommand(command)) {
              assertNotNull(findGateRule(), "the gate is missing at " + command);
            }
          }
        });
    neighbor.closeConnections();
    neighbor.getTables().clear();
    neighbor.dialControllers();
    deployment.getEvents().runFor(5000);
    assertFalse(neighbor.getTables().listRules().isEmpty());
  }

  /** MINOR-180. The path from c needs the shared rule that the packets of a would match. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restartedNeighborThatRefusesItsGatePassesNoPacketOfTheLink(boolean acceptsGateLater) {
    isolateIngress();
    SimulatedSwitch neighbor = getSwitch("m");
    neighbor.setRefusedRules(rule -> GateRules.isGateKey(rule.getKey()));
    neighbor.closeConnections();
    neighbor.getTables().clear();
    neighbor.dialControllers();
    deployment.getEvents().runFor(5000);
    assertFalse(neighbor.getTables().listRules().isEmpty());
    assertNotEquals(PacketTrace.Result.DELIVERED, dataPlane.tracePacket(fromA).result());
    if (acceptsGateLater) {
      neighbor.setRefusedRules(_ -> false);
      deployment.runUntil(TIMEOUT_MILLIS, "the gate is written", () -> findGateRule() != null);
    }
    connectSwitch(getSwitch("a"));
    assertRestored();
  }

  @Test
  void gateOutlivesTheRemovalOfALinkThatIsUp() {
    getSwitch("a").setControllers(List.of());
    deployment.getEvents().runFor(2000);
    deployment
        .retryCall(
            CONTROLLER_IDS,
            InventoryServiceGrpc.getRemoveLinkMethod(),
            RemoveLinkRequest.newBuilder().setSwitch("a").setPort(1).setForce(true).build())
        .awaitResponse();
    deployment.runUntil(
        TIMEOUT_MILLIS, "the gate is closed", () -> checker.getClosedGateCount() > 0);
    assertEquals(50, readBookedMbps());
    deployment.loadInventory();
    deployment.getEvents().runFor(5000);
    assertEquals(PacketTrace.Result.GATED, dataPlane.tracePacket(fromA).result());

    connectSwitch(getSwitch("a"));
    assertRestored();
  }

  @Test
  void removedSwitchThatReturnsLosesItsRulesBeforeItsGateOpens() {
    getSwitch("a").setControllers(List.of());
    deployment.getEvents().runFor(2000);
    removeIngress();
    assertEquals(PacketTrace.Result.GATED, dataPlane.tracePacket(fromA).result());

    connectSwitch(getSwitch("a"));
    deployment.runUntil(
        TIMEOUT_MILLIS, "the gate is open", () -> getReplica().getGates().isEmpty());
    assertEquals(List.of(), getSwitch("a").getTables().listRules());
  }

  @Test
  void removedSwitchThatAnswersNeedsNoGate() {
    removeIngress();
    deployment.getEvents().runFor(5000);
    assertEquals(0, getReplica().getGates().listGates().size() + checker.getClosedGateCount());
  }

  private void removeIngress() {
    deployment
        .retryCall(
            CONTROLLER_IDS,
            InventoryServiceGrpc.getRemoveSwitchMethod(),
            RemoveSwitchRequest.newBuilder().setId("a").setReleaseReservations(true).build())
        .awaitResponse();
    assertEquals(50, readBookedMbps());
  }
}
