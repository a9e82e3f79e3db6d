package org.netquorum.server.api;

import com.linecorp.armeria.common.logging.RequestLogProperty;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.netquorum.api.ApiException;
import org.netquorum.api.Reason;
import org.netquorum.runtime.ClientQuota;
import org.netquorum.runtime.FairQueue;

/**
 * Bounds the memory of large replies, from before they are built until they are written. A reply
 * that does not fit waits in a fair queue. While any waits and stalled replies hold a quarter of
 * the memory, their clients lose their connections. A source that holds nothing also takes memory
 * from the slow replies of a source that has several. Thread-safe.
 */
final class LargeReplyLimiter {
  private static final int CONNECTION_FACTOR = 4;
  private static final int MAX_WAITING_REPLIES = 1280;
  private static final long WAIT_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);
  private static final long CHECK_INTERVAL_MILLIS = 250;

  /** A client is stalled if it reads less than MIN_PROGRESS_BYTES during this many checks. */
  private static final int STALL_CHECK_COUNT = 4;

  private static final int MIN_PROGRESS_BYTES = 64 << 10;

  private final int limitBytes;
  private final ApiException refusal;
  private final ClientQuota memory = new ClientQuota(CONNECTION_FACTOR);
  private final ClientQuota waitingCounts = new ClientQuota(CONNECTION_FACTOR);
  private final FairQueue<Reply> waitingReplies = new FairQueue<>();
  private final SequencedSet<Reply> admittedReplies = new LinkedHashSet<>();
  private final AtomicLong stalledBytes = new AtomicLong();

  LargeReplyLimiter(int limitBytes) {
    this.limitBytes = limitBytes;
    refusal =
        new ApiException(
            Reason.OVERLOADED,
            "large replies that are not yet read fill this client's share of "
                + (limitBytes >> 20)
                + " MiB; retry later, or request smaller pages");
  }

  int getTotalBytes() {
    return memory.getTotal();
  }

  <T> CompletableFuture<T> startReply(
      ApiCall call, long estimatedBytes, Supplier<CompletableFuture<T>> work) {
    Reply reply = new Reply(call, Math.clamp(estimatedBytes, 1, limitBytes / 2));
    if (!admitOrEnqueue(reply)) {
      return CompletableFuture.failedFuture(refusal);
    }
    Future<?> timer =
        call.context
            .eventLoop()
            .scheduleWithFixedDelay(
                reply::checkProgress,
                CHECK_INTERVAL_MILLIS,
                CHECK_INTERVAL_MILLIS,
                TimeUnit.MILLISECONDS);
    CompletableFuture<T> result =
        reply.admission.thenComposeAsync(
            _ ->
                call.context.log().isComplete()
                    ? CompletableFuture.failedFuture(refusal)
                    : work.get(),
            call.context.eventLoop());
    // The work of a cancelled call still holds its memory.
    CompletableFuture.allOf(result, call.context.log().whenComplete())
        .whenCompleteAsync(
            (_, _) -> {
              timer.cancel(false);
              reply.clearStall();
              if (!reply.admission.isCompletedExceptionally()) {
                releaseMemory(reply);
              }
            },
            call.context.eventLoop());
    return result;
  }

  private synchronized boolean admitOrEnqueue(Reply reply) {
    if (reply.tryAcquireMemory()) {
      reply.admission.complete(true);
    } else if (waitingCounts.tryAcquire(reply.call.getClient(), 1, MAX_WAITING_REPLIES)) {
      waitingReplies.add(reply.call.getClient(), reply);
    } else {
      return false;
    }
    return true;
  }

  private synchronized void releaseMemory(Reply finished) {
    admittedReplies.remove(finished);
    memory.addAmount(finished.call.getClient(), -finished.sizeBytes);
    while (true) {
      // The connections that queued right after a stalled one probably do not read either.
      Reply next =
          finished.evicted
              ? waitingReplies.pollNewest(Reply::tryAcquireMemory)
              : waitingReplies.poll(Reply::tryAcquireMemory);
      if (next == null) {
        return;
      }
      waitingCounts.addAmount(next.call.getClient(), -1);
      next.admission.complete(true);
    }
  }

  /** Each source keeps its oldest reply, so slow readers cannot keep evicting each other. */
  private synchronized void evictSlowReply(Reply waiting) {
    if (admittedReplies.stream()
        .anyMatch(reply -> reply.evicted || reply.getSourceHash() == waiting.getSourceHash())) {
      return;
    }
    Map<Integer, List<Reply>> slowRepliesBySource =
        admittedReplies.stream()
            .filter(reply -> reply.isSlow)
            .collect(Collectors.groupingBy(Reply::getSourceHash));
    slowRepliesBySource.values().stream()
        .filter(replies ->
            !replies.getLast().call.connection.equals(replies.getFirst().call.connection))
        .max(Comparator.comparingInt(List::size))
        .ifPresent(replies -> replies.getLast().evict());
  }

  private final class Reply {
    final ApiCall call;
    final int sizeBytes;
    final CompletableFuture<Boolean> admission = new CompletableFuture<>();
    private final long arrivalNanos = System.nanoTime();
    volatile boolean evicted;

    /** Whether the reply has been on its way to the client for STALL_CHECK_COUNT checks. */
    volatile boolean isSlow;

    private int sendingCheckCount;
    private long lastSentBytes;
    private int stalledCheckCount;

    Reply(ApiCall call, int sizeBytes) {
      this.call = call;
      this.sizeBytes = sizeBytes;
    }

    int getSourceHash() {
      return call.getClient().sourceHash();
    }

    boolean tryAcquireMemory() {
      return memory.tryAcquire(call.getClient(), sizeBytes, limitBytes)
          && admittedReplies.add(this);
    }

    void evict() {
      evicted = true;
      call.connection.abort();
    }

    /** Runs on the event loop of the call. */
    void checkProgress() {
      if (!admission.isDone()) {
        if (System.nanoTime() - arrivalNanos >= WAIT_TIMEOUT_NANOS
            && waitingReplies.poll(this::equals) != null) {
          waitingCounts.addAmount(call.getClient(), -1);
          admission.completeExceptionally(refusal);
        } else {
          evictSlowReply(this);
        }
        return;
      }
      long sentBytes = call.connection.getSentBytes();
      boolean isSending = call.context.log().isAvailable(RequestLogProperty.RESPONSE_HEADERS);
      isSlow = isSending && ++sendingCheckCount >= STALL_CHECK_COUNT;
      if (!isSending || sentBytes - lastSentBytes >= MIN_PROGRESS_BYTES) {
        lastSentBytes = sentBytes;
        clearStall();
        return;
      }
      if (++stalledCheckCount == STALL_CHECK_COUNT) {
        stalledBytes.addAndGet(sizeBytes);
      }
      if (stalledCheckCount >= STALL_CHECK_COUNT
          && waitingCounts.getTotal() > 0
          && stalledBytes.get() >= limitBytes / 4) {
        evict();
      }
    }

    /** Runs on the event loop of the call. */
    void clearStall() {
      if (stalledCheckCount >= STALL_CHECK_COUNT) {
        stalledBytes.addAndGet(-sizeBytes);
      }
      stalledCheckCount = 0;
    }
  }
}
