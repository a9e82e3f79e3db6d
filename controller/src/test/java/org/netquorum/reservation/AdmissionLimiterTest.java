package org.netquorum.reservation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayDeque;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.netquorum.api.Reason;
import org.netquorum.client.NetquorumException;
import org.netquorum.fairness.ClientId;
import org.netquorum.model.ManualScheduler;

/** Runs the limiter in simulated time, before a FIFO server with a capacity and a base latency. */
class AdmissionLimiterTest {
  private static final int MAX_LIMIT = 4096;

  private record Call(AdmissionLimiter.Permit permit, long startMillis) {}

  private final ManualScheduler scheduler = new ManualScheduler();
  private boolean hasLeader = true;
  private final AdmissionLimiter limiter =
      new AdmissionLimiter(scheduler, () -> 12, () -> hasLeader, "writes", MAX_LIMIT);
  private final ArrayDeque<Call> queue = new ArrayDeque<>();
  private int capacityPerSecond = 4000;
  private int baseLatencyMillis = 250;
  private long nowMillis;
  private int refusalCount;
  private int completedCount;
  private long maxLatencyMillis;

  @Test
  void sustainableRateIsNotRefused() {
    runLoad(3000, 30_000);
    assertEquals(0, refusalCount);
  }

  @Test
  void sustainableRateOfLateCallsIsNotRefused() {
    baseLatencyMillis = 500;
    runLoad(3000, 30_000);
    assertEquals(0, refusalCount);
  }

  @Test
  void closedLoopWithinTheShareOfTheClusterIsNotRefused() {
    capacityPerSecond = 100;
    startCalls(200);
    runLoad(100, 20_000);
    assertEquals(0, refusalCount);
  }

  @Test
  void burstsUpToTheMaximumAreAdmitted() {
    capacityPerSecond = 2000;
    for (int burst = 0; burst < 3; burst++) {
      startCalls(MAX_LIMIT);
      runLoad(0, 3000);
    }
    assertEquals(0, refusalCount);
    startCalls(MAX_LIMIT + 1);
    assertEquals(1, refusalCount);
  }

  @ParameterizedTest
  @ValueSource(ints = {400, 3000})
  void callsWaitThroughAnElection(int ratePerSecond) {
    runLoad(ratePerSecond, 2000);
    capacityPerSecond = 0;
    runLoad(ratePerSecond, 600);
    hasLeader = false;
    runLoad(ratePerSecond, 400);
    hasLeader = true;
    limiter.onLeaderChanged();
    capacityPerSecond = ratePerSecond * 5 / 4;
    runLoad(ratePerSecond, 10_000);
    assertEquals(0, refusalCount);
  }

  @Test
  void repeatedElectionsDoNotRaiseTheLimitOfAnOverloadedController() {
    capacityPerSecond = 400;
    runLoad(1200, 8000);
    for (int step = 0; step < 50; step++) {
      limiter.onLeaderChanged();
      // One fast call, such as an invalid one, takes the permit of a queued call.
      queue.removeLast().permit().release();
      limiter.acquirePermit(ClientId.LOCAL).release();
      runLoad(1200, 100);
    }
    assertTrue(limiter.getLimit() <= 400, "limit " + limiter.getLimit());
  }

  @Test
  void minorityOfBlockedCallsDoesNotLowerTheLimit() {
    for (int step = 0; step < 1000; step++) {
      scheduler.schedule(4_500_000_000L, limiter.acquirePermit(ClientId.LOCAL)::release);
      runLoad(300, 10);
    }
    assertEquals(MAX_LIMIT, limiter.getLimit());
  }

  @Test
  void overloadKeepsTheThroughputAndBoundsTheLatencyAndEndsAtOnce() {
    capacityPerSecond = 400;
    runLoad(1200, 8000);
    completedCount = 0;
    maxLatencyMillis = 0;
    runLoad(1200, 10_000);
    assertEquals(4000, completedCount);
    assertTrue(maxLatencyMillis <= 900, "maxLatencyMillis " + maxLatencyMillis);

    refusalCount = 0;
    runLoad(100, 4000);
    assertEquals(0, refusalCount);
    assertEquals(MAX_LIMIT, limiter.getLimit());
  }

  @Test
  void stallUnderALeaderRefusesNewCallsUntilItEnds() {
    capacityPerSecond = 0;
    runLoad(500, 1500);
    refusalCount = 0;
    runLoad(500, 1000);
    assertEquals(500, refusalCount);

    capacityPerSecond = 4000;
    runLoad(500, 1000);
    refusalCount = 0;
    runLoad(500, 3000);
    assertEquals(0, refusalCount);
  }

  @Test
  void clientAtTheLimitLeavesPermitsForOtherConnectionsAndSources() {
    startCalls(MAX_LIMIT + 1);
    assertEquals(1, refusalCount);
    limiter.acquirePermit(new ClientId(0, 1));
    assertThrows(
        NetquorumException.class,
        () ->
            IntStream.range(2, MAX_LIMIT / 4)
                .forEach(port -> limiter.acquirePermit(new ClientId(0, port))));
    limiter.acquirePermit(new ClientId(1, 1));
  }

  private void startCalls(long count) {
    for (int index = 0; index < count; index++) {
      try {
        queue.add(new Call(limiter.acquirePermit(ClientId.LOCAL), nowMillis));
      } catch (NetquorumException refusal) {
        assertEquals(Reason.OVERLOADED, refusal.getReason());
        refusalCount++;
      }
    }
  }

  /** Both rates must be multiples of 100, since a step is 10 ms. */
  private void runLoad(int ratePerSecond, int durationMillis) {
    for (int step = 0; step < durationMillis / 10; step++) {
      scheduler.advanceMillis(10);
      nowMillis += 10;
      for (int count = 0; count < capacityPerSecond / 100 && hasDueCall(); count++) {
        Call call = queue.remove();
        call.permit().release();
        completedCount++;
        maxLatencyMillis = Math.max(maxLatencyMillis, nowMillis - call.startMillis());
      }
      startCalls(ratePerSecond / 100);
    }
  }

  private boolean hasDueCall() {
    return !queue.isEmpty() && nowMillis - queue.peek().startMillis() >= baseLatencyMillis;
  }
}
