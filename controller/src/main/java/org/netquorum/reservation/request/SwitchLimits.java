package org.netquorum.reservation.request;

import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.function.IntSupplier;
import org.netquorum.inventory.Inventory;
import org.netquorum.model.Demand;
import org.netquorum.model.SwitchCondition;
import org.netquorum.model.SwitchStateTable;
import org.netquorum.reservation.wire.Route;
import org.netquorum.runtime.ClientId;

/** Limits the committed reserves that wait for one switch outside the window. State thread only. */
final class SwitchLimits {
  /** A switch with a backlog gets this fraction of the base window, as a late window does. */
  private static final int BACKLOG_LIMIT_DIVISOR = 8;

  private final SwitchStateTable switchStates;
  private final IntSupplier windowSize;
  private final Int2ObjectOpenHashMap<BlockedReserves> reservesBySwitch =
      new Int2ObjectOpenHashMap<>();

  SwitchLimits(SwitchStateTable switchStates, IntSupplier windowSize) {
    this.switchStates = switchStates;
    this.windowSize = windowSize;
  }

  /** A negative {@code count} removes reserves. */
  void addReserves(int switchIndex, ClientId client, int count) {
    BlockedReserves blocked =
        reservesBySwitch.computeIfAbsent(switchIndex, _ -> new BlockedReserves());
    blocked.addReserves(client, count);
    if (blocked.isEmpty()) {
      reservesBySwitch.remove(switchIndex);
    }
  }

  /**
   * Returns an endpoint at which {@code client} has reached its limit of waiting reserves, or -1.
   */
  int findBlockedEndpoint(Demand demand, ClientId client) {
    if (isAtLimit(demand.source(), client)) {
      return demand.source();
    }
    return isAtLimit(demand.destination(), client) ? demand.destination() : -1;
  }

  /**
   * Returns a switch of {@code route} with a backlog at which {@code client} has reached its limit,
   * or -1.
   */
  int findBlockedHop(Route route, Inventory inventory, ClientId client) {
    for (int hop = 0; hop < route.getLinksCount() && !reservesBySwitch.isEmpty(); hop++) {
      int switchIndex = inventory.getTarget(route.getLinks(hop));
      if (isAtLimit(switchIndex, client) && hasBacklog(switchIndex)) {
        return switchIndex;
      }
    }
    return -1;
  }

  boolean hasBacklog(int switchIndex) {
    return switchStates.hasCondition(switchIndex, SwitchCondition.COMMAND_BACKLOG);
  }

  private boolean isAtLimit(int switchIndex, ClientId client) {
    BlockedReserves blocked = reservesBySwitch.get(switchIndex);
    return blocked != null
        && !blocked.canAddReserve(
            client, windowSize.getAsInt() / (hasBacklog(switchIndex) ? BACKLOG_LIMIT_DIVISOR : 1));
  }
}
