package org.netquorum.model;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.netquorum.inventory.Inventory;

/**
 * A label-switched path. Packets cross directed link {@code links[i]} with the top label {@code
 * labels[i]}, which selects a {@link LabelRule} of its target.
 *
 * @param revision the sequence number of the decision that created this path
 * @param bookedMbps the largest bandwidth that the ingress may still admit to this path
 * @param segments null if the path has its own rule at each hop
 */
public record PathVersion(
    long revision, int[] links, int[] labels, long bookedMbps, @Nullable SegmentStack segments) {
  public PathVersion(long revision, int[] links, int[] labels, long bookedMbps) {
    this(revision, links, labels, bookedMbps, null);
  }

  /** Returns the labels that the ingress pushes, the top one first. Requires a link. */
  public int[] getPushedLabels() {
    if (segments == null) {
      return new int[] {labels[0]};
    }
    return segments.splitHop() == 0
        ? new int[] {labels[0], segments.serviceLabel()}
        : new int[] {labels[0], segments.secondLabel(), segments.serviceLabel()};
  }

  /**
   * Returns the rules that a packet meets after the ingress, in that order.
   *
   * @param sharedRules must belong to a state that has this path
   * @param service the action of the last rule of a path without segments
   */
  public List<LabelRule> listRules(
      Inventory inventory, SharedRuleTable sharedRules, LabelRule.Deliver service) {
    List<LabelRule> rules = new ArrayList<>(links.length + 2);
    for (int hop = 0; hop < links.length; hop++) {
      int switchIndex = inventory.getTarget(links[hop]);
      boolean isLast = hop + 1 == links.length;
      if (segments == null) {
        LabelRule.Action action =
            isLast ? service : new LabelRule.Swap(links[hop + 1], labels[hop + 1]);
        rules.add(new LabelRule(switchIndex, links[hop], labels[hop], revision, action));
        continue;
      }
      rules.add(Objects.requireNonNull(sharedRules.findRule(switchIndex, labels[hop])));
      if (isLast || hop + 1 == segments.splitHop()) {
        int innerLabel = isLast ? segments.serviceLabel() : segments.secondLabel();
        rules.add(Objects.requireNonNull(sharedRules.findRule(switchIndex, innerLabel)));
      }
    }
    return rules;
  }
}
