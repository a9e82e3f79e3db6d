package org.netquorum.southbound.discovery;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.netquorum.runtime.PeerHealth;
import org.netquorum.runtime.Scheduler;
import org.netquorum.southbound.discovery.wire.DiscoveryMessage;
import org.netquorum.southbound.discovery.wire.Step;
import org.netquorum.southbound.probe.LinkProbes;

/**
 * Executes the steps of a run on this controller's switches. It takes part in one run at a time,
 * since one table entry per switch is booked for discovery.
 */
final class DiscoveryParticipant {
  /** A switch that needs longer for a step is left out. */
  static final long SWITCH_TIMEOUT_NANOS = 2_000_000_000L;

  /** Ends a run whose coordinator has failed. */
  private static final long RUN_TIMEOUT_NANOS = 30_000_000_000L;

  /** Covers a frame's way to the far switch and through its slow path. */
  private static final long ARRIVAL_NANOS = 250_000_000;

  /** With the interval, 20,000 switches a second, between which the thread does its other work. */
  private static final int BATCH_SIZE = 100;

  private static final long BATCH_INTERVAL_NANOS = 5_000_000;

  private static final class Run {
    final long id;
    final int coordinatorId;

    /** The switches that have completed all steps so far. */
    List<SwitchScan> scans = new ArrayList<>();

    Run(long id, int coordinatorId) {
      this.id = id;
      this.coordinatorId = coordinatorId;
    }
  }

  private final Scheduler scheduler;
  private final PeerHealth health;
  private final LinkProbes probes;
  private final Supplier<List<DiscoverySwitch>> writableSwitches;
  private @Nullable Run currentRun;

  DiscoveryParticipant(
      Scheduler scheduler,
      PeerHealth health,
      LinkProbes probes,
      Supplier<List<DiscoverySwitch>> writableSwitches) {
    this.scheduler = scheduler;
    this.health = health;
    this.probes = probes;
    this.writableSwitches = writableSwitches;
  }

  void onRequest(int senderId, DiscoveryMessage request, Consumer<DiscoveryMessage> replySink) {
    DiscoveryMessage.Builder reply =
        DiscoveryMessage.newBuilder()
            .setRunId(request.getRunId())
            .setStep(request.getStep())
            .setIsReply(true);
    Runnable sendReply = () -> replySink.accept(reply.build());
    if (request.getStep() == Step.JOIN) {
      joinRun(new Run(request.getRunId(), senderId), reply);
      sendReply.run();
      return;
    }
    Run run = currentRun;
    if (run == null || run.id != request.getRunId()) {
      return;
    }
    switch (request.getStep()) {
      case PREPARE -> {
        LongOpenHashSet assignedDpids = new LongOpenHashSet(request.getDpidsList());
        run.scans.removeIf(scan -> !assignedDpids.contains(scan.getTarget().getDpid()));
        runStep(run, this::prepareScan, sendReply);
      }
      case SEND -> {
        ListMultimap<Long, Integer> deliveredPorts = ArrayListMultimap.create();
        request
            .getSwitchesList()
            .forEach(sender -> deliveredPorts.putAll(sender.getDpid(), sender.getPortsList()));
        Runnable reportArrivals =
            () -> {
              run.scans.stream()
                  .map(SwitchScan::takeNewArrivals)
                  .filter(Objects::nonNull)
                  .forEach(reply::addSwitches);
              sendReply.run();
            };
        runStep(
            run,
            (scan, onDone) ->
                scan.sendFrames(deliveredPorts.get(scan.getTarget().getDpid()), onDone),
            () -> scheduler.schedule(ARRIVAL_NANOS, reportArrivals));
      }
      case COLLECT ->
          runStep(
              run,
              SwitchScan::awaitBarrier,
              () -> {
                run.scans.stream()
                    .map(SwitchScan::getArrivals)
                    .filter(Objects::nonNull)
                    .forEach(reply::addSwitches);
                endRun(run);
                sendReply.run();
              });
      default -> endRun(run);
    }
  }

  private void joinRun(Run run, DiscoveryMessage.Builder reply) {
    Run previous = currentRun;
    if (previous != null) {
      if (previous.coordinatorId != run.coordinatorId && health.isAlive(previous.coordinatorId)) {
        reply.setIsBusy(true);
        return;
      }
      endRun(previous);
    }
    currentRun = run;
    scheduler.schedule(RUN_TIMEOUT_NANOS, () -> endRun(run));
    for (DiscoverySwitch target : writableSwitches.get()) {
      run.scans.add(new SwitchScan(target, run.id));
      if (target.getIndex() < 0) {
        reply.addUnknownDpids(target.getDpid());
      } else {
        reply.addDpids(target.getDpid());
      }
    }
  }

  private void prepareScan(SwitchScan scan, Runnable onDone) {
    int switchIndex = scan.getTarget().getIndex();
    scan.prepare(port -> switchIndex >= 0 && probes.isVerified(switchIndex, port), onDone);
  }

  /** Applies {@code action} to all switches, and drops those that do not finish it in time. */
  private void runStep(Run run, BiConsumer<SwitchScan, Runnable> action, Runnable onFinished) {
    List<SwitchScan> scans = run.scans;
    Set<SwitchScan> pendingScans = new HashSet<>(scans);
    Runnable finishStep =
        () -> {
          if (isCurrent(run, scans)) {
            run.scans = new ArrayList<>(scans);
            run.scans.removeAll(pendingScans);
            scans.stream().filter(pendingScans::contains).forEach(SwitchScan::close);
            onFinished.run();
          }
        };
    long delayNanos = 0;
    for (int start = 0; start < scans.size(); start += BATCH_SIZE) {
      List<SwitchScan> batch = scans.subList(start, Math.min(scans.size(), start + BATCH_SIZE));
      scheduler.schedule(
          delayNanos,
          () -> {
            for (SwitchScan scan : isCurrent(run, scans) ? batch : List.<SwitchScan>of()) {
              action.accept(
                  scan,
                  () -> {
                    if (pendingScans.remove(scan) && pendingScans.isEmpty()) {
                      finishStep.run();
                    }
                  });
            }
          });
      delayNanos += BATCH_INTERVAL_NANOS;
    }
    scheduler.schedule(scans.isEmpty() ? 0 : delayNanos + SWITCH_TIMEOUT_NANOS, finishStep);
  }

  /** Each step replaces the list of its run. */
  @SuppressWarnings("ReferenceEquality")
  private boolean isCurrent(Run run, List<SwitchScan> scans) {
    return run == currentRun && run.scans == scans;
  }

  private void endRun(Run run) {
    if (run.equals(currentRun)) {
      currentRun = null;
      run.scans.forEach(SwitchScan::close);
      run.scans = List.of();
    }
  }
}
