package org.netquorum.model;

import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The replicated state of one reservation; flow rules are a function of these records.
 *
 * <p>Every path of every {@link Leg} has transit and egress rules. The ingress rule of an active
 * leg must move to its last path once the other hops are confirmed; a record that is not {@code
 * ACTIVE} has no active leg. The ingress owner then confirms {@code revision} for that leg, which
 * retires its older paths. A released record is removed once all legs are confirmed. A resize that
 * fits the current paths changes {@code revision} and {@code bandwidthMbps} only.
 *
 * <p>The paths of a reverse leg are those of the forward leg, over the same links in the opposite
 * order and with the same revisions. Each ingress retires them by itself. A path between two ports
 * of one switch has no links.
 *
 * <p>A protected record also has a <em>standby</em> leg per direction, whose current path is
 * disjoint from the primary one. The ingress may use either at any time. A <em>promotion</em>
 * exchanges the two legs. An inactive standby leg ends with its next confirmation.
 *
 * <p>If the ingress does not confirm, a {@link Gate} frees the retired paths instead, and leaves
 * the leg unconfirmed. Release 0.3.0 instead <em>truncated</em> such a path to its first link; that
 * path has no rules.
 *
 * <p>A path is <em>renewed</em> if a switch has lost one of its rules and refuses it, or if its
 * successor cannot be installed. It keeps its links and labels, and becomes the last path under a
 * new revision, which needs all confirmations again.
 *
 * @param slot a dense index, equal on all replicas and reused after the record is removed
 * @param createdRevision the sequence number of the decision that created the record
 * @param bindingLabel unique among the records of the source switch; selects traffic without a
 *     match
 * @param reverseBindingLabel likewise at the destination, or 0 without a reverse leg
 * @param revision the sequence number of the last change that the ingress must reflect
 * @param modifiedIndex the log index of the last change of any field
 * @param changedAtMillis the logged Unix time of the last change of {@code revision}, or 0 if a
 *     release before 0.4.0 made it
 * @param legs in the order of their roles; the first is the forward primary leg
 * @param awaitedRevision the last revision whose writer waits for its confirmation, or 0 if the
 *     record has been confirmed since
 * @param supersededRevision the equivalent revision that {@code revision} superseded in a log of
 *     release 0.2.0 or at {@code accept-disks}, or 0
 * @param lastHopCount the length of the newest path, also after that is retired
 */
public record ReservationRecord(
    String id,
    int slot,
    long createdRevision,
    Demand demand,
    int bindingLabel,
    int reverseBindingLabel,
    Phase phase,
    DownReason downReason,
    long bandwidthMbps,
    long revision,
    long modifiedIndex,
    long changedAtMillis,
    List<Leg> legs,
    long awaitedRevision,
    long supersededRevision,
    int lastHopCount) {
  /** What the ingress must do with the reservation's traffic. Ordinals are stored on disk. */
  public enum Phase {
    ACTIVE,
    DOWN,
    RELEASED
  }

  /** Creates a record whose only leg is the forward primary one, without a time or a reason. */
  public ReservationRecord(
      String id,
      int slot,
      long createdRevision,
      Demand demand,
      int bindingLabel,
      Phase phase,
      long bandwidthMbps,
      long revision,
      long confirmedRevision,
      long modifiedIndex,
      List<PathVersion> paths,
      long awaitedRevision,
      long supersededRevision,
      int lastHopCount) {
    this(
        id,
        slot,
        createdRevision,
        demand,
        bindingLabel,
        /* reverseBindingLabel= */ 0,
        phase,
        DownReason.NONE,
        bandwidthMbps,
        revision,
        modifiedIndex,
        /* changedAtMillis= */ 0,
        List.of(new Leg(LegRole.FORWARD_PRIMARY, phase == Phase.ACTIVE, confirmedRevision, paths)),
        awaitedRevision,
        supersededRevision,
        lastHopCount);
  }

  public @Nullable Leg findLeg(LegRole role) {
    for (int index = 0; index < legs.size(); index++) {
      if (legs.get(index).role() == role) {
        return legs.get(index);
      }
    }
    return null;
  }

  /** Returns whether the record has a reverse leg, which one of {@link #listDirections} has not. */
  public boolean isBidirectional() {
    return reverseBindingLabel != 0;
  }

  /** Returns the role of the first leg, which is reverse only in a {@link #getDirection}. */
  public LegRole getRole() {
    return legs.getFirst().role();
  }

  /** Returns the {@link #getDirection} of each direction, the forward one first. */
  public List<ReservationRecord> listDirections() {
    return isBidirectional()
        ? List.of(getDirection(/* isReverse= */ false), getDirection(/* isReverse= */ true))
        : List.of(this);
  }

  /**
   * Returns one direction as a one-way record from its ingress to its egress, with the match, the
   * binding label, the paths and the confirmations of that direction alone.
   */
  public ReservationRecord getDirection(boolean isReverse) {
    if (!isBidirectional()) {
      return this;
    }
    return new ReservationRecord(
        id,
        slot,
        createdRevision,
        isReverse ? demand.reverse() : demand,
        isReverse ? reverseBindingLabel : bindingLabel,
        /* reverseBindingLabel= */ 0,
        phase,
        downReason,
        bandwidthMbps,
        revision,
        modifiedIndex,
        changedAtMillis,
        legs.stream().filter(leg -> leg.role().isReverse() == isReverse).toList(),
        awaitedRevision,
        supersededRevision,
        lastHopCount);
  }

  public ReservationRecord withDemand(Demand newDemand) {
    return new ReservationRecord(
        id,
        slot,
        createdRevision,
        newDemand,
        bindingLabel,
        reverseBindingLabel,
        phase,
        downReason,
        bandwidthMbps,
        revision,
        modifiedIndex,
        changedAtMillis,
        legs,
        awaitedRevision,
        supersededRevision,
        lastHopCount);
  }

  /** Returns the current primary path and then the standby path, of one direction. */
  public List<PathVersion> listCurrentPaths() {
    PathVersion path = getCurrentPath();
    PathVersion standby = getStandbyPath();
    if (path == null) {
      return List.of();
    }
    return standby == null ? List.of(path) : List.of(path, standby);
  }

  /** Returns the directed links of the current paths of all legs. */
  public int[] getCurrentLinks() {
    PathVersion path = getCurrentPath();
    if (legs.size() == 1 && path != null) {
      return path.links().clone();
    }
    return legs.stream()
        .filter(Leg::isActive)
        .flatMapToInt(leg -> Arrays.stream(leg.paths().getLast().links()))
        .toArray();
  }

  /**
   * Returns the paths of one direction in both its legs. They share each link at the largest
   * booking.
   */
  public List<PathVersion> listHeldPaths(boolean isReverse) {
    if (legs.size() == 1) {
      return getRole().isReverse() == isReverse ? paths() : List.of();
    }
    return legs.stream()
        .filter(leg -> leg.role().isReverse() == isReverse)
        .flatMap(leg -> leg.paths().stream())
        .toList();
  }

  /** Returns the paths of the first leg and of its partner. */
  public List<PathVersion> listHeldPaths() {
    return listHeldPaths(getRole().isReverse());
  }

  /** Returns the partner of the first leg, which may be inactive, or null. */
  public @Nullable Leg findStandbyLeg() {
    return legs.size() == 1 ? null : findLeg(getRole().getPartner());
  }

  /**
   * Returns the current path of {@link #findStandbyLeg}, or null while the record is unprotected.
   */
  public @Nullable PathVersion getStandbyPath() {
    Leg leg = findStandbyLeg();
    return leg == null ? null : leg.getCurrentPath();
  }

  /**
   * Returns whether the primary or standby path is {@link Leg#isPathConfirmed} in each direction.
   */
  public boolean isPathConfirmed(boolean isStandby) {
    boolean hasLeg = false;
    for (Leg leg : legs) {
      if (leg.role().isStandby() == isStandby) {
        if (!leg.isPathConfirmed()) {
          return false;
        }
        hasLeg = true;
      }
    }
    return hasLeg;
  }

  /** Returns whether only a resize can be unconfirmed: each leg has a confirmed current path. */
  public boolean arePathsConfirmed() {
    return matchesAllLegs(Leg::isPathConfirmed);
  }

  /**
   * Returns whether each direction is active, and holds a confirmed primary path with segments.
   * Another such path then needs only egress rules that exist.
   */
  public boolean holdsConfirmedSegments() {
    return legs.stream()
        .filter(leg -> !leg.role().isStandby())
        .allMatch(leg ->
            leg.isActive()
                && leg.paths().stream()
                    .anyMatch(path ->
                        path.segments() != null && path.revision() <= leg.confirmedRevision()));
  }

  /** Returns the paths of the first leg, which is the forward primary one of a whole record. */
  public List<PathVersion> paths() {
    return legs.getFirst().paths();
  }

  /** Returns the last revision that all legs have confirmed, or 0. */
  public long confirmedRevision() {
    long confirmedRevision = Long.MAX_VALUE;
    for (Leg leg : legs) {
      confirmedRevision = Math.min(confirmedRevision, leg.confirmedRevision());
    }
    return confirmedRevision;
  }

  /** Returns whether {@code expectedRevision} is the current revision or the one it superseded. */
  public boolean matchesRevision(long expectedRevision) {
    return expectedRevision == revision
        || (expectedRevision != 0 && expectedRevision == supersededRevision);
  }

  /**
   * Returns whether this record had {@code earlierRevision}, and has since been at most resized on
   * its current paths.
   */
  public boolean hasSamePathSince(long earlierRevision) {
    return matchesRevision(earlierRevision)
        || (phase == Phase.ACTIVE
            && earlierRevision <= revision
            && matchesAllLegs(
                leg -> !leg.isActive() || leg.paths().getLast().revision() <= earlierRevision));
  }

  /**
   * Returns whether the record has since {@code earlier} been at most resized, or lost its standby
   * path.
   */
  public boolean hasSamePathSince(ReservationRecord earlier) {
    return hasSamePathSince(earlier.revision()) && getFirstLink() == earlier.getFirstLink();
  }

  /**
   * Returns the first link of the current path, or -1. A promotion changes it, and adds no path.
   */
  public int getFirstLink() {
    PathVersion path = getCurrentPath();
    return path == null || path.links().length == 0 ? -1 : path.links()[0];
  }

  /** Returns the path of the forward primary leg, or null if the ingress must forward nothing. */
  public @Nullable PathVersion getCurrentPath() {
    return legs.getFirst().getCurrentPath();
  }

  /** Returns false if a reroute must wait until the ingress has retired an older path. */
  public boolean canAddPath() {
    return matchesAllLegs(leg -> leg.paths().size() < Leg.MAX_PATHS);
  }

  /** Each move calls it several times, so it allocates no stream. */
  private boolean matchesAllLegs(Predicate<Leg> condition) {
    for (int index = 0; index < legs.size(); index++) {
      if (!condition.test(legs.get(index))) {
        return false;
      }
    }
    return true;
  }

  /** Returns whether a resize to {@code newBandwidthMbps} succeeds even if no path fits. */
  public boolean canResizeWithoutPath(long newBandwidthMbps) {
    return phase == Phase.DOWN && newBandwidthMbps <= bandwidthMbps;
  }

  /** Returns the legs whose current path has {@code pathRevision}. */
  public List<Leg> listReinstallableLegs(long pathRevision) {
    return legs.stream()
        .filter(leg -> leg.isActive() && leg.paths().getLast().revision() == pathRevision)
        .toList();
  }

  /**
   * Returns whether the ingress has confirmed that it uses no path. A restore discards the
   * confirmation of a {@code DOWN} record, which may have had a path since the backup.
   */
  public boolean hasRetiredAllPaths() {
    return legs.stream().allMatch(leg -> leg.paths().isEmpty() && leg.confirmedRevision() != 0);
  }

  /**
   * Returns the {@code confirmedRevision} of {@code leg} that still holds if later log entries were
   * lost. They may have deleted the rules of the current path, or have given a {@code DOWN} record
   * a path.
   */
  public long getConfirmedRevisionAfterLoss(Leg leg) {
    return switch (phase) {
      case ACTIVE ->
          leg.isActive()
              ? Math.min(leg.confirmedRevision(), leg.paths().getLast().revision() - 1)
              : 0;
      case DOWN -> 0;
      case RELEASED -> leg.confirmedRevision();
    };
  }

  public boolean isConfirmed() {
    return confirmedRevision() == revision;
  }
}
