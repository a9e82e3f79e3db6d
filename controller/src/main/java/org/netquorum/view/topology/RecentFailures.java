package org.netquorum.view.topology;

import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;
import org.netquorum.view.ViewClock;

/**
 * The port failures that this replica has received within the age bound. Every fresh report was
 * confirmed after the older ones.
 */
public final class RecentFailures {
  /** One failure of either end of a link. */
  static final class Failure {
    /** The feed that reported the failure. */
    final long stream;

    /** A sequence of that feed that precedes the failure. */
    final long previousSequence;

    final long receivedMonotonicNanos;

    /** The previous failure of the link, which may have expired. */
    @Nullable Failure previous;

    private final int link;
    private final long receivedTick;

    private Failure(int link, long stream, long previousSequence, ViewClock clock) {
      this.link = link;
      this.stream = stream;
      this.previousSequence = previousSequence;
      receivedMonotonicNanos = clock.getMonotonicNanos();
      receivedTick = clock.getTick();
    }
  }

  private final ViewClock clock;
  private final ArrayDeque<Failure> failures = new ArrayDeque<>();
  private final Int2ObjectOpenHashMap<Failure> lastFailureByLink = new Int2ObjectOpenHashMap<>();

  RecentFailures(ViewClock clock) {
    this.clock = clock;
  }

  void recordFailure(int directedLink, long stream, long previousSequence) {
    Failure failure = new Failure(directedLink >> 1, stream, previousSequence, clock);
    failure.previous = lastFailureByLink.put(failure.link, failure);
    failures.add(failure);
  }

  @Nullable Failure findLastFailure(int directedLink) {
    return failures.isEmpty() ? null : lastFailureByLink.get(directedLink >> 1);
  }

  public void removeExpired() {
    while (!failures.isEmpty()
        && clock.getTicksSince(failures.getFirst().receivedTick) >= ViewClock.MAX_AGE_TICKS) {
      Failure failure = failures.removeFirst();
      failure.previous = null;
      lastFailureByLink.remove(failure.link, failure);
    }
  }
}
