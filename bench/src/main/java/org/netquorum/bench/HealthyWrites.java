package org.netquorum.bench;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.netquorum.api.Reason;
import org.netquorum.api.ReservationState;
import org.netquorum.bench.RequestSender.Result;
import org.netquorum.bench.Statistics.Metric;
import org.netquorum.history.NetworkIndex;

/**
 * Measures the successful writes whose paths avoid every link and switch that the run disturbs at
 * any time. One set of links applies to all phases, so that their latencies are comparable.
 * Thread-safe.
 */
final class HealthyWrites {
  private record Write(
      Operation.Kind kind, Metric metric, long atMicros, long endMicros, int[] directions) {}

  private final NetworkIndex network;
  private final Measurements measurements;
  private final BitSet faultedLinks = new BitSet();
  private final List<Write> deferredWrites = new ArrayList<>();
  private int unselectedCount;

  HealthyWrites(NetworkIndex network, Measurements measurements) {
    this.network = network;
    this.measurements = measurements;
  }

  synchronized void excludeLink(int link) {
    faultedLinks.set(link);
  }

  /** Excludes the link, or all links of the switch, that {@code failure} names. */
  synchronized void excludeElement(Operation failure) {
    int switchIndex = network.findSwitch(failure.switchId());
    if (failure.port() != 0) {
      excludeLink(network.findDirection(switchIndex, failure.port()) / 2);
      return;
    }
    for (int direction = 0; direction < network.getDirectionCount(); direction++) {
      if (network.getSource(direction) == switchIndex) {
        excludeLink(direction / 2);
      }
    }
  }

  /** Announces one later call of {@link #completeSelection}. Writes are retained until then. */
  synchronized void expectSelection() {
    unselectedCount++;
  }

  synchronized void completeSelection(Operation failure) {
    excludeElement(failure);
    unselectedCount--;
  }

  synchronized void recordResult(Operation operation, ReservationState waitFor, Result result) {
    if (operation.atMicros() < 0
        || result.reason() != Reason.REASON_UNSPECIFIED
        || (faultedLinks.isEmpty() && unselectedCount == 0)
        || !isHealthy(result.directions())) {
      return;
    }
    Write write =
        new Write(
            operation.kind(),
            waitFor == ReservationState.COMMITTED ? Metric.HEALTHY_COMMIT : Metric.HEALTHY_INSTALL,
            operation.atMicros(),
            result.endMicros(),
            result.directions());
    if (unselectedCount > 0) {
      deferredWrites.add(write);
    } else {
      recordWrite(write);
    }
  }

  /** Classifies the retained writes. Call it after the timed workload, which it would delay. */
  synchronized void recordDeferredWrites() {
    deferredWrites.stream()
        .filter(write -> isHealthy(write.directions()))
        .forEach(this::recordWrite);
    deferredWrites.clear();
  }

  private boolean isHealthy(int[] directions) {
    for (int direction : directions) {
      if (faultedLinks.get(direction / 2)) {
        return false;
      }
    }
    return directions.length > 0;
  }

  private void recordWrite(Write write) {
    measurements.recordLatency(write.metric(), write.kind(), write.atMicros(), write.endMicros());
  }
}
