package org.netquorum.inventory;

import it.unimi.dsi.fastutil.ints.IntArraySet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/**
 * The links and switches of one inventory version that the operator has drained for maintenance. A
 * drained switch still carries the paths that start or end there. Immutable.
 */
public final class Drains {
  /** The port number that stands for a whole switch. */
  public static final int WHOLE_SWITCH = 0;

  /** A drained switch, or the port that stores the drain of a link, which may be removed. */
  public record Element(int switchIndex, int port) {}

  private static final IntSet NO_KEYS = IntSet.of();

  private final Inventory inventory;
  private final List<Element> elements = new ArrayList<>();
  private final BitSet switches = new BitSet();

  /** By link index. */
  private final BitSet links = new BitSet();

  Drains(Inventory inventory) {
    this.inventory = inventory;
    AttributeTable<SwitchAttributes> defaults = Inventory.EMPTY.getSwitchAttributeTable();
    for (int switchIndex : inventory.getSwitchAttributeTable().findChangedIndexes(defaults)) {
      if (!inventory.isSwitchRemoved(switchIndex)) {
        inventory
            .getSwitchAttributes(switchIndex)
            .drainedPorts()
            .forEach(port -> addElement(new Element(switchIndex, port)));
      }
    }
  }

  private void addElement(Element element) {
    elements.add(element);
    if (element.port() == WHOLE_SWITCH) {
      switches.set(element.switchIndex());
    } else {
      Arrays.stream(listOutgoingLinks(element)).forEach(link -> links.set(link / 2));
    }
  }

  public boolean isEmpty() {
    return elements.isEmpty();
  }

  public List<Element> getElements() {
    return List.copyOf(elements);
  }

  /** Returns the directed links of {@code element} that leave its switch. */
  public int[] listOutgoingLinks(Element element) {
    if (element.port() == WHOLE_SWITCH) {
      return inventory.getOutgoingLinks(element.switchIndex());
    }
    int link = inventory.findLink(element.switchIndex(), element.port());
    return link < 0 ? new int[0] : new int[] {link};
  }

  /** Returns whether a path between these switches must avoid either direction of {@code link}. */
  public boolean containsLink(int link, int source, int destination) {
    return containsLink(link, source, destination, NO_KEYS);
  }

  /** Ignores the elements of {@code allowedKeys}, which come from {@link #collectDrained}. */
  public boolean containsLink(int link, int source, int destination, IntSet allowedKeys) {
    return (links.get(link / 2) && !allowedKeys.contains(link | 1))
        || (!switches.isEmpty()
            && link < inventory.getDirectedLinkCount()
            && (isDrainedTransit(inventory.getSource(link), source, destination, allowedKeys)
                || isDrainedTransit(inventory.getTarget(link), source, destination, allowedKeys)));
  }

  private boolean isDrainedTransit(
      int switchIndex, int source, int destination, IntSet allowedKeys) {
    return switches.get(switchIndex)
        && switchIndex != source
        && switchIndex != destination
        && !allowedKeys.contains(2 * switchIndex);
  }

  /** Returns a key for each drained link and transit switch of the directed links {@code path}. */
  public IntSet collectDrained(int[] path) {
    IntSet drained = new IntArraySet();
    for (int hop = 0; hop < path.length; hop++) {
      if (links.get(path[hop] / 2)) {
        drained.add(path[hop] | 1);
      }
      if (hop > 0
          && path[hop] < inventory.getDirectedLinkCount()
          && switches.get(inventory.getSource(path[hop]))) {
        drained.add(2 * inventory.getSource(path[hop]));
      }
    }
    return drained;
  }

  /** Returns whether {@code path} crosses a drained element that {@code otherPath} does not. */
  public boolean crossesFurtherDrain(int[] path, int[] otherPath) {
    return !isEmpty() && !collectDrained(otherPath).containsAll(collectDrained(path));
  }

  public boolean crossesDrain(int[] path) {
    return crossesFurtherDrain(path, new int[0]);
  }
}
