package org.netquorum.southbound.rules;

import java.util.concurrent.TimeUnit;

/**
 * The limit on the unanswered commands of one connection. It adapts so that the switch answers well
 * within the age bound of the view, also if it changes rules slowly. A new reservation needs five
 * round trips in sequence, so the queue in the switch is kept as short as a busy switch allows.
 */
final class CommandWindow {
  private static final int MIN_SIZE = 16;
  private static final int INITIAL_SIZE = 128;
  private static final int MAX_SIZE = 8192;

  /** The window grows below the first queueing delay, and is trimmed above the second. */
  private static final long GROW_BELOW_NANOS = TimeUnit.MILLISECONDS.toNanos(35);

  private static final long TRIM_ABOVE_NANOS = TimeUnit.MILLISECONDS.toNanos(70);

  /**
   * A busy controller delays replies too, and a smaller window would then leave the switch idle.
   */
  private static final int MIN_TRIMMED_SIZE = 128;

  /** The switch executes the other batches while the reply to one is in transit. */
  private static final int BATCHES_PER_WINDOW = 4;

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

  /** The lowest latency of a batch, which approximates the round-trip time. */
  private long minLatencyNanos = Long.MAX_VALUE;

  int getMaxBatchSize() {
    return Math.max(MIN_SIZE, getSize() / BATCHES_PER_WINDOW);
  }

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
    minLatencyNanos = Math.min(minLatencyNanos, latencyNanos);
    long queueingNanos = latencyNanos - minLatencyNanos;
    if (latencyNanos > SHRINK_ABOVE_NANOS) {
      size = Math.max(MIN_SIZE, size - Math.ceilDiv(commandCount, 2));
    } else if (queueingNanos > TRIM_ABOVE_NANOS && size > MIN_TRIMMED_SIZE) {
      size = Math.max(MIN_TRIMMED_SIZE, size - Math.ceilDiv(commandCount, 4));
    } else if (hadBacklog && queueingNanos < GROW_BELOW_NANOS) {
      size = Math.min(MAX_SIZE, size + commandCount);
    } else if (hadBacklog && size < MIN_TRIMMED_SIZE && latencyNanos < SHRINK_ABOVE_NANOS / 2) {
      size = Math.min(MIN_TRIMMED_SIZE, size + commandCount);
    }
  }
}
