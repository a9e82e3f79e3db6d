package org.netquorum.reservation.request;

import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.netquorum.api.ApiException;
import org.netquorum.api.Reason;
import org.netquorum.reservation.state.ReservationStateMachine;
import org.netquorum.routing.SearchBudget;
import org.netquorum.runtime.ClientId;
import org.netquorum.runtime.Job;
import org.netquorum.runtime.Scheduler;
import org.netquorum.runtime.WorkClass;
import org.netquorum.runtime.WorkScheduler;

/**
 * Runs the searches of a {@link RefusalAnalysis} in the pool of long searches. Those of real writes
 * get a tenth of one thread, beyond which a refusal has no figures. A dry run has no such limit,
 * and fails instead of omitting them. State thread only.
 */
final class RefusalExplainer {
  private static final int TIME_SHARE_DIVISOR = 10;
  private static final int MAX_RUNNING_COUNT = 8;

  /** The longest delay of a real write's refusal, and the search time that a burst may use. */
  private static final long TIMEOUT_NANOS = 200_000_000L;

  private final Scheduler stateThread;
  private final WorkScheduler<Job> searches;
  private final ReservationStateMachine state;
  private int runningCount;

  /** The time by which the searches so far are within their share. */
  private long chargedUntilNanos = Long.MIN_VALUE;

  RefusalExplainer(
      Scheduler stateThread, WorkScheduler<Job> searches, ReservationStateMachine state) {
    this.state = state;
    this.stateThread = stateThread;
    this.searches = searches;
  }

  /** The result completes on the state thread, and never exceptionally. */
  CompletableFuture<ApiException> explainRefusal(
      RefusalAnalysis analysis, Reason reason, ClientId client, boolean isDryRun) {
    long nowNanos = stateThread.getNanos();
    if (!isDryRun
        && (runningCount >= MAX_RUNNING_COUNT
            || chargedUntilNanos > nowNanos + TIME_SHARE_DIVISOR * TIMEOUT_NANOS)) {
      return CompletableFuture.completedFuture(analysis.createPlainError(reason));
    }
    var job = new AnalysisJob(analysis, reason, client, isDryRun, nowNanos);
    if (!isDryRun) {
      runningCount++;
      stateThread.schedule(TIMEOUT_NANOS, job::completeResult);
    }
    job.submitJob();
    return job.result;
  }

  private final class AnalysisJob implements Job {
    final CompletableFuture<ApiException> result = new CompletableFuture<>();

    private final RefusalAnalysis analysis;
    private final Reason reason;
    private final ClientId client;
    private final boolean isDryRun;
    private final long deadlineNanos;
    private volatile @Nullable ApiException explained;
    private long searchNanos;

    AnalysisJob(
        RefusalAnalysis analysis, Reason reason, ClientId client, boolean isDryRun, long nowNanos) {
      this.client = client;
      this.analysis = analysis;
      this.reason = reason;
      this.isDryRun = isDryRun;
      deadlineNanos = nowNanos + (isDryRun ? WorkScheduler.MAX_DELAY_NANOS : TIMEOUT_NANOS);
    }

    void submitJob() {
      if (!searches.trySubmit(WorkClass.RETRY, client, this)) {
        onShed();
      }
    }

    @Override
    public void run() {
      long startNanos = stateThread.getNanos();
      explained =
          SearchBudget.<@Nullable ApiException>runWithinBudget(
              () -> stateThread.getNanos() > deadlineNanos,
              () -> analysis.createExplainedError(reason));
      searchNanos += stateThread.getNanos() - startNanos;
    }

    @Override
    public void onCompleted() {
      long startNanos = stateThread.getNanos();
      if (startNanos < deadlineNanos && analysis.readAwaitedLinks(state.getState())) {
        searchNanos += stateThread.getNanos() - startNanos;
        submitJob();
        return;
      }
      if (!isDryRun) {
        runningCount--;
        chargedUntilNanos =
            Math.max(chargedUntilNanos, stateThread.getNanos())
                + TIME_SHARE_DIVISOR * Math.min(TIMEOUT_NANOS, searchNanos);
      }
      completeResult();
    }

    @Override
    public void onShed() {
      onCompleted();
    }

    void completeResult() {
      if (result.isDone()) {
        return;
      }
      ApiException error = explained;
      if (error == null) {
        error =
            isDryRun ? WriteErrors.createSearchTimeoutError() : analysis.createPlainError(reason);
      }
      result.complete(error);
    }
  }
}
