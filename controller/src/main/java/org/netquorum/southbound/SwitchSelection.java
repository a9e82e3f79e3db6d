package org.netquorum.southbound;

import java.util.BitSet;
import org.netquorum.model.Inventory;

/** A set of switches, and the directed links that end at them: a filter that fits the cache. */
final class SwitchSelection {
  final BitSet switches = new BitSet();
  final BitSet incomingLinks = new BitSet();

  void setSelected(Inventory inventory, int switchIndex, boolean selected) {
    switches.set(switchIndex, selected);
    for (int link : inventory.getAllOutgoingLinks(switchIndex)) {
      incomingLinks.set(link ^ 1, selected);
    }
  }

  /** Returns whether either end of the directed {@code link} is selected. */
  boolean isAdjacent(int link) {
    return incomingLinks.get(link) || incomingLinks.get(link ^ 1);
  }
}
