package org.netquorum.bench;

import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SequencedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.netquorum.bench.LiveReservations.Route;
import org.netquorum.bench.Statistics.Metric;
import org.netquorum.emulator.wire.Event;
import org.netquorum.emulator.wire.EventLog;
import org.netquorum.emulator.wire.Packet;
import org.netquorum.emulator.wire.Trace;
import org.netquorum.history.NetworkIndex;

/**
 * Measures the time from a failure until the flow caches first forward an affected reservation on a
 * working path, in each of its directions. Both times are the emulators': the second is read from
 * the rules of a trace. A trace shows only the newest rules, and a resize rewrites the ingress
 * rule, so every new ingress rule is traced at the next poll. A reservation that is still broken at
 * the repair, or at the end of the run, counts with that time, unless its endpoint has failed. For
 * a protected reservation this is a switchover, unless it is known to have no working standby.
 *
 * <p>The {@code on} methods are thread-safe; the others run on one thread at a time.
 */
final class RestorationTracker {
  /** An element is a link index, or the complement of a switch index. */
  private record Change(int element, boolean up, long timeMicros) {}

  private static final class Outage {
    private final Route route;
    private final Change failure;
    private final boolean isSwitchover;

    /**
     * The time of the newest ingress rule that a trace has seen. It starts at 0, since a rule from
     * before the failure may have moved the reservation off {@code route}.
     */
    private long tracedMicros;

    Outage(Route route, Change failure, boolean isSwitchover) {
      this.isSwitchover = isSwitchover;
      this.route = route;
      this.failure = failure;
    }
  }

  /** A shard reads the ingress events from this long before to this long after a due failure. */
  private static final long FAILURE_WINDOW_MICROS = 3_000_000;

  /** Per poll, the outages that are traced although their ingress rule has not changed. */
  private static final int UNCHANGED_TRACE_COUNT = 200;

  private final Shard shard;
  private final Queue<Long> expectedFailureMicros = new ConcurrentLinkedQueue<>();
  private final NetworkIndex network;
  private final SwitchReader switches;
  private final LiveReservations reservations;
  private final Measurements measurements;
  private final Queue<Change> changes = new ConcurrentLinkedQueue<>();
  private final SequencedMap<String, Outage> outages = new LinkedHashMap<>();
  private final RestorationLowerBound floor = new RestorationLowerBound();
  private final RestorationLowerBound switchoverLowerBound = new RestorationLowerBound();
  private final IntSet failedElements = new IntOpenHashSet();
  private final Int2LongOpenHashMap repairMicros = new Int2LongOpenHashMap();
  private final Long2LongOpenHashMap ingressWriteMicros = new Long2LongOpenHashMap();
  private final Long2IntOpenHashMap ingressWriteCounts = new Long2IntOpenHashMap();
  private final Map<String, Long> counts = new TreeMap<>();
  private final Map<String, Long> switchoverCounts = new TreeMap<>();

  RestorationTracker(
      NetworkIndex network,
      SwitchReader switches,
      LiveReservations reservations,
      Measurements measurements,
      Shard shard) {
    this.shard = shard;
    this.network = network;
    this.switches = switches;
    this.reservations = reservations;
    this.measurements = measurements;
  }

  void start() {
    switches.skipEvents(EventLog.INGRESS_RULES);
    switches.skipEvents(EventLog.PORTS);
  }

  /** Announces a failure that the first shard will inject at {@code timeMicros}. Thread-safe. */
  void expectFailure(long timeMicros) {
    expectedFailureMicros.add(timeMicros);
  }

  void onLinkChange(int link, boolean up, long timeMicros) {
    changes.add(new Change(link, up, timeMicros));
  }

  void onSwitchChange(int switchIndex, boolean up, long timeMicros) {
    changes.add(new Change(~switchIndex, up, timeMicros));
  }

  /**
   * Finds the reservations of new failures, and traces some: first those with a new ingress rule.
   */
  void poll() {
    // Otherwise the emulators would send the events of all shards' writes to every shard.
    if (shard.count() > 1 && outages.isEmpty() && changes.isEmpty() && !isFailureDue()) {
      switches.skipEvents(EventLog.INGRESS_RULES);
    }
    if (!shard.isFirst()) {
      switches.readEvents(EventLog.PORTS, this::recordSwitchEvent);
    }
    Int2ObjectOpenHashMap<Change> failures = new Int2ObjectOpenHashMap<>();
    for (Change change; (change = changes.poll()) != null; ) {
      if (change.up()) {
        repairMicros.put(change.element(), change.timeMicros());
        failedElements.remove(change.element());
      } else {
        failedElements.add(change.element());
        failures.putIfAbsent(change.element(), change);
      }
    }
    if (!failures.isEmpty()) {
      reservations.getRoutes().forEach(route -> findOutage(route, failures));
    }
    switches.readEvents(EventLog.INGRESS_RULES, this::recordIngressEvent);
    counts.putIfAbsent("released_count", 0L);
    outages
        .values()
        .removeIf(outage -> {
          boolean isReleased = !reservations.containsId(outage.route.id());
          if (isReleased && getRepairMicros(outage) == Long.MAX_VALUE) {
            countOutcome(outage, "released_count");
          } else if (isReleased) {
            recordCensoredSample(outage, "repaired_first_count", getRepairMicros(outage));
          }
          return isReleased;
        });
    List<Outage> candidates = new ArrayList<>();
    int unchangedCount = 0;
    int incompleteCount = 0;
    for (Outage outage : outages.values()) {
      long ingressMicros = getIngressMicros(outage);
      // An outage with a new ingress rule may lack only a transit rule, so it has its own budget.
      if (ingressMicros > outage.tracedMicros
          || (ingressMicros > outage.failure.timeMicros() ? incompleteCount++ : unchangedCount++)
              < UNCHANGED_TRACE_COUNT) {
        candidates.add(outage);
      }
    }
    candidates.forEach(outage -> outages.putLast(outage.route.id(), outage));
    traceOutages(candidates);
  }

  private boolean isFailureDue() {
    long nowMicros = MicrosClock.getMicros();
    return expectedFailureMicros.stream()
        .anyMatch(timeMicros -> Math.abs(nowMicros - timeMicros) < FAILURE_WINDOW_MICROS);
  }

  /** Port events are ignored, since those of a failure look like those of a flap storm. */
  private void recordSwitchEvent(Event event) {
    boolean up = event.getType() == Event.Type.SWITCH_STARTED;
    if (up || event.getType() == Event.Type.SWITCH_FAILED) {
      onSwitchChange(network.findSwitch(event.getSwitch()), up, event.getTimeUs());
    }
  }

  private void findOutage(Route route, Int2ObjectOpenHashMap<Change> failures) {
    for (int direction : route.directions()) {
      Change failure = failures.get(~network.getSource(direction));
      failure = failure == null ? failures.get(direction / 2) : failure;
      failure = failure == null ? failures.get(~network.getTarget(direction)) : failure;
      if (failure != null && !outages.containsKey(route.id())) {
        boolean hasFailedEndpoint = isEndpoint(route, ~failure.element());
        incrementCount(counts, "affected_count");
        if (hasFailedEndpoint) {
          incrementCount(counts, "endpoint_failed_count");
        }
        String obstacle = hasFailedEndpoint ? "endpoint_failed_count" : findStandbyDefect(route);
        if (route.isProtected()) {
          incrementCount(switchoverCounts, "affected_count");
          if (obstacle != null) {
            incrementCount(switchoverCounts, obstacle);
          }
        }
        outages.put(route.id(), new Outage(route, failure, obstacle == null));
      }
    }
  }

  /** Returns the name of the count that says why the standby cannot take the traffic, or null. */
  private @Nullable String findStandbyDefect(Route route) {
    int[] standby = route.standbyDirections();
    if (standby == null) {
      return null;
    }
    if (standby.length == 0) {
      return "no_standby_count";
    }
    return Arrays.stream(standby)
            .anyMatch(direction ->
                failedElements.contains(direction / 2)
                    || failedElements.contains(~network.getTarget(direction)))
        ? "standby_failed_count"
        : null;
  }

  private boolean isRegional(Route route) {
    return Arrays.stream(route.directions())
            .flatMap(hop -> IntStream.of(network.getSource(hop), network.getTarget(hop)))
            .mapToObj(switchIndex -> network.getTopology().getNodes(switchIndex).getRegion())
            .distinct()
            .count()
        == 1;
  }

  private boolean isEndpoint(Route route, int switchIndex) {
    int[] directions = route.directions();
    return switchIndex == network.getSource(directions[0])
        || switchIndex == network.getTarget(directions[route.getLinkCount() - 1]);
  }

  private void recordIngressEvent(Event event) {
    int switchIndex = network.findSwitch(event.getSwitch());
    long key = toIngressKey(switchIndex, event.getInLabel());
    if (event.getType() == Event.Type.RULE_ADDED) {
      ingressWriteMicros.put(key, event.getTimeUs());
      ingressWriteCounts.addTo(toIngressKey(switchIndex, (int) event.getCookie()), 1);
    } else if (event.getInLabel() != 0) {
      ingressWriteMicros.remove(key);
    }
  }

  private static long toIngressKey(int switchIndex, int value) {
    return (long) switchIndex << 32 | Integer.toUnsignedLong(value);
  }

  private long getIngressMicros(Outage outage) {
    long timeMicros = 0;
    for (Packet packet : outage.route.packets()) {
      long key = toIngressKey(network.findSwitch(packet.getSwitch()), packet.getLabel());
      timeMicros = Math.max(timeMicros, ingressWriteMicros.get(key));
    }
    return timeMicros;
  }

  private void traceOutages(List<Outage> candidates) {
    List<List<Trace>> traces =
        switches.tracePacketGroups(
            candidates.stream().map(outage -> outage.route.packets()).toList());
    for (int index = 0; index < candidates.size(); index++) {
      updateOutage(candidates.get(index), traces.get(index));
    }
  }

  private void updateOutage(Outage outage, List<Trace> traces) {
    long failureMicros = outage.failure.timeMicros();
    outage.tracedMicros = Math.max(outage.tracedMicros, failureMicros);
    for (Trace trace : traces) {
      // A trace of an older rule leaves the outage a candidate until the cache has the new one.
      outage.tracedMicros = Math.max(outage.tracedMicros, trace.getHops(0).getRuleTimeUs());
    }
    Delivery delivery = Delivery.fromTraces(network, traces);
    if (delivery == null) {
      return;
    }
    long repairedMicros = getRepairMicros(outage);
    boolean usesFailedElement = usesElement(delivery.directions(), outage.failure.element());
    if (usesFailedElement && repairedMicros == Long.MAX_VALUE) {
      // The next poll learns the time of the repair.
      return;
    }
    outages.remove(outage.route.id());
    reservations.updatePath(outage.route.id(), delivery.directions());
    if (usesFailedElement || delivery.sinceMicros() > repairedMicros) {
      recordCensoredSample(outage, "repaired_first_count", repairedMicros);
    } else if (delivery.sinceMicros() <= failureMicros) {
      countOutcome(outage, "moved_earlier_count");
    } else {
      countOutcome(outage, "restored_count");
      floor.addRestoration(failureMicros, traces);
      if (outage.isSwitchover) {
        switchoverLowerBound.addRestoration(failureMicros, traces);
      }
      recordSample(outage, delivery.sinceMicros());
    }
  }

  private boolean usesElement(int[] directions, int element) {
    return Arrays.stream(directions)
        .anyMatch(direction ->
            element == direction / 2
                || element == ~network.getSource(direction)
                || element == ~network.getTarget(direction));
  }

  /** Returns {@link Long#MAX_VALUE} if no repair has followed the failure of {@code outage}. */
  private long getRepairMicros(Outage outage) {
    long timeMicros = repairMicros.get(outage.failure.element());
    return timeMicros > outage.failure.timeMicros() ? timeMicros : Long.MAX_VALUE;
  }

  /** No controller could have restored a reservation whose endpoint has failed. */
  private void recordCensoredSample(Outage outage, String outcome, long endMicros) {
    countOutcome(outage, outcome);
    if (!isEndpoint(outage.route, ~outage.failure.element())) {
      countOutcome(outage, "censored_count");
      recordSample(outage, endMicros);
    }
  }

  private void recordSample(Outage outage, long endMicros) {
    long failureMicros = outage.failure.timeMicros();
    long durationMicros = endMicros - failureMicros;
    Metric metric = outage.isSwitchover ? Metric.SWITCHOVER : Metric.RESTORE;
    measurements.recordSample(metric, failureMicros, endMicros, durationMicros);
    if (outage.isSwitchover && isRegional(outage.route)) {
      measurements.recordSample(
          Metric.REGIONAL_SWITCHOVER, failureMicros, endMicros, durationMicros);
    }
  }

  private static void incrementCount(Map<String, Long> section, String name) {
    section.merge(name, 1L, Long::sum);
  }

  private void countOutcome(Outage outage, String name) {
    incrementCount(counts, name);
    if (outage.isSwitchover) {
      incrementCount(switchoverCounts, name);
    }
  }

  /** Classifies the remaining outages, and returns the sections of the report with the counts. */
  Map<String, Map<String, Long>> finish(int ruleChangesPerSecond, long nowMicros) {
    poll();
    traceOutages(List.copyOf(outages.values()));
    counts.put("unrestored_count", 0L);
    switchoverCounts.put("unrestored_count", 0L);
    counts.putIfAbsent("censored_count", 0L);
    switchoverCounts.putIfAbsent("censored_count", 0L);
    for (Outage outage : outages.values()) {
      recordCensoredSample(
          outage, "unrestored_count", Math.min(nowMicros, getRepairMicros(outage)));
    }
    counts.put(
        "max_ingress_write_count", (long) ingressWriteCounts.values().intStream().max().orElse(0));
    floor.addToReport(ruleChangesPerSecond, counts);
    switchoverLowerBound.addToReport(ruleChangesPerSecond, switchoverCounts);
    return new TreeMap<>(Map.of("restoration", counts, "switchover", switchoverCounts));
  }
}
