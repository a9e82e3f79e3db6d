package org.netquorum.simulation;

import java.util.List;
import java.util.Set;
import org.netquorum.southbound.openflow.FlowKey;
import org.netquorum.southbound.openflow.FlowRule;

/**
 * The route of one packet through the pipelines and cables, as if no cable were down or lossy.
 *
 * @param ingressRule the rule of a reservation that takes the packet at its first switch, or null
 * @param rateKbps the rate that the ingress rule admits
 * @param directions the links that the packet crosses; see {@link DataPlane}
 * @param lastSwitch the index of the switch at which the route ends
 * @param egressPort the port on which a delivered packet leaves
 * @param pathRules the rules that the packet matches, without the static ones
 */
public record PacketTrace(
    Result result,
    FlowRule ingressRule,
    long rateKbps,
    List<Integer> directions,
    int lastSwitch,
    int egressPort,
    Set<RuleLocation> pathRules) {
  /** A table entry of one switch. */
  public record RuleLocation(int switchIndex, FlowKey key) {}

  /** Omits a gated link, which carries nothing that is delivered. */
  public List<Integer> listPassedDirections() {
    return result == Result.GATED ? directions.subList(0, directions.size() - 1) : directions;
  }

  /** How the route ends. */
  public enum Result {
    DELIVERED,
    DROP_RULE,
    /** No rule of a reservation matches; a static rule may. */
    TABLE_MISS,
    /** A gate at the end of the last link drops the packet. */
    GATED,
    LOOP,
    /** The packet is copied, leaves the network with a label, or enters a link without one. */
    WRONG_ENCAPSULATION
  }
}
