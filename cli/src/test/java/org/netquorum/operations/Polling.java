package org.netquorum.operations;

import static org.junit.jupiter.api.Assertions.assertNotEquals;

import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.netquorum.api.Reason;
import org.netquorum.client.NetquorumException;

/** Waits for a state of a real cluster. */
public final class Polling {
  private static final long TIMEOUT_NANOS = TimeUnit.MINUTES.toNanos(2);

  private Polling() {}

  /** Repeats {@code request}, also after an API error, and returns its first accepted result. */
  public static <T> T waitUntil(Callable<T> request, Predicate<T> condition) throws Exception {
    long startNanos = System.nanoTime();
    Object lastResult = null;
    while (System.nanoTime() - startNanos < TIMEOUT_NANOS) {
      try {
        T result = request.call();
        if (condition.test(result)) {
          return result;
        }
        lastResult = result;
      } catch (NetquorumException failure) {
        assertNotEquals(Reason.INVALID_ARGUMENT, failure.getReason(), failure.getMessage());
        lastResult = failure;
      }
      Thread.sleep(50);
    }
    throw new AssertionError("the condition is still false; last result: " + lastResult);
  }
}
