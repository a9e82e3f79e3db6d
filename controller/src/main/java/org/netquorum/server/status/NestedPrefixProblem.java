package org.netquorum.server.status;

import static java.util.stream.Collectors.joining;

import it.unimi.dsi.fastutil.ints.Int2LongMap;
import java.util.Arrays;
import java.util.Optional;
import org.netquorum.inventory.Inventory;
import org.netquorum.model.NestedPrefixSupport;
import org.netquorum.model.SwitchState;
import org.netquorum.model.SwitchStateTable;
import org.netquorum.reservation.state.ReplicaState;

/**
 * Reports the overlapping prefixes that admission would refuse now. They date from an earlier
 * release, or from before a change of the switch or its attribute.
 */
public final class NestedPrefixProblem {
  private static final int MAX_NAMED_SWITCHES = 10;

  private NestedPrefixProblem() {}

  public static Optional<String> findProblem(ReplicaState state, SwitchStateTable switchStates) {
    Int2LongMap pairCounts = state.copyNestedPairCounts();
    Inventory inventory = state.getInventory();
    int[] switches =
        pairCounts
            .keySet()
            .intStream()
            .filter(index -> switchStates.getSwitchState(index) == SwitchState.REACHABLE)
            .filter(index ->
                switchStates.getNestedPrefixSupport(index) == NestedPrefixSupport.UNSUPPORTED)
            .filter(index -> !inventory.getSwitchAttributes(index).supportsOverlappingPrefixes())
            .sorted()
            .toArray();
    int omittedCount = switches.length - MAX_NAMED_SWITCHES;
    return switches.length == 0
        ? Optional.empty()
        : Optional.of(
            "switches that may misdeliver packets of overlapping prefixes (WRONG-55): %d (%s)"
                .formatted(
                    switches.length,
                    Arrays.stream(switches)
                        .limit(MAX_NAMED_SWITCHES)
                        .mapToObj(index ->
                            inventory.getSwitch(index).id() + ", pairs: " + pairCounts.get(index))
                        .collect(
                            joining(
                                "; ",
                                "",
                                omittedCount > 0 ? " and " + omittedCount + " more" : ""))));
  }
}
