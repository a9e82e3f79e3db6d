package org.netquorum.checker;

import java.util.List;
import java.util.function.Supplier;
import org.netquorum.history.History;

/** Runs every check on a history. */
public final class HistoryChecker {
  private HistoryChecker() {}

  public static List<Finding> checkHistory(History history) {
    Outages outages = new Outages(history);
    Isolations isolations = new Isolations(history);
    List<Supplier<List<Finding>>> checks =
        List.of(
            () -> ReservationCheck.check(history),
            () -> PathCheck.check(history),
            () -> RefusalCheck.check(history, outages),
            () -> CapacityCheck.check(history),
            () -> OwnershipCheck.check(history),
            () -> ViewCheck.check(history, outages, isolations),
            () -> MinorityCheck.check(history, isolations),
            () -> ForwardingCheck.check(history, outages),
            () -> FinalStateCheck.check(history, outages));
    return checks.parallelStream().map(Supplier::get).flatMap(List::stream).toList();
  }
}
