package org.netquorum.runtime;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayDeque;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.netquorum.model.ManualScheduler;

/** Runs a scheduler in simulated time, before a FIFO server with a capacity and a base latency. */
class LoadSheddingTest {
  private static final int STEP_MILLIS = 10;
  private static final ClientId LIGHT_CLIENT = new ClientId(1, 1);

  private final ManualScheduler timer = new ManualScheduler();
  private final WorkScheduler<Job> scheduler =
      new WorkScheduler<>(
          timer, timer, new WorkScheduler.Limits(1, 16, 20_480), Job.createHandler(timer));
  private final ArrayDeque<Call> serverQueue = new ArrayDeque<>();
  private int capacityPerSecond = 4000;
  private int baseLatencyMillis = 250;
  private long nowMillis;
  private int shedCount;
  private int completedCount;
  private int lightCompletedCount;
  private long maxLatencyMillis;

  private final class Call implements Job {
    final ClientId client;
    final long arrivalMillis = nowMillis;
    long startMillis;

    Call(ClientId client) {
      this.client = client;
    }

    @Override
    public void run() {
      startMillis = nowMillis;
      serverQueue.add(this);
    }

    @Override
    public void onShed() {
      shedCount++;
    }
  }

  LoadSheddingTest() {
    scheduler.addWindow(WorkClass.REQUEST, () -> 128);
  }

  @ParameterizedTest
  @ValueSource(ints = {10, 250, 500})
  void rateBelowTheCapacityIsNotShed(int latencyMillis) {
    baseLatencyMillis = latencyMillis;
    for (int ratePerSecond = 100; ratePerSecond < 3900; ratePerSecond += 100) {
      runLoad(ratePerSecond, 1000);
    }
    runLoad(3900, 30_000);
    assertEquals(0, shedCount);
  }

  @Test
  void stepFromIdleToTheCapacityIsNotShed() {
    runLoad(3900, 30_000);
    assertEquals(0, shedCount);
  }

  @Test
  void stepToASustainableRateOfLateCallsIsNotShed() {
    baseLatencyMillis = 500;
    runLoad(3000, 30_000);
    assertEquals(0, shedCount);
  }

  @Test
  void standingBacklogOfASlowServerIsNotShed() {
    capacityPerSecond = 100;
    submitCalls(ClientId.LOCAL, 200);
    runLoad(100, 20_000);
    assertEquals(0, shedCount);
  }

  @Test
  void burstsAtASlowServerAreNotShed() {
    capacityPerSecond = 2000;
    for (int burst = 0; burst < 3; burst++) {
      submitCalls(ClientId.LOCAL, 4096);
      runLoad(0, 3000);
    }
    assertEquals(0, shedCount);
  }

  @Test
  void overloadOfASlowServerIsBoundedWithin8Seconds() {
    capacityPerSecond = 400;
    runLoad(1200, 8000);
    completedCount = 0;
    maxLatencyMillis = 0;
    runLoad(1200, 10_000);
    assertEquals(4000, completedCount);
    // 63 ms in the queue, the target latency of 500 ms, and 320 ms for the base window of 128.
    assertTrue(maxLatencyMillis <= 900, "maxLatencyMillis " + maxLatencyMillis);
  }

  @Test
  void minorityOfSlowCallsDelaysNoOthers() {
    baseLatencyMillis = 100;
    for (int step = 0; step < 1000; step++) {
      long startNanos = timer.getNanos();
      for (int count = 0; count < 10; count++) {
        assertTrue(
            scheduler.trySubmit(
                WorkClass.REQUEST,
                ClientId.LOCAL,
                () ->
                    timer.schedule(
                        4_000_000_000L,
                        () ->
                            scheduler.endWork(
                                WorkClass.REQUEST, startNanos, /* isCompleted= */ true))));
      }
      runLoad(2000, STEP_MILLIS);
    }
    assertEquals(100, maxLatencyMillis);
  }

  @Test
  void burstsAreNotShed() {
    baseLatencyMillis = 100;
    for (int burst = 0; burst < 3; burst++) {
      submitCalls(ClientId.LOCAL, 4096);
      runLoad(0, 3000);
    }
    assertEquals(3 * 4096, completedCount);
  }

  @ParameterizedTest
  @ValueSource(ints = {400, 3000})
  void backlogOfAnElectionIsNotShed(int ratePerSecond) {
    runLoad(ratePerSecond, 10_000);
    capacityPerSecond = 0;
    runLoad(ratePerSecond, 1000);
    capacityPerSecond = ratePerSecond + 100;
    runLoad(ratePerSecond, 40_000);
    assertEquals(0, shedCount);
    assertEquals(0, scheduler.getWaitingCount(WorkClass.REQUEST), ratePerSecond / 100.0);
  }

  @Test
  void backlogOfACompilerWarmUpIsNotShed() {
    baseLatencyMillis = 100;
    for (capacityPerSecond = 400; capacityPerSecond < 4000; capacityPerSecond += 100) {
      runLoad(3000, 100);
    }
    runLoad(3000, 10_000);
    assertEquals(0, shedCount);
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 10})
  void overloadKeepsTheGoodputAndBoundsTheLatencyAndEndsAtOnce(int overloadFactor) {
    runLoad(overloadFactor * capacityPerSecond, 10_000);
    completedCount = 0;
    maxLatencyMillis = 0;
    runLoad(overloadFactor * capacityPerSecond, 10_000);
    assertEquals(10 * capacityPerSecond, completedCount);
    assertTrue(maxLatencyMillis <= 900, "maxLatencyMillis " + maxLatencyMillis);

    runLoad(1000, 300);
    shedCount = 0;
    runLoad(1000, 2000);
    submitCalls(ClientId.LOCAL, 4096);
    runLoad(1000, 4000);
    assertEquals(0, shedCount);
  }

  @Test
  void overloadShedsNothingOfALightClient() {
    for (int step = 0; step < 1000; step++) {
      submitCalls(LIGHT_CLIENT, 5);
      runLoad(12_000, STEP_MILLIS);
    }
    runLoad(12_000, 1000);
    assertTrue(shedCount > 0);
    assertEquals(5000, lightCompletedCount);
  }

  @Test
  void stallBoundsTheWorkInFlightAndShedsOnlyUntilItEnds() {
    runLoad(500, 2000);
    capacityPerSecond = 0;
    runLoad(500, 10_000);
    assertTrue(serverQueue.size() <= 400, "in flight: " + serverQueue.size());
    assertTrue(shedCount > 4000, "shedCount " + shedCount);

    capacityPerSecond = 4000;
    runLoad(500, 1000);
    shedCount = 0;
    runLoad(500, 3000);
    assertEquals(0, shedCount);
  }

  @Test
  void baseWindowThatExceedsTheCapacityCausesNoTimeouts() {
    scheduler.addWindow(WorkClass.REQUEST, () -> 512);
    capacityPerSecond = 100;
    runLoad(100, 2000);
    runLoad(1000, 10_000);
    completedCount = 0;
    maxLatencyMillis = 0;
    runLoad(1000, 10_000);
    assertEquals(1000, completedCount);
    assertTrue(maxLatencyMillis <= 3000, "maxLatencyMillis " + maxLatencyMillis);
  }

  private void submitCalls(ClientId client, int count) {
    for (int index = 0; index < count; index++) {
      shedCount += scheduler.trySubmit(WorkClass.REQUEST, client, new Call(client)) ? 0 : 1;
    }
  }

  /** Both rates must be multiples of 100, since a step is 10 ms. */
  private void runLoad(int ratePerSecond, int durationMillis) {
    for (int step = 0; step < durationMillis / STEP_MILLIS; step++) {
      timer.advanceMillis(STEP_MILLIS);
      nowMillis += STEP_MILLIS;
      for (int count = 0; count < capacityPerSecond / 100 && hasDueCall(); count++) {
        Call call = serverQueue.remove();
        scheduler.endWork(
            WorkClass.REQUEST,
            timer.getNanos() - (nowMillis - call.startMillis) * 1_000_000,
            /* isCompleted= */ true);
        completedCount++;
        lightCompletedCount += call.client.equals(LIGHT_CLIENT) ? 1 : 0;
        maxLatencyMillis = Math.max(maxLatencyMillis, nowMillis - call.arrivalMillis);
      }
      submitCalls(ClientId.LOCAL, ratePerSecond / 100);
    }
  }

  private boolean hasDueCall() {
    return !serverQueue.isEmpty()
        && nowMillis - serverQueue.peek().startMillis >= baseLatencyMillis;
  }
}
