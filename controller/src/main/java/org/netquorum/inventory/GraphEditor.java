package org.netquorum.inventory;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.netquorum.inventory.Inventory.Switch;

/** Builds the next graph of an inventory. It copies only the arrays whose content changes. */
public final class GraphEditor {
  private final Inventory base;
  private final SwitchTable baseSwitches;
  private final LinkTable baseLinks;
  private final int switchCount;
  private final BitSet removedSwitches;
  private final BitSet removedLinks;
  private final int[] sources;
  private final int[] ports;
  private long[] capacitiesMbps;
  private int[] delaysMicros;

  /** Empty while no switch is changed. */
  private final List<Switch> switches = new ArrayList<>();

  GraphEditor(
      Inventory base,
      SwitchTable baseSwitches,
      LinkTable baseLinks,
      int switchCount,
      int linkCount) {
    this.base = base;
    this.baseSwitches = baseSwitches;
    this.baseLinks = baseLinks;
    this.switchCount = switchCount;
    removedSwitches = baseSwitches.copyRemoved();
    removedLinks = (BitSet) baseLinks.removed().clone();
    boolean grows = linkCount > baseLinks.delaysMicros().length;
    sources = grows ? Arrays.copyOf(baseLinks.sources(), 2 * linkCount) : baseLinks.sources();
    ports = grows ? Arrays.copyOf(baseLinks.ports(), 2 * linkCount) : baseLinks.ports();
    capacitiesMbps =
        grows ? Arrays.copyOf(baseLinks.capacitiesMbps(), linkCount) : baseLinks.capacitiesMbps();
    delaysMicros =
        grows ? Arrays.copyOf(baseLinks.delaysMicros(), linkCount) : baseLinks.delaysMicros();
  }

  /** Changes or restores a switch, or appends one if {@code index} is the next. */
  public void putSwitch(int index, Switch value) {
    copySwitches();
    if (index == switches.size()) {
      switches.add(value);
    } else {
      switches.set(index, value);
    }
    removedSwitches.clear(index);
  }

  public void removeSwitch(int index) {
    copySwitches();
    removedSwitches.set(index);
  }

  private void copySwitches() {
    if (switches.isEmpty()) {
      switches.addAll(baseSwitches.getSwitches());
    }
  }

  /**
   * Sets the switch and the port at which {@code directedLink} starts.
   *
   * @throws IllegalArgumentException if the base has the link with another end
   */
  public void setLinkEnd(int directedLink, int switchIndex, int port) {
    if (directedLink >= baseLinks.sources().length) {
      sources[directedLink] = switchIndex;
      ports[directedLink] = port;
    } else if (sources[directedLink] != switchIndex || ports[directedLink] != port) {
      throw new IllegalArgumentException(
          "directed link %d cannot move to switch %d port %d"
              .formatted(directedLink, switchIndex, port));
    }
  }

  /** Sets the values of the link with that index, and restores it if it is removed. */
  @SuppressWarnings("ReferenceEquality") // An array is shared until it is copied.
  public void putLink(int index, long capacityMbps, int delayMicros) {
    if (capacitiesMbps[index] != capacityMbps) {
      capacitiesMbps =
          capacitiesMbps == baseLinks.capacitiesMbps() ? capacitiesMbps.clone() : capacitiesMbps;
      capacitiesMbps[index] = capacityMbps;
    }
    if (delaysMicros[index] != delayMicros) {
      delaysMicros = delaysMicros == baseLinks.delaysMicros() ? delaysMicros.clone() : delaysMicros;
      delaysMicros[index] = delayMicros;
    }
    removedLinks.clear(index);
  }

  public void removeLink(int index) {
    removedLinks.set(index);
  }

  /** Returns the new version, with the attributes of the base. Call it once. */
  public Inventory buildInventory(long revision) {
    return base.withGraph(
        revision,
        switches.isEmpty() ? baseSwitches : baseSwitches.withSwitches(switches, removedSwitches),
        baseLinks.withLinks(
            switchCount, sources, ports, capacitiesMbps, delaysMicros, removedLinks));
  }
}
