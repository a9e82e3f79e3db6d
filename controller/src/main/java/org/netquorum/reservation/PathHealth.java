package org.netquorum.reservation;

import java.util.Arrays;
import java.util.function.IntFunction;
import org.netquorum.model.Inventory;
import org.netquorum.model.LinkState;
import org.netquorum.model.LinkStateTable;
import org.netquorum.model.PathVersion;
import org.netquorum.model.ReservationRecord;
import org.netquorum.model.ReservationRecord.Phase;
import org.netquorum.model.ReservationTable;

/** Decides from the local view and the inventory whether a reservation needs a new path. */
final class PathHealth {
  private final ReservationTable state;
  private final LinkStateTable linkStates;

  PathHealth(ReservationTable state, LinkStateTable linkStates) {
    this.state = state;
    this.linkStates = linkStates;
  }

  /** Returns whether the record's path cannot carry its traffic as promised. */
  boolean isBroken(ReservationRecord record) {
    PathVersion path = record.getCurrentPath();
    return path != null
        && (hasLinkInState(path, linkStates::getReportedState, LinkState.DOWN)
            || isBrokenByInventory(record));
  }

  /** Returns whether the record is broken by evidence within the age bound. */
  boolean isFreshlyBroken(ReservationRecord record) {
    PathVersion path = record.getCurrentPath();
    return isBrokenByInventory(record)
        || (path != null && hasLinkInState(path, linkStates::getState, LinkState.DOWN));
  }

  boolean isBrokenByInventory(ReservationRecord record) {
    PathVersion path = record.getCurrentPath();
    Inventory inventory = state.getInventory();
    return path != null
        && inventory.getRevision() > path.revision()
        && (inventory.getPathDelayMicros(path.links()) > record.demand().maxDelayMicros()
            || Arrays.stream(path.links()).anyMatch(inventory::isLinkRemoved));
  }

  /**
   * Returns whether the record is down, broken, or cannot be installed since a switch is
   * unreachable.
   */
  boolean needsPath(ReservationRecord record) {
    PathVersion path = record.getCurrentPath();
    return record.phase() == Phase.DOWN
        || isBroken(record)
        || (path != null
            && path.revision() > record.retiredRevision()
            && hasLinkInState(path, linkStates::getReportedState, LinkState.UNREACHABLE));
  }

  /** Returns whether a path that crosses {@code link} may need a replacement. */
  boolean isFailed(int link) {
    LinkState linkState = linkStates.getReportedState(link);
    return linkState == LinkState.DOWN
        || linkState == LinkState.UNREACHABLE
        || state.getInventory().isLinkRemoved(link);
  }

  private static boolean hasLinkInState(
      PathVersion path, IntFunction<LinkState> states, LinkState expected) {
    for (int link : path.links()) {
      if (states.apply(link) == expected) {
        return true;
      }
    }
    return false;
  }
}
