package org.netquorum.transport;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.LongSupplier;

/** The last cause of a refused handshake with each peer, for the status. Thread-safe. */
final class HandshakeProblems {
  /** A refused peer dials several times within this, so a problem that persists stays listed. */
  static final long EXPIRY_NANOS = 5_000_000_000L;

  private record Problem(String message, long recordedNanos) {}

  private final LongSupplier clock;
  private final Map<Integer, Problem> problemsById = new ConcurrentSkipListMap<>();

  HandshakeProblems(LongSupplier clock) {
    this.clock = clock;
  }

  void recordProblem(int peerId, String message) {
    problemsById.put(peerId, new Problem(message, clock.getAsLong()));
  }

  List<String> listProblems() {
    long nowNanos = clock.getAsLong();
    return problemsById.values().stream()
        .filter(problem -> nowNanos - problem.recordedNanos() < EXPIRY_NANOS)
        .map(Problem::message)
        .distinct()
        .toList();
  }
}
