package org.netquorum.reservation;

import java.util.function.IntFunction;
import org.netquorum.inventory.Drains;
import org.netquorum.inventory.Inventory;
import org.netquorum.model.Demand;
import org.netquorum.model.LinkState;
import org.netquorum.model.LinkStateTable;

/** The view as the searches for one demand see it while links or switches are drained. */
public final class DrainedLinkStates {
  private DrainedLinkStates() {}

  /** A request gets no drained link, since the maintenance would break its path. */
  public static LinkStateTable excludeDrains(
      LinkStateTable view, Inventory inventory, Demand demand) {
    Drains drains = inventory.getDrains();
    return drains.isEmpty()
        ? view
        : new ChangedLinkStates(
            view, link -> drains.containsLink(link, demand.source(), demand.destination()));
  }

  /** An existing reservation uses as few drained links as it can, like damped ones. */
  static IntFunction<LinkState> dampDrains(
      IntFunction<LinkState> states, Inventory inventory, Demand demand) {
    Drains drains = inventory.getDrains();
    if (drains.isEmpty()) {
      return states;
    }
    return link -> {
      LinkState state = states.apply(link);
      return state == LinkState.UP
              && drains.containsLink(link, demand.source(), demand.destination())
          ? LinkState.DAMPED
          : state;
    };
  }
}
