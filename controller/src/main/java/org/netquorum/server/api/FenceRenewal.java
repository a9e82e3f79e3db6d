package org.netquorum.server.api;

import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.netquorum.runtime.WriteFence;

/**
 * The fences of one request whose caller sent none. The first precedes the arrival of the request,
 * so it can also precede a write that was answered before the request was sent. Later ones never
 * pass the end of the caller's minimum timeout, whenever they are taken.
 */
final class FenceRenewal {
  private final FenceSource source;
  private final long limitNanos;
  private long logIndex;
  private boolean isExhausted;

  FenceRenewal(FenceSource source, WriteFence first) {
    this.source = source;
    limitNanos = first.nanos() + source.getMinimumTimeoutNanos();
    logIndex = first.logIndex();
    isExhausted = first.isFromCaller();
  }

  /**
   * Returns the fence with which to repeat a request that got {@code STALE_FENCE}, or null. The
   * request must not be repeated if it is cancelled by the time the fence is known.
   */
  @Nullable CompletableFuture<WriteFence> renewFence() {
    if (isExhausted) {
      return null;
    }
    long nowNanos = source.getNanos();
    WriteFence local = source.getFenceAt(Math.min(nowNanos, limitNanos));
    if (nowNanos <= limitNanos && local.logIndex() > logIndex) {
      logIndex = local.logIndex();
      return CompletableFuture.completedFuture(local);
    }
    isExhausted = true;
    return source.readFenceAt(limitNanos);
  }
}
