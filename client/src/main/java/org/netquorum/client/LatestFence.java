package org.netquorum.client;

import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.netquorum.api.FenceToken;

/**
 * The newest fence from any of a client's streams, which therefore follows the client's own writes.
 * Thread-safe.
 */
final class LatestFence {
  /** An older fence is as safe, but may precede the request history, which fails a retry. */
  private static final long MAX_AGE_NANOS = TimeUnit.SECONDS.toNanos(1);

  private @Nullable FenceToken fence;
  private long receivedNanos;

  /** {@code replaces} keeps a lower fence too, as from a new cluster at the same URL. */
  synchronized void recordFence(FenceToken received, boolean replaces) {
    if (replaces || fence == null || received.sequence() >= fence.sequence()) {
      fence = received;
      receivedNanos = System.nanoTime();
    }
  }

  synchronized boolean isOld() {
    return System.nanoTime() - receivedNanos > MAX_AGE_NANOS;
  }

  /** Requires {@link #recordFence}. */
  synchronized FenceToken getFence() {
    return Objects.requireNonNull(fence);
  }
}
