package org.netquorum.reservation.state;

import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.netquorum.api.ApiException;
import org.netquorum.api.Reason;
import org.netquorum.inventory.Inventory;
import org.netquorum.model.Demand;
import org.netquorum.model.DemandOptions.Exclusions;

/**
 * The links that the {@link Exclusions} of a demand forbid in one inventory version: those of its
 * risk groups, and those with an end at one of its switches or in one of its regions. Immutable.
 */
public final class ExcludedLinks implements IntPredicate {
  private final Inventory inventory;
  private final IntSet switches = new IntOpenHashSet();
  private final Set<String> regions;
  private final Set<String> riskGroups;

  private ExcludedLinks(Inventory inventory, Exclusions exclusions) {
    this.inventory = inventory;
    exclusions.switches().forEach(id -> switches.add(inventory.findSwitch(id)));
    regions = Set.copyOf(exclusions.regions());
    riskGroups = Set.copyOf(exclusions.riskGroups());
  }

  /** Returns a test of a directed link, which is equal for both directions. */
  public static IntPredicate createTest(Inventory inventory, Demand demand) {
    Exclusions exclusions = demand.options().exclusions();
    return exclusions.isEmpty() ? _ -> false : new ExcludedLinks(inventory, exclusions);
  }

  /** Returns the first of {@code links} that {@code demand} excludes, or -1. */
  public static int findFirst(Inventory inventory, Demand demand, int[] links) {
    IntPredicate isExcluded = createTest(inventory, demand);
    for (int link : links) {
      if (isExcluded.test(link)) {
        return link;
      }
    }
    return -1;
  }

  /** Throws {@code INVALID_ARGUMENT} with the text of {@link #describeWrongName}. */
  public static void checkNames(Inventory inventory, Demand demand) {
    String problem = describeWrongName(inventory, demand);
    if (problem != null) {
      throw new ApiException(Reason.INVALID_ARGUMENT, problem);
    }
  }

  /**
   * Describes an exclusion that no path can meet, or that names nothing in the inventory: a
   * misspelled one would silently exclude nothing. Returns null if there is none.
   */
  public static @Nullable String describeWrongName(Inventory inventory, Demand demand) {
    Exclusions exclusions = demand.options().exclusions();
    if (exclusions.isEmpty()) {
      return null;
    }
    for (int end : new int[] {demand.source(), demand.destination()}) {
      if (new ExcludedLinks(inventory, exclusions).isSwitchExcluded(end)) {
        return "exclude covers switch \"%s\", which is an end of the reservation"
            .formatted(inventory.getSwitch(end).id());
      }
    }
    return Stream.of(
            describeUnknown("switches", exclusions.switches(), id -> inventory.findSwitch(id) >= 0),
            describeUnknown("regions", exclusions.regions(), inventory::hasRegion),
            describeUnknown("risk_groups", exclusions.riskGroups(), inventory::hasRiskGroup))
        .flatMap(problems -> problems)
        .findFirst()
        .orElse(null);
  }

  private static Stream<String> describeUnknown(
      String field, List<String> names, Predicate<String> isKnown) {
    return names.stream()
        .filter(isKnown.negate())
        .map(name -> "exclude.%s \"%s\" is not in the inventory".formatted(field, name));
  }

  @Override
  public boolean test(int link) {
    return link < inventory.getDirectedLinkCount()
        && (isSwitchExcluded(inventory.getSource(link))
            || isSwitchExcluded(inventory.getTarget(link))
            || (!riskGroups.isEmpty()
                && !Collections.disjoint(
                    riskGroups, inventory.getLinkAttributes(link).riskGroups())));
  }

  private boolean isSwitchExcluded(int switchIndex) {
    return switches.contains(switchIndex)
        || (!regions.isEmpty() && regions.contains(inventory.getSwitch(switchIndex).region()));
  }
}
