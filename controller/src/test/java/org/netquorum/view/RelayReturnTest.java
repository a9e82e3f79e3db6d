package org.netquorum.view;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;

import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.netquorum.model.LinkState;

/** OUTAGE-802. The connections of a healed partition return one by one, after their backoffs. */
class RelayReturnTest {
  private static final int SWITCHES_PER_CONTROLLER = 20;

  /** The periods leave as little of the age bound as a local cluster under load has. */
  @ParameterizedTest
  @ValueSource(longs = {330, 340})
  void healingMakesNoFeedOfTheMajorityStale(long echoPeriodMillis) {
    SimulatedViews cluster =
        new SimulatedViews(
            echoPeriodMillis,
            8,
            4,
            SWITCHES_PER_CONTROLLER,
            echoPeriodMillis * SimulatedNetwork.MILLISECOND);
    SimulatedNetwork network = cluster.network;
    network.runMillis(1000);
    long idleMessageCount = countMessages(network);
    network.setPartition(RelayReturnTest::isInMinority);
    network.runMillis(12_000);

    for (int id = 1; id <= 32; id++) {
      for (int peerId = 1; peerId <= 32; peerId++) {
        if (isInMinority(id) && !isInMinority(peerId)) {
          network.disconnectPair(id, peerId);
          network.scheduleReconnection(
              network.random.nextLong(1250 * SimulatedNetwork.MILLISECOND), id, peerId);
        }
      }
    }
    network.nodes.forEach(node -> node.faultNanos = 0);
    network.nodes.forEach(node -> node.side = 0);
    int[] majorityIds = IntStream.rangeClosed(1, 32).filter(id -> !isInMinority(id)).toArray();
    for (int millis = 0; millis < 5000; millis += 10) {
      network.runMillis(10);
      for (int id : majorityIds) {
        for (int ownerId : majorityIds) {
          assertNotEquals(
              LinkState.STALE,
              cluster.getState(id, (ownerId - 1) * SWITCHES_PER_CONTROLLER),
              "the feed of c%d at c%d after %d ms".formatted(ownerId, id, millis));
        }
      }
    }
    assertEquals(
        (double) idleMessageCount, (double) countMessages(network), idleMessageCount / 20.0);
  }

  /** Two regions, and the two preferred relays of a third. */
  private static boolean isInMinority(int controllerId) {
    return controllerId >= 7 && controllerId <= 16;
  }

  private static long countMessages(SimulatedNetwork network) {
    long startCount = network.messageCount;
    network.runMillis(1000);
    return network.messageCount - startCount;
  }
}
