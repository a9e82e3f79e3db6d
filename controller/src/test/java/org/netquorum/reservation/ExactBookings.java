package org.netquorum.reservation;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.netquorum.consensus.simulation.InvariantViolation;
import org.netquorum.inventory.Inventory;
import org.netquorum.model.Demand;
import org.netquorum.model.PathVersion;
import org.netquorum.model.ReservationRecord;
import org.netquorum.model.TableKind;
import org.netquorum.model.TrafficMatch;
import org.netquorum.reservation.state.AccessPortBookings.PortDirection;
import org.netquorum.reservation.state.ReservationStateMachine;
import org.netquorum.reservation.state.SharedRuleInvariants;
import org.netquorum.reservation.state.TableBookings;

/**
 * Paths connect their endpoints with unique labels or exact shared rules, and bookings equal a
 * recount within capacity.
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
              path.segments() != null || labels.add(List.of(links[hop], path.labels()[hop])),
              this,
              () -> "a label of " + record.id() + " is used twice");
        }
      }
      largestMbps.forEach((link, mbps) -> expectedMbps[link] += mbps);
    }
    for (int link = 0; link < expectedMbps.length; link++) {
      checkLink(state, link, expectedMbps[link]);
    }
    SharedRuleInvariants.assertExactRules(state.getState());
    checkSwitches(state);
  }

  /** Recounts the rules, meters and access ports of each switch. */
  private void checkSwitches(ReservationStateMachine state) {
    Inventory inventory = state.getInventory();
    int[] ruleCounts = new int[inventory.getSwitchCount()];
    int[] meterCounts = new int[inventory.getSwitchCount()];
    Map<PortDirection, Long> portMbps = new HashMap<>();
    for (ReservationRecord record : state.copyRecords().toList()) {
      Demand demand = record.demand();
      boolean isReleased = record.phase() == ReservationRecord.Phase.RELEASED;
      ruleCounts[demand.source()]++;
      ruleCounts[demand.destination()] +=
          record.paths().isEmpty() && !isReleased && !record.legs().getFirst().sharesEgress()
              ? 1
              : 0;
      meterCounts[demand.source()] += record.paths().size() > 1 ? 2 : 1;
      long bookedMbps = isReleased ? 0 : record.bandwidthMbps();
      for (PathVersion path : record.paths()) {
        bookedMbps = Math.max(bookedMbps, path.bookedMbps());
        if (path.segments() == null) {
          IntStream.of(path.links()).forEach(link -> ruleCounts[inventory.getTarget(link)]++);
        }
      }
      TrafficMatch match = demand.match();
      if (match != null) {
        portMbps.merge(
            new PortDirection(demand.source(), match.inPort(), true), bookedMbps, Long::sum);
        portMbps.merge(
            new PortDirection(demand.destination(), match.egressPort(), false),
            bookedMbps,
            Long::sum);
      }
    }
    for (int switchIndex = 0; switchIndex < ruleCounts.length; switchIndex++) {
      state.getSharedRules().forEachRule(switchIndex, rule -> ruleCounts[rule.switchIndex()]++);
      checkTable(state, switchIndex, TableKind.RULES, ruleCounts[switchIndex]);
      checkTable(state, switchIndex, TableKind.METERS, meterCounts[switchIndex]);
    }
    portMbps.forEach((direction, expectedMbps) ->
        InvariantViolation.check(
            direction.port() == 0
                || (state.getBookings().getAccessPorts().getBookedMbps(direction) == expectedMbps
                    && expectedMbps <= direction.getCapacityMbps(inventory)),
            this,
            () -> direction + " is recounted as " + expectedMbps + " Mbit/s"));
  }

  private void checkTable(
      ReservationStateMachine state, int switchIndex, TableKind kind, int entryCount) {
    TableBookings tables = state.getBookings().getTables();
    int expectedCount = entryCount + kind.countStaticEntries(state.getInventory(), switchIndex);
    int bookedCount = tables.getBookedCount(switchIndex, kind);
    int limit = tables.getDeclaredLimit(switchIndex, kind);
    InvariantViolation.check(
        bookedCount == expectedCount && expectedCount <= limit,
        this,
        () ->
            "switch %d books %d of %d %s, recounted as %d"
                .formatted(switchIndex, bookedCount, limit, kind, expectedCount));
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
