package org.netquorum.reservation;

import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.netquorum.api.Reason;
import org.netquorum.client.NetquorumException;
import org.netquorum.fairness.ClientId;
import org.netquorum.fairness.ClientQuota;
import org.netquorum.fairness.FairQueue;
import org.netquorum.model.Scheduler;
import org.netquorum.routing.SearchBudget;

/**
 * Keeps long path searches from delaying short ones (journal/client-limits.md). Every search begins
 * in the short pool with a small budget. One that exceeds it starts again in the long pool. In each
 * pool, clients take turns.
 */
final class SearchScheduler {
  private static final int SHORT_SEARCH_SWITCH_COUNT = 512;
  private static final int MAX_LONG_SEARCHES = 5120;
  private static final int CONNECTION_FACTOR = 4;

  /** The limit for the wait of a long search, and again for its run. */
  private static final long TIMEOUT_NANOS = 2_000_000_000L;

  private record FairPool(Executor threads, FairQueue<Runnable> tasks) {
    void executeTask(ClientId client, Runnable task) {
      tasks.add(client, task);
      threads.execute(() -> Objects.requireNonNull(tasks.poll(_ -> true)).run());
    }
  }

  private final Scheduler scheduler;
  private final FairPool shortPool;
  private final FairPool longPool;
  private final ClientQuota longSearchCounts = new ClientQuota(CONNECTION_FACTOR);

  SearchScheduler(Scheduler scheduler, Executor shortThreads, Executor longThreads) {
    this.scheduler = scheduler;
    shortPool = new FairPool(shortThreads, new FairQueue<>());
    longPool = new FairPool(longThreads, new FairQueue<>());
  }

  /** Runs searches of the controller itself, which have no budget. */
  void executeLocalSearch(Runnable search) {
    shortPool.executeTask(ClientId.LOCAL, search);
  }

  /** Runs {@code search}, possibly twice, and then one of the callbacks on the log thread. */
  <T> void submitSearch(
      AdmissionLimiter.Permit permit,
      Supplier<T> search,
      Consumer<T> onResult,
      Consumer<NetquorumException> onRefusal) {
    shortPool.executeTask(
        permit.getClient(), new Search<>(permit, search, onResult, onRefusal)::runShortSearch);
  }

  private final class Search<T> {
    private final AdmissionLimiter.Permit permit;
    private final Supplier<T> search;
    private final Consumer<T> onResult;
    private final Consumer<NetquorumException> onRefusal;

    Search(
        AdmissionLimiter.Permit permit,
        Supplier<T> search,
        Consumer<T> onResult,
        Consumer<NetquorumException> onRefusal) {
      this.permit = permit;
      this.search = search;
      this.onResult = onResult;
      this.onRefusal = onRefusal;
    }

    void runShortSearch() {
      AtomicInteger switchCount = new AtomicInteger();
      T result =
          SearchBudget.runWithinBudget(
              () ->
                  switchCount.addAndGet(SearchBudget.SWITCHES_PER_CHECK)
                      > SHORT_SEARCH_SWITCH_COUNT,
              search);
      if (result != null) {
        scheduler.execute(() -> onResult.accept(result));
      } else if (longSearchCounts.tryAcquire(permit.getClient(), 1, MAX_LONG_SEARCHES)) {
        // Long searches would otherwise hold all permits, and their latency would lower the limit.
        scheduler.execute(permit::suspend);
        long queuedNanos = scheduler.getNanos();
        longPool.executeTask(permit.getClient(), () -> runLongSearch(queuedNanos));
      } else {
        refuseSearch("this client has too many long path searches waiting");
      }
    }

    private void runLongSearch(long queuedNanos) {
      long startNanos = scheduler.getNanos();
      boolean hasExpired = startNanos - queuedNanos > TIMEOUT_NANOS;
      T result =
          hasExpired
              ? null
              : SearchBudget.runWithinBudget(
                  () -> scheduler.getNanos() - startNanos > TIMEOUT_NANOS, search);
      longSearchCounts.addAmount(permit.getClient(), -1);
      scheduler.execute(permit::resume);
      if (result != null) {
        scheduler.execute(() -> onResult.accept(result));
      } else {
        refuseSearch(
            "the path search %s for over %d ms"
                .formatted(
                    hasExpired ? "waited behind other long searches" : "ran",
                    TIMEOUT_NANOS / 1_000_000));
      }
    }

    private void refuseSearch(String cause) {
      scheduler.execute(() ->
          onRefusal.accept(new NetquorumException(Reason.OVERLOADED, cause + "; retry later")));
    }
  }
}
