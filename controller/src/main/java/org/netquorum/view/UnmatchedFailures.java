package org.netquorum.view;

import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * The failures that one end of a link has reported and that the other end may still report.
 *
 * <p>The ends have different feeds, so one can report a whole outage before the other reports its
 * start. Reads show the link as down until the failure is matched by one of the other end, or that
 * end has confirmed its ports since. An outage thus appears once (journal/view-sessions.md).
 */
final class UnmatchedFailures {
  /**
   * The watermarks that precede two reports of one failure differ by about a probe period at most.
   */
  private static final long MAX_WATERMARK_SKEW_NANOS = 120 * ViewClock.MILLISECOND_NANOS;

  /** The last unmatched failure of one link. */
  static final class Failure {
    /** The value of {@link UnmatchedFailures#getReceivedCount} after its receipt. */
    long number;

    /** Its outage lasted until this time or later. */
    long downNanos;

    /** Its outage began after this time. */
    private long afterNanos;

    private int directedLink;
    private boolean recovered;

    /** The failures at the source of the link, minus those at its target. */
    private int difference;

    /** False if the failures of the two ends may belong to different outages. */
    private boolean matchable = true;

    private long receivedMonotonicNanos;
  }

  private final ViewClock clock;
  private final IntToLongFunction vouchedNanosByEnd;
  private final Int2ObjectOpenHashMap<Failure> failuresByLink = new Int2ObjectOpenHashMap<>();
  private long receivedCount;

  /** {@code vouchedNanosByEnd} gives the last confirmation by the source of a directed link. */
  UnmatchedFailures(ViewClock clock, IntToLongFunction vouchedNanosByEnd) {
    this.clock = clock;
    this.vouchedNanosByEnd = vouchedNanosByEnd;
  }

  long getReceivedCount() {
    return receivedCount;
  }

  /** The source of {@code directedLink} failed {@code count} times after {@code afterNanos}. */
  void recordFailures(int directedLink, int count, long afterNanos) {
    Failure failure = failuresByLink.computeIfAbsent(directedLink >> 1, _ -> new Failure());
    int sign = (directedLink & 1) == 0 ? 1 : -1;
    boolean isSeparateOutage =
        sign * failure.difference < 0
            && failure.recovered
            && afterNanos - failure.afterNanos > MAX_WATERMARK_SKEW_NANOS;
    failure.matchable &= clock.isFresh(afterNanos) && !isSeparateOutage;
    failure.difference += sign * count;
    if (!failure.matchable || sign * failure.difference > 0) {
      failure.number = ++receivedCount;
      failure.directedLink = directedLink;
      failure.afterNanos = afterNanos;
      failure.downNanos = afterNanos;
      failure.recovered = false;
      failure.receivedMonotonicNanos = clock.getMonotonicNanos();
    } else if (failure.difference == 0) {
      failuresByLink.remove(directedLink >> 1);
    }
  }

  /** The source of {@code directedLink} recovered after {@code afterNanos}. */
  void recordRecovery(int directedLink, long afterNanos) {
    Failure failure = failuresByLink.get(directedLink >> 1);
    if (failure != null && failure.directedLink == directedLink) {
      failure.recovered = true;
      failure.downNanos = Math.max(failure.downNanos, afterNanos);
    }
  }

  @Nullable Failure findFailure(int directedLink) {
    return failuresByLink.isEmpty() ? null : failuresByLink.get(directedLink >> 1);
  }

  /** Returns whether any failure expired. */
  boolean removeExpired() {
    return failuresByLink
        .int2ObjectEntrySet()
        .removeIf(entry -> isExpired(entry.getIntKey(), entry.getValue()));
  }

  private boolean isExpired(int link, Failure failure) {
    // Ages are upper bounds and this is a lower bound, so a clock step expires nothing.
    long elapsedNanos = clock.getMinimumElapsedNanos(failure.receivedMonotonicNanos);
    int awaitedEnd = 2 * link + (failure.difference > 0 ? 1 : 0);
    return elapsedNanos > ViewClock.MAX_AGE_NANOS
        || (getAgeNanos(awaitedEnd) <= elapsedNanos
            && (failure.matchable || getAgeNanos(awaitedEnd ^ 1) <= elapsedNanos));
  }

  private long getAgeNanos(int directedLink) {
    return clock.getAgeNanos(vouchedNanosByEnd.applyAsLong(directedLink));
  }
}
