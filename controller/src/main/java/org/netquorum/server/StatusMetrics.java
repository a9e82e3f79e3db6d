package org.netquorum.server;

import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MultiGauge;
import io.micrometer.core.instrument.Tags;
import io.micrometer.core.instrument.binder.jvm.JvmMemoryMetrics;
import io.micrometer.core.instrument.binder.system.ProcessorMetrics;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.ToDoubleFunction;
import org.netquorum.api.ClusterStatus;
import org.netquorum.api.ControllerStatus;
import org.netquorum.model.StateClass;
import org.netquorum.policy.PolicyRunner;
import org.netquorum.reservation.ReservationCounters;
import org.netquorum.reservation.ReservationManager;
import org.netquorum.runtime.Scheduler;
import org.netquorum.server.status.NetworkFault;
import org.netquorum.server.status.NetworkMonitor;
import org.netquorum.server.status.StatusReporter;
import org.netquorum.view.NetworkView;

/**
 * Exports the status as Prometheus gauges. A scrape reads a copy that is at most five seconds old.
 */
final class StatusMetrics {
  private static final Map<String, ToDoubleFunction<ClusterStatus>> GAUGES =
      Map.ofEntries(
          Map.entry("ready", status -> status.getReady() ? 1 : 0),
          Map.entry("leader", status -> status.getLeader().equals(status.getController()) ? 1 : 0),
          Map.entry("term", ClusterStatus::getTerm),
          Map.entry("applied_index", ClusterStatus::getAppliedIndex),
          Map.entry("controllers", ClusterStatus::getControllersCount),
          Map.entry(
              "controllers_alive",
              status ->
                  (double)
                      status.getControllersList().stream()
                          .filter(ControllerStatus::getAlive)
                          .count()),
          Map.entry("problems", ClusterStatus::getProblemsCount));

  /** These are NaN until the controller has caught up. */
  private static final Map<String, ToDoubleFunction<ClusterStatus>> STATE_GAUGES =
      Map.ofEntries(
          Map.entry("switches", ClusterStatus::getSwitchCount),
          Map.entry("switches_owned", ClusterStatus::getOwnedSwitchCount),
          Map.entry("switches_reconciled_here", ClusterStatus::getReconciledSwitchCount),
          Map.entry("links", ClusterStatus::getLinkCount),
          Map.entry("links_fresh", ClusterStatus::getFreshLinkCount),
          Map.entry("links_pending", ClusterStatus::getPendingLinkCount),
          Map.entry("reservations", ClusterStatus::getReservationCount),
          Map.entry("reservations_down", ClusterStatus::getDownReservationCount),
          Map.entry("reservations_unprotected", ClusterStatus::getUnprotectedReservationCount),
          Map.entry("reservations_pending", ClusterStatus::getPendingReservationCount),
          Map.entry("view_age_seconds", status -> status.getViewAgeMs() / 1000));

  private static final long REFRESH_PERIOD_NANOS = 5_000_000_000L;

  /** Bounds the number of time series during a storm. */
  private static final int MAX_ELEMENTS_PER_FAULT = 100;

  private StatusMetrics() {}

  static void registerQuorums(
      PrometheusMeterRegistry registry, PolicyRunner policy, NetworkView view) {
    for (StateClass stateClass : StateClass.values()) {
      Gauge.builder(
              "netquorum_write_quorum", () -> policy.getLastQuorum(stateClass).getWriteQuorum())
          .tag("class", stateClass.getApiName())
          .register(registry);
      Gauge.builder("netquorum_read_quorum", () -> policy.getLastQuorum(stateClass).getReadQuorum())
          .tag("class", stateClass.getApiName())
          .register(registry);
    }
    Gauge.builder("netquorum_topology_unacknowledged", view::getUnacknowledgedCount)
        .register(registry);
  }

  static void registerReservations(PrometheusMeterRegistry registry, ReservationManager manager) {
    Gauge.builder("netquorum_writes_queued", manager::getQueuedWriteCount).register(registry);
    Gauge.builder("netquorum_reservation_limit", manager.getStateLimit()::getReservationLimit)
        .register(registry);
    Gauge.builder("netquorum_request_memory_ratio", manager.getStateLimit()::getRequestMemoryRatio)
        .register(registry);
    ReservationCounters counters = manager.getCounters();
    for (ReservationCounters.Counter counter : ReservationCounters.Counter.values()) {
      FunctionCounter.builder(
              "netquorum_" + counter.metric.name().toLowerCase(Locale.ROOT),
              counters,
              source -> (double) source.getCount(counter))
          .tag(counter.metric.labelName, counter.labelValue)
          .register(registry);
    }
  }

  static PrometheusMeterRegistry createRegistry(
      Scheduler stateThread,
      StatusReporter reporter,
      NetworkMonitor network,
      Executor backgroundPool) {
    AtomicReference<ClusterStatus> latest =
        new AtomicReference<>(
            CompletableFuture.supplyAsync(reporter::getStatus, stateThread).join());
    Runnable refreshStatus =
        () -> {
          StatusReporter.ViewSummary summary = reporter.summarizeView();
          stateThread.execute(() -> latest.set(reporter.getStatus(summary)));
        };
    stateThread.execute(() ->
        stateThread.repeat(REFRESH_PERIOD_NANOS, () -> backgroundPool.execute(refreshStatus)));
    PrometheusMeterRegistry registry = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
    GAUGES.forEach((name, getValue) ->
        Gauge.builder("netquorum_" + name, () -> getValue.applyAsDouble(latest.get()))
            .register(registry));
    STATE_GAUGES.forEach((name, getValue) ->
        Gauge.builder(
                "netquorum_" + name,
                () ->
                    Objects.requireNonNull(latest.get()).getCaughtUp()
                        ? getValue.applyAsDouble(latest.get())
                        : Double.NaN)
            .register(registry));
    for (NetworkFault fault : NetworkFault.values()) {
      Tags tags = Tags.of("fault", fault.getMetricLabel());
      Gauge.builder("netquorum_network_faults", () -> network.getScan().getCount(fault))
          .description("Links or switches that have the fault")
          .tags(tags)
          .register(registry);
      MultiGauge elements =
          MultiGauge.builder("netquorum_faulty_element")
              .description(
                  "1 for each link or switch that has the fault, up to " + MAX_ELEMENTS_PER_FAULT)
              .tags(tags)
              .register(registry);
      Runnable refresh =
          () ->
              elements.register(
                  network.getScan().getNames(fault, MAX_ELEMENTS_PER_FAULT).stream()
                      .map(name -> MultiGauge.Row.of(Tags.of("element", name), 1))
                      .toList());
      stateThread.execute(
          () -> stateThread.repeat(REFRESH_PERIOD_NANOS, () -> backgroundPool.execute(refresh)));
    }
    new JvmMemoryMetrics().bindTo(registry);
    new ProcessorMetrics().bindTo(registry);
    return registry;
  }
}
