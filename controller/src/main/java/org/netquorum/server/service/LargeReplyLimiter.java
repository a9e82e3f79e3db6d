package org.netquorum.server.service;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;
import org.netquorum.api.Reason;
import org.netquorum.client.NetquorumException;

/** Bounds the replies of several megabytes that wait for a quorum or for the background pool. */
final class LargeReplyLimiter {
  static final int MAX_PENDING_REPLIES = 32;

  private final Semaphore permits = new Semaphore(MAX_PENDING_REPLIES);

  /** Runs {@code work}, which must not throw, or fails with {@code OVERLOADED} at the limit. */
  <T> CompletableFuture<T> startReply(Supplier<CompletableFuture<T>> work) {
    if (!permits.tryAcquire()) {
      return CompletableFuture.failedFuture(
          new NetquorumException(
              Reason.OVERLOADED,
              "this controller is building " + MAX_PENDING_REPLIES + " listings; retry later"));
    }
    return work.get().whenComplete((_, _) -> permits.release());
  }
}
