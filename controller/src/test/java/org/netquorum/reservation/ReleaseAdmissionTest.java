package org.netquorum.reservation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.netquorum.api.Reason;
import org.netquorum.client.NetquorumException;
import org.netquorum.reservation.wire.Request;

class ReleaseAdmissionTest {
  @Test
  void releaseSucceedsWhileReservesHoldAllPermitsOfItsClient() {
    ScriptedCluster cluster = new ScriptedCluster("a b 100000 10");
    cluster.await(cluster.reserve(1, "old", "a", "b", 1));
    NetquorumException refusal =
        assertThrows(
            NetquorumException.class,
            () ->
                IntStream.range(0, 5000)
                    .forEach(index -> cluster.reserve(1, "r" + index, "a", "b", 1)));
    assertEquals(Reason.OVERLOADED, refusal.getReason());
    cluster.await(cluster.submit(1, Request.Kind.RELEASE, "old", 0, 0, null));
    assertNull(cluster.getState().findRecord("old"));
  }
}
