package org.netquorum.southbound.rules;

import org.netquorum.model.TrafficLimit;
import org.netquorum.southbound.openflow.FlowKey;
import org.netquorum.southbound.openflow.FlowRule;
import org.netquorum.southbound.openflow.TransitRules;
import org.netquorum.southbound.rules.DesiredState.MeterRate;

/** The rule and the meter that enforce the {@link TrafficLimit} of one port. */
final class TrafficLimitEntry extends FixedEntry {
  private final int inPort;
  private long limitMbps = TrafficLimit.NO_LIMIT;
  private int pathCount;

  TrafficLimitEntry(RuleTable table, FlowKey key) {
    super(table, key);
    inPort = key.match().inPort();
  }

  void setLimit(long newLimitMbps, int newPathCount) {
    if (limitMbps != newLimitMbps || pathCount != newPathCount) {
      pathCount = newPathCount;
      limitMbps = newLimitMbps;
      table.enqueue(this);
    }
  }

  boolean isEnforced() {
    return stage != Stage.IN_FLIGHT && isClaimed() && update().equals(createConvergedState());
  }

  private DesiredState createConvergedState() {
    return DesiredState.of(getInstalledRule());
  }

  @Override
  DesiredState update() {
    if (!isClaimed()) {
      return DesiredState.EMPTY;
    }
    if (limitMbps == 0) {
      return DesiredState.of(createRule(/* meterId= */ 0));
    }
    long rateKbps = 1000 * limitMbps;
    FlowRule installed = getInstalledRule();
    if (installed != null && getInstalledRateKbps() != MeterTable.ABSENT) {
      return new DesiredState(
          createRule(installed.meterId()),
          table.getMeters().isConfigured(installed.meterId(), rateKbps, pathCount)
              ? null
              : new MeterRate(false, rateKbps, pathCount),
          null);
    }
    return table.getMeters().isConfigured(getSpareMeterId(), rateKbps, pathCount)
        ? DesiredState.of(createRule(getSpareMeterId()))
        : new DesiredState(installed, new MeterRate(true, rateKbps, pathCount), null);
  }

  private FlowRule createRule(int meterId) {
    return TransitRules.createLimitRule(table.getPipeline(), inPort, meterId);
  }

  @Override
  boolean isClaimed() {
    return limitMbps != TrafficLimit.NO_LIMIT;
  }

  @Override
  boolean needsRule(FlowKey removedKey, long cookie) {
    return isClaimed();
  }

  /** A listed source may use its whole link at once. */
  @Override
  Deletion getDeletion() {
    return Deletion.NONE;
  }
}
