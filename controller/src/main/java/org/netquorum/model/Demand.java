package org.netquorum.model;

import org.jspecify.annotations.Nullable;

/** What an application asked for, apart from the bandwidth. Switches are inventory indexes. */
public record Demand(
    int source,
    int destination,
    long maxDelayMicros,
    @Nullable TrafficMatch match,
    DemandOptions options) {
  public Demand(int source, int destination, long maxDelayMicros, @Nullable TrafficMatch match) {
    this(source, destination, maxDelayMicros, match, DemandOptions.DEFAULT);
  }

  /** Ignores {@code allowOverlap}, which matters only when a reservation is created. */
  public boolean isEquivalent(Demand other) {
    return withoutOverlap().equals(other.withoutOverlap());
  }

  private Demand withoutOverlap() {
    return new Demand(source, destination, maxDelayMicros, match, options.withAllowOverlap(false));
  }
}
