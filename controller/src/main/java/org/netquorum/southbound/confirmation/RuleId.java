package org.netquorum.southbound.confirmation;

import java.util.function.Consumer;
import org.netquorum.inventory.Inventory;
import org.netquorum.model.LabelRule;
import org.netquorum.model.PathVersion;
import org.netquorum.model.SegmentStack;

/** The match of a {@link LabelRule}. A switch holds at most one rule for it. */
public record RuleId(int switchIndex, int inLink, int label) {
  public static RuleId of(LabelRule rule) {
    return new RuleId(rule.switchIndex(), rule.inLink(), rule.label());
  }

  /** Visits the rules that the packets of {@code path} take at the target of link {@code hop}. */
  public static void forEachAtHop(
      Inventory inventory, PathVersion path, int hop, Consumer<RuleId> action) {
    int switchIndex = inventory.getTarget(path.links()[hop]);
    SegmentStack segments = path.segments();
    if (segments == null) {
      action.accept(new RuleId(switchIndex, path.links()[hop], path.labels()[hop]));
      return;
    }
    action.accept(new RuleId(switchIndex, LabelRule.ANY_LINK, path.labels()[hop]));
    if (hop + 1 == path.links().length) {
      action.accept(new RuleId(switchIndex, LabelRule.ANY_LINK, segments.serviceLabel()));
    } else if (hop + 1 == segments.splitHop()) {
      action.accept(new RuleId(switchIndex, LabelRule.ANY_LINK, segments.secondLabel()));
    }
  }

  public boolean isShared() {
    return inLink == LabelRule.ANY_LINK;
  }
}
