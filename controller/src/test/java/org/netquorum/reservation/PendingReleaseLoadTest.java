package org.netquorum.reservation;

import static org.junit.jupiter.api.Assertions.assertFalse;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.netquorum.api.Reason;
import org.netquorum.api.Topology;
import org.netquorum.model.TrafficMatch;
import org.netquorum.reservation.request.WriteRequest;
import org.netquorum.reservation.wire.Request;

/**
 * Loads that conflict only with a reservation whose release awaits its confirmation (MINOR-733).
 */
class PendingReleaseLoadTest {
  enum Conflict {
    ACCESS_PORT(Reason.NO_CAPACITY),
    METERS(Reason.NO_CAPACITY),
    EGRESS_PORT(Reason.INVALID_ARGUMENT);

    final Reason reason;

    Conflict(Reason reason) {
      this.reason = reason;
    }
  }

  private final ScriptedCluster cluster = new ScriptedCluster("a b 1000 10");

  @BeforeEach
  void createReservations() {
    cluster.await(cluster.reserve(1, "other", "a", "b", 1));
    var endpoints =
        new WriteRequest.Endpoints("a", "b", 1000, new TrafficMatch(7, 0, 0, 0, 0, 0, 2));
    cluster.await(cluster.submit(1, Request.Kind.RESERVE, "r", 0, 800, endpoints));
    cluster.confirmsIngress = false;
  }

  @ParameterizedTest
  @EnumSource
  void loadWaitsForTheConfirmation(Conflict conflict) {
    Topology topology = createTopology(conflict);
    cluster.assertRefused(conflict.reason, cluster.loadTopology(topology));
    cluster.release("r");
    cluster.advanceMillis(20);
    cluster.assertRefused(Reason.OVERLOADED, cluster.loadTopology(topology));

    var load = cluster.loadTopology(topology);
    cluster.advanceMillis(500);
    assertFalse(load.isDone());
    cluster.confirmsIngress = true;
    cluster.await(load);
  }

  @ParameterizedTest
  @EnumSource(names = {"ACCESS_PORT", "EGRESS_PORT"})
  void unrelatedReleaseLeavesTheRefusalDefinite(Conflict conflict) {
    cluster.release("other");
    cluster.advanceMillis(20);
    cluster.assertRefused(conflict.reason, cluster.loadTopology(createTopology(conflict)));
  }

  private static Topology createTopology(Conflict conflict) {
    if (conflict == Conflict.EGRESS_PORT) {
      return ScriptedCluster.createTopology("a b 1000 10", "b c 1000 10");
    }
    Topology.Builder topology = Topology.newBuilder();
    var node = topology.addNodesBuilder().setId("a");
    if (conflict == Conflict.METERS) {
      node.setMaxMeters(1);
    } else {
      node.addAccessPortsBuilder().setPort(7).setCapacityMbps(100);
    }
    return topology.build();
  }
}
