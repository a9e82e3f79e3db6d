package org.netquorum.southbound.session;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.netquorum.api.ApiException;
import org.netquorum.api.Reason;
import org.netquorum.model.ReservationRecord;
import org.netquorum.runtime.Scheduler;
import org.netquorum.southbound.channel.SwitchChannel;
import org.netquorum.southbound.openflow.ControllerMessage;
import org.netquorum.southbound.openflow.FlowMatch;
import org.netquorum.southbound.openflow.SwitchMessage;
import org.netquorum.southbound.openflow.SwitchMessage.MeterStatistics;
import org.netquorum.southbound.rules.RuleLayout;
import org.netquorum.southbound.rules.RuleTable;
import org.netquorum.southbound.wire.UsageRequest;
import org.netquorum.southbound.wire.UsageSample;

/**
 * Measures the traffic of reservations on one connection, each by two readings of its ingress
 * meter. Both follow the request, so nothing is polled or stored (journal/usage.md).
 */
public final class UsageSampler {
  private static final long INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
  private static final long TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(1500);

  /** Limits a switch to about 750 requests for statistics per second. */
  private static final int MAX_RUNNING_COUNT = 96;

  /** A client may have this many times as many reads as slots remain free, and so 64 at most. */
  private static final int CLIENT_FACTOR = 2;

  private record Reading(MeterStatistics statistics, long requestNanos) {}

  private final Scheduler scheduler;
  private final SwitchChannel channel;
  private final RuleTable rules;
  private final Int2IntOpenHashMap runningCountsByClient = new Int2IntOpenHashMap();
  private int runningCount;

  UsageSampler(Scheduler scheduler, SwitchChannel channel, RuleTable rules) {
    this.scheduler = scheduler;
    this.channel = channel;
    this.rules = rules;
  }

  /** {@code direction} is one of {@link ReservationRecord#listDirections}. */
  public static UsageRequest createRequest(ReservationRecord direction, int clientHash) {
    FlowMatch match = RuleLayout.getIngressMatch(direction);
    return UsageRequest.newBuilder()
        .setSwitchIndex(direction.demand().source())
        .setClientHash(clientHash)
        .setCreatedRevision(direction.createdRevision())
        .addAllMatchFields(
            List.of(
                match.inPort(),
                match.ethType(),
                match.label(),
                match.vlan(),
                match.sourceAddress(),
                match.sourcePrefixLength(),
                match.destinationAddress(),
                match.destinationPrefixLength()))
        .build();
  }

  private static FlowMatch decodeMatch(UsageRequest request) {
    return new FlowMatch(
        request.getMatchFields(0),
        request.getMatchFields(1),
        request.getMatchFields(2),
        request.getMatchFields(3),
        request.getMatchFields(4),
        request.getMatchFields(5),
        request.getMatchFields(6),
        request.getMatchFields(7),
        List.of());
  }

  static ApiException createUnreachableError() {
    return new ApiException(
        Reason.STALE_VIEW, "the ingress switch has no working connection to its owner");
  }

  CompletableFuture<UsageSample> measureUsage(UsageRequest request) {
    int clientHash = request.getClientHash();
    if (runningCountsByClient.get(clientHash)
        >= CLIENT_FACTOR * (MAX_RUNNING_COUNT - runningCount)) {
      return CompletableFuture.failedFuture(
          new ApiException(
              Reason.OVERLOADED,
              "this client's share of the ingress switch's %d concurrent usage reads is in use; retry later"
                  .formatted(MAX_RUNNING_COUNT)));
    }
    addRunningCount(clientHash, 1);
    Measurement measurement = new Measurement(request);
    scheduler.schedule(TIMEOUT_NANOS, () -> measurement.fail(createUnreachableError()));
    measurement.startInterval();
    return measurement.result.whenComplete((_, _) -> addRunningCount(clientHash, -1));
  }

  private void addRunningCount(int clientHash, int increment) {
    runningCount += increment;
    if (runningCountsByClient.addTo(clientHash, increment) + increment == 0) {
      runningCountsByClient.remove(clientHash);
    }
  }

  private final class Measurement {
    final CompletableFuture<UsageSample> result = new CompletableFuture<>();

    private final FlowMatch match;
    private final long createdRevision;
    private final long startNanos = scheduler.getMonotonicNanos();

    Measurement(UsageRequest request) {
      match = decodeMatch(request);
      createdRevision = request.getCreatedRevision();
    }

    void fail(ApiException error) {
      result.completeExceptionally(error);
    }

    void startInterval() {
      if (!checkRunning()) {
        return;
      }
      SwitchMessage.Meter meter = rules.findIngressMeter(match, createdRevision);
      if (meter == null) {
        // Without an ingress rule that meters, the reservation forwards nothing.
        result.complete(
            UsageSample.newBuilder()
                .setWaitNanos(scheduler.getMonotonicNanos() - startNanos)
                .build());
        return;
      }
      readMeter(
          meter,
          first ->
              scheduler.schedule(
                  INTERVAL_NANOS, () -> readMeter(meter, last -> endInterval(meter, first, last))));
    }

    /** Open vSwitch resets the counters of a meter when it is modified. */
    private void endInterval(SwitchMessage.Meter meter, Reading first, Reading last) {
      MeterStatistics before = first.statistics();
      MeterStatistics after = last.statistics();
      long inputBytes = after.inputBytes() - before.inputBytes();
      long droppedBytes = after.droppedBytes() - before.droppedBytes();
      if (inputBytes < 0
          || droppedBytes < 0
          || !meter.equals(rules.findIngressMeter(match, createdRevision))) {
        startInterval();
        return;
      }
      // The switch's own clock is free of the jitter of the connection.
      long intervalNanos =
          after.durationNanos() > before.durationNanos()
              ? after.durationNanos() - before.durationNanos()
              : last.requestNanos() - first.requestNanos();
      double mbpsPerByte = Byte.SIZE * 1000.0 / intervalNanos;
      result.complete(
          UsageSample.newBuilder()
              .setRateMbps(Math.max(0, inputBytes - droppedBytes) * mbpsPerByte)
              .setDroppedMbps(droppedBytes * mbpsPerByte)
              .setWaitNanos(last.requestNanos() - startNanos)
              .build());
    }

    private void readMeter(SwitchMessage.Meter meter, Consumer<Reading> action) {
      if (!checkRunning()) {
        return;
      }
      long requestNanos = scheduler.getMonotonicNanos();
      channel.sendRequest(
          new ControllerMessage.ReadMeterStatistics(meter.meterId()),
          reply -> {
            if (!checkRunning()) {
              return;
            }
            if (reply instanceof MeterStatistics statistics && statistics.hasByteCounts()) {
              action.accept(new Reading(statistics, requestNanos));
            } else if (meter.equals(rules.findIngressMeter(match, createdRevision))) {
              fail(
                  new ApiException(
                      Reason.STALE_VIEW, "the ingress switch reports no byte counts of the meter"));
            } else {
              startInterval();
            }
          });
    }

    /** Returns whether the measurement may go on. If not, it has ended. */
    private boolean checkRunning() {
      if (channel.isClosed() || !rules.isAttached()) {
        fail(createUnreachableError());
      }
      return !result.isDone();
    }
  }
}
