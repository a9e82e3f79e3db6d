package org.netquorum.reservation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertNull;

import com.google.protobuf.ByteString;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.netquorum.reservation.wire.InventoryChange;
import org.netquorum.reservation.wire.InventoryChunk;
import org.netquorum.reservation.wire.Proposal;
import org.netquorum.reservation.wire.Refusal;
import org.netquorum.reservation.wire.Request;
import org.netquorum.reservation.wire.Route;
import org.netquorum.reservation.wire.StoredDemand;

/** Invalid paths and inventory changes from a peer neither stop the leader nor take effect. */
class InvalidProposalTest {
  private final ScriptedCluster cluster =
      new ScriptedCluster("a b 1000 10", "a c 1000 20", "c b 1000 20");

  @Test
  void invalidPathIsNotBooked() {
    for (List<Integer> links :
        List.<List<Integer>>of(
            List.of(),
            List.of(-1),
            List.of(6),
            List.of(1),
            List.of(2),
            List.of(0, 1, 0),
            List.of(2, 4))) {
      cluster.commit(createReserve().addCandidates(Route.newBuilder().addAllLinks(links)));
      cluster.advanceMillis(100);
      cluster.commit(createReserve().setRefusal(Refusal.newBuilder().addAllFullLinks(links)));
      cluster.advanceMillis(100);
      assertNull(cluster.getState().findRecord("r"), links.toString());
    }
    cluster.commit(createReserve().addCandidates(Route.newBuilder().addLinks(0)));
    assertNotNull(cluster.getState().findRecord("r"));
  }

  @Test
  void malformedInventoryChangeIsRefused() {
    long revision = cluster.getState().getInventory().getRevision();
    InventoryChange empty = InventoryChange.newBuilder().setBaseRevision(revision).build();
    InventoryChange link =
        empty.toBuilder()
            .addLinkIndexes(3)
            .addAllLinkSwitches(List.of(0, 1))
            .addAllLinkPorts(List.of(9, 9))
            .addCapacitiesMbps(1)
            .addDelaysMicros(1)
            .build();
    commitUpload(ByteString.copyFromUtf8("invalid"));
    for (InventoryChange.Builder change :
        List.of(
            empty.toBuilder().addSwitchIndexes(3),
            empty.toBuilder().addRemovedLinks(-1),
            empty.toBuilder().addRemovedSwitches(3),
            link.toBuilder().setLinkIndexes(0, Integer.MAX_VALUE - 1),
            link.toBuilder().setLinkSwitches(1, 3),
            link.toBuilder().setCapacitiesMbps(0, -1))) {
      commitUpload(change.build().toByteString());
    }
    assertEquals(revision, cluster.getState().getInventory().getRevision());
    commitUpload(link.toByteString());
    assertEquals(4, cluster.getState().getInventory().getPresentLinkCount());
  }

  private void commitUpload(ByteString data) {
    cluster.commit(
        Proposal.newBuilder()
            .setInventoryChunk(InventoryChunk.newBuilder().setLast(true).setData(data)));
  }

  private Request.Builder createReserve() {
    return Request.newBuilder()
        .setId("r")
        .setBandwidthMbps(1)
        .setCheckedSequence(cluster.getState().getLastSequence())
        .setDemand(StoredDemand.newBuilder().setSource(0).setDestination(1).setMaxDelayMicros(39));
  }
}
