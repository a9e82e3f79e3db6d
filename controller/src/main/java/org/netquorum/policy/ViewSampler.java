package org.netquorum.policy;

import java.util.ArrayDeque;

/** Derives the event rate and the sustained view age from the last second of samples. */
final class ViewSampler {
  private static final long WINDOW_NANOS = 1_000_000_000;

  private record Sample(long nanos, long eventCount, double ageMillis) {}

  private final ArrayDeque<Sample> samples = new ArrayDeque<>();

  void addSample(long nowNanos, long eventCount, double ageMillis) {
    samples.add(new Sample(nowNanos, eventCount, ageMillis));
    while (samples.size() > 2 && nowNanos - samples.getFirst().nanos() > WINDOW_NANOS) {
      samples.removeFirst();
    }
  }

  double getEventsPerSecond() {
    Sample first = samples.getFirst();
    Sample last = samples.getLast();
    return (last.eventCount() - first.eventCount())
        * 1e9
        / Math.max(WINDOW_NANOS, last.nanos() - first.nanos());
  }

  double getLowestAgeMillis() {
    return samples.stream().mapToDouble(Sample::ageMillis).min().orElse(0);
  }
}
