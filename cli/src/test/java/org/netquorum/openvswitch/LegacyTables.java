package org.netquorum.openvswitch;

import java.util.regex.Pattern;

/** Rewrites the tables of a bridge into the rules and meters that release 0.1.0 installs. */
final class LegacyTables {
  private static final Pattern LATER_ACTIONS =
      Pattern.compile(
          "((push|pop):NXM_OF_VLAN_TCI\\[]|set_field:0->vlan_tci|clone\\(decap\\(\\)\\)|set_queue:1"
              + "|load:0->NXM_OF_IN_PORT\\[]),");
  private static final Pattern IPV4_PRIORITY = Pattern.compile("(?<=priority=)\\d+(?=,ip)");
  private static final int PRIORITY_INCREASE = 5000;
  private static final Pattern METER = Pattern.compile("(meter=\\d+) .*?(rate=\\d+)");

  private LegacyTables() {}

  /** Gives the transit rules of a bridge the actions of release 0.3.0, which kept the tags. */
  static void revertTransitRules(DiamondNetwork network, String switchId) {
    for (String rule : network.listFlows(switchId)) {
      network.runOfctl(
          switchId,
          "add-flow %s '%s'"
              .formatted(switchId, rule.replaceFirst("push:.*pop:NXM_OF_VLAN_TCI\\[],", "")));
    }
  }

  /** No controller may be running, since it would repair the tables meanwhile. */
  static void revertTables(DiamondNetwork network, String switchId) {
    var rules = network.listFlows(switchId);
    network.runOfctl(switchId, "del-flows " + switchId);
    for (String rule : rules) {
      String legacyRule =
          IPV4_PRIORITY
              .matcher(LATER_ACTIONS.matcher(rule).replaceAll(""))
              .replaceAll(priority ->
                  String.valueOf(Integer.parseInt(priority.group()) - PRIORITY_INCREASE));
      network.runOfctl(switchId, "add-flow %s '%s'".formatted(switchId, legacyRule));
    }
    METER
        .matcher(String.join(" ", network.runOfctl(switchId, "dump-meters " + switchId)))
        .results()
        .forEach(meter ->
            network.runOfctl(
                switchId,
                "mod-meter %s %s,kbps,band=type=drop,%s"
                    .formatted(switchId, meter.group(1), meter.group(2))));
  }
}
