package org.netquorum.reservation;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;

import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.netquorum.api.Reason;
import org.netquorum.model.DemandOptions;
import org.netquorum.model.DownReason;
import org.netquorum.model.LinkState;
import org.netquorum.model.ReservationRecord;
import org.netquorum.model.ReservationRecord.Phase;
import org.netquorum.model.SwitchCondition;
import org.netquorum.reservation.request.WriteRequest;
import org.netquorum.reservation.wire.Request;

class PreemptionTest {
  private ScriptedCluster cluster = new ScriptedCluster("a b 100 10");

  /** {@code ends} names the source and the destination, such as "ab". */
  private CompletableFuture<Optional<ReservationView>> submitReserve(
      String id, String ends, long bandwidthMbps, DemandOptions options, long maxDelayMicros) {
    return cluster.submit(
        2,
        Request.Kind.RESERVE,
        id,
        0,
        bandwidthMbps,
        new WriteRequest.Endpoints(
            ends.substring(0, 1), ends.substring(1), maxDelayMicros, null, options));
  }

  private CompletableFuture<Optional<ReservationView>> submitReserve(
      String id, String ends, long bandwidthMbps, int priority) {
    return submitReserve(
        id, ends, bandwidthMbps, DemandOptions.DEFAULT.withPriority(priority), 1000);
  }

  private void reservePath(String id, String ends, long bandwidthMbps, int priority) {
    cluster.await(submitReserve(id, ends, bandwidthMbps, priority));
  }

  private ReservationRecord getRecord(String id) {
    return cluster.getState().findRecord(id);
  }

  private List<String> listPreemptedIds() {
    cluster.advanceMillis(2000);
    return cluster
        .getState()
        .copyRecords()
        .filter(record -> record.downReason() == DownReason.PREEMPTED)
        .map(ReservationRecord::id)
        .toList();
  }

  @Test
  void victimStaysPreemptedAndReturnsByItself() throws IOException {
    reservePath("bulk", "ab", 100, 7);
    cluster.reloadSnapshots();
    reservePath("plain", "ab", 1, 4);
    assertEquals(List.of("bulk"), listPreemptedIds());

    cluster.await(cluster.release("plain"));
    assertEquals(List.of(), listPreemptedIds());
    assertEquals(Phase.ACTIVE, getRecord("bulk").phase());
  }

  @Test
  void equalOrHigherPriorityIsNeverPreempted() {
    reservePath("gold", "ab", 40, 1);
    reservePath("plain", "ab", 40, 4);
    reservePath("bulk", "ab", 20, 7);
    long revision = getRecord("bulk").revision();
    cluster.assertRefused(Reason.NO_CAPACITY, submitReserve("r", "ab", 21, 4));
    cluster.assertRefused(Reason.NO_CAPACITY, submitReserve("r", "ab", 61, 1));
    assertEquals(revision, getRecord("bulk").revision());
  }

  @Test
  void freePathIsPreferredToAShorterOneWithVictims() {
    cluster = new ScriptedCluster("a b 100 10", "a b 100 500");
    reservePath("bulk", "ab", 100, 7);
    reservePath("gold", "ab", 100, 0);
    assertArrayEquals(new int[] {2}, getRecord("gold").getCurrentPath().links());
  }

  @Test
  void pathWithTheLowestVictimsIsPreferred() {
    cluster = new ScriptedCluster("a b 100 10", "a b 100 500");
    reservePath("plain", "ab", 100, 4);
    reservePath("bulk", "ab", 100, 7);
    reservePath("gold", "ab", 100, 0);
    assertEquals(List.of("bulk"), listPreemptedIds());
  }

  @Test
  void smallestSufficientVictimOfTheLowestPriorityIsChosen() {
    reservePath("plain", "ab", 20, 4);
    reservePath("large", "ab", 45, 7);
    reservePath("medium", "ab", 25, 7);
    reservePath("small", "ab", 10, 7);
    reservePath("gold", "ab", 20, 0);
    assertEquals(List.of("medium"), listPreemptedIds());
  }

  @Test
  void victimThatALaterOneMakesUnnecessaryIsSpared() {
    cluster = new ScriptedCluster("a b 100 10", "b c 50 10");
    reservePath("short", "ab", 50, 7);
    reservePath("long", "ac", 50, 6);
    long revision = getRecord("short").revision();
    reservePath("gold", "ac", 50, 0);
    assertEquals(List.of("long"), listPreemptedIds());
    assertEquals(revision, getRecord("short").revision());
  }

  @Test
  void victimMovesIfItFitsElsewhere() {
    cluster = new ScriptedCluster("a b 100 10", "a b 100 500");
    reservePath("bulk", "ab", 100, 7);
    cluster.confirmsIngress = false;
    var reply = submitReserve("gold", "ab", 100, DemandOptions.DEFAULT, /* maxDelayMicros= */ 10);
    cluster.advanceMillis(100);
    assertArrayEquals(new int[] {2}, getRecord("bulk").getCurrentPath().links());
    assertNull(getRecord("gold"));

    cluster.confirmsIngress = true;
    cluster.await(reply);
    assertArrayEquals(new int[] {0}, getRecord("gold").getCurrentPath().links());
  }

  /** The wait exceeds the period of a victim's retries, and the timeout of a proposal. */
  @Test
  void winnerWaitsForItsVictimsAndNobodyTakesItsBandwidth() {
    cluster.leaderRepairs = true;
    reservePath("victim", "ab", 40, 7);
    reservePath("spared", "ab", 30, 6);
    cluster.confirmsIngress = false;
    var reply = submitReserve("gold", "ab", 70, 0);
    cluster.advanceMillis(50);
    cluster.assertRefused(Reason.NO_CAPACITY, submitReserve("other", "ab", 30, 6));
    cluster.advanceMillis(1500);
    assertFalse(reply.isDone());
    assertEquals(Phase.DOWN, getRecord("victim").phase());
    assertEquals(70, cluster.getBookedMbps(0));

    cluster.confirmsIngress = true;
    cluster.await(reply);
    assertEquals(List.of("victim"), listPreemptedIds());
    assertEquals(100, cluster.getBookedMbps(0));
  }

  @Test
  void silentVictimLeavesTheOutcomeUnknownAndReturns() {
    reservePath("bulk", "ab", 100, 7);
    cluster.confirmsIngress = false;
    cluster.assertRefused(Reason.OUTCOME_UNKNOWN, submitReserve("gold", "ab", 100, 0));
    cluster.advanceMillis(1500);
    cluster.confirmsIngress = true;
    assertEquals(List.of(), listPreemptedIds());
    assertNull(getRecord("gold"));
  }

  @Test
  void reservationWithAnUnreachableIngressIsNoVictim() {
    cluster = new ScriptedCluster("a b 100 10", "c a 100 10", "a b 100 500");
    reservePath("unreachable", "cb", 100, 7);
    reservePath("plain", "ab", 100, 4);
    cluster.setReachable("c", false);
    reservePath("gold", "ab", 100, 0);
    assertEquals(List.of("plain"), listPreemptedIds());
    cluster.assertRefused(Reason.NO_CAPACITY, submitReserve("second", "ab", 100, 0));
  }

  @Test
  void victimIsSparedIfTheRestDependsOnASwitchThatDoesNotAnswer() {
    cluster = new ScriptedCluster("a b 100 10", "c a 100 10");
    reservePath("stuck", "cb", 50, 7);
    reservePath("bulk", "ab", 50, 7);
    long revision = getRecord("bulk").revision();
    cluster.linkStates.setCondition(
        cluster.getState().getInventory().findSwitch("c"), SwitchCondition.UNANSWERED_BARRIER);
    cluster.assertRefused(Reason.NO_CAPACITY, submitReserve("gold", "ab", 100, 0));
    assertEquals(revision, getRecord("bulk").revision());
  }

  @Test
  void resizePreemptsOnlyItsIncrease() {
    reservePath("gold", "ab", 60, 0);
    reservePath("first", "ab", 20, 7);
    reservePath("second", "ab", 20, 6);
    cluster.await(cluster.resize("gold", 80));
    assertEquals(List.of("first"), listPreemptedIds());
    assertEquals(1, getRecord("gold").paths().size());
  }

  @Test
  void concurrentWinnersPreemptOneVictimEach() {
    IntStream.range(0, 10).forEach(index -> reservePath("bulk" + index, "ab", 10, 7));
    IntStream.range(0, 6)
        .mapToObj(index -> submitReserve("gold" + index, "ab", 10, 0))
        .toList()
        .forEach(cluster::await);
    assertEquals(6, listPreemptedIds().size());
  }

  @Test
  void twoWayWinnerPreemptsInBothDirections() {
    reservePath("forward", "ab", 100, 7);
    reservePath("reverse", "ba", 100, 7);
    DemandOptions options = DemandOptions.DEFAULT.withService(true, DemandOptions.Payload.IPV4);
    cluster.await(submitReserve("gold", "ab", 50, options, 1000));
    assertEquals(List.of("forward", "reverse"), listPreemptedIds());
  }

  @Test
  void restorationGivesTheOnlyDetourToTheHigherPriority() {
    cluster = new ScriptedCluster("a b 200 10", "a b 100 500");
    reservePath("bulk", "ab", 100, 7);
    reservePath("gold", "ab", 100, 0);
    cluster.setLinkState(0, LinkState.DOWN);
    cluster.advanceMillis(2000);
    assertArrayEquals(new int[] {2}, getRecord("gold").getCurrentPath().links());
    assertEquals(Phase.DOWN, getRecord("bulk").phase());
  }

  /** Each slot is in the share of another controller, and that of "gold" is late. */
  @Test
  void lowerPriorityWaitsForAHigherOneInAnotherShare() {
    failLinkWithDelayedGold();
    cluster.advanceMillis(100);
    assertArrayEquals(new int[] {0}, getRecord("bulk").getCurrentPath().links());

    cluster.replicas.get(1).withholdsProposals = false;
    cluster.withheldProposals.forEach(cluster::commit);
    cluster.advanceMillis(10);
    assertArrayEquals(new int[] {2}, getRecord("gold").getCurrentPath().links());
    assertArrayEquals(new int[] {2}, getRecord("bulk").getCurrentPath().links());
  }

  @Test
  void higherPriorityWithoutProgressDelaysALowerOneOnlyBriefly() {
    failLinkWithDelayedGold();
    cluster.advanceMillis(400);
    assertArrayEquals(new int[] {2}, getRecord("bulk").getCurrentPath().links());
  }

  private void failLinkWithDelayedGold() {
    cluster = new ScriptedCluster("a b 200 10", "a b 200 500");
    reservePath("bulk", "ab", 100, 7);
    reservePath("gold", "ab", 100, 0);
    cluster.advanceMillis(1000);
    cluster.replicas.get(1).withholdsProposals = true;
    cluster.setLinkState(0, LinkState.DOWN);
  }

  @Test
  void downReservationPreemptsOnceAPathExists() {
    cluster = new ScriptedCluster("a m 100 10", "m b 100 10");
    reservePath("gold", "ab", 100, 0);
    cluster.setLinkState(0, LinkState.DOWN);
    cluster.advanceMillis(1000);
    reservePath("plain", "mb", 100, 4);
    cluster.setLinkState(0, LinkState.UP);
    assertEquals(List.of("plain"), listPreemptedIds());
    assertEquals(Phase.ACTIVE, getRecord("gold").phase());
  }
}
