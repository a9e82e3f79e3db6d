package org.netquorum.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;

import com.google.common.collect.Sets;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.netquorum.api.Topology;

/**
 * Each path across y needs an egress rule of its own, and b has room for only some of them
 * (WRONG-731, OUTAGE-734).
 */
class FullEgressTest extends ThreeRouteFixture {
  private static final int MAX_RULE_COUNT = 64;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restorationTakesALongerDetourWhoseEgressRulesExist(boolean isLimitDeclared) {
    Topology.Builder topology = createTopology(/* delayOfYMicros= */ 2000);
    // A nearly full y would make the planner add z as an alternative.
    topology.getLinksBuilderList().forEach(link -> link.setCapacityMbps(10_000));
    if (isLimitDeclared) {
      topology.getNodesBuilder(1).setMaxRules(MAX_RULE_COUNT);
    }
    startCluster(/* seed= */ 1, topology.build());
    getSwitch("b").getTables().model.setMaxRuleCount(MAX_RULE_COUNT);
    DataPlane dataPlane = deployment.getDataPlane();
    dataPlane.getCabling().setMtu(dataPlane.getSourcePort(2 * FIRST_LINK_OF_Y), 1508);
    for (boolean isCut : List.of(true, false)) {
      dataPlane.setLinkCut(FIRST_LINK_OF_Y, isCut);
      deployment.getEvents().runFor(5000);
    }
    for (int index = 0; index < 80; index++) {
      reserve(createRequest("r" + index, 1, 10_000));
    }
    dataPlane.setLinkCut(FIRST_LINK_OF_X, true);
    deployment.getEvents().runFor(15_000);
    assertEquals(Set.of(), Sets.difference(Set.copyOf(readPaths().values()), Set.of("ayb", "azb")));
    watched.addAll(listReservations());
    recordLosses();
    assertEquals(List.of(), losses);
  }
}
