package org.netquorum.southbound.rules;

import java.util.List;
import org.netquorum.inventory.Inventory;
import org.netquorum.model.DemandOptions.Payload;
import org.netquorum.model.LabelRule;
import org.netquorum.model.TrafficMatch;
import org.netquorum.southbound.confirmation.RuleId;
import org.netquorum.southbound.openflow.FlowMatch;
import org.netquorum.southbound.openflow.FlowRule;
import org.netquorum.southbound.openflow.Pipeline;
import org.netquorum.southbound.openflow.TransitRules;

/**
 * A transit or egress rule, shared or of one path.
 *
 * @param cookieRevision that of a shared rule, or else the created revision of the reservation,
 *     which outlasts the renewal of a path
 */
public record HopRule(LabelRule rule, long cookieRevision) {
  /** The input port in the key of a shared rule. */
  static final int ANY_PORT = 0;

  public static HopRule ofShared(LabelRule rule) {
    return new HopRule(rule, rule.revision());
  }

  /** Packs the match of a hop rule into a map key. */
  static long createKey(int inPort, int label) {
    return (long) inPort << 32 | label;
  }

  static long createKey(Inventory inventory, RuleId id) {
    return createKey(id.isShared() ? ANY_PORT : inventory.getTargetPort(id.inLink()), id.label());
  }

  static boolean isSharedKey(long key) {
    return getInPort(key) == ANY_PORT;
  }

  static int getInPort(long key) {
    return (int) (key >>> 32);
  }

  /** {@code key} must not be that of a shared rule. */
  static FlowMatch createMatch(long key) {
    return FlowMatch.ofLabel(getInPort(key), (int) key);
  }

  public RuleId getId() {
    return RuleId.of(rule);
  }

  /** Returns whether packets reach or leave the rule through the static rules of segments. */
  boolean needsSegmentRules() {
    return rule.isShared()
        || (rule.action() instanceof LabelRule.Deliver deliver
            && deliver.payload() == Payload.ETHERNET);
  }

  FlowRule toFlowRule(Pipeline pipeline, Inventory inventory) {
    int label = rule.label();
    boolean isShared = rule.isShared();
    int inPort = isShared ? ANY_PORT : inventory.getTargetPort(rule.inLink());
    return switch (rule.action()) {
      case LabelRule.Pop _ -> TransitRules.createPopRule(pipeline, label, cookieRevision);
      case LabelRule.Swap(int outLink, int nextLabel) -> {
        int outPort = inventory.getSourcePort(outLink);
        yield isShared
            ? TransitRules.createSwapRule(pipeline, label, cookieRevision, nextLabel, outPort)
            : TransitRules.createHopRule(
                pipeline, inPort, label, cookieRevision, nextLabel, outPort);
      }
      case LabelRule.Deliver deliver -> {
        int port = deliver.egressPort() == 0 ? FlowRule.LOCAL_PORT : deliver.egressPort();
        FlowRule egressRule =
            isShared
                ? TransitRules.createServiceRule(
                    pipeline, label, cookieRevision, deliver.payload(), port)
                : TransitRules.createEgressRule(
                    pipeline, inPort, label, cookieRevision, deliver.payload(), port);
        // Release 0.4.0 could admit such a port.
        yield TrafficMatch.isDeliverablePort(deliver.payload(), port)
            ? egressRule
            : egressRule.withInstructions(List.of());
      }
    };
  }
}
