package org.netquorum.reservation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.netquorum.reservation.ScriptedCluster.createTopology;

import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.netquorum.api.Reason;
import org.netquorum.reservation.inventory.InventoryLoader;
import org.netquorum.reservation.inventory.InventoryUpdate;
import org.netquorum.reservation.wire.Request;
import org.netquorum.runtime.ConnectionOrder;
import org.netquorum.runtime.WriteFence;

/** The requests of one connection to c2, which arrive together and so share one fence. */
class PipelinedWriteTest {
  private final ScriptedCluster cluster = new ScriptedCluster("a b 1000 10");
  private final ScriptedCluster.Replica origin = cluster.replicas.get(1);
  private final InventoryLoader loader = origin.manager.getInventoryLoader();
  private final WriteFence arrivalFence = cluster.takeFence();
  private long requestCount;

  @Test
  void earlierWritesOfTheConnectionSupersedeNone() {
    cluster.await(startReserve());
    cluster.await(startResize(200));
    cluster.await(startResize(300));
    cluster.await(startLoad(400));
    cluster.await(startLoad(500));
    assertEquals(300, cluster.getBookedMbps(0));
    assertEquals(500, cluster.getState().getInventory().getCapacityMbps(0));

    CompletableFuture<InventoryUpdate> removal = new CompletableFuture<>();
    loader.removeSwitch(ScriptedCluster.createForcedRemoval("a", true), createNextFence(), removal);
    assertEquals(0, cluster.await(removal).inventory().getPresentLinkCount());
    cluster.await(startLoad(600));
    cluster.await(startReserve());
  }

  @Test
  void refusedLoadGetsItsOwnReason() {
    cluster.await(startReserve());
    cluster.await(startLoad(400));

    cluster.assertRefused(Reason.NO_CAPACITY, startLoad(50));
  }

  @Test
  void writeOfAnotherConnectionSupersedesAllLaterRequests() {
    cluster.await(startReserve());
    origin.writer.delayedFence = cluster.takeFence().withRequest(0, new ConnectionOrder(8, 1));
    cluster.await(cluster.resize("r", 900));

    // This refusal becomes the last write of the id without passing the fence.
    cluster.assertRefused(Reason.ALREADY_EXISTS, startReserve());
    cluster.assertRefused(Reason.STALE_FENCE, startResize(200));
  }

  @Test
  void retryThatDoesNotRaiseTheFenceSupersedesLaterRequests() {
    cluster.await(startReserve());
    long firstAttemptSequence = cluster.getState().getLastSequence();
    cluster.await(startResize(200));
    cluster.commit(
        Request.newBuilder()
            .setKind(Request.Kind.RESIZE)
            .setId("r")
            .setBandwidthMbps(900)
            .setFirstAttemptSequence(firstAttemptSequence)
            .setCheckedSequence(cluster.getState().getLastSequence()));

    cluster.assertRefused(Reason.STALE_FENCE, startResize(300));
    assertEquals(900, cluster.getBookedMbps(0));
  }

  @Test
  void loadOfAnotherCallerSupersedesLaterRequests() {
    cluster.await(startLoad(400));
    cluster.await(cluster.loadTopology(createTopology("a b 900 10")));

    cluster.assertRefused(Reason.STALE_FENCE, startLoad(500));
  }

  @Test
  void timedOutWriteDoesNotUndoTheNextRequest() {
    cluster.await(startReserve());
    origin.withholdsProposals = true;
    startResize(200).cancel(false);
    origin.withholdsProposals = false;
    cluster.await(startResize(300));
    cluster.commit(cluster.withheldProposals.getFirst());

    assertEquals(300, cluster.getState().findRecord("r").bandwidthMbps());
  }

  @Test
  void timedOutLoadDoesNotUndoTheNextLoadThatFoundNothingToChange() {
    origin.withholdsProposals = true;
    var timedOut = startLoad(400);
    cluster.advanceMillis(10);
    timedOut.cancel(false);
    var next = startLoad(1000);
    cluster.advanceMillis(10);
    origin.withholdsProposals = false;
    cluster.withheldProposals.forEach(cluster::commit);

    cluster.await(next);
    assertEquals(1000, cluster.getState().getInventory().getCapacityMbps(0));
  }

  private WriteFence createNextFence() {
    return arrivalFence.withRequest(0, new ConnectionOrder(7, ++requestCount));
  }

  private CompletableFuture<?> startReserve() {
    origin.writer.delayedFence = createNextFence();
    return cluster.reserve(2, "r", "a", "b", 100);
  }

  private CompletableFuture<?> startResize(long bandwidthMbps) {
    origin.writer.delayedFence = createNextFence();
    return cluster.resize("r", bandwidthMbps);
  }

  private CompletableFuture<?> startLoad(long capacityMbps) {
    CompletableFuture<InventoryUpdate> reply = new CompletableFuture<>();
    loader.loadTopology(createTopology("a b " + capacityMbps + " 10"), createNextFence(), reply);
    return reply;
  }
}
