package org.netquorum.client;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.netquorum.client.CallQueue.GUARANTEED_CALLS_PER_METHOD;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The clock is constant, and the controller acknowledges each call at once. */
class CallQueueTest {
  private final CallQueue queue = new CallQueue(() -> 0, Runnable::run);

  private final class FakeEntry implements CallQueue.Entry {
    private final String methodName;
    boolean isStarted;
    boolean isShed;

    FakeEntry(String methodName) {
      this.methodName = methodName;
    }

    @Override
    public long getEnqueueNanos() {
      return 0;
    }

    @Override
    public String getMethodName() {
      return methodName;
    }

    @Override
    public void start() {
      assertFalse(isStarted || isShed);
      isStarted = true;
      queue.acknowledgeCall();
    }

    @Override
    public void shed() {
      assertFalse(isStarted || isShed);
      isShed = true;
    }
  }

  private FakeEntry submitCall(String methodName) {
    FakeEntry entry = new FakeEntry(methodName);
    if (queue.startOrEnqueue(entry, /* isUrgent= */ methodName.equals("Release"))) {
      entry.start();
    }
    return entry;
  }

  private List<FakeEntry> submitCalls(String methodName, int count) {
    return Stream.generate(() -> submitCall(methodName)).limit(count).toList();
  }

  private static long countStarted(List<FakeEntry> entries) {
    return entries.stream().filter(entry -> entry.isStarted).count();
  }

  @Test
  void methodKeepsItsGuaranteedSlotsWhileUrgentCallsFillTheWindow() {
    submitCalls("Release", 6000);
    List<FakeEntry> reserves = submitCalls("Reserve", 2 * GUARANTEED_CALLS_PER_METHOD);
    assertEquals(GUARANTEED_CALLS_PER_METHOD, countStarted(reserves));

    FakeEntry expired = reserves.get(GUARANTEED_CALLS_PER_METHOD);
    queue.expireEntry(expired);
    assertTrue(expired.isShed);
    queue.endCall(reserves.getFirst(), /* isAnswered= */ true, /* isAcknowledged= */ true);
    assertEquals(GUARANTEED_CALLS_PER_METHOD + 1, countStarted(reserves));
    assertTrue(reserves.get(GUARANTEED_CALLS_PER_METHOD + 1).isStarted);
  }

  /** Asserts the symptom of the known issue OUTAGE-46. */
  @Test
  void moreWaitingWritesThanTheAllowanceBlockTheirOwnMethod() {
    submitCalls("Resize", 4096);
    assertTrue(submitCall("Resize").isStarted);
    submitCalls("Resize", CallQueue.BASE_WINDOW_SIZE);
    assertFalse(submitCall("Resize").isStarted, "OUTAGE-46 is fixed");
  }
}
