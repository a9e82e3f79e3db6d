package org.netquorum.reservation.admission;

import java.util.Objects;
import org.netquorum.model.EncodedRecord;
import org.netquorum.model.ReservationRecord;
import org.netquorum.model.SwitchCondition;
import org.netquorum.model.SwitchState;
import org.netquorum.model.SwitchStateTable;
import org.netquorum.reservation.state.PathRequirement;
import org.netquorum.reservation.state.ReplicaState;

/** The bandwidth that no preemption frees, since a switch would not confirm the change. */
public final class UnconfirmableBookings {
  private UnconfirmableBookings() {}

  /** Any thread. */
  public static boolean isResponsive(SwitchStateTable switchStates, int switchIndex) {
    return switchStates.getSwitchState(switchIndex) != SwitchState.UNREACHABLE
        && !switchStates.hasCondition(switchIndex, SwitchCondition.UNANSWERED_BARRIER);
  }

  /**
   * Returns such bandwidth on the directed {@code link} that the bookings show as attainable for
   * {@code path}. It visits each record of the link, on the thread of {@code state}.
   */
  public static long sumMbps(
      ReplicaState state, SwitchStateTable switchStates, int link, PathRequirement path) {
    ReservationRecord winner = path.stored();
    long[] sumMbps = {0};
    state
        .getIndex()
        .forEachOnLink(
            link,
            slot -> {
              EncodedRecord record = Objects.requireNonNull(state.viewRecord(slot));
              if ((winner == null || winner.slot() != slot)
                  && !LinkVictims.canConfirm(
                      record, state.getInventory(), index -> isResponsive(switchStates, index))) {
                boolean isRetained =
                    record.getPriority() <= path.getPriority()
                        && LinkVictims.reservesLink(record, link, state.getInventory(), _ -> false);
                sumMbps[0] +=
                    LinkVictims.getBookedMbps(record, link)
                        - (isRetained ? record.getBandwidthMbps() : 0);
              }
            });
    return sumMbps[0];
  }
}
