package org.netquorum.bench;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import org.netquorum.api.ClusterStatus;
import org.netquorum.api.Quorum;
import org.netquorum.api.Quorums;

/**
 * Records the quorum history of every controller, the leader and the number of live controllers.
 * The histories contain the changes that fall between two samples. Thread-safe.
 */
final class QuorumRecorder {
  private static final int SAMPLES_PER_STATUS = 4;
  private static final long STATUS_TIMEOUT_MILLIS = 500;

  private record Setting(String controllerId, Quorum quorum) {}

  private record ClusterSample(long epochMillis, String leaderId, long liveCount) {}

  private final ClusterClients clients;
  private final Measurements measurements;
  private final List<String> controllerIds;
  private final Set<Setting> settings = new HashSet<>();
  private final List<ClusterSample> clusterSamples = new ArrayList<>();
  private final RandomGenerator random = new SplittableRandom(0);
  private int sampleCount;

  /** The time of the first status request since a controller last answered as ready, or 0. */
  private long unansweredSinceMillis;

  /** The time of the last status request to all controllers since that answer, or 0. */
  private long broadcastMillis;

  QuorumRecorder(ClusterClients clients, Measurements measurements) {
    this.clients = clients;
    this.measurements = measurements;
    controllerIds = clients.getControllerIds();
  }

  /** Asks the next controller in round-robin order. */
  synchronized void sampleNextController() {
    var _ = fetchQuorums(controllerIds.get(sampleCount % controllerIds.size()));
    if (sampleCount % SAMPLES_PER_STATUS == 0) {
      sampleStatus();
    }
    sampleCount++;
  }

  /**
   * Asks one controller. After a timeout without a ready one it asks all, since the samples may
   * have hit only a failed minority. After a second timeout it records an outage.
   */
  private void sampleStatus() {
    long nowMillis = MicrosClock.getMicros() / 1000;
    if (unansweredSinceMillis == 0) {
      unansweredSinceMillis = nowMillis;
    }
    if (nowMillis - Math.max(unansweredSinceMillis, broadcastMillis) < STATUS_TIMEOUT_MILLIS) {
      // In id order, all controllers of a lost region would be asked in a row.
      fetchFirstReadyStatus(List.of(controllerIds.get(random.nextInt(controllerIds.size()))));
      return;
    }
    if (broadcastMillis != 0) {
      addSample(new ClusterSample(unansweredSinceMillis, "", 0));
    }
    broadcastMillis = nowMillis;
    fetchFirstReadyStatus(controllerIds);
  }

  private void fetchFirstReadyStatus(List<String> ids) {
    CompletableFuture<ClusterStatus> firstReady = new CompletableFuture<>();
    firstReady.thenAccept(this::recordReadyStatus);
    for (String id : ids) {
      clients
          .getControllerClient(id)
          .getStatusAsync()
          .thenAccept(status -> {
            if (status.getReady()) {
              firstReady.complete(status);
            }
          });
    }
  }

  /** Asks all controllers for their last changes, and returns the keys of the report. */
  Map<String, Object> finishReport(long originEpochMillis) {
    controllerIds.stream()
        .map(id -> fetchQuorums(id).exceptionally(_ -> null))
        .toList()
        .forEach(CompletableFuture::join);
    return createReport(originEpochMillis);
  }

  private CompletableFuture<Void> fetchQuorums(String controllerId) {
    return clients
        .getControllerClient(controllerId)
        .getQuorumsAsync()
        .thenAccept(quorums -> recordQuorums(controllerId, quorums));
  }

  private synchronized void recordQuorums(String controllerId, Quorums quorums) {
    measurements.recordQuorums(quorums.getQuorumsList());
    quorums.getHistoryList().forEach(quorum -> settings.add(new Setting(controllerId, quorum)));
  }

  private synchronized void recordReadyStatus(ClusterStatus status) {
    unansweredSinceMillis = 0;
    broadcastMillis = 0;
    long liveCount =
        status.getControllersList().stream()
            .filter(controller -> controller.getAlive() && controller.getConfirmed())
            .count();
    addSample(new ClusterSample(MicrosClock.getMicros() / 1000, status.getLeader(), liveCount));
  }

  private void addSample(ClusterSample sample) {
    if (clusterSamples.isEmpty()
        || clusterSamples.getLast().liveCount() != sample.liveCount()
        || !clusterSamples.getLast().leaderId().equals(sample.leaderId())) {
      clusterSamples.add(sample);
    }
  }

  private synchronized Map<String, Object> createReport(long originEpochMillis) {
    return Map.of(
        "quorum_history",
        settings.stream()
            .sorted(Comparator.comparingLong(setting -> setting.quorum().getSinceMs()))
            .map(setting ->
                Map.of(
                    "at_ms", setting.quorum().getSinceMs() - originEpochMillis,
                    "controller", setting.controllerId(),
                    "class", setting.quorum().getClass_(),
                    "write_quorum", setting.quorum().getWriteQuorum(),
                    "read_quorum", setting.quorum().getReadQuorum(),
                    "reason", setting.quorum().getReason()))
            .toList(),
        "cluster_history",
        clusterSamples.stream()
            .map(sample ->
                Map.of(
                    "at_ms", sample.epochMillis() - originEpochMillis,
                    "leader", sample.leaderId(),
                    "live_count", sample.liveCount()))
            .toList());
  }
}
