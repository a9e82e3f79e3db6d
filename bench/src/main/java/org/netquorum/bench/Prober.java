package org.netquorum.bench;

import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.netquorum.api.Reason;
import org.netquorum.api.ReservationState;
import org.netquorum.bench.Operation.Kind;
import org.netquorum.bench.Statistics.Metric;
import org.netquorum.history.NetworkIndex;

/**
 * Sends a few requests beside the workload, each to one controller and without retries. The
 * workload's client avoids paused, partitioned and restarted controllers; these requests reach
 * them.
 */
final class Prober {
  private static final int MAX_IN_FLIGHT_COUNT = 1000;
  private static final int WATCHED_SWITCH_COUNT = 16;

  /** The largest bandwidth_mbps that the API accepts. */
  private static final long MAX_BANDWIDTH_MBPS = 4_000_000;

  private final NetworkIndex network;
  private final RequestSender sender;
  private final LiveReservations reservations;
  private final Measurements measurements;
  private final String idPrefix;
  private final List<String> controllerIds;
  private final RandomGenerator random = new SplittableRandom(0);
  private final Semaphore permits = new Semaphore(MAX_IN_FLIGHT_COUNT);
  private final Set<String> reservedIds = ConcurrentHashMap.newKeySet();

  /** Controllers whose last strong probe found no quorum; reveals a partition made externally. */
  private final Set<String> unavailableIds = ConcurrentHashMap.newKeySet();

  private volatile List<String> minority = List.of();
  private long writeCount;

  Prober(
      ClusterClients clients,
      NetworkIndex network,
      RequestSender sender,
      LiveReservations reservations,
      Measurements measurements,
      String idPrefix) {

    this.network = network;
    this.sender = sender;
    this.reservations = reservations;
    this.measurements = measurements;
    this.idPrefix = idPrefix;
    controllerIds = clients.getControllerIds();
  }

  /** Sets the controllers that an injected partition cuts off from a majority. */
  void setMinority(List<String> controllers) {
    minority = controllers;
  }

  /** Samples the age of the view, which every report contains. */
  void sampleCluster(List<String> changedSwitches) {

    String switchId =
        changedSwitches.isEmpty()
            ? network.getSwitchId(random.nextInt(network.getSwitchCount()))
            : drawElement(changedSwitches);
    long startMicros = MicrosClock.getMicros();
    sendProbe(
        Operation.createForSwitch(0, Kind.TOPOLOGY, "", switchId, 0),
        drawElement(controllerIds),
        result -> {
          if (!Double.isNaN(result.ageMillis())) {
            measurements.recordSample(
                Metric.VIEW_AGE,
                startMicros,
                result.endMicros(),
                Math.round(result.ageMillis() * 1000));
          }
        });
  }

  /** Sends strong reads to any controller, and a feasible write to one that may have no quorum. */
  void probeStrongClasses() {
    String recentId = reservations.drawRecentId();
    if (recentId != null) {
      sendStrongProbe(Operation.createForId(0, Kind.GET, "", recentId, 0), controllerIds);
    }
    long watched = random.nextInt(WATCHED_SWITCH_COUNT);
    String switchId =
        network.getSwitchId((int) (watched * network.getSwitchCount() / WATCHED_SWITCH_COUNT));
    sendStrongProbe(Operation.createForSwitch(0, Kind.OWNER, "", switchId, 0), controllerIds);
    List<String> candidates = Stream.concat(minority.stream(), unavailableIds.stream()).toList();
    if (!candidates.isEmpty() && network.getDirectionCount() > 0) {
      int direction = random.nextInt(network.getDirectionCount());
      sendStrongProbe(createReserve(direction, 1, 1), candidates);
    }
  }

  /**
   * Sends any controller a reserve between the ends of a link, with a delay bound at or 1 us below
   * the link's delay. Its bandwidth exceeds the link's capacity, so it takes none from the
   * workload: the answer is NO_PATH or NO_CAPACITY.
   */
  void probeRefusal() {
    if (network.getDirectionCount() > 0) {
      int direction = random.nextInt(network.getDirectionCount());
      if (network.getLink(direction).getCapacityMbps() < MAX_BANDWIDTH_MBPS) {
        sendStrongProbe(
            createReserve(direction, MAX_BANDWIDTH_MBPS, -random.nextInt(2)), controllerIds);
      }
    }
  }

  private Operation createReserve(int direction, long bandwidthMbps, long delayMarginMicros) {
    return new Operation(
        0,
        Kind.RESERVE,
        "",
        idPrefix + writeCount++,
        network.getSwitchId(network.getSource(direction)),
        0,
        network.getSwitchId(network.getTarget(direction)),
        bandwidthMbps,
        Math.max(1, network.getLink(direction).getDelayUs() + delayMarginMicros),
        Operation.Options.DEFAULT);
  }

  private void sendStrongProbe(Operation operation, List<String> candidates) {
    String controllerId = drawElement(candidates);
    sendProbe(
        operation,
        controllerId,
        result -> {
          if (result.isAnswer()) {
            unavailableIds.remove(controllerId);
          } else if (result.reason() == Reason.NO_QUORUM
              || result.reason() == Reason.OUTCOME_UNKNOWN) {
            unavailableIds.add(controllerId);
          }
          if (operation.kind() == Kind.RESERVE
              && (result.reason() == Reason.REASON_UNSPECIFIED
                  || result.reason() == Reason.OUTCOME_UNKNOWN)) {
            reservedIds.add(operation.id());
          }
        });
  }

  private void sendProbe(
      Operation operation, String controllerId, Consumer<RequestSender.Result> onResult) {
    if (permits.tryAcquire()) {
      sender
          .sendToController(operation, controllerId)
          .thenAccept(onResult)
          .whenComplete((_, _) -> permits.release());
    }
  }

  private String drawElement(List<String> candidates) {
    return candidates.get(random.nextInt(candidates.size()));
  }

  /** Waits for all probes, and releases the reservations that they may have made. */
  void finish() {
    permits.acquireUninterruptibly(MAX_IN_FLIGHT_COUNT);
    reservedIds.stream()
        .map(id ->
            sender.send(
                Operation.createForId(0, Kind.RELEASE, "", id, 0), ReservationState.COMMITTED))
        .toList()
        .forEach(CompletableFuture::join);
  }
}
