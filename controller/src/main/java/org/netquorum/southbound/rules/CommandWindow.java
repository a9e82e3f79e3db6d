package org.netquorum.southbound.rules;

import java.util.concurrent.TimeUnit;

/**
 * The limit on the unanswered commands of one connection. It adapts so that the switch answers well
 * within the age bound of the view, also if it changes rules slowly.
 */
final class CommandWindow {
  private static final int MIN_SIZE = 16;
  private static final int INITIAL_SIZE = 256;
  private static final int MAX_SIZE = 8192;
  private static final long GROW_BELOW_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final long SHRINK_ABOVE_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  /** Below the timeouts of a barrier and of a probe, which may be queued behind the commands. */
  private static final long MAX_LATENCY_NANOS = TimeUnit.MILLISECONDS.toNanos(800);

  /** What a switch with 5 commands/s executes in {@code MAX_LATENCY_NANOS}. */
  private static final int MIN_MEASURED_CAPACITY = 4;

  private int size = INITIAL_SIZE;

  /**
   * The number of commands that the switch executes in {@code MAX_LATENCY_NANOS}, extrapolated from
   * its fastest batch since the last late one. It caps {@code size}.
   */
  private int measuredCapacity = MIN_MEASURED_CAPACITY;

  int getSize() {
    return Math.min(size, measuredCapacity);
  }

  /** {@code hadBacklog} tells whether further commands were ready when the batch was sent. */
  void recordBatch(int commandCount, long latencyNanos, boolean hadBacklog) {
    int capacity =
        Math.clamp(
            commandCount * MAX_LATENCY_NANOS / Math.max(1, latencyNanos),
            MIN_MEASURED_CAPACITY,
            MAX_SIZE);
    measuredCapacity =
        latencyNanos > MAX_LATENCY_NANOS ? capacity : Math.max(measuredCapacity, capacity);
    if (latencyNanos > SHRINK_ABOVE_NANOS) {
      size = Math.max(MIN_SIZE, size - Math.ceilDiv(commandCount, 2));
    } else if (latencyNanos < GROW_BELOW_NANOS && hadBacklog) {
      size = Math.min(MAX_SIZE, size + commandCount);
    }
  }
}
