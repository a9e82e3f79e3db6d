package org.netquorum.checker;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.netquorum.history.History;
import org.netquorum.history.NetworkIndex;
import org.netquorum.history.wire.Entry;
import org.netquorum.history.wire.LinkRead;
import org.netquorum.history.wire.ReservationValue;

/** P2: no link is overbooked, according to link reads and to the paths that clients received. */
final class CapacityCheck {
  private record BookingChange(long timeMicros, long deltaMbps, int[] directions) {}

  private CapacityCheck() {}

  static List<Finding> check(History history) {
    return List.of(checkLinkReads(history), checkHeldPaths(history));
  }

  private static Finding checkLinkReads(History history) {
    Finding finding = new Finding("P2 capacity in link reads", "link directions read");
    NetworkIndex network = history.getNetwork();
    for (Entry entry : history.getEntries(Entry.EventCase.LINK_READ)) {
      for (LinkRead.Booking booking : entry.getLinkRead().getBookingsList()) {
        finding.addEvidence(1);
        long capacity = network.getLink(booking.getDirection()).getCapacityMbps();
        if (booking.getReservedMbps() < 0
            || booking.getRetiringMbps() < 0
            || booking.getReservedMbps() + booking.getRetiringMbps() > capacity) {
          finding.addViolation(
              "%s: reserved_mbps %d, retiring_mbps %d, capacity_mbps %d",
              network.formatDirection(booking.getDirection()),
              booking.getReservedMbps(),
              booking.getRetiringMbps(),
              capacity);
        }
      }
    }
    return finding;
  }

  /** Two replies with one revision prove that its path was booked for the time between them. */
  private static Finding checkHeldPaths(History history) {
    Finding finding =
        new Finding("P2 capacity of held paths", "paths with a proven holding interval");
    NetworkIndex network = history.getNetwork();
    List<BookingChange> changes = new ArrayList<>();
    for (List<Entry> calls : history.getCallsById()) {
      for (List<Entry> group : Replies.groupByRevision(calls)) {
        long fromMicros = group.stream().mapToLong(Entry::getEndUs).min().orElseThrow();
        long untilMicros = group.getLast().getStartUs();
        if (fromMicros < untilMicros) {
          finding.addEvidence(1);
          ReservationValue value = group.getFirst().getCall().getReply();
          int[] directions = network.getBookedDirections(value);
          changes.add(new BookingChange(fromMicros, value.getBandwidthMbps(), directions));
          changes.add(new BookingChange(untilMicros, -value.getBandwidthMbps(), directions));
        }
      }
    }
    changes.sort(
        Comparator.comparingLong(BookingChange::timeMicros)
            .thenComparingLong(BookingChange::deltaMbps));
    long[] heldMbps = new long[network.getDirectionCount()];
    for (BookingChange change : changes) {
      for (int direction : change.directions()) {
        heldMbps[direction] += change.deltaMbps();
        long capacity = network.getLink(direction).getCapacityMbps();
        if (change.deltaMbps() > 0 && heldMbps[direction] > capacity) {
          finding.addViolation(
              "%s: %d Mbit/s held at %d ms, capacity_mbps %d",
              network.formatDirection(direction),
              heldMbps[direction],
              (change.timeMicros() - history.getStartMicros()) / 1000,
              capacity);
        }
      }
    }
    return finding;
  }
}
