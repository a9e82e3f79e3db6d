package org.netquorum.server.status;

import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.netquorum.inventory.Inventory;
import org.netquorum.reservation.state.LinkBookings;
import org.netquorum.reservation.state.TableBookings;

/** Reports the switches whose {@code max_rules} leaves no entries for the isolation of hosts. */
public final class RuleLimitProblem {
  private static final int MAX_NAMED_SWITCHES = 10;

  private RuleLimitProblem() {}

  public static Optional<String> findProblem(LinkBookings bookings) {
    Inventory inventory = bookings.getInventory();
    TableBookings tables = bookings.getTables();
    List<String> ids =
        IntStream.range(0, tables.mayHaveLimits() ? inventory.getSwitchCount() : 0)
            .filter(index ->
                tables.exceedsDeclaredRuleLimit(index) && !inventory.isSwitchRemoved(index))
            .mapToObj(index -> inventory.getSwitch(index).id())
            .toList();
    return ids.isEmpty()
        ? Optional.empty()
        : Optional.of(
            "switches that book more than max_rules, and may lack the rules that isolate hosts: %d (%s)"
                .formatted(
                    ids.size(),
                    String.join(", ", ids.subList(0, Math.min(ids.size(), MAX_NAMED_SWITCHES)))));
  }
}
