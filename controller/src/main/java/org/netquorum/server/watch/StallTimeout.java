package org.netquorum.server.watch;

import io.grpc.stub.ServerCallStreamObserver;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;
import org.netquorum.api.ApiException;
import org.netquorum.api.Reason;

/** Ends a watch or a backup whose client does not read, which frees its resources. */
public final class StallTimeout {
  public static final long NANOS = 60_000_000_000L;

  private static final long POLL_INTERVAL_NANOS = 10_000_000L;

  private StallTimeout() {}

  /** Parks the thread until {@code stream} is ready or cancelled, or throws the timeout's error. */
  public static void waitUntilReady(ServerCallStreamObserver<?> stream, LongSupplier clock) {
    waitUntilReady(stream, clock, () -> {});
  }

  /** Also runs {@code check} periodically, which ends the wait by throwing. */
  static void waitUntilReady(
      ServerCallStreamObserver<?> stream, LongSupplier clock, Runnable check) {
    check.run();
    long deadlineNanos = clock.getAsLong() + NANOS;
    while (!stream.isReady() && !stream.isCancelled()) {
      if (clock.getAsLong() > deadlineNanos) {
        throw createError();
      }
      LockSupport.parkNanos(POLL_INTERVAL_NANOS);
      check.run();
    }
  }

  public static ApiException createError() {
    return new ApiException(
        Reason.OVERLOADED,
        "the client has not read the stream for "
            + NANOS / 1_000_000_000
            + " s; resume or repeat it");
  }
}
