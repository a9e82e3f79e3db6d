package org.netquorum.reservation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.netquorum.api.Node;
import org.netquorum.api.Reason;
import org.netquorum.api.Topology;
import org.netquorum.model.DemandOptions;
import org.netquorum.model.DemandOptions.Protection;
import org.netquorum.model.LinkState;
import org.netquorum.model.RecordChange;
import org.netquorum.model.ReservationRecord.Phase;
import org.netquorum.model.ReservationTable;
import org.netquorum.reservation.inventory.InventoryUpdate;
import org.netquorum.reservation.request.WriteRequest;
import org.netquorum.reservation.wire.InventoryChunk;
import org.netquorum.reservation.wire.Proposal;
import org.netquorum.reservation.wire.Request;

/** Every decision that adds bytes fits the smallest heap, and a full state is still restored. */
class StateGrowthTest {
  private static final int RING_SIZE = 60;
  private static final int RECORD_COUNT = 300;
  private static final long FIXED_BYTES = 192 << 20;

  // Link 0 joins s0 and s1. The last two links join x and y, outside the ring.
  private final ScriptedCluster cluster =
      new ScriptedCluster(
          Stream.concat(
                  IntStream.range(0, RING_SIZE)
                      .mapToObj(index ->
                          "s%d s%d %d 1"
                              .formatted(
                                  index, (index + 1) % RING_SIZE, index == 0 ? 1000 : 1_000_000)),
                  Stream.of("x y 1000 1", "x y 1000 2"))
              .toArray(String[]::new));
  private long maxStateBytes;

  StateGrowthTest() {
    cluster
        .getState()
        .addListener(
            new ReservationTable.Listener() {
              @Override
              public void onRecordChanged(RecordChange change) {
                maxStateBytes =
                    Math.max(maxStateBytes, cluster.getState().getSize().getHeapBytes());
              }
            });
    for (int index = 0; index < RECORD_COUNT; index++) {
      cluster.await(cluster.reserve(1, "r" + index, "s0", "s1", 1));
    }
    cluster.await(cluster.reserve(1, "other", "x", "y", 1));
    cluster.limitHeap(0);
  }

  @Test
  void detoursThatDoNotFitAreDownAndAllReturnAfterTheRepair() {
    setLinkState(0, LinkState.DOWN);
    assertStateFitsHeap();
    long detourCount = countInstalled(RING_SIZE - 1);
    assertTrue(detourCount > 0);
    assertEquals(RECORD_COUNT - detourCount, cluster.getState().getCounts().down());

    setLinkState(0, LinkState.UP);
    assertStateFitsHeap();
    assertEquals(RECORD_COUNT + 1, countInstalled(1));
    cluster.await(cluster.release("r10"));
    cluster.await(cluster.reserve(1, "new", "s0", "s1", 1));
    cluster.assertRefused(Reason.NO_CAPACITY, cluster.reserve(1, "excess", "s0", "s1", 1));
  }

  @Test
  void detoursDoNotTakeTheMemoryOfOtherRestorations() throws IOException {
    setLinkState(0, LinkState.DOWN);
    cluster.limitHeap(-500_000);
    setLinkState(RING_SIZE, LinkState.DOWN);
    assertEquals(1, cluster.getBookedMbps(RING_SIZE + 1));

    setLinkState(RING_SIZE + 1, LinkState.DOWN);
    assertEquals(Phase.DOWN, cluster.getState().findRecord("other").phase());
    cluster.leader.endLeadership();
    cluster.reloadSnapshots();
    cluster.leader.startLeadership();
    setLinkState(RING_SIZE, LinkState.UP);
    assertEquals(1, cluster.getBookedMbps(RING_SIZE));
  }

  /** Only the leader checks the memory for a record with a standby path. */
  @Test
  void brokenPathWithAnUnconfirmedStandbyIsDownIfNoDetourFits() {
    cluster.heapBytes = 8L << 30;
    cluster.confirmsIngress = false;
    DemandOptions options = DemandOptions.DEFAULT.withProtection(Protection.STANDBY);
    var _ =
        cluster.submit(
            1,
            Request.Kind.RESERVE,
            "protected",
            0,
            1,
            new WriteRequest.Endpoints("s2", "s3", 1000, null, options));
    cluster.advanceMillis(100);
    assertNotNull(cluster.getState().findRecord("protected").getStandbyPath());
    cluster.heapBytes = FIXED_BYTES + 1000;
    setLinkState(2, LinkState.DOWN);
    assertEquals(Phase.DOWN, cluster.getState().findRecord("protected").phase());
  }

  @Test
  void stateFarAboveTheLimitKeepsItsPathsAndShrinksAfterTheRepair() {
    long heapBytes = cluster.heapBytes;
    cluster.heapBytes = 8L << 30;
    setLinkState(0, LinkState.DOWN);
    cluster.heapBytes = heapBytes;
    cluster.advanceMillis(3000);
    assertEquals(RECORD_COUNT, countInstalled(RING_SIZE - 1));

    setLinkState(0, LinkState.UP);
    assertEquals(RECORD_COUNT + 1, countInstalled(1));
  }

  @Test
  void resizeThatNeedsADetourIsRefusedAtTheLimit() {
    for (int index = 1; index < RECORD_COUNT; index++) {
      var _ = cluster.resize("r" + index, 1001);
      cluster.advanceMillis(30);
    }
    assertStateFitsHeap();
    String message =
        cluster.assertRefused(Reason.NO_CAPACITY, cluster.resize("r0", 1001)).getMessage();
    assertTrue(message.contains("no memory"), message);
    cluster.await(cluster.resize("r0", 2));
  }

  @Test
  void leaderRefusesAnInventoryAdditionThatALaterReserveHasOvertaken() {
    cluster.limitHeap(6 << 10);
    ScriptedCluster.Replica origin = cluster.replicas.getFirst();
    origin.withholdsProposals = true;
    CompletableFuture<InventoryUpdate> load =
        cluster.loadTopology(
            Topology.newBuilder()
                .addNodes(Node.newBuilder().setId("z").setDpid(1).setRegion("r"))
                .build());
    cluster.advanceMillis(10);
    cluster.await(cluster.reserve(2, "new", "x", "y", 1));

    origin.withholdsProposals = false;
    cluster.withheldProposals.forEach(cluster::commit);
    cluster.assertRefused(Reason.NO_CAPACITY, load);
  }

  @Test
  void newUploadReplacesAbandonedOnesThatFillTheirMemory() {
    int chunkBytes = (int) (cluster.heapBytes - FIXED_BYTES) / 20;
    for (int uploadId = 1; uploadId <= 3; uploadId++) {
      cluster.commit(
          Proposal.newBuilder()
              .setSmallestHeapBytes(cluster.heapBytes)
              .setInventoryChunk(
                  InventoryChunk.newBuilder()
                      .setUploadId(uploadId)
                      .setData(ByteString.copyFrom(new byte[chunkBytes]))));
    }
    assertEquals(
        List.of(3L),
        cluster.getState().getState().getUploads().stream()
            .map(InventoryChunk::getUploadId)
            .toList());
  }

  private void setLinkState(int linkIndex, LinkState state) {
    cluster.setLinkState(linkIndex, state);
    cluster.advanceMillis(5000);
  }

  private void assertStateFitsHeap() {
    assertTrue(maxStateBytes < cluster.heapBytes - FIXED_BYTES, maxStateBytes + " bytes");
  }

  private long countInstalled(int hopCount) {
    return cluster.getState().copyRecords().toList().stream()
        .filter(record -> record.phase() == Phase.ACTIVE && record.isConfirmed())
        .filter(record -> record.getCurrentPath().links().length == hopCount)
        .count();
  }
}
