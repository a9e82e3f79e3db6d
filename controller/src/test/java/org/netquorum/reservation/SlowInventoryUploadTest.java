package org.netquorum.reservation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.netquorum.reservation.ScriptedCluster.createTopology;

import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.netquorum.reservation.inventory.InventoryUpdate;

class SlowInventoryUploadTest {
  private final ScriptedCluster cluster = new ScriptedCluster("a b 1000 10");

  /** At 62 bytes per ms, an uplink of 2 Mbit/s serves four followers. */
  @ParameterizedTest
  @CsvSource({"62, 0, 20", "100000, 300, 8"})
  void chunksFollowTheThroughput(int bytesPerMillisecond, int latencyMillis, int maxChunkCount) {
    var reply = startUpload();
    for (int chunkCount = 1; !reply.isDone(); chunkCount++) {
      assertTrue(chunkCount <= maxChunkCount, "chunkCount is " + chunkCount);
      var sent = cluster.withheldProposals.removeFirst();
      int delayMillis = latencyMillis + sent.proposal().getSerializedSize() / bytesPerMillisecond;
      assertTrue(delayMillis < 2000, "delayMillis is " + delayMillis);
      cluster.advanceMillis(delayMillis);
      cluster.commit(sent);
      cluster.advanceMillis(1);
    }

    assertEquals(20_001, reply.resultNow().inventory().getPresentLinkCount());
  }

  /** Asserts the cause of the known issue OUTAGE-51. */
  @Test
  void firstChunkWithinAShaperBurstGivesTheSecondTheLargestSize() {
    var _ = startUpload();
    cluster.commit(cluster.withheldProposals.removeFirst());
    cluster.advanceMillis(1);

    assertEquals(
        256 << 10,
        cluster.withheldProposals.removeFirst().proposal().getInventoryChunk().getData().size(),
        "OUTAGE-51 is fixed");
  }

  private CompletableFuture<InventoryUpdate> startUpload() {
    cluster.replicas.getFirst().withholdsProposals = true;
    var reply =
        cluster.loadTopology(
            createTopology(
                IntStream.range(0, 20_000).mapToObj(_ -> "c d 1000 10").toArray(String[]::new)));
    cluster.advanceMillis(10);
    return reply;
  }
}
