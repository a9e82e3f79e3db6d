package org.netquorum.reservation;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.netquorum.consensus.simulation.InvariantViolation;
import org.netquorum.inventory.Inventory;
import org.netquorum.model.PathVersion;
import org.netquorum.model.ReservationRecord;
import org.netquorum.reservation.state.ReservationStateMachine;

/**
 * Paths connect their endpoints with unique labels, and bookings equal a recount within capacity.
 */
final class ExactBookings {
  void check(ReservationStateMachine state) {
    Inventory inventory = state.getInventory();
    long[] expectedMbps = new long[inventory.getDirectedLinkCount()];
    Set<List<Integer>> labels = new HashSet<>();
    for (ReservationRecord record : state.copyRecords().toList()) {
      Map<Integer, Long> largestMbps = new HashMap<>();
      for (PathVersion path : record.paths()) {
        int[] links = path.links();
        InvariantViolation.check(
            inventory.getSource(links[0]) == record.demand().source()
                && inventory.getTarget(links[links.length - 1]) == record.demand().destination(),
            this,
            () -> "a path of " + record.id() + " has other endpoints");
        for (int hop = 0; hop < links.length; hop++) {
          largestMbps.merge(links[hop], path.bookedMbps(), Math::max);
          InvariantViolation.check(
              labels.add(List.of(links[hop], path.labels()[hop])),
              this,
              () -> "a label of " + record.id() + " is used twice");
        }
      }
      largestMbps.forEach((link, mbps) -> expectedMbps[link] += mbps);
    }
    for (int link = 0; link < expectedMbps.length; link++) {
      checkLink(state, link, expectedMbps[link]);
    }
  }

  private void checkLink(ReservationStateMachine state, int link, long expectedMbps) {
    long bookedMbps = state.getBookings().getBookedMbps(link);
    long capacityMbps = state.getInventory().getCapacityMbps(link);
    InvariantViolation.check(
        bookedMbps == expectedMbps && expectedMbps <= capacityMbps,
        this,
        () ->
            "link %d books %d of %d Mbit/s, recounted as %d"
                .formatted(link, bookedMbps, capacityMbps, expectedMbps));
  }
}
