package org.netquorum.southbound.feed;

import java.util.BitSet;
import java.util.function.Consumer;
import org.netquorum.inventory.Inventory;
import org.netquorum.model.PathVersion;
import org.netquorum.southbound.confirmation.RuleId;

/** A set of switches, and the directed links that end at them: a filter that fits the cache. */
public final class SwitchSelection {
  final BitSet switches = new BitSet();
  final BitSet incomingLinks = new BitSet();

  void setSelected(Inventory inventory, int switchIndex, boolean selected) {
    switches.set(switchIndex, selected);
    for (int link : inventory.getAllOutgoingLinks(switchIndex)) {
      incomingLinks.set(link ^ 1, selected);
    }
  }

  /** Visits the transit and egress rules of {@code path} at the selected switches. */
  void forEachRuleId(Inventory inventory, PathVersion path, Consumer<RuleId> action) {
    for (int hop = 0; hop < path.links().length; hop++) {
      if (incomingLinks.get(path.links()[hop])) {
        RuleId.forEachAtHop(inventory, path, hop, action);
      }
    }
  }
}
