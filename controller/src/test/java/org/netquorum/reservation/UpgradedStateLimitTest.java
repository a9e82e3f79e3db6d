package org.netquorum.reservation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotNull;

import org.junit.jupiter.api.Test;
import org.netquorum.api.Reason;
import org.netquorum.model.DemandOptions;
import org.netquorum.model.LinkState;
import org.netquorum.model.ReservationRecord;
import org.netquorum.reservation.request.WriteRequest;
import org.netquorum.reservation.wire.Request;

/** OUTAGE-904. Release 0.4.0 counted further legs only by their hops, and so admitted more. */
class UpgradedStateLimitTest {
  private static final int BULK_COUNT = 1500;

  /** Less than the reverse leg and the two standby legs of each bulk reservation. */
  private static final long EXCESS_BYTES = BULK_COUNT * 2500;

  private final ScriptedCluster cluster =
      new ScriptedCluster(
          "a b 100 1",
          "a c 100 1",
          "c b 100 1",
          "a d 100 1",
          "d e 100 1",
          "e b 100 1",
          "x y 9000 1",
          "x y 9000 2");

  @Test
  void stateThatOnlyItsFurtherLegsOverfillIsRestoredAndProtected() {
    DemandOptions standby = DemandOptions.DEFAULT.withProtection(DemandOptions.Protection.STANDBY);
    for (int index = 0; index < BULK_COUNT; index++) {
      reservePath("bulk" + index, "x", "y", standby.withService(true, DemandOptions.Payload.IPV4));
    }
    reservePath("plain", "a", "b", DemandOptions.DEFAULT);
    reservePath("protected", "a", "b", standby);
    cluster.limitHeap(-EXCESS_BYTES);
    cluster.assertRefused(Reason.NO_CAPACITY, cluster.reserve(1, "new", "a", "b", 1));

    cluster.setLinkState(0, LinkState.DOWN);
    cluster.advanceMillis(5000);
    assertEquals(ReservationRecord.Phase.ACTIVE, cluster.getState().findRecord("plain").phase());
    assertNotNull(cluster.getState().findRecord("protected").getStandbyPath());
    assertEquals(2, cluster.getBookedMbps(1));
    assertEquals(1, cluster.getBookedMbps(3));
  }

  private void reservePath(String id, String source, String destination, DemandOptions options) {
    var endpoints = new WriteRequest.Endpoints(source, destination, 1000, null, options);
    cluster.await(cluster.submit(1, Request.Kind.RESERVE, id, 0, 1, endpoints));
  }
}
