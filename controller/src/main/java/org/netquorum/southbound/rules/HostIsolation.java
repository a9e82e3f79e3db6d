package org.netquorum.southbound.rules;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.netquorum.inventory.Inventory;
import org.netquorum.model.IsolationState;
import org.netquorum.model.ReservationRecord;
import org.netquorum.model.RestrictedPorts;
import org.netquorum.model.TrafficMatch;
import org.netquorum.model.VersionRange;
import org.netquorum.southbound.channel.SwitchChannel;
import org.netquorum.southbound.openflow.Dialect;
import org.netquorum.southbound.openflow.FlowKey;
import org.netquorum.southbound.openflow.FlowRule;
import org.netquorum.southbound.openflow.IngressRules;
import org.netquorum.southbound.openflow.IsolationRules;
import org.netquorum.southbound.openflow.Pipeline;

/**
 * Selects the {@link IsolationRules} of one listed switch, and the forms of its ingress rules that
 * depend on them or on the cluster version. Version 4 has none, since its owners would remove them.
 */
final class HostIsolation {
  private static final List<FlowRule> HOST_FILTERS = IsolationRules.createHostFilters();
  private static final long[] FLAGS = {IsolationRules.PORT_FLAG, IsolationRules.LINK_FLAG};

  private final RuleTable table;
  private final int switchIndex;
  private final IsolationState state;
  private final SwitchChannel channel;
  private boolean isFragmentModeRequested;
  private int clusterVersion;
  private RestrictedPorts ports = RestrictedPorts.NONE;
  private boolean exceedsLimit;

  /** The union of {@link #getExcludedFlags} over all records. */
  private long requiredFlags;

  /** The bits of {@code requiredFlags} that may be outdated. */
  private long outdatedFlags;

  /** Whether an installed rule waits for a free entry, in which it gets its restricted key. */
  private boolean isConversionDeferred;

  HostIsolation(RuleTable table, int switchIndex, SwitchChannel channel) {
    this.channel = channel;
    this.table = table;
    this.switchIndex = switchIndex;
    state = table.getContext().isolation();
  }

  /** Reads the replicated state, enqueues the affected entries, and returns whether it changed. */
  boolean updateInputs(Collection<IngressEntry> ingresses, boolean enqueuesEntries) {
    int nextVersion = state.getClusterVersion();
    RestrictedPorts nextPorts =
        nextVersion >= VersionRange.SECOND_VERSION
            ? state.getRestrictedPorts(switchIndex)
            : RestrictedPorts.NONE;
    boolean areFormsChanged = nextVersion != clusterVersion || !nextPorts.equals(ports);
    long previousFlags = requiredFlags;
    boolean exceededLimit = exceedsLimit;
    clusterVersion = nextVersion;
    ports = nextPorts;
    exceedsLimit = state.exceedsDeclaredRuleLimit(switchIndex);
    for (long flag : FLAGS) {
      if (areFormsChanged || (outdatedFlags & flag) != 0) {
        requiredFlags =
            isFlagExcluded(ingresses, flag) ? requiredFlags | flag : requiredFlags & ~flag;
      }
    }
    outdatedFlags = 0;
    if (enqueuesEntries && (areFormsChanged || (isConversionDeferred && hasFreeEntry()))) {
      isConversionDeferred = false;
      ingresses.stream()
          .filter(entry -> entry.getMatch().isEthernet() || entry.hasRecord(this::isRestricted))
          .forEach(table::enqueue);
    }
    return areFormsChanged || requiredFlags != previousFlags || exceedsLimit != exceededLimit;
  }

  private boolean isFlagExcluded(Collection<IngressEntry> ingresses, long flag) {
    return !ports.equals(RestrictedPorts.NONE)
        && ingresses.stream()
            .anyMatch(entry -> entry.hasRecord(record -> (getExcludedFlags(record) & flag) != 0));
  }

  /** Returns whether the new or changed {@code record} may need rules that are not desired yet. */
  boolean onRecordPut(ReservationRecord record) {
    if (!isPortless(record) || state.getRestrictedPorts(switchIndex).equals(RestrictedPorts.NONE)) {
      return false;
    }
    outdatedFlags |= getExcludedFlags(record) & ~requiredFlags;
    return true;
  }

  void onRecordRemoved(ReservationRecord record) {
    outdatedFlags |= getExcludedFlags(record);
  }

  int getClusterVersion() {
    return clusterVersion;
  }

  private static boolean isPortless(ReservationRecord record) {
    TrafficMatch match = record.demand().match();
    return match == null || match.inPort() == 0;
  }

  /** Returns whether {@code record} must not take the packets of some ports. */
  boolean isRestricted(ReservationRecord record) {
    return getExcludedFlags(record) != 0;
  }

  /** A binding label needs no link rules, since the neighbor drops the labels of its hosts. */
  private long getExcludedFlags(ReservationRecord record) {
    if (!isPortless(record)) {
      return 0;
    }
    boolean excludesPorts =
        ports.getCount() > 0 && ports.excludesTenant(record.demand().options().tenant());
    boolean excludesLinks =
        ports.includesLinks() && record.demand().match() != null && isOpenVSwitch();
    return (excludesPorts ? IsolationRules.PORT_FLAG : 0)
        | (excludesLinks ? IsolationRules.LINK_FLAG : 0);
  }

  private boolean isOpenVSwitch() {
    return table.getPipeline().dialect() == Dialect.OPEN_VSWITCH;
  }

  /** Returns whether the switch may hold a rule that an earlier version did not book. */
  boolean permitsRule(boolean isInstalled) {
    return clusterVersion >= VersionRange.SECOND_VERSION
        && (isInstalled || !exceedsLimit)
        && !table.getContext().inventory().get().isSwitchRemoved(switchIndex);
  }

  /** Completes the other static {@code rules} of the switch. */
  void addStaticRules(List<FlowRule> rules) {
    Pipeline pipeline = table.getPipeline();
    Inventory inventory = table.getContext().inventory().get();
    boolean isOpenVSwitch = isOpenVSwitch();
    List<FlowRule> added = new ArrayList<>(isOpenVSwitch ? HOST_FILTERS : List.of());
    if (isOpenVSwitch && !isFragmentModeRequested && permitsRule(/* isInstalled= */ true)) {
      // The filter of BFD would miss a first fragment, which the session of a link accepts.
      isFragmentModeRequested = true;
      channel.enableFragmentPorts();
    }
    if ((requiredFlags & IsolationRules.PORT_FLAG) != 0) {
      ports.tenantsByPort().keySet().stream()
          .filter(port -> !isOpenVSwitch || TrafficMatch.isPortablePort(port))
          .filter(port -> inventory.findLink(switchIndex, port) < 0)
          .sorted()
          .forEach(port -> added.add(IsolationRules.createPortRule(pipeline.dialect(), port)));
    }
    if ((requiredFlags & IsolationRules.LINK_FLAG) != 0) {
      for (int link : inventory.getOutgoingLinks(switchIndex)) {
        added.add(IsolationRules.createLinkRule(inventory.getSourcePort(link)));
      }
    }
    if (isOpenVSwitch && requiredFlags != 0) {
      FlowRule handoff = pipeline.createHandoffRule();
      rules.replaceAll(
          rule -> rule.equals(handoff) ? IsolationRules.createHandoffRule(pipeline) : rule);
    }
    added.stream()
        .filter(rule -> permitsRule(exceedsLimit && table.isKnownRule(rule.getKey())))
        .forEach(rules::add);
  }

  /**
   * Returns the form of {@code desired} that {@code entry} must write.
   *
   * @param record the unreleased record of the entry, if any
   */
  DesiredState convertState(
      IngressEntry entry, @Nullable ReservationRecord record, DesiredState desired) {
    FlowRule rule = desired.rule();
    FlowRule fallback = desired.fallbackRule();
    if (entry.getMatch().isEthernet()) {
      return new DesiredState(convertAddress(rule), desired.meter(), convertAddress(fallback));
    }
    FlowRule installed = entry.getInstalledRule();
    long installedFlags =
        installed == null ? 0 : IsolationRules.getExcludedFlags(installed.getKey());
    long flags =
        installedFlags | (record != null && isOpenVSwitch() ? getExcludedFlags(record) : 0);
    if (flags != installedFlags && installed != null && !hasFreeEntry()) {
      isConversionDeferred = true;
      flags = installedFlags;
    }
    if (flags == 0) {
      return desired;
    }
    if (installed != null && installedFlags != 0) {
      rule = replaceKey(rule, installed.getKey());
      fallback = replaceKey(fallback, installed.getKey());
    }
    // The other key needs a free entry, which a move or a drop rule must not wait for.
    boolean changesInPlace =
        rule != null
            && installed != null
            && hasSameKey(rule, installed)
            && !rule.equals(installed)
            && (rule.isDropRule() || rule.cookie() == installed.cookie());
    FlowKey key = IsolationRules.getRestrictedKey(entry.getMatch(), flags);
    return new DesiredState(
        changesInPlace ? rule : replaceKey(rule, key),
        desired.meter(),
        hasSameKey(fallback, installed) ? fallback : replaceKey(fallback, key));
  }

  private boolean hasFreeEntry() {
    return !exceedsLimit && table.hasFreeRuleEntry();
  }

  private @Nullable FlowRule convertAddress(@Nullable FlowRule rule) {
    return rule == null ? null : IngressRules.convertOuterAddress(rule, clusterVersion);
  }

  private static boolean hasSameKey(@Nullable FlowRule rule, @Nullable FlowRule other) {
    return rule != null && other != null && rule.getKey().equals(other.getKey());
  }

  private static @Nullable FlowRule replaceKey(@Nullable FlowRule rule, FlowKey key) {
    return rule == null || IngressState.hasLegacyPriority(rule) ? rule : rule.withKey(key);
  }
}
