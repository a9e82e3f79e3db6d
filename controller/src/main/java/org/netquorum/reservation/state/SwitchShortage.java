package org.netquorum.reservation.state;

import java.util.Comparator;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import org.netquorum.model.Demand;
import org.netquorum.model.ReservationRecord;
import org.netquorum.model.TableKind;
import org.netquorum.reservation.state.AccessPortBookings.PortDirection;

/** A resource of one switch that cannot take a further booking. */
public sealed interface SwitchShortage {
  int switchIndex();

  /** Returns whether the booking would fit without the retiring ones. */
  boolean endsWithConfirmations();

  /** Returns a sentence that names the switch, the limit and the bookings. */
  String describe(LinkBookings bookings);

  record Table(int switchIndex, TableKind kind, boolean endsWithConfirmations)
      implements SwitchShortage {
    @Override
    public String describe(LinkBookings bookings) {
      TableBookings tables = bookings.getTables();
      int limit = tables.getLimit(switchIndex, kind);
      return "switch \"%s\" has %s%s %d, of which %d are booked and the last %d are kept for moves"
          .formatted(
              bookings.getInventory().getSwitch(switchIndex).id(),
              limit < tables.getDeclaredLimit(switchIndex, kind) ? "a learned " : "",
              kind.getAttributeName(),
              limit,
              tables.getBookedCount(switchIndex, kind),
              tables.getHeadroom(switchIndex, kind));
    }
  }

  record AccessPort(PortDirection direction, boolean endsWithConfirmations)
      implements SwitchShortage {
    @Override
    public int switchIndex() {
      return direction.switchIndex();
    }

    @Override
    public String describe(LinkBookings bookings) {
      return "%s %s of switch \"%s\" has capacity_mbps %d, of which %d are booked"
          .formatted(
              direction.isInbound() ? "in_port" : "egress_port",
              Integer.toUnsignedString(direction.port()),
              bookings.getInventory().getSwitch(switchIndex()).id(),
              direction.getCapacityMbps(bookings.getInventory()),
              bookings.getAccessPorts().getBookedMbps(direction));
    }
  }

  /** As {@link #findAtEndpoints} for a new reservation. */
  static @Nullable SwitchShortage findForReserve(
      LinkBookings bookings, Demand demand, long bandwidthMbps) {
    return findAtEndpoints(bookings, demand, bandwidthMbps, null, /* addsPath= */ true);
  }

  /** As {@link #findAtEndpoints} for a resize on the current paths of {@code record}. */
  static @Nullable SwitchShortage findForKeptPath(
      LinkBookings bookings, ReservationRecord record, long bandwidthMbps) {
    return findAtEndpoints(bookings, record.demand(), bandwidthMbps, record, /* addsPath= */ false);
  }

  /**
   * As {@link #findAtEndpoints} for a request, which adds a path only if it must.
   *
   * @param resize null in a reserve
   * @param hasBandwidth accepts the links that have room for {@code path}
   */
  static @Nullable SwitchShortage findForRequest(
      LinkBookings bookings,
      PathRequirement path,
      @Nullable Resize resize,
      IntPredicate hasBandwidth) {
    return findAtEndpoints(
        bookings,
        path.demand(),
        path.bandwidthMbps(),
        resize == null ? null : resize.record(),
        resize == null || !resize.keepsPath(bookings.getInventory(), hasBandwidth));
  }

  /** As {@link #findAtEndpoints} for a move of {@code record}. */
  static @Nullable SwitchShortage findForMove(
      LinkBookings bookings, ReservationRecord record, long bandwidthMbps) {
    return findAtEndpoints(bookings, record.demand(), bandwidthMbps, record, /* addsPath= */ true);
  }

  /**
   * Returns what the source or destination lacks for a write, or null. A shortage that no
   * confirmation ends is preferred.
   *
   * @param record null for a new reservation
   * @param addsPath false for a resize on the current path
   */
  private static @Nullable SwitchShortage findAtEndpoints(
      LinkBookings bookings,
      Demand demand,
      long bandwidthMbps,
      @Nullable ReservationRecord record,
      boolean addsPath) {
    int switchCount = bookings.getInventory().getSwitchCount();
    if (!bookings.getTables().mayHaveLimits()
        || Integer.compareUnsigned(demand.source(), switchCount) >= 0
        || Integer.compareUnsigned(demand.destination(), switchCount) >= 0) {
      return null;
    }
    // Both ends may be one switch, and even one port.
    var needs = new EndpointNeeds(bookings, bandwidthMbps);
    if (record == null) {
      demand.listDirections().forEach(needs::addNewDirection);
    } else {
      record.listDirections().forEach(direction -> needs.addDirection(direction, addsPath));
    }

    return needs.listShortages(/* isMove= */ record != null).stream()
        .min(Comparator.comparing(SwitchShortage::endsWithConfirmations))
        .orElse(null);
  }
}
