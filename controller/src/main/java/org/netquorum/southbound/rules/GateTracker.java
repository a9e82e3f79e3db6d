package org.netquorum.southbound.rules;

import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.netquorum.inventory.Inventory;
import org.netquorum.model.Gate;
import org.netquorum.model.GateListener.Report;
import org.netquorum.southbound.openflow.FlowRule;
import org.netquorum.southbound.openflow.GateRules;
import org.netquorum.southbound.openflow.PurgeRules;
import org.netquorum.southbound.rules.TableEntry.Stage;

/**
 * The part of one listed switch in the gates of its links. As a target it holds their rules, and as
 * a source it has no ingress rule that outputs on them. Each report waits for the flow cache.
 */
final class GateTracker {
  private static final long POLL_PERIOD_NANOS = 10_000_000L;

  private final RuleTable table;
  private final int switchIndex;
  private final IntSet closedInPorts = new IntOpenHashSet(0);
  private final IntSet closedOutPorts = new IntOpenHashSet(0);

  /** The entries whose rule may output on {@link #closedOutPorts}. No other starts to. */
  private final List<IngressEntry> unstoppedEntries = new ArrayList<>(0);

  private final List<Report> awaitedReports = new ArrayList<>(0);
  private final Set<Report> sentReports = new HashSet<>(0);

  /** The gates of the links that end at the switch and need a rule. */
  private final List<Gate> incomingGates = new ArrayList<>(0);

  /** The {@link #closedInPorts} without a link or a path. They drop every label stack. */
  private IntSet unusedPorts = IntSet.of();

  /** The {@link #unusedPorts} that hold that rule and no per-hop rule, and so need no gate rule. */
  private IntSet vacatedPorts = IntSet.of();

  private boolean isPollScheduled;

  GateTracker(RuleTable table, int switchIndex) {
    this.table = table;
    this.switchIndex = switchIndex;
  }

  /** Returns whether the ports that ingress rules may use have changed. */
  boolean setGates(List<Gate> gates, Collection<IngressEntry> ingresses) {
    Inventory inventory = table.getContext().inventory().get();
    IntSet previousOutPorts = new IntOpenHashSet(closedOutPorts);
    closedInPorts.clear();
    incomingGates.clear();
    closedOutPorts.clear();
    awaitedReports.clear();
    for (Gate gate : gates) {
      boolean isTarget = inventory.getTarget(gate.link()) == switchIndex;
      if (gate.needsRule() && isTarget) {
        closedInPorts.add(inventory.getTargetPort(gate.link()));
        incomingGates.add(gate);
      } else if (gate.needsRule()) {
        closedOutPorts.add(inventory.getSourcePort(gate.link()));
      }
      Gate.State reachedState =
          isTarget ? (gate.needsRule() ? Gate.State.CLOSED : Gate.State.OPEN) : Gate.State.OPENING;
      if (gate.awaitsReport(gate.number(), reachedState)) {
        awaitedReports.add(new Report(gate.link(), gate.number(), reachedState));
      }
    }
    sentReports.retainAll(awaitedReports);
    awaitedReports.removeAll(sentReports);
    schedulePoll();
    boolean isChanged = !closedOutPorts.equals(previousOutPorts);
    if (isChanged) {
      unstoppedEntries.clear();
      ingresses.stream().filter(this::mayUseClosedPort).forEach(unstoppedEntries::add);
    }
    return isChanged;
  }

  /**
   * Returns whether {@link #createRules} has changed. The port of a removed link is an access port
   * once its paths and their rules are gone, and a gate rule would drop its host's binding labels.
   *
   * @param unusedLinks the removed incoming links that no path crosses
   */
  boolean updateVacatedPorts(Set<Integer> unusedLinks) {
    if (incomingGates.isEmpty() && unusedPorts.isEmpty()) {
      return false;
    }
    Inventory inventory = table.getContext().inventory().get();
    IntSet ports = new IntOpenHashSet(closedInPorts);
    for (Gate gate : incomingGates) {
      int port = inventory.getTargetPort(gate.link());
      if (gate.state() != Gate.State.CLOSED
          || inventory.findLink(switchIndex, port) >= 0
          || !Arrays.stream(inventory.findRemovedLinks(switchIndex, port))
              .allMatch(link -> unusedLinks.contains(link ^ 1))) {
        ports.remove(port);
      }
    }
    IntSet vacated = IntOpenHashSet.toSet(ports.intStream().filter(this::isVacated));
    boolean isChanged = !ports.equals(unusedPorts) || !vacated.equals(vacatedPorts);
    unusedPorts = ports;
    vacatedPorts = vacated;
    return isChanged;
  }

  private boolean isVacated(int port) {
    return vacatedPorts.contains(port)
        || (table.isInstalledAndIdle(GateRules.createStackDropRule(port))
            && !table.hasHopRule(port));
  }

  boolean isPortClosed(int inPort) {
    return closedInPorts.contains(inPort);
  }

  List<FlowRule> createRules() {
    return Stream.concat(
            streamRulePorts().sorted().mapToObj(this::createRule),
            unusedPorts.intStream().sorted().mapToObj(GateRules::createStackDropRule))
        .toList();
  }

  private IntStream streamRulePorts() {
    return closedInPorts.intStream().filter(port -> !vacatedPorts.contains(port));
  }

  private FlowRule createRule(int inPort) {
    FlowRule rule = GateRules.createRule(inPort, /* revision= */ 0);
    return table.getPurgeEntry().isClaimed() ? PurgeRules.convertGateRule(rule) : rule;
  }

  /** Replaces each rule of an ingress that outputs on a gated link by a drop rule. */
  DesiredState dropIfGated(DesiredState desired) {
    return closedOutPorts.isEmpty()
        ? desired
        : new DesiredState(
            dropIfGated(desired.rule()), desired.meter(), dropIfGated(desired.fallbackRule()));
  }

  private @Nullable FlowRule dropIfGated(@Nullable FlowRule rule) {
    return rule != null && usesClosedPort(rule) ? rule.withInstructions(List.of()) : rule;
  }

  private boolean usesClosedPort(@Nullable FlowRule rule) {
    return rule != null && closedOutPorts.contains(rule.outPort());
  }

  private boolean mayUseClosedPort(IngressEntry entry) {
    return entry.stage == Stage.IN_FLIGHT
        || usesClosedPort(entry.getInstalledRule())
        || usesClosedPort(entry.getSupersededRule());
  }

  private void schedulePoll() {
    if (!isPollScheduled && !awaitedReports.isEmpty()) {
      isPollScheduled = true;
      table.getContext().scheduler().schedule(POLL_PERIOD_NANOS, this::poll);
    }
  }

  /** Ends the polls, since the listing is no longer valid. */
  void close() {
    awaitedReports.clear();
  }

  private void poll() {
    isPollScheduled = false;
    if (awaitedReports.isEmpty()) {
      return;
    }
    unstoppedEntries.removeIf(entry -> !mayUseClosedPort(entry));
    // A removed switch's own gates replace those that stood in for them; see PortGates.
    boolean hasStoppedOutput =
        unstoppedEntries.isEmpty() && streamRulePorts().allMatch(this::holdsRule);
    List<Report> reports =
        awaitedReports.stream().filter(report -> isReached(report, hasStoppedOutput)).toList();
    awaitedReports.removeAll(reports);
    sentReports.addAll(reports);
    RuleContext context = table.getContext();
    if (!reports.isEmpty()) {
      table.runWhenRevalidated(() -> reports.forEach(context.gateListener()::onGateReported));
    }
    schedulePoll();
  }

  private boolean isReached(Report report, boolean hasStoppedOutput) {
    int inPort = table.getContext().inventory().get().getTargetPort(report.link());
    return switch (report.reachedState()) {
      case CLOSED -> holdsRule(inPort);
      // Another link's gate on the port blocks it by itself.
      case OPEN -> closedInPorts.contains(inPort) || !table.isKnownRule(GateRules.getKey(inPort));
      case OPENING -> hasStoppedOutput;
      case CLOSING -> false;
    };
  }

  private boolean holdsRule(int inPort) {
    return table.isInstalledAndIdle(createRule(inPort));
  }
}
