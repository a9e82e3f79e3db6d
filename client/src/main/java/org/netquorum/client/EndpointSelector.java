package org.netquorum.client;

import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** Selects controllers round-robin: healthy preferred ones, then healthy ones, then any. */
final class EndpointSelector {
  private final List<Endpoint> preferred;
  private final List<Endpoint> all;
  private final AtomicInteger counter = new AtomicInteger(ThreadLocalRandom.current().nextInt());

  EndpointSelector(List<Endpoint> preferred, List<Endpoint> all) {
    this.preferred = preferred;
    this.all = all;
  }

  List<Endpoint> getEndpoints() {
    return all;
  }

  /** Returns the controller for the next attempt, avoiding {@code previous} if possible. */
  Endpoint selectEndpoint(@Nullable Endpoint previous) {
    int offset = counter.getAndIncrement();
    Endpoint selected = findHealthy(preferred, offset, previous);
    if (selected == null) {
      selected = findHealthy(all, offset, previous);
    }
    if (selected != null) {
      return selected;
    }
    return previous != null && !previous.isSuspended()
        ? previous
        : all.get(Math.floorMod(offset, all.size()));
  }

  /**
   * Returns whether moving a call away from {@code current} can help. If all controllers are
   * silent, the cause is overload or this process, and repeating calls would add to it.
   */
  boolean hasAlternative(Endpoint current) {
    return all.stream()
        .anyMatch(other -> !other.equals(current) && !other.isSuspended() && !other.isSilent());
  }

  private static @Nullable Endpoint findHealthy(
      List<Endpoint> candidates, long offset, @Nullable Endpoint excluded) {
    for (int index = 0; index < candidates.size(); index++) {
      Endpoint candidate = candidates.get(Math.floorMod(offset + index, candidates.size()));
      if (!candidate.isSuspended() && !candidate.equals(excluded)) {
        return candidate;
      }
    }
    return null;
  }
}
