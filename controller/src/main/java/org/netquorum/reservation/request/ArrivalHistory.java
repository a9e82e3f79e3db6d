package org.netquorum.reservation.request;

import java.util.ArrayDeque;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.netquorum.reservation.state.ReservationStateMachine;
import org.netquorum.runtime.PauseDetector;
import org.netquorum.runtime.Scheduler;

/**
 * Tells what this controller had applied before a request was sent. A retry states its age. A
 * request that is read just after a pause of the process may have waited in its socket for the
 * whole pause, while its caller timed out and wrote through another controller
 * (journal/abandoned-writes.md). State thread only.
 */
final class ArrivalHistory {
  private static final long TICK_NANOS = 20_000_000L;
  private static final long LONG_PAUSE_NANOS = 500_000_000L;

  /** The time allowed for reading the requests that were queued during a long pause. */
  private static final long BACKLOG_NANOS = 1_000_000_000L;

  private static final long SAMPLE_PERIOD_NANOS = 250_000_000L;
  private static final int MAX_SAMPLE_COUNT = 4096;

  /** Allows for a request's transmission; a client fails over from a silent controller sooner. */
  private static final long TRANSMISSION_NANOS = 2_000_000_000L;

  /** A decision and a log entry that were applied by the time {@code nanos}. */
  record Position(long sequence, long logIndex, long nanos) {}

  /** Requests that were read before {@code endNanos} may have been sent at {@code start}. */
  private record Backlog(Position start, long endNanos) {}

  private final Scheduler scheduler;
  private final ReservationStateMachine state;
  private final PauseDetector pauses;
  private final TreeMap<Long, Position> samplesByNanos = new TreeMap<>();
  private final ArrayDeque<Backlog> backlogs = new ArrayDeque<>();
  private Position lastTick;
  private long lastPauseEndNanos;

  ArrivalHistory(Scheduler scheduler, ReservationStateMachine state) {
    this.scheduler = scheduler;
    this.state = state;
    pauses = new PauseDetector(scheduler::getNanos, 2 * TICK_NANOS);
    lastTick = getPosition();
    lastPauseEndNanos = lastTick.nanos() - BACKLOG_NANOS;
    scheduler.repeat(TICK_NANOS, this::recordTick);
    scheduler.repeat(SAMPLE_PERIOD_NANOS, this::recordSample);
  }

  /**
   * Returns the position before the first long pause that may have delayed a request which was read
   * at {@code arrivalNanos}, or its cancellation. Returns null if there was none.
   */
  @Nullable Position findPositionBeforePause(long arrivalNanos) {
    detectBacklog();
    for (Backlog backlog : backlogs) {
      if (arrivalNanos < backlog.endNanos()) {
        return backlog.start();
      }
    }
    return null;
  }

  /** Returns the time for which the process has run without even a short pause. */
  long getNanosSincePause() {
    detectBacklog();
    return scheduler.getNanos() - lastPauseEndNanos;
  }

  /** Returns a position that was committed before the first attempt of a request was sent. */
  Position getPositionBeforeRequest(long arrivalNanos, long retryAgeMillis) {
    long sentNanos = arrivalNanos - TRANSMISSION_NANOS - retryAgeMillis * 1_000_000;
    Map.Entry<Long, Position> sample = samplesByNanos.floorEntry(sentNanos);
    return sample == null ? new Position(0, 0, sentNanos) : sample.getValue();
  }

  private void recordTick() {
    // The position is read first, so that it precedes any pause that is not detected yet.
    Position position = getPosition();
    detectBacklog();
    lastTick = position;
    backlogs.removeIf(backlog -> position.nanos() - backlog.endNanos() > Write.TIMEOUT_NANOS);
  }

  private void detectBacklog() {
    long pauseNanos = pauses.detectPause();
    if (pauseNanos > 0) {
      lastPauseEndNanos = scheduler.getNanos();
    }
    if (pauseNanos >= LONG_PAUSE_NANOS) {
      boolean extendsBacklog =
          !backlogs.isEmpty() && lastTick.nanos() < backlogs.getLast().endNanos();
      Position start = extendsBacklog ? backlogs.removeLast().start() : lastTick;
      backlogs.add(new Backlog(start, lastPauseEndNanos + BACKLOG_NANOS));
    }
  }

  private void recordSample() {
    Position position = getPosition();
    samplesByNanos.put(position.nanos(), position);
    if (samplesByNanos.size() > MAX_SAMPLE_COUNT) {
      samplesByNanos.pollFirstEntry();
    }
  }

  private Position getPosition() {
    return new Position(state.getLastSequence(), state.getLastIndex(), scheduler.getNanos());
  }
}
