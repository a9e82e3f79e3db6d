package org.netquorum.simulation.checker;

import java.util.HashMap;
import java.util.Map;
import org.netquorum.api.InventoryServiceGrpc;
import org.netquorum.api.ListLinksRequest;
import org.netquorum.api.ListLinksResponse;
import org.netquorum.api.Node;
import org.netquorum.api.TableBooking;
import org.netquorum.simulation.SimulatedDeployment;
import org.netquorum.simulation.SimulatedOperator;
import org.netquorum.simulation.Topologies;

/** The free rules and meters of the switches that declare a limit, as the API shows them. */
final class FreeEntries {
  private final SimulatedDeployment deployment;
  private final Map<String, TableBooking> rulesBySwitch = new HashMap<>();
  private final Map<String, TableBooking> metersBySwitch = new HashMap<>();

  FreeEntries(SimulatedDeployment deployment, SimulatedOperator operator) {
    this.deployment = deployment;
    for (Node node : deployment.getSettings().topology().getNodesList()) {
      if (node.hasMaxRules() || node.hasMaxMeters()) {
        ListLinksResponse response =
            deployment
                .retryCall(
                    operator.getMemberIds(),
                    InventoryServiceGrpc.getListLinksMethod(),
                    ListLinksRequest.newBuilder().setSwitch(node.getId()).build())
                .awaitResponse();
        rulesBySwitch.put(node.getId(), response.getTables(0));
        metersBySwitch.put(node.getId(), response.getTables(1));
      }
    }
  }

  /** Returns whether a new reservation has a meter at its source, and a rule at both ends. */
  boolean canAddEnds(String sourceId, String destinationId) {
    return hasFreeEntry(metersBySwitch.get(sourceId), /* isMove= */ false)
        && hasFreeEntry(rulesBySwitch.get(sourceId), /* isMove= */ false)
        && hasFreeEntry(rulesBySwitch.get(destinationId), /* isMove= */ false);
  }

  /** Returns whether {@code direction} enters the destination, or a switch with a free rule. */
  boolean canEnter(int direction, String destinationId, boolean isMove) {
    String id = Topologies.formatSwitchId(deployment.getDataPlane().getSourceSwitch(direction ^ 1));
    return id.equals(destinationId) || hasFreeEntry(rulesBySwitch.get(id), isMove);
  }

  private static boolean hasFreeEntry(TableBooking table, boolean isMove) {
    return table == null
        || !table.hasDeclaredLimit()
        || table.getBookedCount() + (isMove ? 0 : table.getHeadroomCount())
            < table.getDeclaredLimit();
  }
}
