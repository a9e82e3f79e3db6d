package org.netquorum.reservation;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.common.collect.Lists;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.netquorum.api.Reason;
import org.netquorum.model.DemandOptions;
import org.netquorum.model.DemandOptions.Protection;
import org.netquorum.model.LegRole;
import org.netquorum.model.LinkState;
import org.netquorum.model.ReservationRecord;
import org.netquorum.model.ReservationRecord.Phase;
import org.netquorum.reservation.admission.VictimIndexChecker;
import org.netquorum.reservation.request.WriteRequest;
import org.netquorum.reservation.wire.Request;

/** Preemptions with many winners or many victims (OUTAGE-720, OUTAGE-721). */
class MassPreemptionTest {
  private static final int[] DETOUR_LINKS = {2, 4};
  private static final int[] FREE_DETOUR_LINKS = {0, 4, 6};

  private ScriptedCluster cluster;

  /** Link 0 leads from c to b. Its detour over a is full with reservations of 1 Mbit/s. */
  private void startWithFullDetour(int bulkCount) {
    cluster =
        new ScriptedCluster("c b 100000 10", "c a 100000 995", "a b %d 5".formatted(bulkCount));
    reservePaths("bulk", bulkCount, "ab", 1, 7);
  }

  @Test
  void restorationPreemptsThousandsOfVictimsAndNoMoreThanItNeeds() {
    startWithFullDetour(3000);
    reservePaths("gold", 2, "cb", 1400, 0);
    cluster.setLinkState(0, LinkState.DOWN);
    cluster.advanceMillis(1000);
    assertArrayEquals(DETOUR_LINKS, getRecord("gold0").getCurrentPath().links());
    assertArrayEquals(DETOUR_LINKS, getRecord("gold1").getCurrentPath().links());
    assertEquals(2800, listDownRecords("bulk").size());
  }

  @Test
  void evictionWaitsForTheLogAndSkipsVictimsThatWereReleased() {
    startWithFullDetour(3000);
    cluster.confirmsIngress = false;
    var winner = submitReserve("gold", "ab", 3000, DemandOptions.DEFAULT);
    while (listDownRecords("bulk").isEmpty()) {
      cluster.advanceMillis(1);
    }
    var release = cluster.release("bulk2999");
    cluster.advanceMillis(1);
    cluster.leader.setWritable(false);
    cluster.advanceMillis(100);
    assertTrue(listDownRecords("bulk").size() < 2999);
    assertNull(getRecord("bulk2999"));

    cluster.leader.setWritable(true);
    cluster.advanceMillis(100);
    cluster.confirmsIngress = true;
    cluster.await(release);
    cluster.await(winner);
    assertEquals(2999, listDownRecords("bulk").size());
  }

  @Test
  void winnersWhoseSearchesQueueAreRestoredWithoutGoingDown() {
    startWithFullDetour(600);
    reservePaths("gold", 600, "cb", 1, 0);
    cluster.leaderSearchNanos = 40_000_000;
    cluster.setLinkState(0, LinkState.DOWN);
    for (int step = 0; step < 100; step++) {
      cluster.advanceMillis(10);
      assertEquals(0, listDownRecords("gold").size());
    }
    assertEquals(600, cluster.getBookedMbps(1));
  }

  @Test
  void noReplicaSeesTheBandwidthOfAVictimAsFree() {
    startWithFullDetour(4);
    reservePaths("gold", 4, "cb", 1, 0);
    cluster.setLinkState(0, LinkState.DOWN);
    for (int step = 0; step < 500; step++) {
      cluster.advanceMillis(1);
      assertEquals(4, cluster.getBookedMbps(2));
    }
    assertEquals(4, cluster.getBookedMbps(1));
  }

  @Test
  void holdLastsWhileEarlierWinnersAreServed() {
    startWithFullDetour(4);
    reservePaths("gold", 4, "cb", 1, 0);
    cluster.confirmsIngress = false;
    cluster.setLinkState(0, LinkState.DOWN);
    for (int index = 0; index < 4; index++) {
      cluster.advanceMillis(4000);
      assertEquals(0, listDownRecords("gold").size());
      confirmRecord("bulk" + index);
    }
    cluster.advanceMillis(100);
    assertEquals(4, cluster.getBookedMbps(1));
  }

  @Test
  void unconfirmedVictimOfAnAdmittedWinnerDoesNotReturnWhileAnotherWinnerWaits() {
    startWithFullDetour(2);
    reservePaths("gold", 2, "cb", 1, 0);
    cluster.confirmsIngress = false;
    cluster.setLinkState(0, LinkState.DOWN);
    cluster.advanceMillis(100);
    confirmRecord("bulk1");
    cluster.advanceMillis(3000);
    assertEquals(1, cluster.getBookedMbps(1));
    assertEquals(2, listDownRecords("bulk").size());
    confirmRecord("bulk0");
    cluster.advanceMillis(100);
    assertEquals(2, cluster.getBookedMbps(1));
  }

  @Test
  void brokenPrimaryIsRestoredWhileThePreemptionForItsStandbyWaits() {
    failStandbyThenPrimary(Protection.STANDBY);
    assertArrayEquals(FREE_DETOUR_LINKS, getRecord("gold").getCurrentPath().links());
    // The cancelled hold keeps no victim from its path.
    assertEquals(0, listDownRecords("bulk").size());
    cluster.confirmsIngress = true;
    cluster.advanceMillis(10_000);
    assertArrayEquals(new int[] {10, 12}, getRecord("gold").getStandbyPath().links());
    assertEquals(2, listDownRecords("bulk").size());
  }

  @Test
  void brokenPathIsRestoredWhileThePreemptionForItsResizeWaits() {
    cluster = new ScriptedCluster("a b 1 10", "a b 1 20", "a p 100 995", "p b 2 5");
    reservePaths("bulk", 2, "pb", 1, 7);
    reservePaths("gold", 1, "ab", 1, 0);
    cluster.confirmsIngress = false;
    var resize = cluster.resize("gold0", 2);
    cluster.advanceMillis(100);
    assertEquals(2, listDownRecords("bulk").size());
    cluster.setLinkState(0, LinkState.DOWN);
    cluster.advanceMillis(100);
    assertArrayEquals(new int[] {2}, getRecord("gold0").getCurrentPath().links());
    cluster.confirmsIngress = true;
    cluster.await(resize);
    assertArrayEquals(new int[] {4, 6}, getRecord("gold0").getCurrentPath().links());
  }

  @Test
  void victimWhoseDetourFailsIsRestoredDuringTheHold() {
    cluster = new ScriptedCluster("a b 2 10", "a b 1 20", "a b 1 30");
    reservePaths("bulk", 1, "ab", 1, 7);
    cluster.confirmsIngress = false;
    var winner = submitReserve("gold", "ab", 2, DemandOptions.DEFAULT.withPriority(0));
    cluster.advanceMillis(100);
    assertArrayEquals(new int[] {2}, getRecord("bulk0").getCurrentPath().links());
    cluster.setLinkState(1, LinkState.DOWN);
    cluster.advanceMillis(200);
    assertArrayEquals(new int[] {4}, getRecord("bulk0").getCurrentPath().links());
    cluster.confirmsIngress = true;
    cluster.await(winner);
  }

  @Test
  void brokenPrimaryWithoutProtectionIsRestoredWithoutVictims() {
    failStandbyThenPrimary(Protection.NONE);
    assertArrayEquals(FREE_DETOUR_LINKS, getRecord("gold").getCurrentPath().links());
    assertEquals(0, listDownRecords("bulk").size());
  }

  /**
   * Fails the links a-b and m-b, and advances 1 s, in which no victim confirms. The detour over n
   * shares m with the primary path of "gold", so a new standby path needs the full link p-b.
   */
  private void failStandbyThenPrimary(Protection protection) {
    cluster =
        new ScriptedCluster(
            "a m 100 10",
            "m b 100 10",
            "m n 100 15",
            "n b 100 15",
            "a b 100 25",
            "a p 100 995",
            "p b 2 5");
    reservePaths("bulk", 2, "pb", 1, 7);
    cluster.await(
        submitReserve(
            "gold", "ab", 2, DemandOptions.DEFAULT.withPriority(0).withProtection(protection)));
    assertArrayEquals(new int[] {0, 2}, getRecord("gold").getCurrentPath().links());
    cluster.setLinkState(4, LinkState.DOWN);
    for (int step = 0; step < 3000 && listDownRecords("bulk").isEmpty(); step++) {
      cluster.advanceMillis(1);
    }
    cluster.confirmsIngress = false;
    cluster.setLinkState(1, LinkState.DOWN);
    cluster.advanceMillis(1000);
  }

  @Test
  void selectionFollowsTheResponsivenessOfAVictimsSource() {
    cluster = new ScriptedCluster("x a 100 10", "a b 100 10");
    reservePaths("bulk", 2, "xb", 50, 7);
    reservePaths("first", 1, "ab", 50, 0);
    cluster.setReachable("x", false);
    cluster.assertRefused(
        Reason.NO_CAPACITY, submitReserve("second", "ab", 50, DemandOptions.DEFAULT));
    assertEquals(1, listDownRecords("bulk").size());
    cluster.setReachable("x", true);
    cluster.await(submitReserve("second", "ab", 50, DemandOptions.DEFAULT));
    assertEquals(2, listDownRecords("bulk").size());
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void victimIndexFollowsEveryChangeWithoutReadingALinkAgain(int seed) {
    cluster =
        new ScriptedCluster(
            "a b 100 10", "b c 100 20", "c d 100 10", "d a 100 30", "a c 100 40", "b d 100 20");
    var checker = new VictimIndexChecker(cluster.getState().getState());
    Random random = new Random(seed);
    int downCount = 0;
    for (int step = 0; step < 600; step++) {
      String id = "r" + random.nextInt(40);
      int source = random.nextInt(4);
      String ends = "%c%c".formatted('a' + source, 'a' + (source + 1 + random.nextInt(3)) % 4);
      DemandOptions options =
          DemandOptions.DEFAULT
              .withPriority(random.nextInt(8))
              .withService(random.nextInt(4) == 0, DemandOptions.Payload.IPV4)
              .withProtection(random.nextInt(3) == 0 ? Protection.STANDBY : Protection.NONE);
      switch (random.nextInt(8)) {
        case 0 -> cluster.release(id);
        case 1, 2 -> cluster.resize(id, 1L + random.nextInt(50));
        case 3 ->
            cluster.setLinkState(
                random.nextInt(6), random.nextInt(4) == 0 ? LinkState.DOWN : LinkState.UP);
        default -> submitReserve(id, ends, 1L + random.nextInt(50), options);
      }
      cluster.confirmsIngress = random.nextInt(3) == 0;
      cluster.advanceMillis(20);
      checker.assertCurrentWithoutReloading();
      downCount += listDownRecords("r").size();
    }
    assertTrue(downCount > 0);
  }

  private CompletableFuture<Optional<ReservationView>> submitReserve(
      String id, String ends, long bandwidthMbps, DemandOptions options) {
    return cluster.submit(
        2,
        Request.Kind.RESERVE,
        id,
        0,
        bandwidthMbps,
        new WriteRequest.Endpoints(ends.substring(0, 1), ends.substring(1), 1000, null, options));
  }

  private void reservePaths(
      String idPrefix, int count, String ends, long bandwidthMbps, int priority) {
    DemandOptions options = DemandOptions.DEFAULT.withPriority(priority);
    for (List<Integer> batch : Lists.partition(IntStream.range(0, count).boxed().toList(), 200)) {
      batch.stream()
          .map(index -> submitReserve(idPrefix + index, ends, bandwidthMbps, options))
          .toList()
          .forEach(cluster::await);
    }
  }

  private void confirmRecord(String id) {
    ReservationRecord record = getRecord(id);
    cluster
        .replicas
        .getLast()
        .manager
        .getInstallListener()
        .onIngressConfirmed(record.slot(), LegRole.FORWARD_PRIMARY, record.revision());
  }

  private ReservationRecord getRecord(String id) {
    return cluster.getState().findRecord(id);
  }

  private List<ReservationRecord> listDownRecords(String idPrefix) {
    return cluster
        .getState()
        .copyRecords()
        .filter(record -> record.phase() == Phase.DOWN && record.id().startsWith(idPrefix))
        .toList();
  }
}
