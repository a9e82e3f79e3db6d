package org.netquorum.runtime;

import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.ObjLongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.netquorum.api.ApiException;
import org.netquorum.api.Reason;

/**
 * Runs the tasks of calls whose cost grows with the state (journal/read-costs.md). The next task is
 * one of the account that has used the least time, and the connections of an account take turns.
 * Each time slice ends by yielding the thread to its other work. Thread-safe.
 */
public final class FairExecutor {
  private static final long SLICE_NANOS = 1_000_000;

  /** Charged when a task starts, so that accounts alternate before their tasks have ended. */
  private static final long START_CHARGE_NANOS = 1_000;

  /** Limits a charge and a pause, since the elapsed time may include a pause of the process. */
  private static final long MAX_CHARGE_NANOS = 200_000_000L;

  private record Task(int sourceHash, Runnable action) {}

  private static final class Account {
    final int sourceHash;
    final FairQueue<Task> tasks = new FairQueue<>();
    long usedNanos;

    Account(int sourceHash, long usedNanos) {
      this.sourceHash = sourceHash;
      this.usedNanos = usedNanos;
    }
  }

  private final LongSupplier clock;
  private final Executor executor;
  private final int threadCount;

  /** Gets the next slice and the duration of the last one. */
  private final ObjLongConsumer<Runnable> sliceScheduler;

  private final Map<Integer, Account> accountsBySource = new HashMap<>();

  /** An account without tasks stays until it is first, so that a pause does not clear its use. */
  private final TreeSet<Account> accounts =
      new TreeSet<>(
          Comparator.<Account>comparingLong(account -> account.usedNanos)
              .thenComparingInt(account -> account.sourceHash));

  /** The {@code usedNanos} of the account that was selected last, at which new accounts start. */
  private long baseNanos;

  private int workerCount;

  private FairExecutor(
      LongSupplier clock,
      Executor executor,
      int threadCount,
      ObjLongConsumer<Runnable> sliceScheduler) {
    this.clock = clock;
    this.executor = executor;
    this.threadCount = threadCount;
    this.sliceScheduler = sliceScheduler;
  }

  /** Uses at most half of the time of {@code thread}: a pause as long as each slice follows it. */
  public static FairExecutor createForThread(Scheduler thread) {
    return new FairExecutor(
        thread::getNanos,
        thread,
        /* threadCount= */ 1,
        (slice, elapsedNanos) -> thread.schedule(Math.min(elapsedNanos, MAX_CHARGE_NANOS), slice));
  }

  /** Has at most {@code threadCount} tasks in {@code pool}, so its other users wait for no more. */
  public static FairExecutor createForPool(LongSupplier clock, Executor pool, int threadCount) {
    return new FairExecutor(clock, pool, threadCount, (slice, _) -> pool.execute(slice));
  }

  /** Like {@link #execute(Caller, Runnable, Consumer)}; a refusal fails the result. */
  public <T> CompletableFuture<T> submit(Caller caller, Supplier<T> work) {
    CompletableFuture<T> result = new CompletableFuture<>();
    return result.completeAsync(work, task -> execute(caller, task, result::completeExceptionally));
  }

  /**
   * Runs {@code task}, or passes {@code OVERLOADED} to {@code onRefusal} if by its turn the call
   * has ended or has waited for {@link WorkScheduler#MAX_DELAY_NANOS}.
   */
  public void execute(Caller caller, Runnable task, Consumer<ApiException> onRefusal) {
    long submitNanos = clock.getAsLong();
    execute(
        caller.account(),
        () -> {
          if (caller.isEnded().getAsBoolean()
              || clock.getAsLong() - submitNanos > WorkScheduler.MAX_DELAY_NANOS) {
            onRefusal.accept(
                new ApiException(
                    Reason.OVERLOADED,
                    "this client's reads exceed its share of the controller's time; retry later"));
          } else {
            task.run();
          }
        });
  }

  /** Runs {@code task} after any wait. The caller must bound the number of its waiting tasks. */
  public void execute(ClientId client, Runnable task) {
    if (addTask(client, task)) {
      executor.execute(this::runSlice);
    }
  }

  /** Returns whether the caller must start a worker. */
  private synchronized boolean addTask(ClientId client, Runnable action) {
    openAccount(client.sourceHash()).tasks.add(client, new Task(client.sourceHash(), action));
    if (workerCount == threadCount) {
      return false;
    }
    workerCount++;
    return true;
  }

  private void runSlice() {
    long startNanos = clock.getAsLong();
    long nowNanos = startNanos;
    while (nowNanos - startNanos < SLICE_NANOS) {
      Task task = pollTaskOrEndWorker();
      if (task == null) {
        return;
      }
      long taskStartNanos = nowNanos;
      task.action().run();
      nowNanos = clock.getAsLong();
      chargeAccount(task.sourceHash(), Math.min(nowNanos - taskStartNanos, MAX_CHARGE_NANOS));
    }
    sliceScheduler.accept(this::runSlice, nowNanos - startNanos);
  }

  private synchronized @Nullable Task pollTaskOrEndWorker() {
    while (!accounts.isEmpty()) {
      Account account = accounts.first();
      Task task = account.tasks.poll(_ -> true);
      if (task != null) {
        baseNanos = account.usedNanos;
        chargeAccount(account.sourceHash, START_CHARGE_NANOS);
        return task;
      }
      accountsBySource.remove(Objects.requireNonNull(accounts.pollFirst()).sourceHash);
    }
    workerCount--;
    return null;
  }

  private synchronized void chargeAccount(int sourceHash, long nanos) {
    Account account = openAccount(sourceHash);
    accounts.remove(account);
    account.usedNanos += nanos;
    accounts.add(account);
  }

  private Account openAccount(int sourceHash) {
    Account account = accountsBySource.get(sourceHash);
    if (account == null) {
      account = new Account(sourceHash, baseNanos);
      accountsBySource.put(sourceHash, account);
      accounts.add(account);
    }
    return account;
  }
}
