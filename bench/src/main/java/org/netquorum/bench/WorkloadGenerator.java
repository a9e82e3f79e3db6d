package org.netquorum.bench;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.netquorum.api.Reason;
import org.netquorum.bench.Operation.Kind;
import org.netquorum.history.NetworkIndex;

/**
 * Generates Poisson arrivals from a seed. Resizes and releases select reservations that exist, so
 * their ids also depend on earlier outcomes.
 */
final class WorkloadGenerator implements Workload {
  private static final int RECENT_ID_COUNT = 256;

  /** The share of gets that race with a recent write to the same id. */
  private static final double RECENT_GET_SHARE = 0.1;

  private final NetworkIndex network;
  private final List<String> regions;
  private final List<Phase> phases;
  private final RandomGenerator random;
  private final DemandGenerator demands;
  private final String newIdPrefix;
  private final long warmUpMicros;
  private final int preloadCount;
  private final List<String> liveIds;
  private final String[] recentIds = new String[RECENT_ID_COUNT];
  private int targetCount = -1;
  private int pendingReserveCount;
  private long reserveCount;
  private int phaseIndex;
  private long phaseEndMicros;
  private double nextMicros;

  /**
   * Creates a generator whose new ids start with the id prefix and {@code runName}.
   *
   * @param existingIds the reservations of earlier runs, which the workload resizes and releases
   */
  WorkloadGenerator(
      NetworkIndex network,
      WorkloadOptions options,
      Shard shard,
      List<String> regions,
      List<String> existingIds,
      String runName) {
    this.network = network;
    this.regions = options.selectRegions(regions);
    phases = options.parsePhases();
    random = new SplittableRandom(options.seed * 31 + options.idPrefix.hashCode());
    demands = new DemandGenerator(network, options, shard, random);
    newIdPrefix = options.idPrefix + runName;
    warmUpMicros = Math.round(options.warmUpSeconds * 1e6);
    preloadCount = options.getPreloadCount(network);
    liveIds = new ArrayList<>(existingIds);
    phaseEndMicros = phases.getFirst().getDurationMicros();
    nextMicros = (double) -warmUpMicros;
  }

  @Override
  public @Nullable Operation pollPreload() {
    // The limit on attempts ends the preload of a network that is full.
    return liveIds.size() + pendingReserveCount >= preloadCount || reserveCount >= 3L * preloadCount
        ? null
        : createReserve(-warmUpMicros - 1000, drawRegion());
  }

  @Override
  public @Nullable Operation pollTimed() {
    if (targetCount < 0) {
      targetCount = liveIds.size();
    }
    for (; phaseIndex < phases.size(); phaseIndex++) {
      Phase phase = phases.get(phaseIndex);
      nextMicros += random.nextExponential() * 1e6 / phase.requestsPerSecond();
      if (nextMicros < (double) phaseEndMicros) {
        return createOperation((long) Math.floor(nextMicros), drawKind(phase));
      }
      nextMicros = (double) phaseEndMicros;
      if (phaseIndex + 1 < phases.size()) {
        phaseEndMicros += phases.get(phaseIndex + 1).getDurationMicros();
      }
    }
    return null;
  }

  /**
   * Refusals would drain the reservations, so below the initial count a release becomes a reserve.
   */
  private Kind drawKind(Phase phase) {
    Kind kind = phase.drawKind(random);
    boolean needsId = kind == Kind.RESIZE || kind == Kind.RELEASE || kind == Kind.GET;
    boolean draining =
        kind == Kind.RELEASE
            && liveIds.size() + pendingReserveCount < targetCount * 0.99
            && phase.mix().getOrDefault(Kind.RESERVE, 0.0) > 0;
    return draining || (needsId && liveIds.isEmpty()) ? Kind.RESERVE : kind;
  }

  private Operation createOperation(long atMicros, Kind kind) {
    String region = drawRegion();
    return switch (kind) {
      case RESERVE -> createReserve(atMicros, region);
      case RESIZE ->
          Operation.createForId(
              atMicros, kind, region, markRecent(drawLiveId()), demands.drawBandwidthMbps());
      case RELEASE -> {
        Collections.swap(liveIds, random.nextInt(liveIds.size()), liveIds.size() - 1);
        yield Operation.createForId(atMicros, kind, region, markRecent(liveIds.removeLast()), 0);
      }
      case GET -> {
        String recent =
            random.nextDouble() < RECENT_GET_SHARE
                ? recentIds[random.nextInt(RECENT_ID_COUNT)]
                : null;
        yield Operation.createForId(
            atMicros, kind, region, recent == null ? drawLiveId() : recent, 0);
      }
      default ->
          Operation.createForSwitch(
              atMicros, kind, region, network.getSwitchId(demands.drawSwitch()), 0);
    };
  }

  private Operation createReserve(long atMicros, String region) {
    pendingReserveCount++;
    return demands.drawReserve(atMicros, region, markRecent(newIdPrefix + reserveCount++));
  }

  private String markRecent(String id) {
    recentIds[random.nextInt(RECENT_ID_COUNT)] = id;
    return id;
  }

  private String drawLiveId() {
    return liveIds.get(random.nextInt(liveIds.size()));
  }

  private String drawRegion() {
    return regions.get(random.nextInt(regions.size()));
  }

  @Override
  public void onWriteResult(Operation operation, Reason reason) {
    if (operation.kind() == Kind.RESERVE) {
      pendingReserveCount--;
    }
    // An id with an unknown outcome stays in use, so that later calls observe the outcome.
    boolean mayExist =
        switch (operation.kind()) {
          case RESERVE -> reason == Reason.REASON_UNSPECIFIED || reason == Reason.OUTCOME_UNKNOWN;
          case RELEASE -> reason != Reason.REASON_UNSPECIFIED && reason != Reason.NOT_FOUND;
          default -> false;
        };
    if (mayExist) {
      liveIds.add(operation.id());
    }
  }

  double getMeanBandwidthMbps() {
    return demands.getMeanBandwidthMbps();
  }

  @Override
  public List<Phase> getPhases() {
    return phases;
  }

  @Override
  public long getWarmUpMicros() {
    return warmUpMicros;
  }

  @Override
  public boolean isReplay() {
    return false;
  }
}
