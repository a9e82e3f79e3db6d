package org.netquorum.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.netquorum.api.Exclusions;
import org.netquorum.api.ReservationServiceGrpc;
import org.netquorum.api.ReservationState;
import org.netquorum.api.ResizeRequest;
import org.netquorum.api.Topology;

/** OUTAGE-907. The only links of the victim's detours lead into full tables. */
class StuckVictimTest extends ThreeRouteFixture {
  private final Topology.Builder topology = Topology.newBuilder();

  @ParameterizedTest
  @ValueSource(ints = {1, 4})
  void victimWhoseDetoursAreRefusedLeavesTheWinnersLink(int detourCount) {
    List<String> transitIds =
        IntStream.range(0, detourCount).mapToObj(index -> "x" + index).toList();
    List.of("a", "b", "d", "g").forEach(id -> topology.addNodesBuilder().setId(id));
    addLink("g", "b", 1000, 100);
    addLink("g", "a", 1000, 100);
    addLink("a", "b", 100, 100);
    addLink("b", "d", 1000, 100);
    for (String id : transitIds) {
      topology.addNodesBuilder().setId(id);
      addLink("a", id, 60, 500);
      addLink(id, "d", 60, 500);
    }
    startCluster(/* seed= */ 1, topology.build());
    reserve(
        createRequest("bulk", 60, 10_000).toBuilder().setDestination("d").setPriority(7).build());
    reserve(createRequest("gold", 100, 10_000).toBuilder().setSource("g").setPriority(0).build());
    transitIds.forEach(id -> limitTable(id, 0));

    deployment.getDataPlane().setLinkCut(0, true);
    deployment.getEvents().runFor(3_000);
    assertEquals("gab", readPaths().get("gold"));
    deployment.getEvents().runFor(30_000);
    assertEquals("gab", readPaths().get("gold"));
  }

  /** The move of "bulk" is refused, and its earlier path keeps its 60 Mbit/s of a-b. */
  @Test
  void stuckMoveCountsWithTheBandwidthOfItsEarlierPath() {
    List.of("a", "b", "d", "x").forEach(id -> topology.addNodesBuilder().setId(id));
    addLink("a", "b", 100, 100);
    addLink("b", "d", 1000, 100);
    addLink("a", "x", 60, 500);
    addLink("x", "d", 60, 500);
    startCluster(/* seed= */ 1, topology.build());
    reserve(
        createRequest("bulk", 60, 10_000).toBuilder().setDestination("d").setPriority(7).build());
    limitTable("x", 0);
    call(
        ReservationServiceGrpc.getResizeMethod(),
        ResizeRequest.newBuilder()
            .setId("bulk")
            .setBandwidthMbps(10)
            .setExclude(Exclusions.newBuilder().addSwitches("b"))
            .setWaitFor(ReservationState.COMMITTED)
            .build());
    deployment.getEvents().runFor(1_000);
    reserve(createRequest("gold", 50, 100).toBuilder().setPriority(0).build());
  }

  private void addLink(String source, String target, long capacityMbps, long delayMicros) {
    int port = topology.getLinksCount() + 1;
    topology
        .addLinksBuilder()
        .setSource(source)
        .setSourcePort(port)
        .setTarget(target)
        .setTargetPort(port)
        .setCapacityMbps(capacityMbps)
        .setDelayUs(delayMicros);
  }
}
