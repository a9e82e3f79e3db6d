package org.netquorum.southbound.rules;

import java.util.Collection;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.netquorum.southbound.openflow.FlowMatch;
import org.netquorum.southbound.openflow.FlowRule;
import org.netquorum.southbound.openflow.IsolationRules;
import org.netquorum.southbound.rules.TableEntry.Stage;

/**
 * Orders the changes with which a switch other than Open vSwitch isolates the IPv4 packets of a
 * port. It cannot search a table twice, so a <em>bypass rule</em> hands them off, and the ingress
 * rules that name the port are <em>raised</em> above that.
 *
 * <p>No packet changes its reservation meanwhile: narrower matches are raised first and the bypass
 * rule is added last, and the way back has the opposite order.
 */
final class PortBypass {
  private PortBypass() {}

  static boolean namesIpv4Port(FlowMatch match) {
    return match.isIpv4() && match.inPort() != 0;
  }

  static boolean isRaised(@Nullable FlowRule rule) {
    return rule != null && rule.priority() > rule.match().getPriority();
  }

  /** Returns whether the rule of {@code match} can be raised without outranking a narrower one. */
  static boolean canRaise(RuleTable table, FlowMatch match) {
    return table
        .getOverlapGuard()
        .findNarrower(match)
        .noneMatch(entry -> entry.getMatch().inPort() != 0 && mayHaveUnraisedRule(entry));
  }

  /** Returns whether no rule would take the packets of {@code match} at its usual priority. */
  static boolean canLower(RuleTable table, FlowMatch match) {
    return !table.isKnownRule(
            IsolationRules.createBypassRule(table.getPipeline(), match.inPort()).getKey())
        && table
            .getOverlapGuard()
            .findWider(match)
            .noneMatch(
                entry -> isRaised(entry.getInstalledRule()) || isRaised(entry.getSupersededRule()));
  }

  /** Returns the ports whose bypass rule would take packets from a reservation. */
  static Set<Integer> collectUnraisedPorts(Collection<IngressEntry> ingresses) {
    return ingresses.stream()
        .filter(entry ->
            namesIpv4Port(entry.getMatch())
                && entry.hasInstalledRule()
                && !isRaised(entry.getInstalledRule()))
        .map(entry -> entry.getMatch().inPort())
        .collect(Collectors.toSet());
  }

  private static boolean mayHaveUnraisedRule(IngressEntry entry) {
    return !isRaised(entry.getInstalledRule())
        && (entry.hasInstalledRule() || entry.stage == Stage.IN_FLIGHT);
  }
}
