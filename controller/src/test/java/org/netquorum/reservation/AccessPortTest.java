package org.netquorum.reservation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.netquorum.api.AccessPort;
import org.netquorum.api.ApiException;
import org.netquorum.api.Node;
import org.netquorum.api.Reason;
import org.netquorum.api.Topology;
import org.netquorum.model.LinkState;
import org.netquorum.model.ReservationRecord;
import org.netquorum.model.TrafficMatch;
import org.netquorum.reservation.request.WriteRequest;
import org.netquorum.reservation.wire.Request;

/** An access port with a capacity is booked like a link (WRONG-68). */
class AccessPortTest {
  private static final int PORT = 10;

  private final ScriptedCluster cluster = new ScriptedCluster("a b 1000 10", "c b 1000 10");
  private int vlan;

  @BeforeEach
  void declarePort() {
    cluster.await(setCapacity(100));
  }

  @AfterEach
  void checkBookings() {
    cluster.replicas.forEach(replica -> new ExactBookings().check(replica.state));
  }

  @Test
  void eachDirectionHasTheWholeCapacity() throws IOException {
    cluster.await(reserve("out", "a", "b", 60));
    cluster.await(reserve("in", "b", "a", 100));
    cluster.reloadSnapshots();
    ApiException error = cluster.assertRefused(Reason.NO_CAPACITY, reserve("r", "c", "b", 41));
    assertTrue(
        error.getMessage().contains("egress_port 10 of switch \"b\" has capacity_mbps 100"),
        error.getMessage());
    assertEquals(40, error.getDetails().getMaxBandwidthMbps());
    error = cluster.assertRefused(Reason.NO_CAPACITY, reserve("r", "b", "c", 1));
    assertTrue(error.getMessage().contains("in_port 10 of switch \"b\""), error.getMessage());
    cluster.await(reserve("r", "c", "b", 40));
  }

  @Test
  void resizeIsBooked() {
    cluster.await(reserve("r0", "a", "b", 60));
    cluster.await(reserve("r1", "c", "b", 30));
    cluster.assertRefused(Reason.NO_CAPACITY, cluster.resize("r1", 41));
    cluster.await(cluster.resize("r1", 40));
    cluster.await(cluster.resize("r0", 10));
    cluster.await(cluster.resize("r1", 90));
  }

  @Test
  void shrinkFreesThePortOnlyAtItsConfirmation() {
    cluster.await(reserve("r0", "a", "b", 100));
    cluster.confirmsIngress = false;
    var shrink = cluster.resize("r0", 10);
    cluster.advanceMillis(50);
    cluster.assertRefused(Reason.NO_CAPACITY, reserve("r1", "c", "b", 91));
    var waiting = reserve("r1", "c", "b", 90);
    cluster.advanceMillis(300);
    assertFalse(waiting.isDone());
    cluster.confirmsIngress = true;
    cluster.await(shrink);
    cluster.await(waiting);
  }

  @Test
  void downReservationKeepsItsPort() {
    cluster.await(reserve("r0", "a", "b", 100));
    cluster.setLinkState(0, LinkState.DOWN);
    cluster.advanceMillis(2000);
    assertEquals(ReservationRecord.Phase.DOWN, cluster.getState().findRecord("r0").phase());
    cluster.assertRefused(Reason.NO_CAPACITY, reserve("r1", "c", "b", 1));
    cluster.setLinkState(0, LinkState.UP);
    cluster.advanceMillis(2000);
    assertEquals(ReservationRecord.Phase.ACTIVE, cluster.getState().findRecord("r0").phase());
  }

  @Test
  void capacityBelowTheBookingsIsRefused() {
    cluster.await(reserve("r0", "a", "b", 60));
    String message = cluster.assertRefused(Reason.NO_CAPACITY, setCapacity(59)).getMessage();
    assertTrue(message.contains("60 Mbit/s booked by the reservations \"r0\""), message);
    cluster.await(setCapacity(60));
  }

  private CompletableFuture<?> setCapacity(long capacityMbps) {
    AccessPort.Builder port = AccessPort.newBuilder().setPort(PORT).setCapacityMbps(capacityMbps);
    return cluster.loadTopology(
        Topology.newBuilder().addNodes(Node.newBuilder().setId("b").addAccessPorts(port)).build());
  }

  private CompletableFuture<?> reserve(String id, String source, String destination, long mbps) {
    var match = new TrafficMatch(PORT, ++vlan, 0, 0, 0, 0, PORT);
    return cluster.submit(
        1,
        Request.Kind.RESERVE,
        id,
        0,
        mbps,
        new WriteRequest.Endpoints(source, destination, 1000, match));
  }
}
