package org.netquorum.reservation.admission;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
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

  /** Bounds the work for a proposal whose results keep losing races. */
  static final int MAX_SEARCHES_PER_PROPOSAL = 16;

  /**
   * A result waits some milliseconds for a busy admission thread. The window covers the searches of
   * that time, so that the pool limits their rate.
   */
  private static final int REQUEST_WINDOW_SIZE = 256;

  /** Restorations come in thousands and choose the same detours, and must not fill the pool. */
  private static final int RESTORATION_WINDOW_SIZE = 8;

  /** The origins' limit of undecided changes, and as many copies. */
  private static final int MAX_WAITING_PREEMPTION_COUNT = 1 << 16;

  /**
   * On a busy host, the two hand-offs between threads take much longer than a preemptive search. A
   * batch ends at either limit.
   */
  private static final int PREEMPTION_BATCH_SIZE = 32;

  private static final long PREEMPTION_BATCH_NANOS = 2_000_000L;

  /**
   * A repeated search shows that concurrent ones choose the same links. It starts at once and
   * counts as this many searches, so contention stops new ones until the losers are decided.
   */
  private static final int REPEATED_SEARCH_WEIGHT = RESTORATION_WINDOW_SIZE;

  private record Search<T>(
      PendingProposal pending,
      Function<PathSearch, @Nullable T> computation,
      Consumer<T> onResult,
      Runnable onFailure) {}

  private final Scheduler scheduler;
  private final Executor searchPool;
  private final PathSearch pathSearch;

  private final Window requestWindow = new Window(REQUEST_WINDOW_SIZE);
  private final Window restorationWindow = new Window(RESTORATION_WINDOW_SIZE);

  /** The searches of {@link #trySearchForPreemption} that have not started. */
  private final ArrayDeque<Search<?>> waitingPreemptions = new ArrayDeque<>();

  private int runningBatchCount;

  PathSearchQueue(Scheduler scheduler, Executor searchPool, PathSearch pathSearch) {
    this.scheduler = scheduler;
    this.searchPool = searchPool;
    this.pathSearch = pathSearch;
  }

  PathSearch getPathSearch() {
    return pathSearch;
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
    Window window = pending.proposal.hasRestore() ? restorationWindow : requestWindow;
    if (pending.searchCount++ > 0) {
      window.startSearch(search, REPEATED_SEARCH_WEIGHT);
      return true;
    }
    pending.searchDeadlineNanos = scheduler.getNanos() + TIMEOUT_NANOS;
    return window.tryEnqueue(search);
  }

  /**
   * Like {@link #trySearch}. No origin can plan a preemption, and a restoration has no caller that
   * would retry, so the time that its search waits does not count toward {@link #TIMEOUT_NANOS}.
   */
  <T> boolean trySearchForPreemption(
      PendingProposal pending,
      Function<PathSearch, @Nullable T> computation,
      Consumer<T> onResult,
      Runnable onFailure) {
    if (!pending.proposal.hasRestore()) {
      return trySearch(pending, computation, onResult, onFailure);
    }
    if (pending.searchCount >= MAX_SEARCHES_PER_PROPOSAL
        || waitingPreemptions.size() >= MAX_WAITING_PREEMPTION_COUNT) {
      return false;
    }
    Search<T> search = new Search<>(pending, computation, onResult, onFailure);
    if (pending.searchCount++ > 0) {
      waitingPreemptions.addFirst(search);
    } else {
      waitingPreemptions.addLast(search);
    }
    startPreemptiveSearches();
    return true;
  }

  private void startPreemptiveSearches() {
    while (!waitingPreemptions.isEmpty() && runningBatchCount < RESTORATION_WINDOW_SIZE) {
      ArrayDeque<Search<?>> batch = new ArrayDeque<>();
      while (!waitingPreemptions.isEmpty() && batch.size() < PREEMPTION_BATCH_SIZE) {
        batch.add(waitingPreemptions.removeFirst());
      }
      runningBatchCount++;
      searchPool.execute(() -> runPreemptiveSearches(batch));
    }
  }

  /** Runs in the search pool. */
  private void runPreemptiveSearches(ArrayDeque<Search<?>> batch) {
    long startNanos = scheduler.getNanos();
    List<Runnable> reports = new ArrayList<>();
    do {
      reports.add(runPreemptiveSearch(batch.removeFirst()));
    } while (!batch.isEmpty() && scheduler.getNanos() - startNanos < PREEMPTION_BATCH_NANOS);
    scheduler.execute(() -> {
      batch.reversed().forEach(waitingPreemptions::addFirst);
      reports.forEach(Runnable::run);
      runningBatchCount--;
      startPreemptiveSearches();
    });
  }

  /** Runs in the search pool, and returns the task that reports the result. */
  private <T> Runnable runPreemptiveSearch(Search<T> search) {
    long deadlineNanos = scheduler.getNanos() + TIMEOUT_NANOS;
    T result = computeResult(search, deadlineNanos);
    return () -> {
      search.pending().searchDeadlineNanos = deadlineNanos;
      reportResult(search, result);
    };
  }

  /** Runs in the search pool. */
  private <T> @Nullable T computeResult(Search<T> search, long deadlineNanos) {
    BooleanSupplier isExpired = () -> scheduler.getNanos() > deadlineNanos;
    return isExpired.getAsBoolean()
        ? null
        : SearchBudget.runWithinBudget(isExpired, () -> search.computation().apply(pathSearch));
  }

  private <T> void reportResult(Search<T> search, @Nullable T result) {
    if (result == null) {
      failSearch(search);
    } else {
      search.onResult().accept(result);
    }
  }

  /** Limits the searches whose results are not decided yet, and queues the others. */
  private final class Window {
    private final int size;
    private final ArrayDeque<Search<?>> waitingRetries = new ArrayDeque<>();
    private final ArrayDeque<Search<?>> waitingFirstAttempts = new ArrayDeque<>();
    private int runningWeight;
    private boolean isStartScheduled;

    Window(int size) {
      this.size = size;
    }

    boolean tryEnqueue(Search<?> search) {
      boolean isRetry = search.pending().proposal.getRequest().getFirstAttemptSequence() > 0;
      ArrayDeque<Search<?>> queue = isRetry ? waitingRetries : waitingFirstAttempts;
      if (queue.size() >= MAX_WAITING_COUNT) {
        pathSearch.recordSkippedSearch();
        return false;
      }
      queue.add(search);
      scheduleStart();
      return true;
    }

    <T> void startSearch(Search<T> search, int weight) {
      runningWeight += weight;
      long deadlineNanos = search.pending().searchDeadlineNanos;
      searchPool.execute(() -> {
        T result = computeResult(search, deadlineNanos);
        scheduler.execute(() -> finishSearch(search, weight, result));
      });
    }

    private <T> void finishSearch(Search<T> search, int weight, @Nullable T result) {
      runningWeight -= weight;
      reportResult(search, result);
      scheduleStart();
    }

    /** Searches start together after the current batch of decisions, and so see its bookings. */
    private void scheduleStart() {
      if (!isStartScheduled && !(waitingRetries.isEmpty() && waitingFirstAttempts.isEmpty())) {
        isStartScheduled = true;
        scheduler.execute(this::startWaitingSearches);
      }
    }

    private void startWaitingSearches() {
      isStartScheduled = false;
      for (ArrayDeque<Search<?>> queue : List.of(waitingRetries, waitingFirstAttempts)) {
        while (!queue.isEmpty() && isExpired(queue.getFirst())) {
          failSearch(queue.removeFirst());
        }
        while (!queue.isEmpty() && runningWeight < size) {
          startSearch(queue.removeFirst(), /* weight= */ 1);
        }
      }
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
