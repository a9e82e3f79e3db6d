package org.netquorum.reservation;

import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.netquorum.model.LinkState;
import org.netquorum.model.LinkStateTable;
import org.netquorum.model.NestedPrefixSupport;
import org.netquorum.model.PortState;
import org.netquorum.model.SwitchCondition;
import org.netquorum.model.SwitchState;
import org.netquorum.model.SwitchStateTable;
import org.netquorum.runtime.PeerHealth;
import org.netquorum.southbound.openflow.FlowKey;
import org.netquorum.southbound.openflow.FlowKeyCodec;

/**
 * Link and switch states that a test sets, and a failure detector that suspects the controllers it
 * names.
 */
final class ScriptedLinks implements LinkStateTable, SwitchStateTable, PeerHealth {
  NestedPrefixSupport nestedPrefixSupport = NestedPrefixSupport.SUPPORTED;
  private final Map<Integer, LinkState> linkStates = new HashMap<>();
  final Set<Integer> suspectedIds = new HashSet<>();
  final Set<Integer> degradedIds = new HashSet<>();
  int staleSwitchIndex = -1;
  int portSpeedMbps;
  PortState defaultPortState = PortState.UP;

  /** Pairs of a switch index and a port number. */
  final Set<List<Integer>> downPorts = new HashSet<>();

  private final Map<Integer, Map<SwitchCondition, String>> conditionsBySwitch = new HashMap<>();
  private final Map<Integer, ByteString> overridingRulesBySwitch = new HashMap<>();
  final Set<Integer> flappingLinks = new HashSet<>();
  final Set<Integer> unreachableSwitches = new HashSet<>();

  /** The result of the full-size probes of each link, unless {@link #mtusBytesByLink} has one. */
  int mtuBytes = 1526;

  final Map<Integer, Integer> mtusBytesByLink = new HashMap<>();
  private long changeCount;
  private boolean late;
  boolean current = true;

  /** Runs at each lookup, so that a test can give searches a cost. */
  Runnable lookupListener = () -> {};

  /** While {@code late}, every link is stale and keeps its reported state. */
  void setLate(boolean late) {
    this.late = late;
    changeCount++;
  }

  void suspectController(int controllerId) {
    suspectedIds.add(controllerId);
  }

  void setLinkState(int linkIndex, LinkState state) {
    linkStates.put(linkIndex, state);
    changeCount++;
  }

  @Override
  public LinkState getState(int directedLink) {
    return late ? LinkState.STALE : getReportedState(directedLink);
  }

  @Override
  public LinkState getReportedState(int directedLink) {
    lookupListener.run();
    return linkStates.getOrDefault(directedLink / 2, LinkState.UP);
  }

  @Override
  public boolean isDamped(int directedLink) {
    return flappingLinks.contains(directedLink / 2);
  }

  @Override
  public int getVerifiedMtuBytes(int directedLink) {
    return mtusBytesByLink.getOrDefault(directedLink / 2, mtuBytes);
  }

  @Override
  public long getChangeCount() {
    return changeCount;
  }

  @Override
  public boolean isCurrent() {
    return current;
  }

  @Override
  public boolean isAlive(int controllerId) {
    return !suspectedIds.contains(controllerId);
  }

  @Override
  public boolean isDegraded(int controllerId) {
    return degradedIds.contains(controllerId);
  }

  @Override
  public long getRoundTripNanos(int controllerId) {
    return 0;
  }

  /** A null {@code condition} clears the previous one. */
  void setOverridingRule(int switchIndex, FlowKey key) {
    overridingRulesBySwitch.put(switchIndex, FlowKeyCodec.encodeKeys(List.of(key)));
  }

  @Override
  public ByteString getOverridingRules(int switchIndex) {
    return overridingRulesBySwitch.getOrDefault(switchIndex, ByteString.EMPTY);
  }

  void setCondition(int switchIndex, SwitchCondition condition) {
    conditionsBySwitch.put(switchIndex, condition == null ? Map.of() : Map.of(condition, ""));
    changeCount++;
  }

  @Override
  public SwitchState getSwitchState(int switchIndex) {
    if (switchIndex == staleSwitchIndex) {
      return SwitchState.STALE;
    }
    return unreachableSwitches.contains(switchIndex)
        ? SwitchState.UNREACHABLE
        : SwitchState.REACHABLE;
  }

  @Override
  public PortState getPortState(int switchIndex, int port) {
    return downPorts.contains(List.of(switchIndex, port)) ? PortState.DOWN : defaultPortState;
  }

  @Override
  public int getPortSpeedMbps(int switchIndex, int port) {
    return portSpeedMbps;
  }

  @Override
  public Map<SwitchCondition, String> getConditions(int switchIndex) {
    return conditionsBySwitch.getOrDefault(switchIndex, Map.of());
  }

  @Override
  public long getDetailChangeCount() {
    return changeCount;
  }

  @Override
  public NestedPrefixSupport getNestedPrefixSupport(int switchIndex) {
    return nestedPrefixSupport;
  }

  @Override
  public long getConditionChangeCount() {
    return changeCount;
  }
}
