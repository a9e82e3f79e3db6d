package org.netquorum.client;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The controller answers two calls per millisecond of virtual time. */
class CallQueueOverloadTest {
  private static final int CAPACITY_PER_MILLISECOND = 2;

  private long nowMillis;
  private final CallQueue queue = new CallQueue(() -> nowMillis * 1_000_000, Runnable::run);
  private final ArrayDeque<TimedEntry> startedEntries = new ArrayDeque<>();
  private final List<Long> refusalDelaysMillis = new ArrayList<>();
  private int answeredCount;

  @Test
  void lastingOverloadIsRefusedAtOnceAtFullThroughput() {
    runLoad(20_000, 2 * CAPACITY_PER_MILLISECOND, CAPACITY_PER_MILLISECOND);
    assertEquals(20_000 * CAPACITY_PER_MILLISECOND, answeredCount);
    assertTrue(refusalDelaysMillis.size() > 30_000, "refused " + refusalDelaysMillis.size());
    assertEquals(List.of(0L), refusalDelaysMillis.stream().distinct().toList());

    runLoad(1_000, 1, CAPACITY_PER_MILLISECOND);
    refusalDelaysMillis.clear();
    runLoad(5_000, 1, CAPACITY_PER_MILLISECOND);
    assertEquals(List.of(), refusalDelaysMillis);
  }

  @Test
  void burstOfFourSecondsOfWorkIsNotRefused() {
    runLoad(1_600, 5, CAPACITY_PER_MILLISECOND);
    runLoad(5_000, 1, CAPACITY_PER_MILLISECOND);
    assertEquals(List.of(), refusalDelaysMillis);
  }

  @Test
  void backlogOfAStalledControllerIsNotRefused() {
    runLoad(2_000, 1, CAPACITY_PER_MILLISECOND);
    runLoad(4_000, 1, /* answerCount= */ 0);
    runLoad(5_000, 1, CAPACITY_PER_MILLISECOND);
    assertEquals(List.of(), refusalDelaysMillis);
    assertEquals(11_000, answeredCount);
  }

  /** The counts are per millisecond. */
  private void runLoad(long durationMillis, int callCount, int answerCount) {
    for (long endMillis = nowMillis + durationMillis; nowMillis < endMillis; nowMillis++) {
      for (int count = 0; count < callCount; count++) {
        TimedEntry entry = new TimedEntry();
        if (queue.startOrEnqueue(entry, /* isUrgent= */ false)) {
          entry.start();
        }
      }
      for (int count = 0; count < answerCount && !startedEntries.isEmpty(); count++) {
        answeredCount++;
        queue.endCall(startedEntries.remove(), /* isAnswered= */ true, /* isAcknowledged= */ false);
      }
    }
  }

  private final class TimedEntry implements CallQueue.Entry {
    private final long enqueueMillis = nowMillis;

    @Override
    public long getEnqueueNanos() {
      return enqueueMillis * 1_000_000;
    }

    @Override
    public String getMethodName() {
      return "Reserve";
    }

    @Override
    public void start() {
      startedEntries.add(this);
    }

    @Override
    public void shed() {
      refusalDelaysMillis.add(nowMillis - enqueueMillis);
    }
  }
}
