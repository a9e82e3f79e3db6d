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

  private record Setting(String controllerId, Quorum quorum) {}

  private record ClusterSample(long epochMillis, String leaderId, long liveCount) {}

  private final ClusterClients clients;
  private final Measurements measurements;
  private final List<String> controllerIds;
  private final Set<Setting> settings = new HashSet<>();
  private final List<ClusterSample> clusterSamples = new ArrayList<>();
  private final RandomGenerator random = new SplittableRandom(0);
  private int sampleCount;

  QuorumRecorder(ClusterClients clients, Measurements measurements) {
    this.clients = clients;
    this.measurements = measurements;
    controllerIds = clients.getControllerIds();
  }

  /** Asks the next controller in round-robin order. One that does not answer adds nothing. */
  synchronized void sampleNextController() {
    var _ = fetchQuorums(controllerIds.get(sampleCount % controllerIds.size()));
    if (sampleCount % SAMPLES_PER_STATUS == 0) {
      // In id order, all controllers of a lost region would be asked in a row.
      String id = controllerIds.get(random.nextInt(controllerIds.size()));
      clients.getControllerClient(id).getStatusAsync().thenAccept(this::recordStatus);
    }
    sampleCount++;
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

  private synchronized void recordStatus(ClusterStatus status) {
    if (!status.getReady()) {
      return;
    }
    long liveCount =
        status.getControllersList().stream()
            .filter(controller -> controller.getAlive() && controller.getConfirmed())
            .count();
    if (clusterSamples.isEmpty()
        || clusterSamples.getLast().liveCount() != liveCount
        || !clusterSamples.getLast().leaderId().equals(status.getLeader())) {
      clusterSamples.add(
          new ClusterSample(MicrosClock.getMicros() / 1000, status.getLeader(), liveCount));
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
