package org.netquorum.local;

import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.netquorum.api.ClusterStatus;
import org.netquorum.api.ControllerStatus;
import org.netquorum.client.NetquorumClient;
import org.netquorum.emulator.ClusterFile;
import org.netquorum.emulator.ClusterFile.ControllerEntry;

/** Polls the controllers of a starting cluster until a condition holds, and reports progress. */
final class StartupMonitor {
  /** The wait fails when it has made no progress for this long. */
  private static final long STALL_TIMEOUT_SECONDS = 120;

  private static final long POLL_INTERVAL_NANOS = 200_000_000;
  private static final long REPORT_INTERVAL_NANOS = 2_000_000_000;

  private final ClusterFile cluster;
  private final NetquorumClient client;
  private final ProcessTable processes;
  private final Consumer<String> progress;

  StartupMonitor(
      ClusterFile cluster,
      NetquorumClient client,
      ProcessTable processes,
      Consumer<String> progress) {
    this.cluster = cluster;
    this.client = client.withSingleAttempt().withTimeout(Duration.ofSeconds(5));
    this.processes = processes;
    this.progress = progress;
  }

  /**
   * Waits until all members are ready, have together reconciled {@code switchCount} switches, and
   * each have {@code linkCount} fresh links that await no probe. Fails when one of {@code
   * processIds} exits.
   */
  void awaitReadiness(List<String> processIds, int switchCount, int linkCount) throws IOException {
    long bestScore = -1;
    long progressNanos = System.nanoTime();
    long reportNanos = progressNanos;
    while (true) {
      for (String id : processIds) {
        if (!processes.isRunning(id)) {
          throw new IOException(processes.describeExit(id));
        }
      }
      List<ClusterStatus> statuses = readMemberStatuses();
      long readyCount = statuses.stream().filter(ClusterStatus::getReady).count();
      int reconciledCount =
          statuses.stream().mapToInt(ClusterStatus::getReconciledSwitchCount).sum();
      int freshCount =
          statuses.stream()
              .mapToInt(
                  status -> Math.max(0, status.getFreshLinkCount() - status.getPendingLinkCount()))
              .min()
              .orElseThrow();
      if (readyCount == statuses.size()
          && reconciledCount >= switchCount
          && freshCount >= linkCount) {
        return;
      }
      String state =
          "%d of %d controllers ready".formatted(readyCount, statuses.size())
              + (switchCount == 0
                  ? ""
                  : ", %d of %d switches reconciled, %d of %d links fresh and probed"
                      .formatted(reconciledCount, switchCount, freshCount, linkCount));
      long nowNanos = System.nanoTime();
      if (readyCount + reconciledCount + freshCount > bestScore) {
        bestScore = readyCount + reconciledCount + freshCount;
        progressNanos = nowNanos;
      } else if (nowNanos - progressNanos > TimeUnit.SECONDS.toNanos(STALL_TIMEOUT_SECONDS)) {
        throw new IOException(
            "no progress for %d s at %s; problems: %s"
                .formatted(
                    STALL_TIMEOUT_SECONDS,
                    state,
                    statuses.stream()
                        .flatMap(status -> status.getProblemsList().stream())
                        .distinct()
                        .limit(5)
                        .toList()));
      }
      if (nowNanos - reportNanos > REPORT_INTERVAL_NANOS) {
        reportNanos = nowNanos;
        progress.accept(state);
      }
      LockSupport.parkNanos(POLL_INTERVAL_NANOS);
    }
  }

  /** Omits the controllers that a ready controller does not list, since those were removed. */
  private List<ClusterStatus> readMemberStatuses() {
    Map<String, CompletableFuture<ClusterStatus>> statusesById =
        cluster.controllers().stream()
            .collect(Collectors.toMap(ControllerEntry::id, this::requestStatus));
    statusesById.values().stream()
        .map(CompletableFuture::join)
        .filter(ClusterStatus::getReady)
        .findFirst()
        .map(status -> status.getControllersList().stream().map(ControllerStatus::getId).toList())
        .ifPresent(statusesById.keySet()::retainAll);
    return statusesById.values().stream().map(CompletableFuture::join).toList();
  }

  private CompletableFuture<ClusterStatus> requestStatus(ControllerEntry controller) {
    return client
        .withController(URI.create(controller.apiUrl()))
        .getStatusAsync()
        .exceptionally(failure ->
            ClusterStatus.newBuilder()
                .addProblems(controller.id() + ": " + failure.getMessage())
                .build());
  }
}
