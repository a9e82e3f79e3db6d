package org.netquorum.reservation.state;

import org.netquorum.model.Demand;

/** The ports of a removed link get another role only when nothing can send on that link. */
public final class RemovedLinkPorts {
  private RemovedLinkPorts() {}

  /**
   * Returns a removed directed link that starts at an access port of {@code demand} and may still
   * carry packets, or -1. Its source keeps sending behind a gate until it has reported otherwise.
   */
  public static int findUsedLink(ReplicaState state, Demand demand) {
    return demand.findLinkAtAccessPort((switchIndex, port) -> {
      for (int link : state.getInventory().findRemovedLinks(switchIndex, port)) {
        if (isBooked(state.getBookings(), link) || state.getGates().getGate(link).needsRule()) {
          return link;
        }
      }
      return -1;
    });
  }

  /** Returns whether a path, also a retired one, crosses {@code link} in either direction. */
  static boolean isBooked(LinkBookings bookings, int link) {
    return bookings.getBookedMbps(link) + bookings.getBookedMbps(link ^ 1) > 0;
  }
}
