package org.netquorum.server;

import com.google.common.collect.Maps;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MultiGauge;
import io.micrometer.core.instrument.Tags;
import io.micrometer.core.instrument.binder.jvm.JvmMemoryMetrics;
import io.micrometer.core.instrument.binder.system.ProcessorMetrics;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.ToDoubleFunction;
import org.netquorum.api.ClusterStatus;
import org.netquorum.api.ControllerStatus;
import org.netquorum.model.Grant;
import org.netquorum.model.StateClass;
import org.netquorum.policy.PolicyRunner;
import org.netquorum.reservation.ReservationCounters;
import org.netquorum.reservation.manager.ReservationManager;
import org.netquorum.runtime.Scheduler;
import org.netquorum.server.status.NetworkFault;
import org.netquorum.server.status.NetworkMonitor;
import org.netquorum.server.status.StatusReporter;
import org.netquorum.view.NetworkView;

/**
 * Exports the status as Prometheus gauges. A scrape reads a copy that is at most five seconds old.
 */
final class StatusMetrics {
  private record StatusGauge(String name, String help, ToDoubleFunction<ClusterStatus> getter) {}

  private static final List<StatusGauge> GAUGES =
      List.of(
          new StatusGauge(
              "ready", "1 if this controller is ready", status -> status.getReady() ? 1 : 0),
          new StatusGauge(
              "leader",
              "1 if this controller is the leader",
              status -> status.getLeader().equals(status.getController()) ? 1 : 0),
          new StatusGauge(
              "term", "The consensus term, which each election raises", ClusterStatus::getTerm),
          new StatusGauge(
              "applied_index",
              "The last log index that this controller has applied",
              ClusterStatus::getAppliedIndex),
          new StatusGauge(
              "controllers", "Members of the cluster", ClusterStatus::getControllersCount),
          new StatusGauge(
              "controllers_alive",
              "Members that answer this controller",
              status ->
                  (double)
                      status.getControllersList().stream()
                          .filter(ControllerStatus::getAlive)
                          .count()),
          new StatusGauge(
              "problems",
              "Problems that the status of this controller lists",
              ClusterStatus::getProblemsCount));

  /** These are NaN until the controller has caught up. */
  private static final List<StatusGauge> STATE_GAUGES =
      List.of(
          new StatusGauge("switches", "Switches in the inventory", ClusterStatus::getSwitchCount),
          new StatusGauge(
              "switches_owned", "Switches that have an owner", ClusterStatus::getOwnedSwitchCount),
          new StatusGauge(
              "switches_reconciled_here",
              "Switches that this controller owns and has reconciled",
              ClusterStatus::getReconciledSwitchCount),
          new StatusGauge("links", "Links in the inventory", ClusterStatus::getLinkCount),
          new StatusGauge(
              "links_fresh",
              "Links whose state is at most 500 ms old",
              ClusterStatus::getFreshLinkCount),
          new StatusGauge(
              "links_pending",
              "Links that have a carrier and await their first probe",
              ClusterStatus::getPendingLinkCount),
          new StatusGauge(
              "reservations",
              "Reservations that are not released",
              ClusterStatus::getReservationCount),
          new StatusGauge(
              "reservations_down",
              "Reservations without a path",
              ClusterStatus::getDownReservationCount),
          new StatusGauge(
              "reservations_unprotected",
              "Reservations with protection STANDBY that lack their standby path",
              ClusterStatus::getUnprotectedReservationCount),
          new StatusGauge(
              "reservations_pending",
              "Reservations whose last change an ingress switch has not confirmed",
              ClusterStatus::getPendingReservationCount),
          new StatusGauge(
              "view_age_seconds",
              "The age of the oldest report of any switch",
              status -> status.getViewAgeMs() / 1000));

  private static final long REFRESH_PERIOD_NANOS = 5_000_000_000L;

  /** Bounds the number of time series during a storm. */
  private static final int MAX_ELEMENTS_PER_FAULT = 100;

  private StatusMetrics() {}

  static void registerQuorums(
      PrometheusMeterRegistry registry, PolicyRunner policy, NetworkView view) {
    for (StateClass stateClass : StateClass.values()) {
      Gauge.builder(
              "netquorum_write_quorum", () -> policy.getLastQuorum(stateClass).getWriteQuorum())
          .description("The write quorum W of the class")
          .tag("class", stateClass.getApiName())
          .register(registry);
      Gauge.builder("netquorum_read_quorum", () -> policy.getLastQuorum(stateClass).getReadQuorum())
          .description("The read quorum R of the class")
          .tag("class", stateClass.getApiName())
          .register(registry);
    }
    Gauge.builder("netquorum_topology_unacknowledged", view::getUnacknowledgedCount)
        .description("Topology writes that wait for their quorum")
        .register(registry);
  }

  static void registerReservations(PrometheusMeterRegistry registry, ReservationManager manager) {
    Gauge.builder("netquorum_writes_queued", manager::getQueuedWriteCount)
        .description("Writes that wait to start at this controller")
        .register(registry);
    Gauge.builder("netquorum_reservation_limit", manager.getStateLimit()::getReservationLimit)
        .description("Reservations like the existing ones that the smallest heap holds")
        .register(registry);
    Gauge.builder("netquorum_request_memory_ratio", manager.getStateLimit()::getRequestMemoryRatio)
        .description(
            "The used part of the shared request memory; from 1, tokens have only their guaranteed shares")
        .register(registry);
    ReservationCounters counters = manager.getCounters();
    for (ReservationCounters.Counter counter : ReservationCounters.Counter.values()) {
      FunctionCounter.builder(
              "netquorum_" + counter.metric.name().toLowerCase(Locale.ROOT),
              counters,
              source -> (double) source.getCount(counter))
          .description(counter.metric.help)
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
    PrometheusMeterRegistry registry = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
    Map<NetworkFault, MultiGauge> elementGauges =
        Maps.toMap(
            List.of(NetworkFault.values()), fault -> registerFault(registry, network, fault));
    Runnable refreshStatus =
        () -> {
          StatusReporter.ViewSummary summary = reporter.summarizeView();
          stateThread.execute(() -> latest.set(reporter.getStatus(summary, Grant.UNRESTRICTED)));
          elementGauges.forEach((fault, gauge) ->
              gauge.register(
                  summary.scan().getNames(fault, MAX_ELEMENTS_PER_FAULT).stream()
                      .map(name -> MultiGauge.Row.of(Tags.of("element", name), 1))
                      .toList()));
        };
    stateThread.execute(() ->
        stateThread.repeat(REFRESH_PERIOD_NANOS, () -> backgroundPool.execute(refreshStatus)));
    GAUGES.forEach(gauge ->
        Gauge.builder("netquorum_" + gauge.name(), () -> gauge.getter().applyAsDouble(latest.get()))
            .description(gauge.help())
            .register(registry));
    STATE_GAUGES.forEach(gauge ->
        Gauge.builder(
                "netquorum_" + gauge.name(),
                () ->
                    Objects.requireNonNull(latest.get()).getCaughtUp()
                        ? gauge.getter().applyAsDouble(latest.get())
                        : Double.NaN)
            .description(gauge.help() + "; NaN until this controller has caught up")
            .register(registry));
    new JvmMemoryMetrics().bindTo(registry);
    new ProcessorMetrics().bindTo(registry);
    return registry;
  }

  /** Registers the count of {@code fault}, and returns the gauge of its elements. */
  private static MultiGauge registerFault(
      PrometheusMeterRegistry registry, NetworkMonitor network, NetworkFault fault) {
    Tags tags = Tags.of("fault", fault.getMetricLabel());
    Gauge.builder("netquorum_network_faults", () -> network.getScan().getCount(fault))
        .description("Links or switches that have the fault")
        .tags(tags)
        .register(registry);
    return MultiGauge.builder("netquorum_faulty_element")
        .description(
            "1 for each link or switch that has the fault, up to " + MAX_ELEMENTS_PER_FAULT)
        .tags(tags)
        .register(registry);
  }
}
