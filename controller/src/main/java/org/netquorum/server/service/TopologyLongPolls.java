package org.netquorum.server.service;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.netquorum.api.ApiException;
import org.netquorum.api.Reason;
import org.netquorum.api.ViewRequest;
import org.netquorum.runtime.ClientId;
import org.netquorum.runtime.ClientQuota;
import org.netquorum.view.NetworkView;
import org.netquorum.view.topology.TopologySnapshot;

/**
 * The topology reads that wait for a change. All reads of one scope share one loop of snapshots, so
 * their number does not add to the work of the switch thread. Thread-safe.
 */
final class TopologyLongPolls {
  /** Leaves time for the read itself within the timeout of an HTTP request. */
  private static final int MAX_WAIT_MILLIS = 50_000;

  private static final int MAX_POLL_COUNT = 2_048;

  /** Bounds the snapshots of all loops together to 10,000 per second. */
  private static final int SCOPES_PER_PERIOD_MILLISECOND = 10;

  /** {@code digest} is that of the links that the client has. */
  private record Poll(long digest, long deadlineNanos, CompletableFuture<Void> change) {}

  private final NetworkView view;
  private final Executor executor;
  private final LongSupplier clock;
  private final ClientQuota slots = new ClientQuota(1);
  private final Map<ViewRequest, ScopeLoop> loopsByScope = new HashMap<>();

  TopologyLongPolls(NetworkView view, Executor executor, LongSupplier clock) {
    this.view = view;
    this.executor = executor;
    this.clock = clock;
  }

  /**
   * Returns a future that completes when a read of {@code request} would differ from the last reply
   * of its session or would fail, and at the latest after {@code wait_for_change_ms}. Cancelling it
   * ends the wait.
   */
  CompletableFuture<Void> waitForChange(ViewRequest request, ClientId client) {
    long waitMillis = Integer.toUnsignedLong(request.getWaitForChangeMs());
    if (waitMillis > MAX_WAIT_MILLIS) {
      throw new ApiException(
          Reason.INVALID_ARGUMENT,
          "wait_for_change_ms is %d; the limit is %d".formatted(waitMillis, MAX_WAIT_MILLIS));
    }
    if (!slots.tryAcquire(client, 1, MAX_POLL_COUNT)) {
      throw new ApiException(
          Reason.OVERLOADED,
          "this client's share of the controller's %d waiting topology reads is in use"
              .formatted(MAX_POLL_COUNT));
    }
    CompletableFuture<Void> change = new CompletableFuture<>();
    change.whenComplete((_, _) -> slots.addAmount(client, -1));
    long deadlineNanos = clock.getAsLong() + TimeUnit.MILLISECONDS.toNanos(waitMillis);
    // This read waits until the replica has reached the session, which the loop does not check.
    view.readLocalTopology(request, /* allowsMissingScope= */ false)
        .whenComplete((snapshot, failure) -> {
          if (failure == null && snapshot.isRepetition()) {
            addPoll(request, snapshot, new Poll(snapshot.getDigest(), deadlineNanos, change));
          } else {
            change.complete(null);
          }
        });
    return change;
  }

  private synchronized void addPoll(ViewRequest request, TopologySnapshot snapshot, Poll poll) {
    ViewRequest scope = request.toBuilder().clearSessionToken().clearWaitForChangeMs().build();
    ScopeLoop loop = loopsByScope.get(scope);
    if (loop == null) {
      loop = new ScopeLoop(scope, snapshot.getLinkCount());
      loopsByScope.put(scope, loop);
      loop.scheduleStep();
    }
    loop.polls.add(poll);
    loop.observedChangeCount = -1;
  }

  /** Each step schedules the next one while a poll is left, so steps never overlap. */
  private final class ScopeLoop {
    private final ViewRequest scope;
    private final int linkCount;
    private final Set<Poll> polls = ConcurrentHashMap.newKeySet();
    private volatile long observedChangeCount = -1;
    private long snapshotNanos;

    ScopeLoop(ViewRequest scope, int linkCount) {
      this.scope = scope;
      this.linkCount = linkCount;
    }

    void scheduleStep() {
      long delayMillis =
          Math.max(
              ViewWatch.computePeriodMillis(linkCount),
              loopsByScope.size() / SCOPES_PER_PERIOD_MILLISECOND);
      CompletableFuture.delayedExecutor(delayMillis, TimeUnit.MILLISECONDS, executor)
          .execute(this::runStep);
    }

    private void runStep() {
      long nowNanos = clock.getAsLong();
      polls.stream()
          .filter(poll -> nowNanos - poll.deadlineNanos() >= 0)
          .forEach(poll -> poll.change().complete(null));
      long changeCount = view.getLinkStates().getChangeCount();
      // An inventory that is no longer verified fails the read without a change of any link.
      if (changeCount == observedChangeCount
          && nowNanos - snapshotNanos < ViewWatch.HEARTBEAT_NANOS) {
        endStep();
        return;
      }
      observedChangeCount = changeCount;
      snapshotNanos = nowNanos;
      // The snapshot may be older than the digest of a poll that is added later.
      List<Poll> earlierPolls = List.copyOf(polls);
      view.readLocalTopology(scope, /* allowsMissingScope= */ false)
          .whenCompleteAsync(
              (snapshot, failure) -> {
                for (Poll poll : earlierPolls) {
                  if (failure != null || snapshot.getDigest() != poll.digest()) {
                    poll.change().complete(null);
                  }
                }
                endStep();
              },
              executor);
    }

    private void endStep() {
      polls.removeIf(poll -> poll.change().isDone());
      synchronized (TopologyLongPolls.this) {
        if (polls.isEmpty()) {
          loopsByScope.remove(scope);
        } else {
          scheduleStep();
        }
      }
    }
  }
}
