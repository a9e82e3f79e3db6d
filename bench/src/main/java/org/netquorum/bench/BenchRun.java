package org.netquorum.bench;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.netquorum.client.NetquorumException;
import org.netquorum.emulator.ClusterFile;
import org.netquorum.emulator.EmulatorClient;
import org.netquorum.emulator.wire.EmulatorStatus;
import org.netquorum.history.HistoryFile;
import org.netquorum.history.NetworkIndex;
import org.netquorum.history.Partitions;
import org.netquorum.history.wire.Call;
import org.netquorum.history.wire.ControllerFault;
import org.netquorum.history.wire.Entry;
import org.netquorum.history.wire.Header;
import org.netquorum.history.wire.ReservationValue;
import org.netquorum.local.FaultInjector;
import org.netquorum.local.FaultInjector.Fault;

/** One run: initial listing, preload, timed workload with its faults, and the final audit. */
public final class BenchRun {
  private static final long POLL_INTERVAL_MILLIS = 100;
  private static final long PROBE_INTERVAL_MILLIS = 25;
  private static final long START_DELAY_MICROS = 100_000;

  private final BenchOptions options;
  private final WorkloadOptions workloadOptions;
  private final ClusterClients clients;
  private final EmulatorClient emulators;
  private final Path topologyFile;
  private final HistoryFile history;
  private final Consumer<String> progress;
  private final NetworkIndex network;
  private final LiveReservations reservations;
  private final String runName = Long.toString(MicrosClock.getMicros() / 1000, 36) + "-";
  private final List<Map<String, Object>> events = new ArrayList<>();
  private final Set<Operation> failedElements = new HashSet<>();
  private final Partitions partitions;
  private final Shard shard;
  private final ShardBarrier barrier;
  private long originMicros;

  private BenchRun(
      BenchOptions options,
      WorkloadOptions workloadOptions,
      ClusterClients clients,
      EmulatorClient emulators,
      Path topologyFile,
      HistoryFile history,
      Consumer<String> progress) {
    this.options = options;
    this.workloadOptions = workloadOptions;
    this.clients = clients;
    this.emulators = emulators;
    this.topologyFile = topologyFile;
    this.history = history;
    this.progress = progress;
    shard = options.shard == null ? Shard.ONLY : Shard.parse(options.shard);
    barrier = new ShardBarrier(progress);
    network = new NetworkIndex(clients.getBulkClient(workloadOptions.regions).getInventory());
    reservations = new LiveReservations(network);
    partitions = new Partitions(clients.getControllerIds());
    if (network.getSwitchCount() == 0) {
      throw new IllegalArgumentException("the cluster has no switches; load a topology first");
    }
  }

  /** Runs against the cluster of {@code directory/cluster.json}, and returns the report. */
  public static Map<String, Object> execute(
      Path directory,
      BenchOptions options,
      WorkloadOptions workloadOptions,
      Consumer<String> progress)
      throws IOException, InterruptedException {
    options.validateValues();
    ClusterFile cluster = ClusterFile.read(directory);
    FaultSchedule faults =
        FaultSchedule.read(options.faultsFile, cluster.controllers(), workloadOptions.seed);
    Duration timeout = Duration.ofMillis(Math.round(options.timeoutSeconds * 1000));
    try (ClusterClients clients =
            new ClusterClients(
                cluster, timeout, options.threadCount, options.controllersPerRegion);
        EmulatorClient emulators = EmulatorClient.connect(cluster);
        HistoryFile history = HistoryFile.create(options.historyFile)) {
      BenchRun run =
          new BenchRun(
              options,
              workloadOptions,
              clients,
              emulators,
              Path.of(cluster.topologyFile()),
              history,
              progress);
      List<String> existingIds = run.recordInitialState();
      if (options.traceFile != null) {
        try (TraceFile trace = TraceFile.open(options.traceFile, run.network)) {
          return run.runWorkload(trace, faults, new FaultInjector(directory));
        }
      }
      WorkloadGenerator generator =
          new WorkloadGenerator(
              run.network,
              workloadOptions,
              run.shard,
              clients.getRegions(),
              existingIds,
              run.runName);
      progress.accept(
          "%,d reservations exist; mean bandwidth %.0f Mbit/s"
              .formatted(existingIds.size(), generator.getMeanBandwidthMbps()));
      return run.runWorkload(generator, faults, new FaultInjector(directory));
    }
  }

  /** Returns the ids that this process may change. Other ids belong to other processes. */
  private List<String> recordInitialState() {
    long startMicros = MicrosClock.getMicros();
    Header.Builder header =
        Header.newBuilder()
            .setTopology(network.getTopology())
            .addAllControllers(clients.getControllerIds())
            .setIdPrefix(options.traceFile == null ? workloadOptions.idPrefix : "");
    history.append(startMicros, startMicros, Entry.newBuilder().setHeader(header));
    List<String> ownIds = new ArrayList<>();
    clients
        .getBulkClient(workloadOptions.regions)
        .forEachReservation(reservation -> {
          if (reservation.getId().startsWith(header.getIdPrefix())) {
            ReservationValue value = network.toValue(reservation);
            Call.Builder call =
                Call.newBuilder()
                    .setKind(Call.Kind.INITIAL)
                    .setId(reservation.getId())
                    .setReply(value);
            history.append(startMicros, MicrosClock.getMicros(), Entry.newBuilder().setCall(call));
            reservations.putReservation(reservation, value);
            ownIds.add(reservation.getId());
          }
        });
    return ownIds;
  }

  private Map<String, Object> runWorkload(
      Workload workload, FaultSchedule faults, FaultInjector injector)
      throws IOException, InterruptedException {
    boolean recording = options.historyFile != null;
    boolean recordingEvents = recording && shard.isFirst();
    String runPrefix = workloadOptions.idPrefix + runName;
    Measurements measurements =
        new Measurements(workload.getPhases(), options.intervalMillis * 1000L);
    RequestSender sender = new RequestSender(clients, network, history, reservations, runPrefix);
    SwitchReader switchReader = SwitchReader.createForEmulators(emulators);
    RestorationTracker restorations =
        new RestorationTracker(network, switchReader, reservations, measurements, shard);
    NetworkEvents networkEvents = new NetworkEvents(network, emulators, reservations, restorations);
    List<NetworkEvents.ScheduledFailure> failures =
        options.failures.stream().map(networkEvents::parseFailure).toList();
    FlappingLinks flappingLinks =
        new FlappingLinks(network, options.flappingLinkCount, workloadOptions.seed);
    List<Integer> stormIndexes =
        hasStorm(workload) ? flappingLinks.readFileIndexes(topologyFile) : List.of();
    FlapRerouteTracker flapReroutes =
        new FlapRerouteTracker(
            network, switchReader, reservations, measurements, flappingLinks.getLinks(), shard);
    HealthyWrites healthyWrites = new HealthyWrites(network, measurements);
    excludeFlappingLinks(workload, flappingLinks, healthyWrites);
    workload.getFailures().forEach(healthyWrites::excludeElement);
    SwitchRecorder recorder = new SwitchRecorder(network, emulators, history, reservations);
    Prober prober =
        new Prober(clients, network, sender, reservations, measurements, runPrefix + "probe-");
    QuorumRecorder quorums = new QuorumRecorder(clients, measurements);
    Dispatcher dispatcher =
        new Dispatcher(
            workload, sender, networkEvents::applyOperation, measurements, healthyWrites, options);
    FinalAudit audit =
        new FinalAudit(clients.getBulkClient(workloadOptions.regions), network, emulators, history);
    Map<String, Object> extras = new LinkedHashMap<>();

    try (EventScheduler monitor = new EventScheduler("bench-monitor");
        EventScheduler faultThread = new EventScheduler("bench-faults");
        EventScheduler probeThread = new EventScheduler("bench-probes")) {
      if (recordingEvents) {
        recorder.start();
        monitor.scheduleEvery(POLL_INTERVAL_MILLIS, recorder::recordEvents);
      }
      long preloadStartMicros = MicrosClock.getMicros();
      dispatcher.runPreload(network.getSwitchCount(), progress);
      progress.accept(
          "preloaded to %,d reservations in %.1f s"
              .formatted(
                  reservations.getRoutes().size(),
                  (MicrosClock.getMicros() - preloadStartMicros) / 1e6));
      if (options.ruleChangesPerSecond > 0) {
        emulators.setRuleLimit(options.ruleChangesPerSecond);
      }
      restorations.start();
      long startMillis =
          options.shard == null ? options.startEpochMillis : barrier.awaitShards("preloaded");
      originMicros =
          Math.max(MicrosClock.getMicros() + START_DELAY_MICROS, startMillis * 1000)
              + workload.getWarmUpMicros();
      measurements.setOrigin(originMicros);
      monitor.scheduleEvery(POLL_INTERVAL_MILLIS, restorations::poll);
      scheduleStorms(workload, stormIndexes, flapReroutes, faultThread);
      monitor.scheduleEvery(POLL_INTERVAL_MILLIS, () -> flapReroutes.poll(MicrosClock.getMicros()));
      probeThread.scheduleEvery(
          shard.scaleInterval(2 * PROBE_INTERVAL_MILLIS),
          () -> prober.sampleCluster(recorder.getChangedSwitches()));
      if (shard.isFirst()) {
        probeThread.scheduleEvery(2 * PROBE_INTERVAL_MILLIS, quorums::sampleNextController);
      }
      if (recording) {
        probeThread.scheduleEvery(
            shard.scaleInterval(PROBE_INTERVAL_MILLIS), prober::probeStrongClasses);
        probeThread.scheduleEvery(shard.scaleInterval(POLL_INTERVAL_MILLIS), prober::probeRefusal);
        probeThread.scheduleEvery(
            shard.scaleInterval(POLL_INTERVAL_MILLIS), recorder::recordSampledTraces);
      }
      // Timers with equal times may fire in any order, so each takes the next step of the file.
      Iterator<FaultSchedule.Step> nextSteps = faults.getSteps().iterator();
      for (FaultSchedule.Step step : faults.getSteps()) {
        faultThread.scheduleAt(
            originMicros + step.atMicros(),
            () -> injectFault(faults, nextSteps.next(), injector, prober));
      }
      failures.forEach(failure -> restorations.expectFailure(originMicros + failure.atMicros()));
      if (shard.isFirst()) {
        scheduleFailures(failures, networkEvents, healthyWrites, faultThread);
      }

      if (options.watchEvents) {
        int direction = flappingLinks.getNonFlappingDirection();
        try (VisibilityProbe probe =
                new VisibilityProbe(
                    clients,
                    emulators,
                    measurements,
                    network.getSwitchId(network.getSource(direction)),
                    network.getSourcePort(direction));
            EventScheduler toggleThread = new EventScheduler("bench-visibility")) {
          toggleThread.scheduleEvery(POLL_INTERVAL_MILLIS, probe::toggleLink);
          dispatcher.runTimed(originMicros);
          toggleThread.finish();
        }
      } else {
        dispatcher.runTimed(originMicros);
      }
      faultThread.finish();
      networkEvents.awaitChanges();
      probeThread.finish();
      prober.finish();
      extras.putAll(quorums.finishReport(originMicros / 1000));
      if (options.shard != null) {
        barrier.awaitShards("finished");
      }
      progress.accept("reading the final state");
      try {
        if (!options.skipAudit) {
          audit.waitUntilIdle();
        }
        monitor.finish();
        extras.putAll(restorations.finish(options.ruleChangesPerSecond, MicrosClock.getMicros()));
        extras.put("flap_reroute", flapReroutes.finish());
        EmulatorStatus switches = emulators.getStatus();
        extras.put("rule_count", switches.getRuleCount());
        extras.put("static_rule_count", switches.getStaticRuleCount());
        extras.put("sentinel_count", switches.getSentinelCount());
        if (!failedElements.isEmpty()) {
          failedElements.forEach(failure -> networkEvents.setElementUp(failure, true));
          networkEvents.awaitChanges();
          audit.waitUntilIdle();
        }
        if (shard.isFirst()) {
          extras.put("committed_ids", audit.readFinalState(recording && !options.skipAudit));
        }
      } catch (NetquorumException failure) {
        monitor.finish();
        extras.put(
            "error",
            "cannot read the final state: " + failure.getReason() + ": " + failure.getMessage());
      }
      if (recordingEvents) {
        recorder.recordEvents();
      }
      audit.finishHistory();
    } finally {
      if (options.ruleChangesPerSecond > 0) {
        emulators.setRuleLimit(0);
      }
    }
    healthyWrites.recordDeferredWrites();
    Map<String, Object> report = measurements.toReport();
    report.put("origin_epoch_ms", originMicros / 1000);
    report.put("events", events);
    report.putAll(extras);
    return report;
  }

  private static boolean hasStorm(Workload workload) {
    return workload.getPhases().stream().anyMatch(phase -> phase.flapsPerSecond() > 0);
  }

  private void excludeFlappingLinks(
      Workload workload, FlappingLinks flappingLinks, HealthyWrites healthyWrites) {
    // Without a storm, --flap-links names the links that another bench process flaps.
    if (hasStorm(workload) || options.flappingLinkCount > 0) {
      flappingLinks.getLinks().forEach(healthyWrites::excludeLink);
    }
    if (options.watchEvents) {
      healthyWrites.excludeLink(flappingLinks.getNonFlappingDirection() / 2);
    }
  }

  private void scheduleStorms(
      Workload workload,
      List<Integer> linkIndexes,
      FlapRerouteTracker flapReroutes,
      EventScheduler scheduler) {
    long phaseStartMicros = originMicros;
    for (Phase phase : workload.getPhases()) {
      if (phase.flapsPerSecond() > 0) {
        flapReroutes.addStorm(phaseStartMicros, phaseStartMicros + phase.getDurationMicros());
      }
      if (phase.flapsPerSecond() > 0 && shard.isFirst()) {
        scheduler.scheduleAt(
            phaseStartMicros,
            () ->
                emulators.startFlapStorm(
                    linkIndexes, phase.flapsPerSecond(), phase.getDurationMicros() / 1000));
      }
      phaseStartMicros += phase.getDurationMicros();
    }
  }

  private void scheduleFailures(
      List<NetworkEvents.ScheduledFailure> failures,
      NetworkEvents networkEvents,
      HealthyWrites healthyWrites,
      EventScheduler scheduler) {
    for (NetworkEvents.ScheduledFailure failure : failures) {
      if (failure.isSelectedAtRunTime()) {
        healthyWrites.expectSelection();
      } else {
        healthyWrites.excludeElement(networkEvents.selectElement(failure.element()));
      }
      CompletableFuture<Operation> selected = new CompletableFuture<>();
      scheduler.scheduleAt(
          originMicros + failure.atMicros(),
          () -> {
            selected.complete(networkEvents.selectElement(failure.element()));
            setElementUp(networkEvents, selected.join(), false);
            if (failure.isSelectedAtRunTime()) {
              healthyWrites.completeSelection(selected.join());
            }
          });
      if (failure.untilMicros() >= 0) {
        scheduler.scheduleAt(
            originMicros + failure.untilMicros(),
            () -> setElementUp(networkEvents, selected.join(), true));
      }
    }
  }

  private void setElementUp(NetworkEvents networkEvents, Operation failure, boolean up) {
    networkEvents.setElementUp(failure, up);
    if (up) {
      failedElements.remove(failure);
    } else {
      failedElements.add(failure);
    }
    addEvent(
        MicrosClock.getMicros(),
        up ? "repair" : "fail",
        List.of(failure.switchId() + (failure.port() == 0 ? "" : ":" + failure.port())));
  }

  private void injectFault(
      FaultSchedule faults, FaultSchedule.Step step, FaultInjector injector, Prober prober)
      throws IOException {
    List<String> targets = faults.selectTargets(step, this::findLeader);
    String label = FaultSchedule.getLabel(step.fault());
    long startMicros = MicrosClock.getMicros();
    injector.injectFault(step.fault(), targets);
    history.append(
        startMicros,
        MicrosClock.getMicros(),
        Entry.newBuilder()
            .setControllerFault(
                ControllerFault.newBuilder().setFault(label).addAllControllers(targets)));
    if (step.fault() == Fault.PARTITION || step.fault() == Fault.HEAL) {
      partitions.applyFault(label, targets);
      prober.setMinority(partitions.getMinority());
    }
    addEvent(startMicros, label, targets);
  }

  /** Returns the leader that the first ready controller names, or "" during an election. */
  private String findLeader() {
    CompletableFuture<String> leader = new CompletableFuture<>();
    for (String id : clients.getControllerIds()) {
      clients
          .getControllerClient(id)
          .getStatusAsync()
          .thenAccept(status -> {
            if (status.getReady() && status.getLeader().equals(id)) {
              leader.complete(id);
            }
          });
    }
    return leader.completeOnTimeout("", 3, TimeUnit.SECONDS).join();
  }

  private void addEvent(long timeMicros, String name, List<String> targets) {
    long atMillis = (timeMicros - originMicros) / 1000;
    events.add(Map.of("at_ms", atMillis, "event", name, "targets", targets));
    progress.accept(atMillis + " ms: " + name + " " + String.join(" ", targets));
  }
}
