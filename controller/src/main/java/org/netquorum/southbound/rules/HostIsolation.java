package org.netquorum.southbound.rules;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.netquorum.inventory.Inventory;
import org.netquorum.model.IsolationState;
import org.netquorum.model.ReservationRecord;
import org.netquorum.model.RestrictedPorts;
import org.netquorum.model.TrafficMatch;
import org.netquorum.model.VersionRange;
import org.netquorum.southbound.channel.SwitchChannel;
import org.netquorum.southbound.foreign.ForeignRules;
import org.netquorum.southbound.foreign.LabelFilters;
import org.netquorum.southbound.openflow.Dialect;
import org.netquorum.southbound.openflow.FlowKey;
import org.netquorum.southbound.openflow.FlowMatch;
import org.netquorum.southbound.openflow.FlowRule;
import org.netquorum.southbound.openflow.IngressRules;
import org.netquorum.southbound.openflow.IsolationRules;
import org.netquorum.southbound.openflow.Pipeline;
import org.netquorum.southbound.openflow.TransitRules;

/**
 * Selects the {@link IsolationRules} of one listed switch, and the forms of its ingress rules that
 * depend on them or on the cluster version. Version 4 has none, since its owners would remove them.
 */
final class HostIsolation {
  private static final List<FlowRule> HOST_FILTERS = IsolationRules.createHostFilters();

  /** Stands for the {@link PortBypass} of the restricted ports. No key has this flag. */
  private static final long BYPASS_FLAG = 1;

  private static final long[] FLAGS = {
    IsolationRules.PORT_FLAG, IsolationRules.LINK_FLAG, BYPASS_FLAG
  };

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

  /** Whether an installed rule waits for a free entry or for another rule, to change its key. */
  private boolean isConversionDeferred;

  /** While this is false, an evaluation needs no search of {@link PortBypass}. */
  private boolean mayHaveRaisedRules;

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
    if (areFormsChanged && !mayHaveRaisedRules && !isOpenVSwitch()) {
      mayHaveRaisedRules =
          ports.includesLinks()
              || ingresses.stream()
                  .anyMatch(entry -> PortBypass.isRaised(entry.getInstalledRule()));
    }
    boolean isConverting = areFormsChanged || (isConversionDeferred && hasFreeEntry());
    if (enqueuesEntries && isConverting) {
      isConversionDeferred = false;
      ingresses.stream()
          .filter(entry ->
              entry.getMatch().isEthernet()
                  || entry.hasRecord(this::isRestricted)
                  || needsRaisedKey(entry.getMatch())
                      != PortBypass.isRaised(entry.getInstalledRule()))
          .forEach(table::enqueue);
    }
    return isConverting || requiredFlags != previousFlags || exceedsLimit != exceededLimit;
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
    boolean isIpv4 = record.demand().match() != null;
    long portFlag = isIpv4 && !isOpenVSwitch() ? BYPASS_FLAG : IsolationRules.PORT_FLAG;
    return (excludesPorts ? portFlag : 0)
        | (isIpv4 && ports.includesLinks() ? IsolationRules.LINK_FLAG : 0);
  }

  /** This depends on no other reservation, so that only a change of the ports converts rules. */
  private boolean needsRaisedKey(FlowMatch match) {
    return ports.includesLinks()
        && !isOpenVSwitch()
        && PortBypass.namesIpv4Port(match)
        && (ports.tenantsByPort().containsKey(match.inPort()) || isLinkPort(match.inPort()));
  }

  private boolean isLinkPort(int port) {
    return table.getContext().inventory().get().findLink(switchIndex, port) >= 0;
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
  void addStaticRules(
      List<FlowRule> rules, List<FlowRule> listedRules, Collection<IngressEntry> ingresses) {
    Pipeline pipeline = table.getPipeline();
    boolean isOpenVSwitch = isOpenVSwitch();
    List<FlowRule> added = new ArrayList<>(isOpenVSwitch ? HOST_FILTERS : List.of());
    if (isOpenVSwitch && !isFragmentModeRequested && permitsRule(/* isInstalled= */ true)) {
      // The filter of BFD would miss a first fragment, which the session of a link accepts.
      isFragmentModeRequested = true;
      channel.enableFragmentPorts();
    }
    streamRestrictedPorts(IsolationRules.PORT_FLAG)
        .filter(port -> !isOpenVSwitch || TrafficMatch.isPortablePort(port))
        .forEach(port -> added.add(IsolationRules.createPortRule(pipeline.dialect(), port)));
    if (isOpenVSwitch && requiredFlags != 0) {
      streamRestrictedLinkPorts().forEach(port -> added.add(IsolationRules.createLinkRule(port)));
      FlowRule handoff = pipeline.createHandoffRule();
      rules.replaceAll(
          rule -> rule.equals(handoff) ? IsolationRules.createHandoffRule(pipeline) : rule);
    } else if ((requiredFlags & IsolationRules.LINK_FLAG) != 0
        && listedRules.stream().noneMatch(ForeignRules::takesIpv4)) {
      // A bypass rule would also take the packets of a foreign rule in table 0.
      addBypassRules(added, ingresses);
    }
    added.addAll(
        LabelFilters.createFilters(
            pipeline.dialect(),
            listedRules,
            port -> isLinkPort(port) || hasSegmentEntry(rules, port),
            ports.tenantsByPort()::containsKey));
    added.stream()
        .filter(rule -> permitsRule(exceedsLimit && table.isKnownRule(rule.getKey())))
        .forEach(rules::add);
  }

  /** A removed link keeps that rule while paths use it. */
  private static boolean hasSegmentEntry(List<FlowRule> rules, int port) {
    return rules.stream()
        .map(FlowRule::getKey)
        .anyMatch(TransitRules.getSegmentEntryKey(port)::equals);
  }

  private void addBypassRules(List<FlowRule> rules, Collection<IngressEntry> ingresses) {
    Set<Integer> unraisedPorts = PortBypass.collectUnraisedPorts(ingresses);
    for (int port :
        IntStream.concat(streamRestrictedPorts(BYPASS_FLAG), streamRestrictedLinkPorts())
            .toArray()) {
      FlowRule rule = IsolationRules.createBypassRule(table.getPipeline(), port);
      if (!unraisedPorts.contains(port) || table.isKnownRule(rule.getKey())) {
        rules.add(rule);
      } else {
        isConversionDeferred = true;
      }
    }
  }

  /** Returns no port unless a record has {@code flag}. */
  private IntStream streamRestrictedPorts(long flag) {
    return (requiredFlags & flag) == 0
        ? IntStream.empty()
        : ports.tenantsByPort().keySet().stream()
            .mapToInt(Integer::intValue)
            .filter(port -> !isLinkPort(port))
            .sorted();
  }

  private IntStream streamRestrictedLinkPorts() {
    Inventory inventory = table.getContext().inventory().get();
    return (requiredFlags & IsolationRules.LINK_FLAG) == 0
        ? IntStream.empty()
        : IntStream.of(inventory.getOutgoingLinks(switchIndex)).map(inventory::getSourcePort);
  }

  /**
   * Returns the form of {@code desired} that {@code entry} must write.
   *
   * @param record the unreleased record of the entry, if any
   */
  DesiredState convertState(
      IngressEntry entry, @Nullable ReservationRecord record, DesiredState desired) {
    FlowMatch match = entry.getMatch();
    if (match.isEthernet()) {
      return new DesiredState(
          convertAddress(desired.rule()), desired.meter(), convertAddress(desired.fallbackRule()));
    }
    FlowRule installed = entry.getInstalledRule();
    FlowKey key =
        isOpenVSwitch()
            ? findRestrictedKey(match, record, installed)
            : findRaisedKey(match, installed);
    if (key == null) {
      return desired;
    }
    FlowKey installedKey =
        installed == null || IngressState.hasLegacyPriority(installed)
            ? Pipeline.getKey(match)
            : installed.getKey();
    if (installed != null && !key.equals(installedKey) && !hasFreeEntry()) {
      isConversionDeferred = true;
      key = installedKey;
    }
    FlowRule rule = replaceKey(desired.rule(), installedKey);
    FlowRule fallback = replaceKey(desired.fallbackRule(), installedKey);
    // The other key needs a free entry, which a move or a drop rule must not wait for.
    boolean changesInPlace =
        rule != null
            && installed != null
            && hasSameKey(rule, installed)
            && !rule.equals(installed)
            && (rule.isDropRule() || rule.cookie() == installed.cookie());
    return new DesiredState(
        changesInPlace ? rule : replaceKey(rule, key),
        desired.meter(),
        hasSameKey(fallback, installed) ? fallback : replaceKey(fallback, key));
  }

  /** Returns null if the rule has and keeps its usual key. A key never loses a flag. */
  private @Nullable FlowKey findRestrictedKey(
      FlowMatch match, @Nullable ReservationRecord record, @Nullable FlowRule installed) {
    long flags =
        (installed == null ? 0 : IsolationRules.getExcludedFlags(installed.getKey()))
            | (record == null ? 0 : getExcludedFlags(record));
    return flags == 0 ? null : IsolationRules.getRestrictedKey(match, flags);
  }

  /** Returns null if the rule has and keeps its usual key, and that key if it returns to it. */
  private @Nullable FlowKey findRaisedKey(FlowMatch match, @Nullable FlowRule installed) {
    if (!mayHaveRaisedRules || !PortBypass.namesIpv4Port(match)) {
      return null;
    }
    boolean isRaised = PortBypass.isRaised(installed);
    boolean needsRaisedKey = needsRaisedKey(match);
    boolean raises =
        needsRaisedKey
            ? isRaised || !PortBypass.canLower(table, match) || PortBypass.canRaise(table, match)
            : !PortBypass.canLower(table, match);
    isConversionDeferred |= raises != needsRaisedKey;
    if (raises) {
      return IsolationRules.getRaisedKey(match);
    }
    return isRaised ? Pipeline.getKey(match) : null;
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
