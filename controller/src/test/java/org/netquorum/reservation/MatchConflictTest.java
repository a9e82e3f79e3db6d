package org.netquorum.reservation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.netquorum.api.Node;
import org.netquorum.api.Reason;
import org.netquorum.api.Topology;
import org.netquorum.model.DemandOptions;
import org.netquorum.model.LinkState;
import org.netquorum.model.NestedPrefixSupport;
import org.netquorum.model.TrafficMatch;
import org.netquorum.reservation.request.WriteRequest;
import org.netquorum.reservation.wire.Request;
import org.netquorum.server.status.NestedPrefixProblem;

/** Matches overlap only on request (SECURITY-24), and only on switches without WRONG-55. */
class MatchConflictTest {
  private static final DemandOptions STRICT = DemandOptions.DEFAULT;
  private static final DemandOptions OVERLAPPING = STRICT.withAllowOverlap(true);
  private static final TrafficMatch PORT = new TrafficMatch(10, 0, 0, 0, 0, 0, 0);
  private static final TrafficMatch SUBNET = new TrafficMatch(0, 0, 0, 0, 0x0a000000, 24, 0);
  private static final TrafficMatch HOST = new TrafficMatch(0, 0, 0, 0, 0x0a000001, 32, 0);

  private final ScriptedCluster cluster =
      new ScriptedCluster("a b 1000 10", "a c 1000 10", "c b 1000 10");

  @Test
  void overlapIsRefusedAndNamesTheOtherReservation() throws IOException {
    cluster.await(reserve("port", PORT, STRICT));
    cluster.reloadSnapshots();
    String message = assertConflict(reserve("subnet", SUBNET, STRICT));
    assertTrue(message.contains("reservation \"port\""), message);
    cluster.assertRefused(Reason.ALREADY_EXISTS, reserve("equal", PORT, OVERLAPPING));
    cluster.await(reserve("other-port", new TrafficMatch(11, 0, 0, 0, 0x0a000000, 24, 0), STRICT));
    cluster.await(submit(1, "other-source", "c", SUBNET, STRICT));
    cluster.await(cluster.release("port"));
    cluster.await(cluster.release("other-port"));
    cluster.await(reserve("subnet", SUBNET, STRICT));
  }

  @Test
  void onlyTheNewRequestCanAllowAnOverlap() {
    cluster.await(reserve("subnet", SUBNET, OVERLAPPING));
    assertConflict(reserve("host", HOST, STRICT));
    cluster.await(reserve("host", HOST, OVERLAPPING));
  }

  @Test
  void oneOfSeveralConcurrentOverlappingReservesSucceeds() {
    List<? extends CompletableFuture<?>> replies =
        IntStream.range(0, 9)
            .mapToObj(index ->
                submit(
                    1 + index % 3,
                    "r" + index,
                    "a",
                    new TrafficMatch(0, 0, 0, 0, 0x0a000000, 8 + index, 0),
                    STRICT))
            .toList();
    cluster.advanceMillis(1000);
    assertEquals(1, cluster.getState().copyRecords().count());
    assertEquals(
        8,
        replies.stream()
            .filter(CompletableFuture::isCompletedExceptionally)
            .map(this::assertConflict)
            .count());
  }

  @Test
  void affectedSwitchTakesNestedPrefixesOnlyWithTheAttribute() {
    cluster.linkStates.nestedPrefixSupport = NestedPrefixSupport.UNSUPPORTED;
    cluster.await(reserve("subnet", SUBNET, STRICT));
    String message = assertConflict(reserve("host", HOST, OVERLAPPING));
    assertTrue(message.contains("\"subnet\"") && message.contains("WRONG-55"), message);
    assertConflict(reserve("port", PORT, OVERLAPPING));
    cluster.await(
        reserve("equal-prefix", new TrafficMatch(10, 0, 0, 0, 0x0a000000, 24, 0), OVERLAPPING));
    markSourceAsUnaffected();
    cluster.await(reserve("host", HOST, OVERLAPPING));
  }

  /** The details of a new owner that lacks a connection arrive before its state report. */
  @Test
  void nestedPrefixesWaitForTheDescriptionOfTheSwitch() {
    cluster.await(reserve("subnet", SUBNET, STRICT));
    cluster.linkStates.nestedPrefixSupport = NestedPrefixSupport.UNKNOWN;
    var reply = reserve("host", HOST, OVERLAPPING);
    cluster.advanceMillis(100);
    assertFalse(reply.isDone());
    cluster.linkStates.nestedPrefixSupport = NestedPrefixSupport.SUPPORTED;
    cluster.await(reply);
  }

  @Test
  void storedOverlapKeepsWorkingAndIsReported() throws IOException {
    cluster.await(reserve("subnet", SUBNET, STRICT));
    cluster.await(reserve("host", HOST, OVERLAPPING));
    assertEquals(Optional.empty(), findProblem());
    cluster.linkStates.nestedPrefixSupport = NestedPrefixSupport.UNSUPPORTED;
    cluster.reloadSnapshots();
    assertTrue(findProblem().orElseThrow().contains("(a, pairs: 1)"));
    for (DemandOptions options : List.of(STRICT, OVERLAPPING)) {
      cluster.await(reserve("subnet", SUBNET, options));
      cluster.await(reserve("host", HOST, options));
    }
    cluster.await(cluster.resize("subnet", 5));
    cluster.setLinkState(0, LinkState.DOWN);
    cluster.advanceMillis(500);
    for (String id : List.of("subnet", "host")) {
      assertEquals(2, cluster.getState().findRecord(id).getCurrentPath().links().length);
    }
    markSourceAsUnaffected();
    assertEquals(Optional.empty(), findProblem());
  }

  private Optional<String> findProblem() {
    return NestedPrefixProblem.findProblem(cluster.getState().getState(), cluster.linkStates);
  }

  private void markSourceAsUnaffected() {
    Node.Builder node = Node.newBuilder().setId("a").setSupportsOverlappingPrefixes(true);
    cluster.await(cluster.loadTopology(Topology.newBuilder().addNodes(node).build()));
  }

  private String assertConflict(CompletableFuture<?> reply) {
    return cluster.assertRefused(Reason.MATCH_CONFLICT, reply).getMessage();
  }

  private CompletableFuture<?> reserve(String id, TrafficMatch match, DemandOptions options) {
    return submit(1, id, "a", match, options);
  }

  private CompletableFuture<?> submit(
      int controllerId, String id, String source, TrafficMatch match, DemandOptions options) {
    return cluster.submit(
        controllerId,
        Request.Kind.RESERVE,
        id,
        0,
        1,
        new WriteRequest.Endpoints(source, "b", 1000, match, options));
  }
}
