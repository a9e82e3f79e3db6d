package org.netquorum.reservation;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.netquorum.model.LinkState;
import org.netquorum.reservation.state.ReservationStateMachine;

/** Random writes, failures and delayed duplicates, with bookings compared to a naive recount. */
class RandomWorkloadTest {
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
  void bookingsStayExactAndASnapshotContinuesIdentically(long seed) throws IOException {
    Random random = new Random(seed);
    String[] links =
        IntStream.range(0, 16)
            .mapToObj(index ->
                "s"
                    + index % 8
                    + " s"
                    + (index + 1 + index / 8) % 8
                    + " 500 "
                    + (1 + random.nextInt(20)))
            .toArray(String[]::new);
    ScriptedCluster cluster = new ScriptedCluster(links);
    cluster.leaderRepairs = seed % 2 == 0;
    int maxCount = 0;
    for (int step = 0; step < 3000; step++) {
      String id = "r" + random.nextInt(40);
      int source = random.nextInt(8);
      switch (random.nextInt(10)) {
        case 0, 1, 2, 3 ->
            cluster.reserve(
                1 + random.nextInt(3),
                id,
                "s" + source,
                "s" + (source + 1 + random.nextInt(7)) % 8,
                1 + random.nextInt(300));
        case 4, 5 -> cluster.resize(id, 1 + random.nextInt(400));
        case 6 -> cluster.release(id);
        case 7 ->
            cluster.setLinkState(
                random.nextInt(16), random.nextInt(4) == 0 ? LinkState.DOWN : LinkState.UP);
        case 8 -> {
          cluster.confirmsIngress = random.nextBoolean();
          cluster.replicas.get(random.nextInt(3)).withholdsProposals = random.nextInt(4) == 0;
        }
        default -> {
          if (!cluster.withheldProposals.isEmpty()) {
            cluster.commit(
                cluster.withheldProposals.get(random.nextInt(cluster.withheldProposals.size())));
          }
        }
      }
      cluster.advanceMillis(random.nextInt(8));
      new ExactBookings().check(cluster.getState());
      maxCount = Math.max(maxCount, cluster.getState().getCounts().total());
      if (step % 500 == 0) {
        cluster
            .replicas
            .get(1)
            .state
            .readSnapshot(new ByteArrayInputStream(writeSnapshot(cluster.getState())))
            .run();
      }
    }
    assertTrue(maxCount > 15, "the workload created only " + maxCount + " reservations");
    assertArrayEquals(
        writeSnapshot(cluster.getState()), writeSnapshot(cluster.replicas.get(1).state));

    cluster.confirmsIngress = true;
    cluster.replicas.forEach(replica -> replica.withholdsProposals = false);
    cluster.advanceMillis(10_000);
    IntStream.range(0, 40).forEach(index -> cluster.release("r" + index));
    cluster.advanceMillis(3000);
    new ExactBookings().check(cluster.getState());
    assertEquals(0, cluster.getState().getSlotLimit());
  }

  private static byte[] writeSnapshot(ReservationStateMachine state) throws IOException {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    state.captureSnapshot().writeTo(output);
    return output.toByteArray();
  }
}
