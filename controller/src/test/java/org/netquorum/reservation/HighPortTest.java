package org.netquorum.reservation;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.netquorum.api.ApiException;
import org.netquorum.api.Reason;
import org.netquorum.model.DemandOptions;
import org.netquorum.model.DemandOptions.Payload;
import org.netquorum.model.PortState;
import org.netquorum.model.TrafficMatch;
import org.netquorum.reservation.request.WriteRequest;

/** Regression tests of SECURITY-612: no state of the view admits a port that a rule would alter. */
class HighPortTest {
  private final ScriptedCluster cluster = new ScriptedCluster("a b 1000 10");

  @ParameterizedTest
  @CsvSource({
    "ETHERNET, 0x1000a, UNKNOWN, INVALID_ARGUMENT",
    "ETHERNET, 0x1000a, UP, INVALID_ARGUMENT",
    "ETHERNET, 0xfffb, UNKNOWN, INVALID_ARGUMENT",
    "IPV4, 0xfffffffb, UNKNOWN, INVALID_ARGUMENT",
    "IPV4, 0x1000a, ABSENT, INVALID_ARGUMENT",
    "IPV4, 0x1000a, UNKNOWN, STALE_VIEW"
  })
  void portIsRefusedAtBothEnds(Payload payload, long port, PortState state, Reason expected) {
    cluster.linkStates.defaultPortState = state;
    assertEquals(
        expected,
        assertThrows(ApiException.class, () -> checkPorts(payload, 10, (int) port)).getReason());
    assertEquals(
        expected,
        assertThrows(ApiException.class, () -> checkPorts(payload, (int) port, 10)).getReason());
  }

  @ParameterizedTest
  @CsvSource({"ETHERNET, 0xfeff, UNKNOWN", "ETHERNET, 0xfeff, ABSENT", "IPV4, 0x1000a, UP"})
  void portIsAccepted(Payload payload, int port, PortState state) {
    cluster.linkStates.defaultPortState = state;
    assertDoesNotThrow(() -> checkPorts(payload, port, port));
  }

  private void checkPorts(Payload payload, int inPort, int egressPort) {
    TrafficMatch match = new TrafficMatch(inPort, 0, 0, 0, 0, 0, egressPort);
    new WriteRequest.Endpoints(
            "a", "b", 1000, match, DemandOptions.DEFAULT.withService(false, payload))
        .checkPorts(cluster.getState().getInventory(), cluster.linkStates);
  }
}
