package org.netquorum.server.service;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.netquorum.api.ApiException;
import org.netquorum.api.Match;
import org.netquorum.api.ReserveRequest;
import org.netquorum.model.TrafficMatch;

class RequestParserTest {
  private static TrafficMatch parseDestination(String prefix) {
    return RequestParser.parseReserve(
            ReserveRequest.newBuilder()
                .setId("r")
                .setSource("a")
                .setDestination("b")
                .setBandwidthMbps(1)
                .setMaxDelayUs(1)
                .setRequestId(1)
                .setMatch(Match.newBuilder().setIpv4Destination(prefix))
                .build())
        .endpoints()
        .match();
  }

  @Test
  void parsesPrefixesAndHostAddresses() {
    assertEquals(new TrafficMatch(0, 0, 0, 0, 0x0a010000, 16, 0), parseDestination("10.1.0.0/16"));
    assertEquals(new TrafficMatch(0, 0, 0, 0, 0xc0a80001, 32, 0), parseDestination("192.168.0.1"));
    assertEquals(new TrafficMatch(0, 0, 0, 0, 0, 0, 0), parseDestination("0.0.0.0/0"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"0.0.0.0/0", "10.0.0.0/8"})
  void destinationReadsBackAsItWasSent(String prefix) {
    assertEquals(
        prefix, ReservationEncoder.encodeMatch(parseDestination(prefix)).getIpv4Destination());
  }

  @Test
  void matchWithoutAFieldIsRefusedWithTheExplicitForm() {
    String message = assertThrows(ApiException.class, () -> parseDestination("")).getMessage();
    assertTrue(message.contains("ipv4_destination to \"0.0.0.0/0\""), message);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "10.1.0.1/16",
        "10.1.0/24",
        "10.1.0.0/33",
        "256.0.0.0/8",
        "010.0.0.0/8",
        "1.2.3.4.5",
        "example.org",
        "::1",
        "1.0.0.0/0"
      })
  void malformedPrefixIsRefusedWithItsFieldAndValue(String prefix) {
    String message = assertThrows(ApiException.class, () -> parseDestination(prefix)).getMessage();
    assertTrue(message.startsWith("match.ipv4_destination \"" + prefix + "\""), message);
  }
}
