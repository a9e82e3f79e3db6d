package org.netquorum.model;

import java.util.List;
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

  public boolean isEthernet() {
    return options.payload() == DemandOptions.Payload.ETHERNET;
  }

  public int getDirectionCount() {
    return options.bidirectional() ? 2 : 1;
  }

  /** Returns this demand as seen from its destination. */
  public Demand reverse() {
    return new Demand(
        destination,
        source,
        maxDelayMicros,
        match == null ? null : match.reverse(options.payload()),
        options);
  }

  /** Returns this demand, followed by its {@link #reverse} if it is bidirectional. */
  public List<Demand> listDirections() {
    return options.bidirectional() ? List.of(this, reverse()) : List.of(this);
  }

  /** Ignores {@code allowOverlap}, which matters only when a reservation is created. */
  public boolean isEquivalent(Demand other) {
    return withoutOverlap().equals(other.withoutOverlap());
  }

  private Demand withoutOverlap() {
    return new Demand(source, destination, maxDelayMicros, match, options.withAllowOverlap(false));
  }
}
