package org.netquorum.southbound.rules;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.netquorum.inventory.Inventory;
import org.netquorum.southbound.foreign.ForeignRules;
import org.netquorum.southbound.openflow.FlowKey;
import org.netquorum.southbound.openflow.FlowRule;
import org.netquorum.southbound.openflow.Pipeline;
import org.netquorum.southbound.openflow.TransitRules;
import org.netquorum.southbound.probe.ProbeRules;

/** Derives the rules that a switch needs whatever its reservations. */
public final class StaticRules {
  private StaticRules() {}

  /**
   * {@code listedRules} must include the switch's foreign rules and its rules of revision 0. A
   * removed incoming link keeps its segment entry unless it is in {@code unusedLinks}, and a
   * removed switch keeps its rules while it has such a link.
   */
  public static List<FlowRule> compute(
      Pipeline pipeline,
      Inventory inventory,
      int switchIndex,
      List<FlowRule> listedRules,
      Set<Integer> unusedLinks,
      int clusterVersion) {
    ForeignRules foreign = new ForeignRules(pipeline, listedRules);
    int[] usedRemovedLinks =
        Arrays.stream(inventory.getAllOutgoingLinks(switchIndex))
            .filter(link -> inventory.isLinkRemoved(link) && !unusedLinks.contains(link ^ 1))
            .toArray();
    boolean isRemoved = inventory.isSwitchRemoved(switchIndex) && usedRemovedLinks.length == 0;
    if (isRemoved && foreign.listHandoffTable().isEmpty()) {
      return List.of();
    }
    List<FlowRule> rules = new ArrayList<>(foreign.createTableRules());
    if (!isRemoved) {
      Set<FlowKey> foreignKeys =
          listedRules.stream()
              .filter(rule -> !rule.isOwn())
              .map(FlowRule::getKey)
              .collect(Collectors.toSet());
      int[] linkPorts =
          IntStream.concat(
                  Arrays.stream(inventory.getOutgoingLinks(switchIndex)),
                  Arrays.stream(usedRemovedLinks))
              .map(inventory::getSourcePort)
              .distinct()
              .toArray();
      Stream.concat(
              ProbeRules.compute(pipeline, inventory, switchIndex, clusterVersion).stream(),
              TransitRules.createStaticRules(pipeline, linkPorts).stream())
          .filter(rule -> !foreignKeys.contains(rule.getKey()))
          .forEach(rules::add);
    }
    return rules;
  }
}
