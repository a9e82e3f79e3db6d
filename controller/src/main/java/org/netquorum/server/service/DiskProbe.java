package org.netquorum.server.service;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.netquorum.api.ApiException;
import org.netquorum.api.Reason;
import org.netquorum.consensus.LogAdministration.LogStatus;
import org.netquorum.consensus.core.ConsensusModule;
import org.netquorum.model.StateClass;
import org.netquorum.server.wire.ProbeAnnouncement;

/**
 * Finds the members that can store a log entry now; an idle log reveals no hung disk. A member
 * answers a probe once it is confirmed and has stored an entry that it appended after receiving the
 * probe. Probes and answers are fields of {@link ProbeAnnouncement}. State thread only.
 */
final class DiskProbe {
  /** 3 s of calls of {@link #poll}, so that a pause of this process is no timeout. */
  private static final int TIMEOUT_POLL_COUNT = 30;

  private record Waiter(
      Supplier<List<Integer>> awaitedIds,
      long deadlinePollCount,
      CompletableFuture<Set<Integer>> result) {}

  private final ConsensusModule log;
  private final List<Waiter> waiters = new ArrayList<>();

  /** The last index of the local log at the arrival of each open probe of any member. */
  private final Map<Long, Long> startIndexesByProbeId = new TreeMap<>();

  private long probeCount;
  private long pollCount;

  DiskProbe(ConsensusModule log) {
    this.log = log;
  }

  /**
   * Completes with the ids of the members that have answered, once they include {@code awaitedIds}
   * or after the timeout. A timeout without a leader is {@code NO_QUORUM}. Concurrent calls share
   * one probe.
   */
  CompletableFuture<Set<Integer>> startProbe(Supplier<List<Integer>> awaitedIds) {
    if (waiters.isEmpty()) {
      probeCount++;
    }
    Waiter waiter =
        new Waiter(awaitedIds, pollCount + TIMEOUT_POLL_COUNT, new CompletableFuture<>());
    waiters.add(waiter);
    return waiter.result();
  }

  /** Returns the id of this controller's open probe, or 0. Incarnations are random. */
  long getProbeId() {
    return waiters.isEmpty() ? 0 : log.getIncarnation() + probeCount;
  }

  List<Long> getAnsweredProbeIds() {
    LogStatus status = log.getAdministration().getStatus();
    return startIndexesByProbeId.entrySet().stream()
        .filter(entry -> status.confirmed() && entry.getValue() < status.durableIndex())
        .map(Map.Entry::getKey)
        .toList();
  }

  /** {@code announcementsById} includes the local announcement. */
  void poll(Map<Integer, ProbeAnnouncement> announcementsById) {
    pollCount++;
    serveProbes(
        announcementsById.values().stream()
            .map(ProbeAnnouncement::getDiskProbeId)
            .filter(probeId -> probeId != 0)
            .toList());
    if (!waiters.isEmpty()) {
      completeWaiters(
          announcementsById.entrySet().stream()
              .filter(entry -> entry.getValue().getAnsweredProbeIdsList().contains(getProbeId()))
              .map(Map.Entry::getKey)
              .collect(Collectors.toSet()));
    }
  }

  private void serveProbes(List<Long> openProbeIds) {
    long lastIndex = log.getAdministration().getStatus().lastIndex();
    startIndexesByProbeId.keySet().retainAll(openProbeIds);
    // A new leader may truncate the log.
    openProbeIds.forEach(probeId -> startIndexesByProbeId.merge(probeId, lastIndex, Math::min));
    if (startIndexesByProbeId.containsValue(lastIndex)) {
      // An empty command changes no state. The next poll repeats it if it is lost.
      log.propose(StateClass.OWNERSHIP, new long[0], ByteString.EMPTY);
    }
  }

  private void completeWaiters(Set<Integer> answeredIds) {
    for (Waiter waiter : List.copyOf(waiters)) {
      boolean isAnswered = answeredIds.containsAll(waiter.awaitedIds().get());
      if (!isAnswered && pollCount < waiter.deadlinePollCount()) {
        continue;
      }
      waiters.remove(waiter);
      if (isAnswered || log.getLeaderId() != 0) {
        waiter.result().complete(answeredIds);
      } else {
        waiter
            .result()
            .completeExceptionally(
                new ApiException(
                    Reason.NO_QUORUM,
                    "the members' disks cannot be probed without a leader; retry"));
      }
    }
  }
}
