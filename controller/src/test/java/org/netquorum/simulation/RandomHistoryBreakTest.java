package org.netquorum.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.protobuf.Message;
import io.grpc.MethodDescriptor;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.netquorum.api.Link;
import org.netquorum.api.ReleaseRequest;
import org.netquorum.api.Reservation;
import org.netquorum.api.ReservationServiceGrpc;
import org.netquorum.api.ReservationState;
import org.netquorum.api.ResizeRequest;
import org.netquorum.api.Topology;
import org.netquorum.southbound.openflow.FlowRule;
import org.netquorum.southbound.openflow.TransitRules;

/**
 * Random writes before and after a break in the history, after which one or two switches stay
 * absent. The meters of the switches must keep each link of a connected switch within its capacity.
 */
class RandomHistoryBreakTest extends ThreeRouteFixture {
  private static final int SWITCH_COUNT = 8;
  private static final int CAPACITY_MBPS = 1000;

  /** All reservations of both histories, since their senders never stop. */
  private final Map<String, Reservation> reservationsById = new LinkedHashMap<>();

  private final List<String> absentIds = new ArrayList<>();
  private final Topology.Builder topology = Topology.newBuilder();
  private SplittableRandom random;
  private int requestCount;

  static LongStream createSeeds() {
    return LongStream.rangeClosed(1, Long.getLong("seedCount", 2));
  }

  @ParameterizedTest
  @MethodSource("createSeeds")
  void metersKeepLinksWithinTheirCapacity(long seed) {
    random = new SplittableRandom(seed);
    startRing(seed);
    sendWrites(20);
    List<Runnable> imageRestorers =
        deployment.getHosts().stream().map(ControllerHost::captureImage).toList();
    sendWrites(30);
    random.ints(2, 0, SWITCH_COUNT).distinct().forEach(index -> absentIds.add("s" + index));
    absentIds.forEach(id -> getSwitch(id).setControllers(List.of()));
    imageRestorers.forEach(Runnable::run);
    deployment.getHosts().forEach(ControllerHost::deleteMembershipRecord);
    deployment.getHosts().forEach(ControllerHost::startProcess);
    deployment.getEvents().runFor(15_000);
    for (int round = 0; round < 15; round++) {
      assertLinksFit();
      sendWrites(2);
    }

    absentIds.forEach(id -> getSwitch(id).setControllers(MEMBER_IDS));
    absentIds.clear();
    deployment.getEvents().runFor(15_000);
    assertLinksFit();
    DataPlane dataPlane = deployment.getDataPlane();
    for (Reservation reservation : listReservations()) {
      assertEquals(ReservationState.INSTALLED, reservation.getState());
      assertTrue(dataPlane.isDelivered(reservation, dataPlane.tracePacket(reservation)));
    }
    assertTrue(
        deployment
            .findLeader()
            .orElseThrow()
            .getAssembly()
            .getReservations()
            .getLostTrafficPolicy()
            .isEmpty());
    for (int direction = 0; direction < 2 * topology.getLinksCount(); direction++) {
      assertEquals(Long.MAX_VALUE, getLimitKbps(direction));
    }
  }

  private void startRing(long seed) {
    for (int index = 0; index < SWITCH_COUNT; index++) {
      topology.addNodesBuilder().setId("s" + index);
      for (int distance : new int[] {1, 3}) {
        topology
            .addLinksBuilder()
            .setSource("s" + index)
            .setSourcePort(distance)
            .setTarget("s" + (index + distance) % SWITCH_COUNT)
            .setTargetPort(distance + 1)
            .setCapacityMbps(CAPACITY_MBPS)
            .setDelayUs(1000L * distance * distance);
      }
    }
    startCluster(seed, topology.build());
    deployment
        .getHosts()
        .forEach(host -> host.setRecoveryTime(Instant.parse("2030-01-01T00:01:00Z")));
  }

  private void sendWrites(int writeCount) {
    for (int count = 0; count < writeCount; count++) {
      List<String> ids = List.copyOf(reservationsById.keySet());
      int kind = ids.isEmpty() ? 0 : random.nextInt(4);
      long bandwidthMbps = 1L + random.nextInt(random.nextBoolean() ? 50 : 700);
      if (kind < 2) {
        int source = random.nextInt(SWITCH_COUNT);
        int destination = (source + random.nextInt(1, SWITCH_COUNT)) % SWITCH_COUNT;
        var call =
            sendWrite(
                ReservationServiceGrpc.getReserveMethod(),
                createRequest("r" + requestCount++, bandwidthMbps, 100_000).toBuilder()
                    .setSource("s" + source)
                    .setDestination("s" + destination)
                    .build());
        if (call.isSuccessful()) {
          reservationsById.put(call.awaitResponse().getId(), call.awaitResponse());
        }
      } else if (kind == 2) {
        sendWrite(
            ReservationServiceGrpc.getResizeMethod(),
            ResizeRequest.newBuilder()
                .setId(ids.get(random.nextInt(ids.size())))
                .setBandwidthMbps(bandwidthMbps)
                .build());
      } else {
        sendWrite(
            ReservationServiceGrpc.getReleaseMethod(),
            ReleaseRequest.newBuilder().setId(ids.get(random.nextInt(ids.size()))).build());
      }
    }
    deployment.getEvents().runFor(1_500);
  }

  private <Q extends Message, R extends Message> ClientCall<Q, R> sendWrite(
      MethodDescriptor<Q, R> method, Q request) {
    return deployment.startCall(1, method, request).awaitCompletion();
  }

  private void assertLinksFit() {
    // By link, and by the last link from an absent switch before it, or -1.
    Map<Integer, Map<Integer, Long>> kbpsByLink = new HashMap<>();
    for (Reservation reservation : reservationsById.values()) {
      PacketTrace trace = deployment.getDataPlane().tracePacket(reservation);
      int entryDirection = -1;
      for (int direction : trace.listPassedDirections()) {
        Link link = topology.getLinks(direction / 2);
        if (absentIds.contains(direction % 2 == 0 ? link.getSource() : link.getTarget())) {
          entryDirection = direction;
        } else {
          kbpsByLink
              .computeIfAbsent(direction, _ -> new HashMap<>())
              .merge(entryDirection, trace.rateKbps(), Long::sum);
        }
      }
    }
    kbpsByLink.forEach((direction, kbpsByEntry) -> {
      long totalKbps =
          kbpsByEntry.entrySet().stream()
              .mapToLong(each ->
                  each.getKey() < 0
                      ? each.getValue()
                      : Math.min(each.getValue(), getLimitKbps(each.getKey())))
              .sum();
      assertTrue(totalKbps <= 1000L * CAPACITY_MBPS, "direction " + direction + ": " + kbpsByEntry);
    });
  }

  private long getLimitKbps(int direction) {
    Link link = topology.getLinks(direction / 2);
    var tables = getSwitch(direction % 2 == 0 ? link.getTarget() : link.getSource()).getTables();
    FlowRule rule =
        tables.findRule(
            TransitRules.getLimitKey(
                direction % 2 == 0 ? link.getTargetPort() : link.getSourcePort()));
    return rule == null
        ? Long.MAX_VALUE
        : tables.listMeters().stream()
            .filter(meter -> meter.meterId() == rule.meterId())
            .mapToLong(meter -> meter.rateKbps())
            .sum();
  }
}
