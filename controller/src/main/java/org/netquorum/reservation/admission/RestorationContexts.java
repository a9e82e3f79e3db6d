package org.netquorum.reservation.admission;

import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import org.netquorum.inventory.Inventory;
import org.netquorum.model.DecisionCause;
import org.netquorum.reservation.state.DecisionContext;
import org.netquorum.reservation.wire.Restore;

/**
 * Names the cause and actor of a restoration. The standby paths on a removed link, and the paths
 * that a forced removal breaks, change after the removal, but are no effect of a link failure.
 */
final class RestorationContexts {
  /** The callers of this leader's removals, by directed link. */
  private final Int2LongMap tokenIdsByLink = new Int2LongOpenHashMap();

  /** Records that the caller of {@code pending} has changed {@code base} to {@code changed}. */
  void recordChange(PendingProposal pending, Inventory base, Inventory changed) {
    RestorationSimulator.findDegradedLinks(base, changed).stream()
        .filter(changed::isLinkRemoved)
        .forEach(link -> tokenIdsByLink.put(link, pending.proposal.getTokenId()));
  }

  DecisionContext createContext(
      PendingProposal pending, Restore.Change change, Inventory inventory) {
    DecisionCause cause = DecisionCause.values()[change.getCause()];
    int link = change.hasCauseLink() ? change.getCauseLink() : DecisionContext.NO_LINK;
    if (cause != DecisionCause.LINK_DOWN
        || link < 0
        || link >= inventory.getDirectedLinkCount()
        || !inventory.isLinkRemoved(link)) {
      return pending.createContext(cause, link);
    }
    // The caller of an earlier leader's removal is unknown. Without a link, no failure is counted.
    return tokenIdsByLink.containsKey(link)
        ? new DecisionContext(
            DecisionCause.INVENTORY_CHANGE, link, pending.origin.id(), tokenIdsByLink.get(link))
        : pending.createContext(cause, DecisionContext.NO_LINK);
  }
}
