package org.netquorum.reservation.state;

import java.util.List;
import org.netquorum.model.Demand;
import org.netquorum.model.PathVersion;
import org.netquorum.model.ReservationRecord;

/**
 * What a new path needs of each link and transit switch. {@link SwitchShortage} covers its ends.
 *
 * @param heldPaths the paths that its reservation already books
 * @param mayUseHeadroom whether it may take the table entries that are kept for moves
 */
public record PathRequirement(
    int destination, long bandwidthMbps, List<PathVersion> heldPaths, boolean mayUseHeadroom) {
  /** Returns the requirement of a reserve or resize, which is a move if it replaces a path. */
  public static PathRequirement ofRequest(
      Demand demand, long bandwidthMbps, List<PathVersion> heldPaths) {
    return new PathRequirement(
        demand.destination(), bandwidthMbps, heldPaths, !heldPaths.isEmpty());
  }

  public static PathRequirement ofMove(ReservationRecord record, long bandwidthMbps) {
    return new PathRequirement(
        record.demand().destination(), bandwidthMbps, record.paths(), /* mayUseHeadroom= */ true);
  }
}
