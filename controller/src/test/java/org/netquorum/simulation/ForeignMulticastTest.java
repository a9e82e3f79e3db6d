package org.netquorum.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.netquorum.api.Reason;
import org.netquorum.api.ReservationServiceGrpc;
import org.netquorum.southbound.openflow.FlowMatch;
import org.netquorum.southbound.openflow.MatchField;
import org.netquorum.southbound.openflow.Pipeline;
import org.netquorum.southbound.openflow.TestRules;

/** Regression test of MINOR-50: another writer's rule takes the link probes of a switch. */
class ForeignMulticastTest extends ThreeRouteFixture {
  private static final long GROUP_BIT = 1L << 40;

  @Test
  void reserveFromThatSwitchGetsADefiniteRefusal() {
    startCluster();
    FlowMatch multicast =
        FlowMatch.ANY.withField(MatchField.ofEthernetDestination(GROUP_BIT, GROUP_BIT));
    getSwitch("a")
        .getTables()
        .putRule(
            TestRules.createForeignRule(0, Pipeline.PROBE_PRIORITY + 100, 0, multicast)
                .withInstructions(List.of()));
    deployment.getEvents().runFor(TWO_MINUTES_MILLIS);
    var call =
        deployment
            .startCall(1, ReservationServiceGrpc.getReserveMethod(), createRequest("r", 1, 100_000))
            .awaitCompletion();
    assertEquals(Reason.NO_PATH, call.getReason());
  }
}
