package org.netquorum.runtime;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.netquorum.api.ApiException;
import org.netquorum.api.Reason;

class FairExecutorTest {
  private static final long MILLISECOND = 1_000_000;

  private final ArrayDeque<Runnable> tasks = new ArrayDeque<>();
  private final List<Long> pausesNanos = new ArrayList<>();
  private long nowNanos;

  private final Scheduler thread =
      new Scheduler() {
        @Override
        public long getNanos() {
          return nowNanos;
        }

        @Override
        public void execute(Runnable task) {
          tasks.add(task);
        }

        @Override
        public void schedule(long delayNanos, Runnable task) {
          pausesNanos.add(delayNanos);
          tasks.add(() -> nowNanos += delayNanos);
          tasks.add(task);
        }
      };

  private FairExecutor executor = FairExecutor.createForThread(thread);

  @Test
  void accountsGetEqualTimeWhateverTheirTasksCostAndTheirNumberOfConnections() {
    IntStream.range(0, 100).forEach(port -> submitTask(1, port, 10 * MILLISECOND));
    var cheapResults =
        IntStream.range(0, 500).mapToObj(_ -> submitTask(2, 0, MILLISECOND / 10)).toList();
    runTasks();

    // 50 ms of its own, as much of the other account, and the pauses.
    assertTrue(cheapResults.getLast().join() <= 220 * MILLISECOND);
  }

  @Test
  void newAccountWaitsForAtMostOneTaskOfABusyOne() {
    IntStream.range(0, 100).forEach(_ -> submitTask(1, 0, 10 * MILLISECOND));
    IntStream.range(0, 50).forEach(_ -> tasks.remove().run());
    long submitNanos = nowNanos;
    CompletableFuture<Long> result = submitTask(2, 0, 0);
    runTasks();

    assertTrue(result.join() - submitNanos <= 20 * MILLISECOND);
  }

  @Test
  void eachSliceIsFollowedByAPauseOfItsLength() {
    IntStream.range(0, 8).forEach(_ -> submitTask(1, 0, MILLISECOND / 4));
    submitTask(1, 0, 30 * MILLISECOND);
    runTasks();

    assertEquals(List.of(MILLISECOND, MILLISECOND, 30 * MILLISECOND), pausesNanos);
  }

  @Test
  void excessTasksAreRefusedAfterTheMaximumDelay() {
    var results =
        IntStream.range(0, 1000).mapToObj(_ -> submitTask(1, 0, 10 * MILLISECOND)).toList();
    runTasks();

    assertFalse(results.get(99).isCompletedExceptionally());
    assertEquals(Reason.OVERLOADED, ((ApiException) results.getLast().exceptionNow()).getReason());
    assertTrue(nowNanos <= WorkScheduler.MAX_DELAY_NANOS + 20 * MILLISECOND);
  }

  @Test
  void taskOfAnEndedCallDoesNotRun() {
    var result = executor.submit(new Caller(ClientId.LOCAL, () -> true), () -> ++nowNanos);
    runTasks();

    assertTrue(result.isCompletedExceptionally());
    assertEquals(0, nowNanos);
  }

  @Test
  void otherUsersOfAPoolWaitForOneSlicePerThread() {
    executor = FairExecutor.createForPool(thread::getNanos, thread, /* threadCount= */ 2);
    IntStream.range(0, 100).forEach(_ -> submitTask(1, 0, 10 * MILLISECOND));
    var result = CompletableFuture.supplyAsync(thread::getNanos, thread);
    runTasks();

    assertEquals(20 * MILLISECOND, result.join());
  }

  /** The result is the time at which the task ended. */
  private CompletableFuture<Long> submitTask(int source, int port, long costNanos) {
    return executor.submit(
        new Caller(new ClientId(source, port), () -> false), () -> nowNanos += costNanos);
  }

  private void runTasks() {
    while (!tasks.isEmpty()) {
      tasks.remove().run();
    }
  }
}
