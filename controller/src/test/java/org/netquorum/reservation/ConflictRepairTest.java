package org.netquorum.reservation;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.netquorum.api.Reason;
import org.netquorum.model.LegRole;
import org.netquorum.model.LinkState;
import org.netquorum.reservation.ReservationCounters.Counter;

/** The leader repairs proposals that would lose a race, so that each write needs one commit. */
class ConflictRepairTest {
  private static ScriptedCluster createCluster(String... links) {
    ScriptedCluster cluster = new ScriptedCluster(links);
    cluster.leaderRepairs = true;
    return cluster;
  }

  private static long countRetriedWrites(ScriptedCluster cluster) {
    return cluster.sumCounter(Counter.TWO_ATTEMPTS)
        + cluster.sumCounter(Counter.THREE_ATTEMPTS)
        + cluster.sumCounter(Counter.MORE_ATTEMPTS);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void losersOfARaceGetTheNextPathOrARefusal(boolean leaderRepairs) {
    ScriptedCluster cluster = createCluster("a b 100 1", "a b 100 2");
    cluster.leaderRepairs = leaderRepairs;
    var first = cluster.reserve(1, "first", "a", "b", 60);
    var second = cluster.reserve(2, "second", "a", "b", 60);
    cluster.assertRefused(Reason.NO_CAPACITY, cluster.reserve(3, "third", "a", "b", 60));
    assertArrayEquals(
        new int[] {0}, cluster.await(first).orElseThrow().record().getCurrentPath().links());
    assertArrayEquals(
        new int[] {2}, cluster.await(second).orElseThrow().record().getCurrentPath().links());
    assertEquals(leaderRepairs ? 0 : 2, countRetriedWrites(cluster));
    assertEquals(leaderRepairs ? 0 : 3, cluster.sumCounter(Counter.PATH_CONFLICT));
  }

  @Test
  void resizeThatNoLongerFitsItsPathIsMoved() {
    ScriptedCluster cluster = createCluster("a b 100 1", "a b 100 2");
    cluster.await(cluster.reserve(1, "first", "a", "b", 30));
    cluster.await(cluster.reserve(1, "second", "a", "b", 30));
    cluster.resize("first", 60);
    cluster.await(cluster.resize("second", 70));
    assertEquals(60, cluster.getBookedMbps(0));
    assertEquals(70, cluster.getBookedMbps(1));
    assertEquals(0, countRetriedWrites(cluster));
  }

  @Test
  void refusalBehindARetirementGetsTheFreedCapacity() {
    ScriptedCluster cluster = createCluster("a b 100 1");
    var record = cluster.await(cluster.reserve(1, "old", "a", "b", 100)).orElseThrow().record();
    cluster.confirmsIngress = false;
    cluster.release("old");
    cluster.advanceMillis(20);
    cluster
        .replicas
        .getFirst()
        .manager
        .getInstallListener()
        .onIngressConfirmed(
            record.slot(),
            LegRole.FORWARD_PRIMARY,
            cluster.getState().getRecord(record.slot()).revision());
    cluster.advanceMillis(1);
    cluster.confirmsIngress = true;
    cluster.await(cluster.reserve(2, "new", "a", "b", 100));
    assertEquals(1, cluster.sumCounter(Counter.REPAIR_PATH));
    assertEquals(0, countRetriedWrites(cluster));
  }

  @Test
  void leaderNeitherUsesNorRefusesOnAStaleLink() {
    ScriptedCluster cluster = createCluster("a b 100 1", "a b 100 2");
    cluster.setLinkState(1, LinkState.STALE);
    cluster.reserve(1, "first", "a", "b", 60);
    cluster.assertRefused(Reason.STALE_VIEW, cluster.reserve(2, "second", "a", "b", 60));
    assertEquals(1, cluster.sumCounter(Counter.REPAIR_FAILED));
  }

  @Test
  void restorationsThatRaceAreMovedInOneCommit() {
    ScriptedCluster cluster =
        createCluster("a b 300 1", "a b 100 2", "a b 100 3", "a b 100 4", "a b 100 5", "a b 100 6");
    IntStream.range(0, 5)
        .forEach(index -> cluster.await(cluster.reserve(1, "r" + index, "a", "b", 60)));
    cluster.setLinkState(0, LinkState.DOWN);
    cluster.advanceMillis(200);
    IntStream.rangeClosed(1, 5).forEach(link -> assertEquals(60, cluster.getBookedMbps(link)));
    assertEquals(0, cluster.sumCounter(Counter.RESTORE_CONFLICT));
    assertTrue(cluster.sumCounter(Counter.REPAIR_PATH) > 0);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void noWriteConflictsOnAFullNetwork(long seed) {
    Random random = new Random(seed);
    ScriptedCluster cluster = createRandomCluster(random);
    for (int step = 100; step < 5000; step++) {
      int source = random.nextInt(8);
      cluster.reserve(
          1 + random.nextInt(3),
          "r" + step,
          "s" + source,
          "s" + (source + 1 + random.nextInt(7)) % 8,
          1 + random.nextInt(300));
      cluster.resize("r" + (step - 30), 1 + random.nextInt(400));
      cluster.resize("r" + (step - 55), 1 + random.nextInt(400));
      cluster.release("r" + (step - 80));
      cluster.advanceMillis(1);
    }
    new ExactBookings().check(cluster.getState());
    assertTrue(cluster.sumCounter(Counter.REPAIR_PATH) > 100);
    assertTrue(cluster.sumCounter(Counter.REPAIR_REFUSAL) > 100);
    assertEquals(0, cluster.sumCounter(Counter.PATH_CONFLICT));
    assertEquals(0, cluster.sumCounter(Counter.REFUSAL_CONFLICT));
    assertEquals(0, cluster.sumCounter(Counter.RESIZE_CONFLICT));
  }

  @Test
  void concurrentReservesGetAsMuchBandwidthAsSequentialOnes() {
    long sequentialMbps = 0;
    long concurrentMbps = 0;
    for (int seed = 0; seed < 3; seed++) {
      sequentialMbps += sumAcceptedMbps(seed, /* concurrentCount= */ 1);
      concurrentMbps += sumAcceptedMbps(seed, /* concurrentCount= */ 20);
    }
    assertTrue(
        concurrentMbps >= 0.99 * sequentialMbps,
        "%d of %d Mbit/s".formatted(concurrentMbps, sequentialMbps));
  }

  /** Fills the network 40 times with 100 reserves, of which about half fit. */
  private static long sumAcceptedMbps(long seed, int concurrentCount) {
    Random random = new Random(seed);
    ScriptedCluster cluster = createRandomCluster(random);
    long acceptedMbps = 0;
    for (int count = 1; count <= 4000; count++) {
      int source = random.nextInt(8);
      int destination = (source + 1 + random.nextInt(7)) % 8;
      cluster.reserve(
          1 + count % 3, "r" + count, "s" + source, "s" + destination, 1 + random.nextInt(300));
      cluster.advanceMillis(count % concurrentCount == 0 ? 20 : 0);
      if (count % 100 == 0) {
        for (var record : cluster.getState().copyRecords().toList()) {
          acceptedMbps += record.bandwidthMbps();
          cluster.release(record.id());
        }
        cluster.advanceMillis(50);
        assertEquals(0, cluster.getState().getSlotLimit());
      }
    }
    assertEquals(concurrentCount > 1, cluster.sumCounter(Counter.REPAIR_PATH) > 0);
    return acceptedMbps;
  }

  private static ScriptedCluster createRandomCluster(Random random) {
    return createCluster(
        IntStream.range(0, 16)
            .mapToObj(index ->
                "s%d s%d 500 %d"
                    .formatted(index % 8, (index + 1 + index / 8) % 8, 1 + random.nextInt(20)))
            .toArray(String[]::new));
  }
}
