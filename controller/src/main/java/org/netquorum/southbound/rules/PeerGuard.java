package org.netquorum.southbound.rules;

import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.Arrays;
import org.netquorum.inventory.Inventory;
import org.netquorum.model.ProbeResult;

/**
 * Selects the link ports of one switch that accept no label stack, since an unverified peer may be
 * a source that still sends on paths that a gate has freed (journal/port-roles.md).
 *
 * <p>Those paths start with a label of the switch that holds or held the gate, and a gate opens
 * without its source only if its link is removed. A link is therefore <em>guarded</em> only if this
 * switch has a gate, or one of the link's switches has a removed link.
 */
final class PeerGuard {
  private final RuleContext context;
  private final int switchIndex;

  /** Directed links that leave the switch, ascending. */
  private int[] guardedLinks = new int[0];

  private IntSet blockedPorts = IntSet.of();

  PeerGuard(RuleContext context, int switchIndex) {
    this.context = context;
    this.switchIndex = switchIndex;
  }

  void selectGuardedLinks(Inventory inventory, boolean hasGate) {
    guardedLinks =
        Arrays.stream(inventory.getOutgoingLinks(switchIndex))
            .filter(link -> hasGate || touchesRemovedLink(inventory, link))
            .toArray();
  }

  static boolean touchesRemovedLink(Inventory inventory, int link) {
    return hasRemovedLink(inventory, inventory.getSource(link))
        || hasRemovedLink(inventory, inventory.getTarget(link));
  }

  private static boolean hasRemovedLink(Inventory inventory, int switchIndex) {
    return inventory.getAllOutgoingLinks(switchIndex).length
        > inventory.getOutgoingLinks(switchIndex).length;
  }

  /** Returns whether {@link #getBlockedPorts} has changed. */
  boolean updateBlockedPorts() {
    if (guardedLinks.length == 0 && blockedPorts.isEmpty()) {
      return false;
    }
    IntSet previousPorts = blockedPorts;
    Inventory inventory = context.inventory().get();
    // The entry of a removed link outlasts the removal, which must not unblock it.
    blockedPorts =
        IntOpenHashSet.toSet(
            previousPorts.intStream().filter(port -> inventory.findLink(switchIndex, port) < 0));
    for (int link : guardedLinks) {
      ProbeResult.State state = context.linkProbes().getPeerState(link);
      // A booked path keeps forwarding while its link is verified again.
      if (state == ProbeResult.State.MISCABLED
          || (state != ProbeResult.State.VERIFIED && !context.isLinkBooked().test(link ^ 1))) {
        blockedPorts.add(inventory.getSourcePort(link));
      }
    }
    return !blockedPorts.equals(previousPorts);
  }

  IntSet getBlockedPorts() {
    return blockedPorts;
  }
}
