package org.netquorum.reservation.admission;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.netquorum.inventory.Inventory;
import org.netquorum.model.DecisionCause;
import org.netquorum.model.Demand;
import org.netquorum.model.LostTrafficPolicy;
import org.netquorum.model.SwitchState;
import org.netquorum.model.SwitchStateTable;
import org.netquorum.model.TableKind;
import org.netquorum.model.TrafficLimit;
import org.netquorum.model.VersionRange;
import org.netquorum.reservation.state.LostTrafficCodec;
import org.netquorum.reservation.state.PathRequirement;
import org.netquorum.reservation.state.ReplicaState;
import org.netquorum.runtime.Scheduler;

/**
 * Decides the {@link LostTrafficPolicy}, for the duration of one leadership. An entry link gets a
 * limit only if its traffic may not fit beside the bookings and the waiting requests. That limit is
 * nearly the highest that fits, and passes at least the booked traffic.
 */
final class LostTrafficLimiter {
  private static final long POLL_PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /**
   * The period per pair of an entry link and a resource that it reaches, which keeps the polls
   * cheap.
   */
  private static final long PERIOD_NANOS_PER_PAIR = 2_000;

  /** Outlasts the deferral of a request, so that its retry finds the limit in place. */
  private static final long DEMAND_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);

  /** A new limit leaves one part in this many of the spare bandwidth to later requests. */
  private static final int SLACK_DIVISOR = 8;

  /** The booking that a resource will have with a deferred request. */
  private record ResourceDemand(long bookedMbps, long deadlineNanos) {}

  private final DecisionLog log;
  private final ReplicaState state;
  private final Scheduler scheduler;
  private final LostTrafficTracker tracker;
  private final LostTrafficResources resources;
  private final SwitchStateTable switchStates;
  private final Int2ObjectMap<ResourceDemand> demandsByResource = new Int2ObjectOpenHashMap<>();

  /** By resource, the entry links that reach it. */
  private Int2ObjectMap<List<EntryLink>> entriesByResource = new Int2ObjectOpenHashMap<>();

  private List<EntryLink> indexedEntries = List.of();
  private int pairCount;

  /** The entry links that have a limit, or whose target has a free meter for each of them. */
  private final Set<EntryLink> limitableEntries = new HashSet<>();

  LostTrafficLimiter(
      DecisionLog log,
      Scheduler scheduler,
      LostTrafficTracker tracker,
      SwitchStateTable switchStates) {
    this.log = log;
    this.scheduler = scheduler;
    this.tracker = tracker;
    resources = tracker.getResources();
    this.switchStates = switchStates;
    state = log.getState();
  }

  /** A break is the first entry of a leadership, so a leader that has seen none needs no polls. */
  void start() {
    if (state.getRecoverySequence() != 0) {
      scheduler.schedule(
          Math.max(POLL_PERIOD_NANOS, PERIOD_NANOS_PER_PAIR * pairCount),
          () -> {
            if (!log.isClosed()) {
              updatePolicy();
              start();
            }
          });
    }
  }

  /** Returns whether lower limits would let {@code path} fit on the forward {@code links}. */
  boolean fitsAfterLimits(int[] links, PathRequirement path) {
    return !indexedEntries.isEmpty()
        && computeAddedMbps(links, path).entrySet().stream()
            .allMatch(added ->
                added.getValue()
                    <= computeSpareMbps(
                        added.getKey(), entriesByResource.get((int) added.getKey())));
  }

  /** Lowers the limits at the next poll, if {@code path} then fits on the forward {@code links}. */
  void addDemand(int[] links, PathRequirement path) {
    if (fitsAfterLimits(links, path)) {
      computeAddedMbps(links, path)
          .forEach((resource, addedMbps) ->
              demandsByResource.merge(
                  (int) resource,
                  new ResourceDemand(
                      resources.getBookedMbps(resource) + addedMbps,
                      scheduler.getNanos() + DEMAND_TIMEOUT_NANOS),
                  (earlier, added) -> earlier.bookedMbps() > added.bookedMbps() ? earlier : added));
    }
  }

  private Map<Integer, Long> computeAddedMbps(int[] links, PathRequirement path) {
    Map<Integer, Long> addedMbps = resources.computeAddedMbps(links, path);
    addedMbps.keySet().removeIf(resource -> !entriesByResource.containsKey((int) resource));
    return addedMbps;
  }

  /** An outdated or repeated report gets no decision. */
  void decideReport(PendingProposal pending, TrafficLimit reported) {
    if (!reported.isConfirmed()
        && reported.equals(state.getLostTrafficPolicy().getLimit(reported.link()))) {
      log.getWriter()
          .addSetLostTraffic(LostTrafficCodec.encodeChange(List.of(reported.withConfirmation())));
      log.endDecision(DecisionCause.SWITCH_REPORT, pending);
    }
  }

  private void updatePolicy() {
    if (state.getClusterVersion() < VersionRange.SECOND_VERSION || !log.isWritable()) {
      return;
    }
    long nowNanos = scheduler.getNanos();
    demandsByResource.values().removeIf(demand -> nowNanos - demand.deadlineNanos() >= 0);
    LostTrafficPolicy policy = state.getLostTrafficPolicy();
    Collection<TrafficLimit> limits = selectChangedLimits(policy);
    if (!limits.isEmpty()) {
      log.getWriter().addSetLostTraffic(LostTrafficCodec.encodeChange(limits));
      log.endDecision();
    }
  }

  private Collection<TrafficLimit> selectChangedLimits(LostTrafficPolicy policy) {
    List<EntryLink> entries = tracker.listTracedLinks();
    indexEntries(entries);
    limitableEntries.clear();
    entries.stream().filter(this::canLimit).forEach(limitableEntries::add);
    long sequence = log.getWriter().getSequence();
    Map<Integer, TrafficLimit> changesByLink = new HashMap<>();
    for (TrafficLimit limit : policy.listLimits()) {
      changesByLink.put(
          limit.link(), limit.withLimit(TrafficLimit.NO_LIMIT, /* newPathCount= */ 0, sequence));
    }
    Map<EntryLink, Long> maxLimits = computeMaxLimits();
    for (EntryLink entry : entries) {
      TrafficLimit current = policy.getLimit(entry.link);
      long limitMbps =
          selectLimit(
              entry, current.limitMbps(), maxLimits.getOrDefault(entry, TrafficLimit.NO_LIMIT));
      int pathCount = limitMbps == TrafficLimit.NO_LIMIT ? 0 : entry.getLabeledPathCount();
      if (limitMbps == current.limitMbps() && pathCount <= current.pathCount()) {
        changesByLink.remove(entry.link);
      } else {
        changesByLink.put(entry.link, current.withLimit(limitMbps, pathCount, sequence));
      }
    }
    return changesByLink.values();
  }

  private void indexEntries(List<EntryLink> entries) {
    if (!entries.equals(indexedEntries)) {
      indexedEntries = entries;
      entriesByResource = new Int2ObjectOpenHashMap<>();
      pairCount = 0;
      for (EntryLink entry : entries) {
        for (int resource : entry.collectResources()) {
          entriesByResource.computeIfAbsent(resource, _ -> new ArrayList<>(1)).add(entry);
          pairCount++;
        }
      }
    }
  }

  /**
   * Divides the spare bandwidth of each resource that may overflow equally among its entry links.
   */
  private Map<EntryLink, Long> computeMaxLimits() {
    Map<EntryLink, Long> maxLimits = new HashMap<>();
    for (Int2ObjectMap.Entry<List<EntryLink>> reached : entriesByResource.int2ObjectEntrySet()) {
      int resource = reached.getIntKey();
      List<EntryLink> entries = reached.getValue();
      long bookedMbps = resources.getBookedMbps(resource);
      ResourceDemand demand = demandsByResource.get(resource);
      long addedMbps = demand == null ? 0 : Math.max(0, demand.bookedMbps() - bookedMbps);
      long unlistedMbps = 0;
      long excessMbps = 0;
      for (EntryLink entry : entries) {
        unlistedMbps += entry.getUnlistedMbps(resource);
        excessMbps += entry.computeExcessMbps(resource, TrafficLimit.NO_LIMIT);
      }
      // The lost history has not overbooked a resource that only its own sources use.
      if (bookedMbps + addedMbps <= unlistedMbps
          || excessMbps + addedMbps <= resources.getFreeMbps(resource)) {
        continue;
      }
      long shareMbps =
          Math.max(0, computeSpareMbps(resource, entries) - addedMbps) / entries.size();
      for (EntryLink entry : entries) {
        if (entry.isLimitEffective(resource)) {
          maxLimits.merge(entry, entry.getMinLimitMbps() + shareMbps, Math::min);
        }
      }
    }
    return maxLimits;
  }

  /**
   * Returns the bandwidth that is left on {@code resource} if each entry link has its lowest limit.
   */
  private long computeSpareMbps(int resource, List<EntryLink> entries) {
    long spareMbps = resources.getFreeMbps(resource);
    for (EntryLink entry : entries) {
      spareMbps -=
          entry.computeExcessMbps(
              resource,
              limitableEntries.contains(entry) ? entry.getMinLimitMbps() : TrafficLimit.NO_LIMIT);
    }
    return spareMbps;
  }

  /** Keeps a limit that is in the upper half of its range, so that few bookings change it. */
  private long selectLimit(EntryLink entry, long currentMbps, long maxMbps) {
    if (maxMbps >= entry.capacityMbps || !limitableEntries.contains(entry)) {
      return TrafficLimit.NO_LIMIT;
    }
    long rangeMbps = maxMbps - entry.getMinLimitMbps();
    // A reachable source is about to be listed.
    boolean keepsLimit =
        currentMbps > maxMbps
            ? switchStates.getSwitchState(state.getInventory().getSource(entry.link))
                == SwitchState.REACHABLE
            : currentMbps >= maxMbps - rangeMbps / 2;
    return keepsLimit ? currentMbps : maxMbps - rangeMbps / SLACK_DIVISOR;
  }

  /**
   * The rule takes the entry that is booked for the link's gate, but no meter is booked. An
   * existing limit stays, since bookings depend on it.
   */
  private boolean canLimit(EntryLink entry) {
    Inventory inventory = state.getInventory();
    int target = inventory.getTarget(entry.link);
    return state.getLostTrafficPolicy().getLimit(entry.link).limitMbps() != TrafficLimit.NO_LIMIT
        || getFreeMeterCount(target)
            >= indexedEntries.stream()
                .filter(other -> inventory.getTarget(other.link) == target)
                .count();
  }

  /** Returns whether limits hold all unbooked meters of an ingress switch of {@code demand}. */
  boolean holdsLastMeters(Demand demand) {
    LostTrafficPolicy policy = state.getLostTrafficPolicy();
    return !policy.isEmpty()
        && demand.listDirections().stream()
            .anyMatch(direction -> holdsLastMeters(policy, direction.source()));
  }

  /** A switch that is full by its bookings has a refusal of its own. */
  private boolean holdsLastMeters(LostTrafficPolicy policy, int switchIndex) {
    int freeCount = getFreeMeterCount(switchIndex);
    return freeCount > 0
        && freeCount
            <= policy.listLimits().stream()
                .filter(limit -> state.getInventory().getTarget(limit.link()) == switchIndex)
                .count();
  }

  private int getFreeMeterCount(int switchIndex) {
    return state
        .getBookings()
        .getTables()
        .getFreeCount(switchIndex, TableKind.METERS, /* mayUseHeadroom= */ true);
  }
}
