package org.netquorum.model;

import static java.util.Objects.requireNonNullElse;

import org.jspecify.annotations.Nullable;
import org.netquorum.model.DemandOptions.Exclusions;

/**
 * What a resize changes besides the bandwidth. A null field keeps its value.
 *
 * @param reroutes whether the reservation moves to the best path even if its own still fits
 */
public record DemandEdit(
    @Nullable Long maxDelayMicros,
    @Nullable Integer priority,
    DemandOptions.@Nullable Protection protection,
    @Nullable Exclusions exclusions,
    @Nullable String description,
    boolean reroutes) {
  public static final DemandEdit NONE = new DemandEdit(null, null, null, null, null, false);
  public static final DemandEdit REROUTE = new DemandEdit(null, null, null, null, null, true);

  /** Returns {@code record} with the edited demand, and with its paths as they are. */
  public ReservationRecord applyTo(ReservationRecord record) {
    if (equals(NONE)) {
      return record;
    }
    Demand demand = record.demand();
    DemandOptions options = demand.options();
    return record.withDemand(
        new Demand(
            demand.source(),
            demand.destination(),
            requireNonNullElse(maxDelayMicros, demand.maxDelayMicros()),
            demand.match(),
            new DemandOptions(
                options.allowOverlap(),
                options.bidirectional(),
                options.payload(),
                requireNonNullElse(priority, options.priority()),
                requireNonNullElse(protection, options.protection()),
                requireNonNullElse(exclusions, options.exclusions()),
                requireNonNullElse(description, options.description()),
                options.tenant())));
  }

  /** Returns whether the edit sets anything that the paths must meet. */
  public boolean constrainsPath() {
    return maxDelayMicros != null
        || exclusions != null
        || protection == DemandOptions.Protection.STANDBY;
  }
}
