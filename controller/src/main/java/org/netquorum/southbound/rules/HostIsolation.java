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

  private final RuleTable table;
  private final int switchIndex;
  private final IsolationState state;
  private final SwitchChannel channel;
  private boolean isFragmentModeRequested;
  private int clusterVersion;
  private RestrictedPorts ports = RestrictedPorts.NONE;
  private boolean exceedsLimit;
  private boolean needsPortRules;

  /** Whether {@code needsPortRules} may be outdated. */
  private boolean areRecordsChanged;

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
    boolean neededPortRules = needsPortRules;
    boolean exceededLimit = exceedsLimit;
    clusterVersion = nextVersion;
    ports = nextPorts;
    exceedsLimit = state.exceedsDeclaredRuleLimit(switchIndex);
    if (areFormsChanged || areRecordsChanged) {
      areRecordsChanged = false;
      needsPortRules =
          ports.getCount() > 0
              && ingresses.stream().anyMatch(entry -> entry.hasRecord(this::isRestricted));
    }
    if (enqueuesEntries && (areFormsChanged || (isConversionDeferred && hasFreeEntry()))) {
      isConversionDeferred = false;
      ingresses.stream()
          .filter(entry -> entry.getMatch().isEthernet() || entry.hasRecord(this::isRestricted))
          .forEach(table::enqueue);
    }
    return areFormsChanged || needsPortRules != neededPortRules || exceedsLimit != exceededLimit;
  }

  /** Returns whether the new or changed {@code record} may need rules that are not desired yet. */
  boolean onRecordPut(ReservationRecord record) {
    if (!isPortless(record) || state.getRestrictedPorts(switchIndex).getCount() == 0) {
      return false;
    }
    areRecordsChanged |= !needsPortRules && isRestricted(record);
    return true;
  }

  void onRecordRemoved(ReservationRecord record) {
    areRecordsChanged |= isRestricted(record);
  }

  int getClusterVersion() {
    return clusterVersion;
  }

  private static boolean isPortless(ReservationRecord record) {
    TrafficMatch match = record.demand().match();
    return match == null || match.inPort() == 0;
  }

  /** Returns whether {@code record} must not take the packets of the restricted ports. */
  boolean isRestricted(ReservationRecord record) {
    return ports.getCount() > 0
        && isPortless(record)
        && ports.excludesTenant(record.demand().options().tenant());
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
    boolean isOpenVSwitch = pipeline.dialect() == Dialect.OPEN_VSWITCH;
    List<FlowRule> added = new ArrayList<>(isOpenVSwitch ? HOST_FILTERS : List.of());
    if (isOpenVSwitch && !isFragmentModeRequested && permitsRule(/* isInstalled= */ true)) {
      // The filter of BFD would miss a first fragment, which the session of a link accepts.
      isFragmentModeRequested = true;
      channel.enableFragmentPorts();
    }
    if (needsPortRules) {
      ports.tenantsByPort().keySet().stream()
          .filter(port -> !isOpenVSwitch || TrafficMatch.isPortablePort(port))
          .filter(port -> inventory.findLink(switchIndex, port) < 0)
          .sorted()
          .forEach(port -> added.add(IsolationRules.createPortRule(pipeline.dialect(), port)));
      if (isOpenVSwitch) {
        FlowRule handoff = pipeline.createHandoffRule();
        rules.replaceAll(
            rule -> rule.equals(handoff) ? IsolationRules.createHandoffRule(pipeline) : rule);
      }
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
    boolean hasRestrictedKey =
        installed != null && IsolationRules.isRestrictedKey(installed.getKey());
    if (!hasRestrictedKey
        && (record == null
            || !isRestricted(record)
            || table.getPipeline().dialect() != Dialect.OPEN_VSWITCH)) {
      return desired;
    }
    if (!hasRestrictedKey && installed != null && !hasFreeEntry()) {
      isConversionDeferred = true;
      return desired;
    }
    // The other key needs a free entry, which a move or a drop rule must not wait for.
    boolean changesInPlace =
        rule != null
            && installed != null
            && hasSameKey(rule, installed)
            && !rule.equals(installed)
            && (rule.isDropRule() || rule.cookie() == installed.cookie());
    FlowKey key = IsolationRules.getRestrictedKey(entry.getMatch());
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
