package org.netquorum.policy;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.netquorum.policy.Measurements.Region;

/**
 * The recent failures and returns of controllers. Immutable.
 *
 * @param regions the previous observation
 * @param failureNanos when a controller last stopped answering
 * @param changedNanos when a controller last failed, connected or was confirmed
 * @param recoveryStartNanos by region with a member that is not live, when another one returned
 */
record Liveness(
    List<Region> regions,
    long failureNanos,
    long changedNanos,
    Map<String, Long> recoveryStartNanos) {

  /** Covers the spread of the restart times of one region's controllers under load. */
  private static final long RECOVERY_TIMEOUT_NANOS = 15_000_000_000L;

  private static final long DISTANT_PAST_NANOS = 3_600_000_000_000L;

  static Liveness createInitial(long nowNanos) {
    long pastNanos = nowNanos - DISTANT_PAST_NANOS;
    return new Liveness(List.of(), pastNanos, pastNanos, Map.of());
  }

  Liveness observeRegions(List<Region> current, long nowNanos) {
    boolean failed = false;
    boolean changed = false;
    Map<String, Long> starts = new HashMap<>();
    for (Region region : current) {
      Region previous =
          regions.stream()
              .filter(other -> other.name().equals(region.name()))
              .findFirst()
              .orElse(region);
      boolean returned =
          region.connectedCount() > previous.connectedCount()
              || region.liveCount() > previous.liveCount();
      failed |= region.connectedCount() < previous.connectedCount();
      changed |= returned || region.liveCount() < previous.liveCount();
      if (region.liveCount() < region.memberCount()) {
        Long startNanos = recoveryStartNanos.get(region.name());
        if (startNanos != null && nowNanos - startNanos < RECOVERY_TIMEOUT_NANOS) {
          starts.put(region.name(), startNanos);
        } else if (returned) {
          starts.put(region.name(), nowNanos);
        }
      }
    }
    return new Liveness(
        current,
        failed ? nowNanos : failureNanos,
        failed || changed ? nowNanos : changedNanos,
        starts);
  }

  /** Returns whether more controllers are about to return, so that a raise would be repeated. */
  boolean isRecovering() {
    return !recoveryStartNanos.isEmpty();
  }
}
