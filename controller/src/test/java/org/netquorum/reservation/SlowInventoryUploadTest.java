package org.netquorum.reservation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.netquorum.reservation.ScriptedCluster.createTopology;

import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.netquorum.model.ExpectedFailures;
import org.netquorum.reservation.inventory.InventoryUpdate;

class SlowInventoryUploadTest {
  private final ScriptedCluster cluster = new ScriptedCluster("a b 1000 10");

  /**
   * At 62 bytes per ms, an uplink of 2 Mbit/s serves four followers. In the last two cases, chunks
   * with a low delay would not finish in time.
   */
  @ParameterizedTest
  @CsvSource({
    "62, 0, 0, 140, 12000",
    "125, 32768, 0, 270, 6000",
    "100000, 0, 300, 310, 2430",
    "62, 0, 800, 2000, 47000",
    "22, 0, 300, 2000, 47000"
  })
  void chunksFollowTheThroughput(
      int bytesPerMillisecond,
      int burstBytes,
      int latencyMillis,
      int maxDelayMillis,
      int maxTotalMillis) {
    var reply = startUpload();
    int totalMillis = 0;
    while (!reply.isDone()) {
      var sent = cluster.withheldProposals.removeFirst();
      int sizeBytes = sent.proposal().getSerializedSize();
      int delayMillis = latencyMillis + Math.max(0, sizeBytes - burstBytes) / bytesPerMillisecond;
      burstBytes = Math.max(0, burstBytes - sizeBytes);
      assertTrue(delayMillis < maxDelayMillis, "delayMillis is " + delayMillis);
      cluster.advanceMillis(delayMillis);
      cluster.commit(sent);
      cluster.advanceMillis(1);
      totalMillis += delayMillis + 1;
    }

    assertTrue(totalMillis <= maxTotalMillis, "totalMillis is " + totalMillis);
    assertEquals(20_001, reply.resultNow().inventory().getPresentLinkCount());
  }

  @Test
  void uploadThatNeedsTheWholeLinkQueuesForLessThanTheAgeBound() {
    ExpectedFailures.expectFailure(
        "OUTAGE-50", "delayMillis is", () -> chunksFollowTheThroughput(16, 0, 300, 800, 55_000));
  }

  /** The chunk that exhausts a burst of 256 KiB has the maximum size, and takes over 4 s. */
  @Test
  void chunkThatExhaustsAShaperBurstCommitsWithinTheLeaderTimeout() {
    ExpectedFailures.expectFailure(
        "OUTAGE-51",
        "delayMillis is",
        () -> chunksFollowTheThroughput(62, 256 << 10, 0, 2000, 12_000));
  }

  /** OUTAGE-923. Each change of leader loses the chunk in flight, as this timeout does. */
  @Test
  void uploadSurvivesTheLossOfOneCopyOfManyChunks() {
    var reply = startUpload();
    for (int chunkCount = 0; !reply.isDone(); chunkCount++) {
      if (chunkCount < 6) {
        cluster.withheldProposals.clear();
        while (cluster.withheldProposals.isEmpty()) {
          cluster.advanceMillis(100);
          assertFalse(reply.isDone(), reply::toString);
        }
      }
      cluster.commit(cluster.withheldProposals.removeFirst());
      cluster.advanceMillis(1);
    }
    assertEquals(20_001, reply.resultNow().inventory().getPresentLinkCount());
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
