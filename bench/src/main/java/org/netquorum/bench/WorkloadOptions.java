package org.netquorum.bench;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.netquorum.history.NetworkIndex;
import org.netquorum.model.DemandOptions;
import picocli.CommandLine.Option;

/** The command-line options of a generated workload. */
public final class WorkloadOptions {
  private static final int REFERENCE_RESERVATION_COUNT = 200_000;
  private static final int REFERENCE_SWITCH_COUNT = 30_000;

  @Option(names = "--seed", description = "Default: ${DEFAULT-VALUE}.")
  long seed = 1;

  @Option(
      names = "--rate",
      paramLabel = "N",
      description = "Requests per second. Default: ${DEFAULT-VALUE}.")
  double requestsPerSecond = 1000;

  @Option(names = "--duration", paramLabel = "SECONDS", description = "Default: ${DEFAULT-VALUE}.")
  double durationSeconds = 10;

  @Option(
      names = "--warm-up",
      paramLabel = "SECONDS",
      description = "Unmeasured time at the first phase's rate and mix. Default: ${DEFAULT-VALUE}.")
  double warmUpSeconds = 5;

  @Option(
      names = "--mix",
      paramLabel = "KIND=WEIGHT,...",
      description =
          "Kinds: reserve, resize, release, get, owner, links, topology, load. Default: ${DEFAULT-VALUE}.")
  String mix = "reserve=33,resize=24,release=33,get=6,owner=2,links=1,topology=1";

  @Option(
      names = "--flaps",
      paramLabel = "N",
      description = "Port events per second from flapping links.")
  int flapsPerSecond;

  @Option(
      names = "--phase",
      paramLabel = "KEY=VALUE,...",
      description =
          "Adds a phase. The keys name, duration, rate, flaps and the kinds of --mix override those options.")
  List<String> phases = new ArrayList<>();

  @Option(
      names = "--preload",
      paramLabel = "N",
      description =
          "Live reservations to reach before the run; those with the id prefix count. Default: 200,000 per 30,000 switches.")
  @Nullable Integer preloadCount;

  @Option(
      names = "--zipf",
      paramLabel = "EXPONENT",
      description = "Skew of the endpoints; 0 is uniform. Default: ${DEFAULT-VALUE}.")
  double zipfExponent = 0.8;

  @Option(
      names = "--bandwidth-mbps",
      paramLabel = "MEAN",
      description = "Default: the mean at which the busiest endpoints' links fill.")
  @Nullable Double meanBandwidthMbps;

  @Option(
      names = "--bidirectional-share",
      paramLabel = "FRACTION",
      description = "The share of new reservations that are two-way, from 0 to 1. Default: 0.")
  double bidirectionalShare;

  @Option(
      names = "--protected-share",
      paramLabel = "FRACTION",
      description = "The share of new reservations with a standby path, from 0 to 1. Default: 0.")
  double protectedShare;

  @Option(
      names = "--priorities",
      split = ",",
      paramLabel = "PRIORITY=WEIGHT",
      description = "The priorities of new reservations, as in 1=10,4=90. Default: 4=1.")
  Map<Integer, Double> weightsByPriority = Map.of(DemandOptions.DEFAULT_PRIORITY, 1.0);

  @Option(
      names = "--id-prefix",
      description = "Concurrent bench processes need disjoint prefixes. Default: ${DEFAULT-VALUE}.")
  String idPrefix = "bench-";

  @Option(
      names = "--regions",
      split = ",",
      paramLabel = "REGION",
      description = "Sends requests from these regions only.")
  List<String> regions = new ArrayList<>();

  List<Phase> parsePhases() {
    if (warmUpSeconds < 0 || zipfExponent < 0 || (preloadCount != null && preloadCount < 0)) {
      throw new IllegalArgumentException(
          "--warm-up %s, --zipf %s and --preload %s must not be negative"
              .formatted(warmUpSeconds, zipfExponent, preloadCount));
    }
    requireFraction("--bidirectional-share", bidirectionalShare);
    requireFraction("--protected-share", protectedShare);
    weightsByPriority.forEach((priority, weight) -> {
      if (priority < 0
          || priority > DemandOptions.LOWEST_PRIORITY
          || !(weight > 0 && weight <= 1e9)) {
        throw new IllegalArgumentException(
            "--priorities %d=%s must have a priority from 0 to %d, and a weight above 0 and up to 1e9"
                .formatted(priority, weight, DemandOptions.LOWEST_PRIORITY));
      }
    });
    Phase base =
        new Phase(
                "main",
                durationSeconds,
                requestsPerSecond,
                flapsPerSecond,
                Map.of(Operation.Kind.RESERVE, 1.0))
            .withSettings(mix);
    return phases.isEmpty()
        ? List.of(base)
        : IntStream.range(0, phases.size())
            .mapToObj(
                index -> base.withSettings("name=phase-" + (index + 1) + "," + phases.get(index)))
            .toList();
  }

  private static void requireFraction(String name, double value) {
    if (!(value >= 0 && value <= 1)) {
      throw new IllegalArgumentException(name + " " + value + " must be in the range 0 to 1");
    }
  }

  int getPreloadCount(NetworkIndex network) {
    return preloadCount == null ? getReferenceCount(network) : preloadCount;
  }

  /** Returns the number of reservations with the reference size's density on {@code network}. */
  static int getReferenceCount(NetworkIndex network) {
    return (int)
        ((long) REFERENCE_RESERVATION_COUNT * network.getSwitchCount() / REFERENCE_SWITCH_COUNT);
  }

  List<String> selectRegions(List<String> available) {
    if (!available.containsAll(regions)) {
      throw new IllegalArgumentException("--regions " + regions + " must be among " + available);
    }
    return regions.isEmpty() ? available : regions;
  }
}
