package org.netquorum.client;

/**
 * A token bucket for the retries after {@code OVERLOADED}. It holds enough for a burst of calls. In
 * a sustained overload it is exhausted, so that refusals reach the caller instead of multiplying
 * the load (journal/overload.md). Thread-safe.
 */
final class RetryBudget {
  static final int MAX_RETRY_COUNT = 16_384;
  static final int RESPONSES_PER_RETRY = 10;

  private int tokenCount = MAX_RETRY_COUNT * RESPONSES_PER_RETRY;

  synchronized void recordResponse() {
    tokenCount = Math.min(tokenCount + 1, MAX_RETRY_COUNT * RESPONSES_PER_RETRY);
  }

  synchronized boolean tryAcquireRetry() {
    if (tokenCount < RESPONSES_PER_RETRY) {
      return false;
    }
    tokenCount -= RESPONSES_PER_RETRY;
    return true;
  }
}
