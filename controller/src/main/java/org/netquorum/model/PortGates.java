package org.netquorum.model;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.netquorum.inventory.Inventory;

/** The gates that are not open. Immutable. */
public final class PortGates {
  public static final PortGates NONE = new PortGates(new TreeMap<>(), new BitSet(), 0);

  /** The results of {@link #findUnclosedLink} that are no link. */
  public static final int STOPPED = -1;

  public static final int AWAITS_REPORT = -2;

  private final NavigableMap<Integer, Gate> gatesByLink;

  /** By link index, which is half of a directed link. */
  private final BitSet blockedLinks;

  private final long changeCount;

  private PortGates(
      NavigableMap<Integer, Gate> gatesByLink, BitSet blockedLinks, long changeCount) {
    this.gatesByLink = gatesByLink;
    this.blockedLinks = blockedLinks;
    this.changeCount = changeCount;
  }

  /** Also call it, without {@code changedGates}, when the graph changes. */
  public PortGates withGates(Inventory inventory, Collection<Gate> changedGates) {
    NavigableMap<Integer, Gate> gates = new TreeMap<>(gatesByLink);
    for (Gate gate : changedGates) {
      gates.compute(gate.link(), (_, _) -> gate.state() == Gate.State.OPEN ? null : gate);
    }
    BitSet blocked = new BitSet();
    for (int link : gates.keySet()) {
      int blockedLink = inventory.isLinkRemoved(link) ? findSuccessor(inventory, link) : link;
      if (blockedLink >= 0) {
        blocked.set(blockedLink >> 1);
      }
    }
    return new PortGates(gates, blocked, changeCount + 1);
  }

  /** Returns the present link that now ends at the port of {@code removedLink}, or -1. */
  public static int findSuccessor(Inventory inventory, int removedLink) {
    int reverseLink =
        inventory.findLink(inventory.getTarget(removedLink), inventory.getTargetPort(removedLink));
    return reverseLink < 0 ? -1 : reverseLink ^ 1;
  }

  public boolean isEmpty() {
    return gatesByLink.isEmpty();
  }

  /** Returns a local counter, which a loaded snapshot restarts. */
  public long getChangeCount() {
    return changeCount;
  }

  public Gate getGate(int directedLink) {
    Gate gate = gatesByLink.get(directedLink);
    return gate == null ? new Gate(directedLink, Gate.State.OPEN, 0) : gate;
  }

  /** Returns the gates in the order of their links. */
  public Collection<Gate> listGates() {
    return Collections.unmodifiableCollection(gatesByLink.values());
  }

  /** Returns the gates of the links from and to the switch, removed links included. */
  public List<Gate> listGatesAt(Inventory inventory, int switchIndex) {
    List<Gate> gates = new ArrayList<>(0);
    for (int link : inventory.getAllOutgoingLinks(switchIndex)) {
      gates.addAll(gatesByLink.subMap(link & ~1, true, link | 1, true).values());
    }
    return gates;
  }

  /** Returns whether a port of this present link may hold a gate rule, so that it is unusable. */
  public boolean blocksLink(int directedLink) {
    return blockedLinks.get(directedLink >> 1);
  }

  /**
   * Returns the link whose gate must close next to stop {@code path}, or {@link #AWAITS_REPORT} or
   * {@link #STOPPED}. That is its first link. A removed switch may never confirm a gate, so the
   * next link substitutes for it, until that switch returns and holds its own gate.
   */
  public int findUnclosedLink(Inventory inventory, EncodedRecord record, int path) {
    long previousNumber = 0;
    for (int hop = 0; hop < record.getHopCount(path); hop++) {
      Gate gate = getGate(record.getLink(path, hop));
      // A report for an older gate says nothing about the rule of the previous one.
      if (!gate.needsRule() || gate.number() < previousNumber) {
        return gate.link();
      }
      if (gate.state() == Gate.State.CLOSED) {
        return STOPPED;
      }
      if (!inventory.isSwitchRemoved(inventory.getTarget(gate.link()))) {
        return AWAITS_REPORT;
      }
      previousNumber = gate.number();
    }
    return record.getHopCount(path) > 0 ? STOPPED : AWAITS_REPORT;
  }
}
