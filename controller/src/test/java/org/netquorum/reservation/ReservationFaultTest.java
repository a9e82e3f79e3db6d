package org.netquorum.reservation;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.netquorum.model.Grant;
import org.netquorum.model.LinkState;
import org.netquorum.model.ReservationRecord;
import org.netquorum.model.SwitchCondition;
import org.netquorum.model.SwitchPort;
import org.netquorum.model.TrafficMatch;
import org.netquorum.reservation.request.WriteRequest;
import org.netquorum.reservation.wire.Request;
import org.netquorum.server.service.ReservationEncoder;
import org.netquorum.southbound.openflow.FlowKey;
import org.netquorum.southbound.openflow.FlowMatch;
import org.netquorum.southbound.openflow.Pipeline;

/** The faults that a reply derives from the view. */
class ReservationFaultTest {
  private final ScriptedCluster cluster = new ScriptedCluster("a x 10 1", "x b 10 1", "b y 10 1");
  private final ReservationRecord record =
      cluster.await(cluster.reserve(1, "r", "a", "b", 1)).orElseThrow().record();
  private boolean isReady = true;

  @ParameterizedTest
  @CsvSource({"1, DOWN, LINK_DOWN x 2", "1, DAMPED, ''", "1, STALE, ''", "2, DOWN, ''"})
  void linkOfThePathThatIsDownIsAFault(int linkIndex, LinkState state, String expected) {
    cluster.setLinkState(linkIndex, state);
    assertEquals(expected, formatFaults());
  }

  @ParameterizedTest
  @CsvSource({
    "x, REFUSED_RULE, RULES_REFUSED x 0",
    "y, REFUSED_RULE, ''",
    "a, REFUSED_METER, RULES_REFUSED a 0",
    "x, REFUSED_METER, ''",
    "a, FOREIGN_RULE, ''",
    "b, DUPLICATE_DPID, DUPLICATE_DPID b 0",
    "x, UNANSWERED_BARRIER, SWITCH_UNREACHABLE x 0",
    "x, MISSING_PORTS, ''"
  })
  void conditionThatConcernsThePathIsAFault(
      String switchId, SwitchCondition condition, String expected) {
    cluster.linkStates.setCondition(
        cluster.getState().getInventory().findSwitch(switchId), condition);
    assertEquals(expected, formatFaults());
  }

  @ParameterizedTest
  @CsvSource({"999, ''", "1000, DELAY_EXCEEDED a 0"})
  void delayAboveTheBoundIsAFault(int delayMicros, String expected) {
    cluster.await(
        cluster.loadTopology(
            ScriptedCluster.createTopology("a x 10 " + delayMicros).toBuilder()
                .setForce(true)
                .build()));
    assertEquals(expected, formatFaults());
  }

  /** {@code labelPriority} is that of the rule that takes a path's packets from a link. */
  @ParameterizedTest
  @CsvSource({"0, 40000", "1512, 50000"})
  void foreignRuleIsAFaultOfExactlyTheReservationsWhosePacketsItCanTake(
      int mtuBytes, int labelPriority) {
    cluster.linkStates.mtuBytes = mtuBytes;
    ReservationRecord first = reserveWithPorts("first", "a", 7, "b", 9);
    ReservationRecord second = reserveWithPorts("second", "b", 8, "a", 9);
    int source = record.demand().source();
    Supplier<List<String>> faults =
        () -> List.of(formatFaults(record), formatFaults(first), formatFaults(second));
    cluster.linkStates.setOverridingRule(
        source, new FlowKey(0, 39_999, FlowMatch.ANY.withInPort(7)));
    assertEquals(List.of("", "FOREIGN_RULE a 0", ""), faults.get());
    cluster.linkStates.setOverridingRule(
        source,
        new FlowKey(0, Math.max(labelPriority, Pipeline.BINDING_PRIORITY), FlowMatch.ANY_MPLS));
    assertEquals(List.of("FOREIGN_RULE a 0", "", "FOREIGN_RULE a 0"), faults.get());
    cluster.linkStates.setOverridingRule(source, new FlowKey(0, 35_000, FlowMatch.ANY));
    assertEquals(List.of("", "", ""), faults.get());
    cluster.linkStates.setOverridingRule(
        cluster.getState().getInventory().findSwitch("x"),
        new FlowKey(
            0, labelPriority + 10_000, FlowMatch.ofLabel(2, second.getCurrentPath().labels()[0])));
    assertEquals(List.of("", "", "FOREIGN_RULE x 0"), faults.get());
  }

  @Test
  void conditionOfAStaleSwitchIsNoFault() {
    cluster.linkStates.setCondition(0, SwitchCondition.UNANSWERED_BARRIER);
    cluster.linkStates.staleSwitchIndex = 0;
    assertEquals("", formatFaults());
  }

  @Test
  void switchIsUnreachableOnlyAtAReadyController() {
    cluster.linkStates.unreachableSwitches.add(0);
    assertEquals("SWITCH_UNREACHABLE a 0", formatFaults());
    isReady = false;
    assertEquals("", formatFaults());
  }

  @Test
  void localPortOfTheDestinationIsTheDefaultEgressPort() {
    cluster.linkStates.downPorts.add(List.of(record.demand().source(), SwitchPort.LOCAL_NUMBER));
    assertEquals("", formatFaults());
    cluster.linkStates.downPorts.add(
        List.of(record.demand().destination(), SwitchPort.LOCAL_NUMBER));
    assertEquals("ACCESS_PORT_DOWN b 0", formatFaults());
  }

  @Test
  void accessPortIsTooSlowForTheSumOfItsReservationsInOneDirection() {
    cluster.linkStates.portSpeedMbps = 10;
    ReservationRecord first = reserveWithPorts("first", "a", 7, "b", 9);
    reserveWithPorts("reverse", "b", 9, "a", 7);
    assertEquals("", formatFaults(first));
    reserveWithPorts("second", "y", 7, "b", 9);
    assertEquals("PORT_TOO_SLOW b 9", formatFaults(first));
    cluster.await(cluster.resize("second", 4));
    assertEquals("", formatFaults(first));
    assertEquals("PORT_TOO_SLOW b 9", formatFaults(reserveWithPorts("third", "b", 9, "y", 8)));
  }

  private ReservationRecord reserveWithPorts(
      String id, String source, int inPort, String destination, int egressPort) {
    TrafficMatch match = new TrafficMatch(inPort, 0, 0, 0, id.hashCode(), 32, egressPort);
    WriteRequest.Endpoints endpoints = new WriteRequest.Endpoints(source, destination, 1000, match);
    return cluster
        .await(cluster.submit(1, Request.Kind.RESERVE, id, 0, 6, endpoints))
        .orElseThrow()
        .record();
  }

  private String formatFaults() {
    return formatFaults(record);
  }

  private String formatFaults(ReservationRecord record) {
    return new ReservationEncoder(
            cluster.getState()::getBookings, cluster.linkStates, cluster.linkStates, () -> isReady)
            .encodeReservation(
                new ReservationView(record, cluster.getState().getInventory(), true),
                Grant.UNRESTRICTED)
            .getFaultsList()
            .stream()
            .map(fault -> fault.getReason() + " " + fault.getSwitch() + " " + fault.getPort())
            .collect(Collectors.joining(", "));
  }
}
