package org.netquorum.southbound.feed;

import java.util.Arrays;
import java.util.BitSet;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.stream.Collectors;
import org.netquorum.inventory.Inventory;
import org.netquorum.model.EncodedRecord;
import org.netquorum.model.ReservationTable;
import org.netquorum.southbound.session.OwnedSwitches;

/**
 * Tells each owned switch which of its removed incoming links no path crosses. The others keep
 * their segment entries, so that a removal is make before break. State thread only.
 */
final class RemovedLinkFeed {
  private final ReservationTable reservations;
  private final SwitchSelection owned;
  private final Executor toSwitchThread;
  private final OwnedSwitches switches;

  /** The removed directed links that a path crossed at the last update of their target. */
  private final BitSet usedLinks = new BitSet();

  /** The switches whose last update named an unused link. */
  private final BitSet notifiedSwitches = new BitSet();

  RemovedLinkFeed(
      ReservationTable reservations,
      SwitchSelection owned,
      Executor toSwitchThread,
      OwnedSwitches switches) {
    this.reservations = reservations;
    this.owned = owned;
    this.toSwitchThread = toSwitchThread;
    this.switches = switches;
  }

  /** Call it when the table of the switch is loaded, and when the graph changes. */
  void updateSwitch(int switchIndex) {
    Inventory inventory = reservations.getInventory();
    int[] links = inventory.getAllOutgoingLinks(switchIndex);
    if (links.length == inventory.getOutgoingLinks(switchIndex).length
        && !notifiedSwitches.get(switchIndex)) {
      return;
    }
    for (int link : links) {
      usedLinks.set(
          link ^ 1,
          inventory.isLinkRemoved(link) && reservations.getIndex().countOnLink(link ^ 1) > 0);
    }
    Set<Integer> unusedLinks =
        Arrays.stream(links)
            .mapToObj(link -> link ^ 1)
            .filter(link -> inventory.isLinkRemoved(link) && !usedLinks.get(link))
            .collect(Collectors.toUnmodifiableSet());
    notifiedSwitches.set(switchIndex, !unusedLinks.isEmpty());
    toSwitchThread.execute(() -> switches.getRules(switchIndex).setUnusedLinks(unusedLinks));
  }

  /** {@code before} is the previous value of a record that has changed. */
  void onRecordReplaced(EncodedRecord before) {
    if (usedLinks.isEmpty()) {
      return;
    }
    for (int path = before.getFirstPath();
        path < before.getLength();
        path = before.getNextPath(path)) {
      for (int hop = 0; hop < before.getHopCount(path); hop++) {
        int link = before.getLink(path, hop);
        if (usedLinks.get(link) && reservations.getIndex().countOnLink(link) == 0) {
          usedLinks.clear(link);
          if (owned.incomingLinks.get(link)) {
            updateSwitch(reservations.getInventory().getTarget(link));
          }
        }
      }
    }
  }
}
