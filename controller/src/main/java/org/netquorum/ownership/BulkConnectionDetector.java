package org.netquorum.ownership;

import java.util.BitSet;
import java.util.List;

/**
 * Detects that a large part of the network is connecting, as at the start of a cluster. A switch's
 * connections then open seconds apart, and an owner chosen from the first would soon be replaced.
 */
final class BulkConnectionDetector {
  private static final long QUIET_NANOS = 1_000_000_000;
  private static final int MIN_SWITCH_COUNT = 64;
  private static final int MIN_FRACTION_DIVISOR = 4;

  /** The switches that lacked every connection, and have had no connected owner since. */
  private final BitSet awaitedSwitches = new BitSet();

  private long connectionCount;
  private long lastGrowthNanos;
  private boolean active;

  void updateConnections(List<ControllerStatus> statuses, int switchCount, long nowNanos) {
    // Calls are rare while nothing changes, so the previous bulk may have ended unobserved.
    active &= nowNanos - lastGrowthNanos < QUIET_NANOS;
    long previousCount = connectionCount;
    connectionCount =
        statuses.stream()
            .filter(ControllerStatus::isEligible)
            .mapToLong(status -> status.connectedSwitches().cardinality())
            .sum();
    lastGrowthNanos = connectionCount > previousCount ? nowNanos : lastGrowthNanos;
    int thresholdCount = Math.max(MIN_SWITCH_COUNT, switchCount / MIN_FRACTION_DIVISOR);
    // In a partition the switches of the minority dial the majority, and writes wait for them.
    boolean hasFailure =
        statuses.stream().anyMatch(status -> status.state() == ControllerStatus.State.FAILED);
    active =
        !hasFailure
            && nowNanos - lastGrowthNanos < QUIET_NANOS
            && (active || awaitedSwitches.cardinality() >= thresholdCount);
  }

  void addAwaited(int switchIndex) {
    awaitedSwitches.set(switchIndex);
  }

  void retainAwaited(BitSet switches) {
    awaitedSwitches.and(switches);
  }

  /** Returns whether more connections of the switch are likely to follow. */
  boolean isConnecting(int switchIndex) {
    return active && awaitedSwitches.get(switchIndex);
  }
}
