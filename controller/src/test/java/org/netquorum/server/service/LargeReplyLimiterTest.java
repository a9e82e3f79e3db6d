package org.netquorum.server.service;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.fail;

import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.netquorum.api.Reason;
import org.netquorum.client.NetquorumException;

class LargeReplyLimiterTest {
  @Test
  void replyPastTheLimitIsRefusedUnstartedUntilAnotherEnds() {
    LargeReplyLimiter limiter = new LargeReplyLimiter();
    CompletableFuture<String> first = new CompletableFuture<>();
    limiter.startReply(() -> first);
    for (int count = 1; count < LargeReplyLimiter.MAX_PENDING_REPLIES; count++) {
      limiter.startReply(CompletableFuture::new);
    }
    Throwable refusal = limiter.startReply(() -> fail("the work started")).exceptionNow();
    assertEquals(Reason.OVERLOADED, ((NetquorumException) refusal).getReason());

    first.completeExceptionally(new NetquorumException(Reason.NO_QUORUM, "no quorum"));
    assertEquals(
        "page", limiter.startReply(() -> CompletableFuture.completedFuture("page")).resultNow());
  }
}
