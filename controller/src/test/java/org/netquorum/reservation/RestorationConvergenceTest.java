package org.netquorum.reservation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.netquorum.model.DemandOptions;
import org.netquorum.model.DownReason;
import org.netquorum.model.LinkState;
import org.netquorum.reservation.request.WriteRequest;
import org.netquorum.reservation.wire.Request;

/** Preemptions, retries and improvements cause each other, but only finitely often. */
class RestorationConvergenceTest {
  private static final int SWITCH_COUNT = 12;

  private final Random random = new Random(2);

  @Test
  void fullNetworkWithThreePrioritiesStopsChanging() {
    ScriptedCluster cluster = createMesh();
    cluster.leaderRepairs = true;
    for (int index = 0; index < 500; index++) {
      submitReserve(cluster, "r" + index);
      cluster.advanceMillis(5);
      if (index % 50 == 0) {
        cluster.setLinkState(index / 100, index % 100 == 0 ? LinkState.DOWN : LinkState.UP);
      }
    }
    cluster.advanceMillis(90_000);
    long expectedSequence = cluster.getState().getLastSequence();
    cluster.advanceMillis(65_000);
    assertEquals(expectedSequence, cluster.getState().getLastSequence());
    assertTrue(
        cluster
            .getState()
            .copyRecords()
            .anyMatch(record -> record.downReason() == DownReason.PREEMPTED));
  }

  /** Returns a ring with one chord per switch. */
  private ScriptedCluster createMesh() {
    List<String> links = new ArrayList<>();
    for (int source = 0; source < SWITCH_COUNT; source++) {
      for (int distance : List.of(1, 2 + random.nextInt(SWITCH_COUNT - 3))) {
        links.add(
            "s%d s%d 400 %d"
                .formatted(source, (source + distance) % SWITCH_COUNT, 50 + random.nextInt(500)));
      }
    }
    return new ScriptedCluster(links.toArray(String[]::new));
  }

  private void submitReserve(ScriptedCluster cluster, String id) {
    int source = random.nextInt(SWITCH_COUNT);
    int destination = (source + 1 + random.nextInt(SWITCH_COUNT - 1)) % SWITCH_COUNT;
    DemandOptions options = DemandOptions.DEFAULT.withPriority(1 + 3 * random.nextInt(3));
    if (random.nextInt(3) == 0) {
      options = options.withProtection(DemandOptions.Protection.STANDBY);
    }
    var endpoints =
        new WriteRequest.Endpoints("s" + source, "s" + destination, 3000, null, options);
    cluster.submit(2, Request.Kind.RESERVE, id, 0, 1 + random.nextInt(60), endpoints);
  }
}
