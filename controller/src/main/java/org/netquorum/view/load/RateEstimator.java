package org.netquorum.view.load;

import it.unimi.dsi.fastutil.ints.Int2LongMap;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;
import org.netquorum.view.peer.ViewClock;

/**
 * Finds the interval over which the counters of one switch give a rate. A switch reads its counters
 * at an unknown time between the request and the reply, so the interval is taken from its own
 * clock. Without one, the interval is lengthened until the delays of its two readings hardly
 * matter.
 */
final class RateEstimator {
  /** Readings closer than this give no usable rate. */
  private static final long MINIMUM_INTERVAL_NANOS = 20 * ViewClock.MILLISECOND_NANOS;

  /** Open vSwitch states durations in milliseconds. */
  private static final long DURATION_TOLERANCE_NANOS = 2 * ViewClock.MILLISECOND_NANOS;

  /** An estimated interval is at least this many times as long as its possible error. */
  private static final int MINIMUM_INTERVAL_TO_ERROR_RATIO = 10;

  private static final int MAX_READING_COUNT = 16;

  /** Ten times the 20 ms in which the counters of a refreshed reading are updated. */
  private static final long MINIMUM_REFRESHED_INTERVAL_NANOS = 200 * ViewClock.MILLISECOND_NANOS;

  /** About one second, so that a revalidation that is late by one poll hardly matters. */
  private static final int MAX_REFRESHED_READING_COUNT = 8;

  /**
   * @param durationNanos the switch's clock, which may be unsupported or reset
   */
  record Reading(
      long requestNanos,
      long replyNanos,
      long durationNanos,
      Int2LongMap bytesByPort,
      Int2LongMap receivedBytesByPort) {
    long getRoundTripNanos() {
      return replyNanos - requestNanos;
    }
  }

  /** An earlier reading, and the time from it to the newest. */
  record Interval(Reading start, long lengthNanos) {}

  /** Newest first. A switch with a clock needs only one. */
  private final Deque<Reading> readings = new ArrayDeque<>();

  /**
   * Like {@link #addReading}, for counters that the switch updates only at some time before it
   * reads them. The interval is the longest one available.
   */
  @Nullable Interval addRefreshedReading(Reading reading) {
    Reading previous = readings.peekFirst();
    if (previous != null && hasResetCounter(previous, reading)) {
      readings.clear();
    }
    readings.addFirst(reading);
    while (readings.size() > MAX_REFRESHED_READING_COUNT) {
      readings.removeLast();
    }
    Reading start = readings.getLast();
    long lengthNanos =
        hasClock(start, reading)
            ? reading.durationNanos() - start.durationNanos()
            : computeMidpointNanos(start, reading);
    return lengthNanos < MINIMUM_REFRESHED_INTERVAL_NANOS ? null : new Interval(start, lengthNanos);
  }

  /** Returns null if the readings so far give no accurate rate. */
  @Nullable Interval addReading(Reading reading) {
    Reading previous = readings.peekFirst();
    if (previous == null) {
      readings.addFirst(reading);
      return null;
    }
    long lengthNanos = reading.durationNanos() - previous.durationNanos();
    boolean hasClock = hasClock(previous, reading);
    if ((hasClock ? lengthNanos : reading.requestNanos() - previous.requestNanos())
        < MINIMUM_INTERVAL_NANOS) {
      return null;
    }
    boolean isReset = !hasClock && hasResetCounter(previous, reading);
    while (readings.size() > (isReset ? 1 : MAX_READING_COUNT)) {
      readings.removeLast();
    }
    Interval interval = hasClock ? new Interval(previous, lengthNanos) : estimateInterval(reading);
    if (hasClock || isReset) {
      readings.clear();
    }
    readings.addFirst(reading);
    return interval;
  }

  /**
   * Returns the shortest accurate interval, measured between the midpoints of two round trips. What
   * a round trip has above the shortest one may lie on either side of its reading.
   */
  private @Nullable Interval estimateInterval(Reading end) {
    long shortestNanos = end.getRoundTripNanos();
    for (Reading reading : readings) {
      shortestNanos = Math.min(shortestNanos, reading.getRoundTripNanos());
    }
    for (Reading start : readings) {
      long lengthNanos = computeMidpointNanos(start, end);
      long errorNanos = (start.getRoundTripNanos() + end.getRoundTripNanos()) / 2 - shortestNanos;
      if (lengthNanos >= MINIMUM_INTERVAL_TO_ERROR_RATIO * errorNanos) {
        return new Interval(start, lengthNanos);
      }
    }
    return null;
  }

  /** Returns the time between the midpoints of the two round trips. */
  private static long computeMidpointNanos(Reading start, Reading end) {
    return (end.requestNanos() - start.requestNanos() + end.replyNanos() - start.replyNanos()) / 2;
  }

  /** Returns whether the durations differ by a time that the two round trips allow. */
  private static boolean hasClock(Reading start, Reading end) {
    long lengthNanos = end.durationNanos() - start.durationNanos();
    return lengthNanos > 0
        && lengthNanos >= end.requestNanos() - start.replyNanos() - DURATION_TOLERANCE_NANOS
        && lengthNanos <= end.replyNanos() - start.requestNanos() + DURATION_TOLERANCE_NANOS;
  }

  private static boolean hasResetCounter(Reading earlier, Reading later) {
    return later.bytesByPort().int2LongEntrySet().stream()
        .anyMatch(port -> port.getLongValue() < earlier.bytesByPort().get(port.getIntKey()));
  }
}
