package org.netquorum.view.feed;

import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import java.util.function.LongUnaryOperator;
import org.netquorum.view.peer.ViewClock;

/**
 * The port failures that this replica has received within the age bound. Every fresh report was
 * confirmed after the older ones.
 *
 * <p>Every controller records every failure of a storm, and few are looked up. They are therefore
 * appended to a ring, and indexed by link only for a lookup.
 */
public final class RecentFailures {
  /** The result of {@link #findReceiptNanos} if there is no such failure. */
  public static final long NONE = Long.MIN_VALUE;

  // The fields of one failure, which is that of either end of a link.
  private static final int LINK = 0;

  /** The feed that reported the failure. */
  private static final int STREAM = 1;

  /** A sequence of that feed that precedes the failure. */
  private static final int PREVIOUS_SEQUENCE = 2;

  private static final int RECEIVED_MONOTONIC_NANOS = 3;
  private static final int RECEIVED_TICK = 4;

  /** The number of the link's previous failure, which may have expired. */
  private static final int PREVIOUS_NUMBER = 5;

  private static final int FIELD_COUNT = 6;

  private final ViewClock clock;
  private int capacity = 64;
  private long[] fields = new long[capacity * FIELD_COUNT];
  private long[] lastNumbersByLink = LongArrays.EMPTY_ARRAY;

  // Failures are numbered from 1.
  private long firstNumber = 1;
  private long firstUnindexedNumber = 1;
  private long nextNumber = 1;

  RecentFailures(ViewClock clock) {
    this.clock = clock;
  }

  void recordFailure(int directedLink, long stream, long previousSequence) {
    if (nextNumber - firstNumber == capacity) {
      // In a ring of twice the capacity, each failure is at its offset in one of the two copies.
      fields = Arrays.copyOf(fields, 2 * fields.length);
      System.arraycopy(fields, 0, fields, fields.length / 2, fields.length / 2);
      capacity *= 2;
    }
    int offset = getOffset(nextNumber++);
    fields[offset + LINK] = directedLink >> 1;
    fields[offset + STREAM] = stream;
    fields[offset + PREVIOUS_SEQUENCE] = previousSequence;
    fields[offset + RECEIVED_MONOTONIC_NANOS] = clock.getMonotonicNanos();
    fields[offset + RECEIVED_TICK] = clock.getTick();
  }

  /**
   * Returns the monotonic time of receipt of the link's last failure that a session may have seen,
   * or {@link #NONE}. {@code sequenceByStream} gives the session's sequence in each feed.
   */
  public long findReceiptNanos(int directedLink, LongUnaryOperator sequenceByStream) {
    if (firstNumber == nextNumber) {
      return NONE;
    }
    indexFailures();
    int link = directedLink >> 1;
    long number = link < lastNumbersByLink.length ? lastNumbersByLink[link] : 0;
    while (number >= firstNumber) {
      int offset = getOffset(number);
      if (sequenceByStream.applyAsLong(fields[offset + STREAM])
          > fields[offset + PREVIOUS_SEQUENCE]) {
        return fields[offset + RECEIVED_MONOTONIC_NANOS];
      }
      number = fields[offset + PREVIOUS_NUMBER];
    }
    return NONE;
  }

  private void indexFailures() {
    for (long number = Math.max(firstNumber, firstUnindexedNumber); number < nextNumber; number++) {
      int offset = getOffset(number);
      int link = (int) fields[offset + LINK];
      lastNumbersByLink = LongArrays.grow(lastNumbersByLink, link + 1);
      fields[offset + PREVIOUS_NUMBER] = lastNumbersByLink[link];
      lastNumbersByLink[link] = number;
    }
    firstUnindexedNumber = nextNumber;
  }

  public void removeExpired() {
    while (firstNumber < nextNumber
        && clock.getTicksSince(fields[getOffset(firstNumber) + RECEIVED_TICK])
            >= ViewClock.MAX_AGE_TICKS) {
      firstNumber++;
    }
  }

  private int getOffset(long number) {
    return (int) (number & (capacity - 1)) * FIELD_COUNT;
  }
}
