package org.netquorum.reservation.admission;

import java.util.ArrayDeque;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.netquorum.routing.SearchBudget;
import org.netquorum.runtime.Scheduler;

/**
 * Runs the searches of proposals that have lost a race in the search pool, so that their origins
 * need no second commit (journal/admission-thread.md).
 *
 * <p>A search reads the bookings while the admission thread changes them. Its result is therefore
 * checked like that of an origin, and may lose another race.
 */
final class PathSearchQueue {
  /** The limit for all searches of a proposal. After about one commit, its origin is as fast. */
  static final long TIMEOUT_NANOS = 50_000_000L;

  static final int MAX_WAITING_COUNT = 4096;

  /** Concurrent searches may choose the same links, and then only one of them succeeds. */
  private static final int MAX_RUNNING_COUNT = 8;

  /** Allows a search to lose to each concurrent one, and as often to new proposals. */
  private static final int MAX_SEARCHES_PER_PROPOSAL = 2 * MAX_RUNNING_COUNT;

  private record Search<T>(
      PendingProposal pending,
      Function<PathSearch, @Nullable T> computation,
      Consumer<T> onResult,
      Runnable onFailure) {}

  private final Scheduler scheduler;
  private final Executor searchPool;
  private final PathSearch pathSearch;

  // In order of priority. A caller waits for each request, and restorations come in thousands.
  private final ArrayDeque<Search<?>> waitingRetries = new ArrayDeque<>();
  private final ArrayDeque<Search<?>> waitingRequests = new ArrayDeque<>();
  private final ArrayDeque<Search<?>> waitingRestorations = new ArrayDeque<>();
  private int runningCount;

  /** The running searches that have already lost a race. No new search may compete with them. */
  private int repeatedCount;

  PathSearchQueue(Scheduler scheduler, Executor searchPool, PathSearch pathSearch) {
    this.scheduler = scheduler;
    this.searchPool = searchPool;
    this.pathSearch = pathSearch;
  }

  /**
   * Returns false if {@code pending} gets no further search. Otherwise one of the callbacks runs
   * later on the admission thread: {@code onFailure} if {@code computation} returns null or times
   * out, after which this method returns false.
   */
  <T> boolean trySearch(
      PendingProposal pending,
      Function<PathSearch, @Nullable T> computation,
      Consumer<T> onResult,
      Runnable onFailure) {
    if (pending.searchCount >= MAX_SEARCHES_PER_PROPOSAL) {
      return false;
    }
    Search<T> search = new Search<>(pending, computation, onResult, onFailure);
    if (pending.searchCount++ > 0) {
      repeatedCount++;
      startSearch(search);
      return true;
    }
    pending.searchDeadlineNanos = scheduler.getNanos() + TIMEOUT_NANOS;
    ArrayDeque<Search<?>> queue =
        pending.proposal.hasRestore()
            ? waitingRestorations
            : pending.proposal.getRequest().getFirstAttemptSequence() > 0
                ? waitingRetries
                : waitingRequests;
    if (queue.size() >= MAX_WAITING_COUNT) {
      pathSearch.recordSkippedSearch();
      return false;
    }
    if (canStartSearch()) {
      startSearch(search);
    } else {
      queue.add(search);
    }
    return true;
  }

  private boolean canStartSearch() {
    return runningCount < MAX_RUNNING_COUNT && repeatedCount == 0;
  }

  private <T> void startSearch(Search<T> search) {
    runningCount++;
    long deadlineNanos = search.pending().searchDeadlineNanos;
    searchPool.execute(() -> {
      T result =
          SearchBudget.runWithinBudget(
              () -> scheduler.getNanos() > deadlineNanos,
              () -> search.computation().apply(pathSearch));
      scheduler.execute(() -> finishSearch(search, result));
    });
  }

  private <T> void finishSearch(Search<T> search, @Nullable T result) {
    runningCount--;
    repeatedCount -= search.pending().searchCount > 1 ? 1 : 0;
    if (result == null) {
      failSearch(search);
    } else {
      search.onResult().accept(result);
    }
    startWaitingSearches(waitingRetries);
    startWaitingSearches(waitingRequests);
    startWaitingSearches(waitingRestorations);
  }

  private void startWaitingSearches(ArrayDeque<Search<?>> queue) {
    while (!queue.isEmpty() && isExpired(queue.getFirst())) {
      failSearch(queue.removeFirst());
    }
    while (!queue.isEmpty() && canStartSearch()) {
      startSearch(queue.removeFirst());
    }
  }

  private boolean isExpired(Search<?> search) {
    return scheduler.getNanos() > search.pending().searchDeadlineNanos;
  }

  private void failSearch(Search<?> search) {
    if (isExpired(search)) {
      pathSearch.recordSkippedSearch();
    }
    search.pending().searchCount = MAX_SEARCHES_PER_PROPOSAL;
    search.onFailure().run();
  }
}
