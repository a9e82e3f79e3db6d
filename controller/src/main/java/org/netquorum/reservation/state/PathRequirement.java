package org.netquorum.reservation.state;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.netquorum.model.Demand;
import org.netquorum.model.PathVersion;
import org.netquorum.model.ReservationRecord;

/**
 * What a new path needs of each link and transit switch, in all directions of {@code demand}.
 * {@link SwitchShortage} covers its ends.
 *
 * @param heldPaths the forward paths that its reservation already books
 * @param mayUseHeadroom whether it may take the table entries that are kept for moves
 * @param needsStandby whether only two disjoint paths meet it
 * @param preferredPaths the current paths, of which such a pair keeps the first that has a partner.
 *     A preemption prefers them to other paths whose victims have the same priority.
 * @param stored the reservation before the change, or null in a reserve
 */
public record PathRequirement(
    Demand demand,
    long bandwidthMbps,
    List<PathVersion> heldPaths,
    List<PathVersion> heldReversePaths,
    boolean mayUseHeadroom,
    boolean needsStandby,
    List<PathVersion> preferredPaths,
    @Nullable ReservationRecord stored) {

  /**
   * Returns the requirement of a reserve, or that of one path of a resize, which is a move if it
   * replaces a path.
   *
   * @param record null in a reserve
   */
  public static PathRequirement ofRequest(
      Demand demand, long bandwidthMbps, @Nullable ReservationRecord record) {
    List<PathVersion> paths =
        record == null ? List.of() : record.listHeldPaths(/* isReverse= */ false);
    List<PathVersion> reversePaths =
        record == null ? List.of() : record.listHeldPaths(/* isReverse= */ true);
    return new PathRequirement(
        demand,
        bandwidthMbps,
        paths,
        reversePaths,
        !paths.isEmpty() || !reversePaths.isEmpty(),
        /* needsStandby= */ record == null && demand.isProtected(),
        List.of(),
        record);
  }

  public static PathRequirement ofMove(ReservationRecord record, long bandwidthMbps) {
    return new PathRequirement(
        record.demand(),
        bandwidthMbps,
        record.listHeldPaths(/* isReverse= */ false),
        record.listHeldPaths(/* isReverse= */ true),
        /* mayUseHeadroom= */ true,
        /* needsStandby= */ false,
        List.of(),
        record);
  }

  /** A standby path that replaces none keeps its table entries, so it may use no headroom. */
  public static PathRequirement ofPair(
      ReservationRecord record, long bandwidthMbps, List<PathVersion> preferredPaths) {
    return new PathRequirement(
        record.demand(),
        bandwidthMbps,
        record.listHeldPaths(/* isReverse= */ false),
        record.listHeldPaths(/* isReverse= */ true),
        /* mayUseHeadroom= */ record.getStandbyPath() != null,
        /* needsStandby= */ true,
        preferredPaths,
        record);
  }

  /** Returns the requirement of a new standby path, which prefers to keep the primary one. */
  public static PathRequirement ofProtection(ReservationRecord record) {
    return ofPair(record, record.bandwidthMbps(), record.listCurrentPaths());
  }

  public PathRequirement withBandwidth(long newBandwidthMbps) {
    return new PathRequirement(
        demand,
        newBandwidthMbps,
        heldPaths,
        heldReversePaths,
        mayUseHeadroom,
        needsStandby,
        preferredPaths,
        stored);
  }

  /** Returns the requirement of a change of {@code storedRecord}, whose demand may differ. */
  PathRequirement withStoredRecord(
      ReservationRecord storedRecord, List<PathVersion> newPreferredPaths) {
    return new PathRequirement(
        demand,
        bandwidthMbps,
        heldPaths,
        heldReversePaths,
        mayUseHeadroom,
        needsStandby,
        newPreferredPaths,
        storedRecord);
  }

  public int getPriority() {
    return demand.options().priority();
  }

  public boolean isBidirectional() {
    return demand.options().bidirectional();
  }
}
