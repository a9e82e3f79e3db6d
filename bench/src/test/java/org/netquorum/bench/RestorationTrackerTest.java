package org.netquorum.bench;

import static org.junit.jupiter.api.Assertions.assertEquals;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.netquorum.api.Hop;
import org.netquorum.api.Link;
import org.netquorum.api.Node;
import org.netquorum.api.Reservation;
import org.netquorum.api.Topology;
import org.netquorum.emulator.wire.Event;
import org.netquorum.emulator.wire.EventLog;
import org.netquorum.emulator.wire.Packet;
import org.netquorum.emulator.wire.Trace;
import org.netquorum.emulator.wire.TraceHop;
import org.netquorum.history.NetworkIndex;

/** The switches a and b have two parallel links. Each reservation starts on the one at port 1. */
class RestorationTrackerTest {
  private static final NetworkIndex NETWORK =
      new NetworkIndex(
          Topology.newBuilder()
              .addNodes(Node.newBuilder().setId("a"))
              .addNodes(Node.newBuilder().setId("b"))
              .addLinks(createLink(1))
              .addLinks(createLink(2))
              .build());
  private static final int FIRST_LINK = 0;

  private final FakeSwitches switches = new FakeSwitches();
  private final LiveReservations reservations = new LiveReservations(NETWORK);
  private final Measurements measurements = new Measurements(List.of(), 1_000_000);
  private final RestorationTracker tracker =
      new RestorationTracker(NETWORK, switches, reservations, measurements, Shard.ONLY);

  private static final class FakeSwitches implements SwitchReader {
    private final Map<Integer, TraceHop> ingressHopsByLabel = new HashMap<>();
    private final Queue<Event> ingressEvents = new ArrayDeque<>();
    private boolean isFirstLinkUp = true;
    private int traceCount;

    void writeIngressRule(int label, int outPort, long timeMillis) {
      long timeMicros = timeMillis * 1000;
      ingressHopsByLabel.put(
          label,
          TraceHop.newBuilder()
              .setSwitch("a")
              .setOutPort(outPort)
              .setRuleTimeUs(timeMicros)
              .setCacheTimeUs(timeMicros)
              .build());
      ingressEvents.add(
          Event.newBuilder()
              .setType(Event.Type.RULE_ADDED)
              .setSwitch("a")
              .setInLabel(label)
              .setTimeUs(timeMicros)
              .build());
    }

    @Override
    public void readEvents(EventLog log, Consumer<Event> consumer) {
      ingressEvents.forEach(consumer);
      ingressEvents.clear();
    }

    @Override
    public void skipEvents(EventLog log) {
      ingressEvents.clear();
    }

    @Override
    public List<List<Trace>> tracePacketGroups(List<List<Packet>> groups) {
      return groups.stream().map(group -> group.stream().map(this::tracePacket).toList()).toList();
    }

    private Trace tracePacket(Packet packet) {
      traceCount++;
      TraceHop ingress = ingressHopsByLabel.get(packet.getLabel());
      Trace.Builder trace = Trace.newBuilder().addHops(ingress);
      return ingress.getOutPort() == 1 && !isFirstLinkUp
          ? trace.setOutcome(Trace.Outcome.LINK_DOWN).build()
          : trace
              .addHops(TraceHop.newBuilder().setSwitch("b"))
              .setOutcome(Trace.Outcome.DELIVERED)
              .build();
    }
  }

  private static Link.Builder createLink(int port) {
    return Link.newBuilder().setSource("a").setSourcePort(port).setTarget("b").setTargetPort(port);
  }

  /** The labels, which are also the ids, are 1 to {@code count}. */
  private void addReservations(int count) {
    for (int label = 1; label <= count; label++) {
      Reservation reservation =
          Reservation.newBuilder()
              .setId(Integer.toString(label))
              .setSource("a")
              .setDestination("b")
              .setBindingLabel(label)
              .addPath(Hop.newBuilder().setSwitch("a").setOutPort(1))
              .addPath(Hop.newBuilder().setSwitch("b").setInPort(1))
              .build();
      reservations.putReservation(reservation, NETWORK.toValue(reservation));
      switches.writeIngressRule(label, 1, 1);
    }
    tracker.start();
  }

  private void setFirstLinkUp(boolean up, long timeMillis) {
    switches.isFirstLinkUp = up;
    tracker.onLinkChange(FIRST_LINK, up, timeMillis * 1000);
  }

  private JsonNode createReport(Map<String, ?> sections) {
    Map<String, Object> report = measurements.toReport();
    report.putAll(sections);
    return new ObjectMapper().valueToTree(report);
  }

  @Test
  void resizeAfterAMassRestorationIsNotItsSample() {
    addReservations(5000);
    setFirstLinkUp(false, 1000);
    tracker.poll();
    IntStream.rangeClosed(1, 5000).forEach(label -> switches.writeIngressRule(label, 2, 1500));
    tracker.poll();
    switches.writeIngressRule(5000, 2, 10_000);
    JsonNode report = createReport(tracker.finish(0, 20_000_000));
    assertEquals(5000, report.at("/restore_ms/count").asInt());
    assertEquals(500, report.at("/restore_ms/max").asDouble(), 1);
  }

  @Test
  void pathThatIsBrokenAtTheRepairCountsWithThatTime() {
    addReservations(4);
    setFirstLinkUp(false, 1000);
    switches.writeIngressRule(1, 2, 1500);
    tracker.poll();
    setFirstLinkUp(true, 9000);
    switches.writeIngressRule(2, 2, 9500);
    reservations.removeReservation("3");
    JsonNode report = createReport(tracker.finish(0, 20_000_000));
    assertEquals(1, report.at("/restoration/restored_count").asInt());
    assertEquals(3, report.at("/restoration/censored_count").asInt());
    assertEquals(4, report.at("/restore_ms/count").asInt());
    assertEquals(8000, report.at("/restore_ms/p50").asDouble(), 10);
    assertEquals(8000, report.at("/restore_ms/max").asDouble(), 10);
  }

  @Test
  void pathThatIsNeverRepairedCountsWithTheEndOfTheRun() {
    addReservations(1);
    setFirstLinkUp(false, 1000);
    JsonNode report = createReport(tracker.finish(0, 20_000_000));
    assertEquals(1, report.at("/restoration/unrestored_count").asInt());
    assertEquals(19_000, report.at("/restore_ms/max").asDouble(), 20);
  }

  @Test
  void pathWithAFailedEndpointHasNoSample() {
    addReservations(1);
    switches.isFirstLinkUp = false;
    tracker.onSwitchChange(NETWORK.findSwitch("b"), false, 1_000_000);
    JsonNode report = createReport(tracker.finish(0, 20_000_000));
    assertEquals(1, report.at("/restoration/unrestored_count").asInt());
    assertEquals(0, report.at("/restore_ms/count").asInt());
  }

  @Test
  void pathThatMovedBeforeTheFailureHasNoSample() {
    addReservations(1000);
    IntStream.rangeClosed(1, 1000).forEach(label -> switches.writeIngressRule(label, 2, 500));
    setFirstLinkUp(false, 1000);
    tracker.poll();
    IntStream.rangeClosed(1, 1000).forEach(label -> switches.writeIngressRule(label, 2, 5000));
    JsonNode report = createReport(tracker.finish(0, 20_000_000));
    assertEquals(1000, report.at("/restoration/moved_earlier_count").asInt());
    assertEquals(0, report.at("/restore_ms/count").asInt());
  }

  @Test
  void stormIsMeasuredOnASampleAndRemainingPathsCountWithItsDuration() {
    addReservations(10_000);
    FlapRerouteTracker reroutes =
        new FlapRerouteTracker(
            NETWORK, switches, reservations, measurements, List.of(FIRST_LINK), Shard.ONLY);
    reroutes.addStorm(1_000_000, 9_000_000);
    reroutes.poll(1_000_000);
    IntStream.rangeClosed(1, 8000).forEach(label -> switches.writeIngressRule(label, 2, 3000));
    IntStream.rangeClosed(8001, 9000).forEach(label -> switches.writeIngressRule(label, 2, 9500));
    JsonNode report = createReport(Map.of("flap_reroute", reroutes.finish()));
    assertEquals(10_000, report.at("/flap_reroute/affected_count").asInt());
    assertEquals(1000, report.at("/flap_reroute_ms/count").asInt());
    assertEquals(200, report.at("/flap_reroute/remaining_count").asInt(), 40);
    assertEquals(2000, report.at("/flap_reroute_ms/p50").asDouble(), 10);
    assertEquals(8000, report.at("/flap_reroute_ms/p99").asDouble(), 10);
    assertEquals(1100, switches.traceCount);
  }
}
