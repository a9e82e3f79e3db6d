package org.netquorum.reservation;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.netquorum.consensus.simulation.InvariantViolation;
import org.netquorum.model.PathVersion;
import org.netquorum.model.ReservationRecord;
import org.netquorum.reservation.state.ReservationStateMachine;

/** All replicas have the same records, bookings and inventory at each log index. */
final class EqualReplicas {
  private final Map<Long, Integer> hashesByIndex = new HashMap<>();

  void check(long index, ReservationStateMachine state) {
    int hash = computeHash(state);
    InvariantViolation.check(
        hashesByIndex.computeIfAbsent(index, _ -> hash) == hash,
        this,
        () -> "the states differ at index " + index);
  }

  private static int computeHash(ReservationStateMachine state) {
    int hash = Long.hashCode(state.getInventory().getRevision());
    for (ReservationRecord record : state.copyRecords().toList()) {
      hash = 31 * hash + 31 * record.slot() + computeHash(record);
    }
    for (int link = 0; link < state.getInventory().getDirectedLinkCount(); link++) {
      hash =
          Objects.hash(
              hash,
              state.getBookings().getFreeMbps(link),
              state.getBookings().getReservedMbps(link));
    }
    return hash;
  }

  private static int computeHash(ReservationRecord record) {
    int hash =
        Objects.hash(
            record.id(),
            record.createdRevision(),
            record.demand(),
            record.bindingLabel(),
            record.phase(),
            record.bandwidthMbps(),
            record.revision(),
            record.confirmedRevision(),
            record.downReason(),
            record.changedAtMillis(),
            record.modifiedIndex());
    for (PathVersion path : record.paths()) {
      hash =
          Objects.hash(
              hash,
              path.revision(),
              Arrays.hashCode(path.links()),
              Arrays.hashCode(path.labels()),
              path.segments(),
              path.bookedMbps());
    }
    return hash;
  }
}
