package org.netquorum.reservation;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;

import org.junit.jupiter.api.Test;
import org.netquorum.model.DemandOptions;
import org.netquorum.model.SwitchCondition;
import org.netquorum.reservation.request.WriteRequest;
import org.netquorum.reservation.state.PathRequirement;
import org.netquorum.reservation.wire.Request;
import org.netquorum.routing.PathFinders;
import org.netquorum.routing.PathResult;

class StandbyPlannerTest {
  private final ScriptedCluster cluster =
      new ScriptedCluster("a b 100 10", "a c 100 20", "c b 100 20");
  private int lookupCount;

  /** WRONG-893. */
  @Test
  void switchThatRecoversDuringTheSearchCausesNoNoPath() {
    var options = DemandOptions.DEFAULT.withProtection(DemandOptions.Protection.STANDBY);
    cluster.await(
        cluster.submit(
            2,
            Request.Kind.RESERVE,
            "r",
            0,
            10,
            new WriteRequest.Endpoints("a", "b", 100, null, options)));
    var path = PathRequirement.ofRequest(cluster.getState().findRecord("r").demand(), 10, null);
    int transit = cluster.getState().getInventory().findSwitch("c");
    ScriptedLinks links = cluster.linkStates;
    var planner = new PathPlanner(PathFinders::createUnindexed, links, links);
    links.setCondition(transit, SwitchCondition.UNANSWERED_BARRIER);
    links.lookupListener = () -> lookupCount++;
    assertInstanceOf(
        PathResult.NoCapacity.class, planner.findBestPath(cluster.getState().getBookings(), path));

    for (int recoveryCount = lookupCount; recoveryCount > 0; recoveryCount--) {
      links.setCondition(transit, SwitchCondition.UNANSWERED_BARRIER);
      lookupCount = recoveryCount;
      links.lookupListener =
          () -> {
            if (--lookupCount == 0) {
              links.setCondition(transit, null);
            }
          };
      assertFalse(
          planner.findBestPath(cluster.getState().getBookings(), path) instanceof PathResult.NoPath,
          "recovery at lookup " + recoveryCount);
    }
  }
}
