package org.netquorum.reservation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.netquorum.api.AccessPort;
import org.netquorum.api.Link;
import org.netquorum.api.Node;
import org.netquorum.api.Reason;
import org.netquorum.api.Topology;
import org.netquorum.inventory.Inventory;
import org.netquorum.model.DownReason;
import org.netquorum.model.LinkState;
import org.netquorum.model.PathOverhead;
import org.netquorum.model.ReservationRecord;
import org.netquorum.model.TableKind;
import org.netquorum.model.TrafficMatch;
import org.netquorum.reservation.request.WriteRequest;
import org.netquorum.reservation.state.TableBookings;
import org.netquorum.reservation.wire.Request;

/** Rules and meters are booked like bandwidth. */
class TableLimitTest {
  private final ScriptedCluster cluster =
      new ScriptedCluster("a b 1000 10", "b d 1000 10", "a c 1000 20", "c d 1000 20");

  /** {@link PathFormTest} covers the bookings of shared rules. */
  @BeforeEach
  void usePerHopRules() {
    cluster.linkStates.mtuBytes = 0;
  }

  @AfterEach
  void checkBookings() {
    cluster.replicas.forEach(replica -> new ExactBookings().check(replica.state));
  }

  @Test
  void searchAvoidsAFullTransitSwitchAndTheRefusalNamesIt() {
    limitRules("b", 2);
    limitRules("c", 1);
    assertEquals(List.of("b", "b", "c"), List.of(reserve("r0"), reserve("r1"), reserve("r2")));
    String message = assertNoCapacity(cluster.reserve(1, "r3", "a", "d", 1));
    assertTrue(message.matches(".*switch \"[bc]\" has max_rules \\d+.*"), message);
    cluster.await(cluster.release("r2"));
    assertEquals("c", reserve("r3"));
  }

  /** MINOR-61: the refusals beyond the limit of running explanations have no figures. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void refusalWithoutFiguresNamesAFullSwitchOnlyIfItsPathHasTheBandwidth(boolean hasBandwidth) {
    cluster.await(cluster.reserve(1, "bd", "b", "d", hasBandwidth ? 999 : 1000));
    cluster.await(cluster.reserve(1, "ac", "a", "c", 1000));
    limitRules("b", 0);
    List<String> messages =
        IntStream.range(0, 20)
            .mapToObj(index -> cluster.reserve(1, "r" + index, "a", "d", 1))
            .toList()
            .stream()
            .map(this::assertNoCapacity)
            .toList();
    assertTrue(messages.stream().anyMatch(message -> !message.contains("at most")));
    for (String message : messages) {
      assertEquals(hasBandwidth, message.contains("\"b\" has max_rules"), message);
    }
  }

  @Test
  void fullSourceOrDestinationRefusesAndIsNamed() {
    limitRules("d", 1);
    reserve("r0");
    assertTrue(
        assertNoCapacity(cluster.reserve(1, "r1", "a", "d", 1)).contains("\"d\" has max_rules"));
    assertTrue(
        assertNoCapacity(cluster.reserve(1, "r1", "d", "a", 1)).contains("\"d\" has max_rules"));
    cluster.await(loadNode(Node.newBuilder().setId("a").setMaxMeters(2)));
    assertTrue(
        assertNoCapacity(cluster.reserve(1, "r1", "a", "b", 1)).contains("\"a\" has max_meters 2"));
    cluster.await(cluster.reserve(1, "r1", "b", "a", 1));
  }

  @ParameterizedTest
  @ValueSource(strings = {"a", "d", "bc"})
  void refusalByAnAccessPortAlsoNamesTheFullTableThatAdmitsNoBandwidth(String fullSwitches) {
    var port = AccessPort.newBuilder().setPort(20).setCapacityMbps(150);
    cluster.await(loadNode(Node.newBuilder().setId("d").addAccessPorts(port)));
    fullSwitches.chars().forEach(id -> limitRules(Character.toString(id), 0));
    String message = assertNoCapacity(reserveToPort(200));
    assertTrue(message.contains("egress_port 20 of switch \"d\" has capacity_mbps 150"), message);
    assertTrue(
        message.matches(
            ".*at most 0 Mbit/s fit, since switch \"[" + fullSwitches + "]\" has max_rules.*"),
        message);
  }

  @Test
  void refusalByAnAccessPortAlsoNamesTheLinkThatAdmitsLessBandwidth() {
    var port = AccessPort.newBuilder().setPort(20).setCapacityMbps(1500);
    cluster.await(loadNode(Node.newBuilder().setId("d").addAccessPorts(port)));
    String message = assertNoCapacity(reserveToPort(2000));
    assertTrue(message.contains("at most 1000 Mbit/s fit, limited by the link from"), message);
  }

  @Test
  void fullTableIsNotBlamedIfNoPathThroughItHasTheBandwidth() {
    cluster.await(cluster.reserve(1, "r0", "b", "d", 900));
    limitRules("b", 0);
    cluster.await(cluster.reserve(1, "r1", "c", "d", 700));
    String message = assertNoCapacity(cluster.reserve(1, "r2", "a", "d", 500));
    assertFalse(message.contains("max_rules"), message);
    assertTrue(message.contains("at most 300 Mbit/s fit, limited by the link from \"c\""), message);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void fullDestinationDoesNotHideThatNoPathExists(boolean confirmsIngress) {
    reserve("r0");
    cluster.await(
        loadNode(Node.newBuilder().setId("d").setMaxRules(getBookedCount("d", TableKind.RULES))));
    cluster.confirmsIngress = confirmsIngress;
    cluster.setLinkState(0, LinkState.DOWN);
    cluster.advanceMillis(2000);
    cluster.setLinkState(2, LinkState.DOWN);
    cluster.advanceMillis(2000);
    assertEquals(DownReason.NO_PATH, cluster.getState().findRecord("r0").downReason());
    cluster.assertRefused(Reason.NO_PATH, cluster.reserve(1, "r1", "a", "d", 1));
  }

  private CompletableFuture<?> reserveToPort(long bandwidthMbps) {
    var match = new TrafficMatch(20, 1, 0, 0, 0, 0, 20);
    var endpoints = new WriteRequest.Endpoints("a", "d", 1000, match);
    return cluster.submit(1, Request.Kind.RESERVE, "r", 0, bandwidthMbps, endpoints);
  }

  @Test
  void concurrentReservesTakeExactlyTheFreeEntries() {
    limitRules("b", 3);
    limitRules("c", 2);
    cluster.leaderRepairs = true;
    var replies =
        IntStream.range(0, 12)
            .mapToObj(index -> cluster.reserve(1 + index % 3, "r" + index, "a", "d", 1))
            .toList();
    cluster.advanceMillis(3000);
    replies.stream()
        .filter(CompletableFuture::isCompletedExceptionally)
        .forEach(this::assertNoCapacity);
    assertEquals(5, cluster.getState().copyRecords().count());
  }

  @Test
  void restorationUsesTheHeadroomOfATransitSwitch() {
    limitRules("c", 0);
    assertEquals("b", reserve("r0"));
    cluster.setLinkState(0, LinkState.DOWN);
    cluster.advanceMillis(500);
    assertEquals("c", getTransitSwitch("r0"));
    assertNoCapacity(cluster.reserve(1, "r1", "a", "d", 1));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1512})
  void restorationsCompleteWithoutAnyFreeEntryAtTheirEnds(int mtuBytes) {
    cluster.linkStates.mtuBytes = mtuBytes;
    IntStream.range(0, 40).forEach(index -> reserve("r" + index));
    cluster.await(
        loadNode(Node.newBuilder().setId("d").setMaxRules(getBookedCount("d", TableKind.RULES))));
    cluster.await(loadNode(Node.newBuilder().setId("a").setMaxMeters(40)));
    cluster.setLinkState(0, LinkState.DOWN);
    cluster.advanceMillis(2000);
    IntStream.range(0, 40).forEach(index -> assertEquals("c", getTransitSwitch("r" + index)));
  }

  @Test
  void downReservationKeepsTheEntriesOfItsEnds() {
    limitRules("d", 1);
    reserve("r0");
    cluster.setLinkState(0, LinkState.DOWN);
    cluster.setLinkState(2, LinkState.DOWN);
    cluster.advanceMillis(2000);
    assertEquals(ReservationRecord.Phase.DOWN, cluster.getState().findRecord("r0").phase());
    assertNoCapacity(cluster.reserve(1, "r1", "b", "d", 1));
    cluster.setLinkState(0, LinkState.UP);
    cluster.advanceMillis(2000);
    assertEquals("b", getTransitSwitch("r0"));
  }

  @Test
  void reserveWaitsForTheEntryOfAnUnconfirmedRelease() {
    for (String fullSwitch : List.of("a", "b", "d")) {
      cluster.setLinkState(2, LinkState.DOWN);
      limitRules(fullSwitch, 1);
      reserve("old");
      cluster.confirmsIngress = false;
      var release = cluster.release("old");
      cluster.advanceMillis(50);
      var waiting = cluster.reserve(1, "new", "a", "d", 1);
      cluster.advanceMillis(300);
      assertFalse(waiting.isDone(), fullSwitch);
      cluster.confirmsIngress = true;
      cluster.await(release);
      cluster.await(waiting);
      cluster.await(cluster.release("new"));
      cluster.await(loadNode(Node.newBuilder().setId(fullSwitch).addClear("max_rules")));
    }
  }

  @Test
  void limitBelowTheBookingsIsRefused() {
    reserve("r0");
    int bookedCount = getBookedCount("b", TableKind.RULES);
    String message =
        assertNoCapacity(loadNode(Node.newBuilder().setId("b").setMaxRules(bookedCount - 1)));
    assertTrue(
        message.contains("max_rules %d of switch \"b\"".formatted(bookedCount - 1)), message);
    assertNoCapacity(loadNode(Node.newBuilder().setId("a").setMaxMeters(0)));
    cluster.await(loadNode(Node.newBuilder().setId("b").setMaxRules(bookedCount)));
    // A further link needs a static rule.
    Link.Builder link =
        Link.newBuilder().setSource("b").setTarget("c").setSourcePort(9).setTargetPort(9);
    assertNoCapacity(
        cluster.loadTopology(
            Topology.newBuilder().addLinks(link.setCapacityMbps(1).setDelayUs(1)).build()));
  }

  @Test
  void learnedLimitSurvivesASnapshotAndRisesAgain() throws IOException {
    assertEquals("b", reserve("r0"));
    int switchIndex = getInventory().findSwitch("b");
    learnLimit(switchIndex, getBookedCount("b", TableKind.RULES) - 1);
    cluster.reloadSnapshots();
    assertTrue(cluster.getState().getBookings().isOverbooked(switchIndex));
    assertEquals("c", reserve("r1"));
    assertTrue(
        assertNoCapacity(cluster.reserve(1, "r2", "a", "b", 1)).contains("a learned max_rules"));
    learnLimit(switchIndex, TableKind.NO_LIMIT);
    assertEquals("b", reserve("r2"));
  }

  /** OUTAGE-481: the source confirms slowly, and the restoration shows the limit. */
  @ParameterizedTest
  @CsvSource({"a, METERS", "d, METERS", "d, RULES"})
  void evictedPathReturnsOnlyAfterItsEvictionIsConfirmed(String fullId, TableKind kind) {
    reserve("r0");
    cluster.await(cluster.reserve(1, "other", "d", "c", 1));
    cluster.confirmsIngress = false;
    cluster.setLinkState(0, LinkState.DOWN);
    cluster.advanceMillis(100);
    learnLimit(getInventory().findSwitch(fullId), kind, getBookedCount(fullId, kind) - 1);
    assertPathReturnsOnlyAfterConfirmation();
  }

  /** OUTAGE-481: the shared egress rules need no entry, but the source confirms slowly. */
  @Test
  void evictedSegmentPathReturnsOnlyAfterItsEvictionIsConfirmed() {
    cluster.linkStates.mtuBytes = PathOverhead.MAX_MTU_BYTES;
    reserve("r0");
    learnLimit(getInventory().findSwitch("d"), getBookedCount("d", TableKind.RULES) - 1);
    cluster.confirmsIngress = false;
    cluster.setLinkState(0, LinkState.DOWN);
    assertPathReturnsOnlyAfterConfirmation();
  }

  private void assertPathReturnsOnlyAfterConfirmation() {
    cluster.advanceMillis(4000);
    long revision = cluster.getState().findRecord("r0").revision();
    cluster.advanceMillis(15_000);
    assertEquals(revision, cluster.getState().findRecord("r0").revision());
    cluster.confirmsIngress = true;
    cluster.advanceMillis(1000);
    assertEquals("c", getTransitSwitch("r0"));
  }

  private void learnLimit(int switchIndex, int limit) {
    learnLimit(switchIndex, TableKind.RULES, limit);
  }

  private void learnLimit(int switchIndex, TableKind kind, int limit) {
    cluster
        .replicas
        .getLast()
        .manager
        .getTableLimitListener()
        .onTableLimitLearned(switchIndex, kind, limit);
    cluster.advanceMillis(50);
    assertEquals(limit, cluster.getState().getLearnedLimit(switchIndex, kind));
  }

  /** Declares the lowest limit that leaves {@code freeCount} rules for new reservations. */
  private void limitRules(String id, int freeCount) {
    int requiredCount = getBookedCount(id, TableKind.RULES) + freeCount;
    cluster.await(
        loadNode(
            Node.newBuilder()
                .setId(id)
                .setMaxRules(requiredCount + Math.ceilDiv(requiredCount, 15))));
    TableBookings tables = cluster.getState().getBookings().getTables();
    assertEquals(
        freeCount, tables.getFreeCount(getInventory().findSwitch(id), TableKind.RULES, false));
  }

  private int getBookedCount(String id, TableKind kind) {
    return cluster
        .getState()
        .getBookings()
        .getTables()
        .getBookedCount(getInventory().findSwitch(id), kind);
  }

  private CompletableFuture<?> loadNode(Node.Builder node) {
    return cluster.loadTopology(Topology.newBuilder().addNodes(node).build());
  }

  private String assertNoCapacity(CompletableFuture<?> reply) {
    return cluster.assertRefused(Reason.NO_CAPACITY, reply).getMessage();
  }

  /** Returns the transit switch of the new reservation. */
  private String reserve(String id) {
    cluster.await(cluster.reserve(1, id, "a", "d", 1));
    return getTransitSwitch(id);
  }

  private String getTransitSwitch(String id) {
    int link = cluster.getState().findRecord(id).getCurrentPath().links()[0];
    return getInventory().getSwitch(getInventory().getTarget(link)).id();
  }

  private Inventory getInventory() {
    return cluster.getState().getInventory();
  }
}
