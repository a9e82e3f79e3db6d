package org.netquorum.simulation;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.netquorum.api.Protection;
import org.netquorum.api.ReservationServiceGrpc;
import org.netquorum.api.ReserveRequest;
import org.netquorum.consensus.simulation.InvariantViolation;
import org.netquorum.simulation.checker.ExactChanges;
import org.netquorum.simulation.checker.SettledPaths;

/** Mutants cost a minute each here, so journal/maintenance-simulation.md lists them instead. */
@Tag("simulation")
class MaintenanceSimulationTest extends ThreeRouteFixture {
  @ParameterizedTest(name = "seed {0}")
  @ValueSource(longs = {2, 3, 4, 5})
  void pathsSettleWithoutAnAvoidableDefect(long seed) {
    assertDoesNotThrow(() -> MaintenanceSimulation.runSeed(seed, null));
  }

  @Test
  void oneSeedAlwaysGivesTheSameRun() {
    assertEquals(MaintenanceSimulation.runSeed(1, null), MaintenanceSimulation.runSeed(1, null));
  }

  /** The first cluster version still has OUTAGE-675. */
  @Test
  void checkerFindsAStandbyPathThatDoesNotPreempt() throws IOException {
    startFirstVersionCluster();
    reserve(
        createRequest("gold", 500, 10_000).toBuilder()
            .setPriority(1)
            .setProtection(Protection.STANDBY)
            .build());
    deployment.getDataPlane().setLinkCut(FIRST_LINK_OF_Z + 1, true);
    deployment.getEvents().runFor(2000);
    reserve(createRequest("bulk", 1000, 10_000).toBuilder().setDestination("z").build());
    deployment.getDataPlane().setLinkCut(FIRST_LINK_OF_Z + 1, false);
    var checker = new SettledPaths(deployment, new SimulatedOperator(deployment));
    assertViolation("UNPROTECTED of gold", () -> checker.awaitSettlement(/* idleMillis= */ 2000));
  }

  @Test
  void checkerFindsARefusalThatTheEarlierBookingsDoNotExplain() {
    startCluster();
    var checker = new ExactChanges(deployment, new SimulatedOperator(deployment));
    ReserveRequest request = createRequest("r", 1000, 2000).toBuilder().setPriority(4).build();
    assertViolation(
        "a route fits",
        () ->
            checker.checkWrite(() -> {
              reserve(request.toBuilder().setId("unseen").build());
              return deployment.startCall(1, ReservationServiceGrpc.getReserveMethod(), request);
            }));
  }

  private static void assertViolation(String expected, Executable check) {
    String message = assertThrows(InvariantViolation.class, check).getMessage();
    assertTrue(message.contains(expected), message);
  }
}
