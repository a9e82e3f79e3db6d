package org.netquorum.server.api;

import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.netquorum.runtime.WriteFence;

/**
 * The fences of one request whose caller sent none. The first precedes the arrival of the request,
 * so it can also precede a write that was answered before the request was sent. {@link FencedCall}
 * makes the later ones safe. They also never pass {@link FenceSource#getMinimumTimeoutNanos}, which
 * limits the harm of a proxy that keeps waiting after its own client has gone.
 */
final class FenceRenewal {
  /** Each needs a probe, and {@link Http1Prober} has four. */
  private static final int MAX_RENEWAL_COUNT = 4;

  private final FenceSource source;
  private final long limitNanos;
  private long logIndex;
  private int renewalCount;
  private boolean isExhausted;

  FenceRenewal(FenceSource source, WriteFence first) {
    this.source = source;
    limitNanos = first.nanos() + source.getMinimumTimeoutNanos();
    logIndex = first.logIndex();
    isExhausted = first.isFromCaller();
  }

  /**
   * Returns the fence with which to repeat a request that got {@code STALE_FENCE}, or null. The
   * request may be repeated only if its caller still waits after the fence is known.
   */
  @Nullable CompletableFuture<WriteFence> renewFence() {
    if (isExhausted) {
      return null;
    }
    long nowNanos = source.getNanos();
    WriteFence local = source.getFenceAt(Math.min(nowNanos, limitNanos));
    if (++renewalCount < MAX_RENEWAL_COUNT
        && nowNanos <= limitNanos
        && local.logIndex() > logIndex) {
      logIndex = local.logIndex();
      return CompletableFuture.completedFuture(local);
    }
    isExhausted = true;
    return source.readFenceAt(limitNanos);
  }
}
