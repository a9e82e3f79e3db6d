package org.netquorum.server.fence;

import java.util.function.Predicate;

/** The most recent applied positions, at a fixed resolution. Thread-safe. */
final class PositionHistory {
  private static final int CAPACITY = 8192;

  /** A log entry and a decision that were applied by the given times of the two local clocks. */
  record Position(long logIndex, long sequence, long nanos, long monotonicNanos) {
    static final Position ZERO = new Position(0, 0, Long.MIN_VALUE, Long.MIN_VALUE);
  }

  private final long resolutionNanos;
  private final Position[] positions = new Position[CAPACITY];
  private long addedCount;

  PositionHistory(long resolutionNanos) {
    this.resolutionNanos = resolutionNanos;
  }

  /** Keeps the last position of each interval of {@code resolutionNanos}. */
  synchronized void addPosition(Position position) {
    if (addedCount == 0
        || getPosition(addedCount - 1).nanos() / resolutionNanos
            != position.nanos() / resolutionNanos) {
      addedCount++;
    }
    positions[(int) ((addedCount - 1) % CAPACITY)] = position;
  }

  /** Returns the last position that satisfies {@code isEarlyEnough}, or {@link Position#ZERO}. */
  synchronized Position findLastPosition(Predicate<Position> isEarlyEnough) {
    Position found = Position.ZERO;
    long low = Math.max(0, addedCount - CAPACITY);
    long high = addedCount;
    while (low < high) {
      long middle = (low + high) >>> 1;
      if (isEarlyEnough.test(getPosition(middle))) {
        found = getPosition(middle);
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return found;
  }

  private Position getPosition(long number) {
    return positions[(int) (number % CAPACITY)];
  }
}
