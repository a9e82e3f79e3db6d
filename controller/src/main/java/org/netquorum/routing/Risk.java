package org.netquorum.routing;

import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;
import org.netquorum.inventory.Inventory;

/**
 * One failure that breaks a path. Two paths between the same switches are <em>disjoint</em> if they
 * share none.
 */
public sealed interface Risk {
  record TransitSwitch(int switchIndex) implements Risk {}

  /** A link between the two ends. A transit switch covers every other link, in both directions. */
  record DirectLink(int link) implements Risk {}

  record Group(String name) implements Risk {}

  /** Returns the distinct risks of the path with the directed {@code links}. */
  static List<Risk> listRisks(Inventory inventory, int[] links) {
    List<Risk> risks = new ArrayList<>();
    Set<String> groups = new HashSet<>();
    for (int hop = 0; hop < links.length; hop++) {
      if (hop > 0) {
        risks.add(new TransitSwitch(inventory.getSource(links[hop])));
      } else if (links.length == 1) {
        risks.add(new DirectLink(links[hop]));
      }
      for (String name : inventory.getLinkAttributes(links[hop]).riskGroups()) {
        if (groups.add(name)) {
          risks.add(new Group(name));
        }
      }
    }
    return risks;
  }

  /** Returns a test of whether one of {@code risks} breaks a directed link. */
  static IntPredicate createLinkTest(Inventory inventory, Collection<Risk> risks) {
    IntSet switches = new IntOpenHashSet(risks.size());
    IntSet links = new IntOpenHashSet(0);
    Set<String> groups = new HashSet<>();
    for (Risk risk : risks) {
      switch (risk) {
        case TransitSwitch(int switchIndex) -> switches.add(switchIndex);
        case DirectLink(int link) -> links.add(link / 2);
        case Group(String name) -> groups.add(name);
      }
    }
    return link ->
        switches.contains(inventory.getSource(link))
            || switches.contains(inventory.getTarget(link))
            || links.contains(link / 2)
            || (!groups.isEmpty()
                && !Collections.disjoint(groups, inventory.getLinkAttributes(link).riskGroups()));
  }

  static boolean areDisjoint(Inventory inventory, int[] links, int[] otherLinks) {
    return links.length > 0
        && Arrays.stream(otherLinks)
            .noneMatch(createLinkTest(inventory, listRisks(inventory, links)));
  }
}
