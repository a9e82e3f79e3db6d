package org.netquorum.reservation.restoration;

import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.netquorum.inventory.Inventory;
import org.netquorum.model.DecisionCause;
import org.netquorum.model.LinkState;
import org.netquorum.model.LinkStateTable;
import org.netquorum.model.PathVersion;
import org.netquorum.model.ReservationRecord;
import org.netquorum.model.ReservationRecord.Phase;
import org.netquorum.model.SwitchState;
import org.netquorum.model.SwitchStateTable;
import org.netquorum.model.TableKind;
import org.netquorum.reservation.AvoidedSwitches;
import org.netquorum.reservation.restoration.RestorationAction.Kind;
import org.netquorum.reservation.state.ExcludedLinks;
import org.netquorum.reservation.state.LinkBookings;
import org.netquorum.reservation.wire.Route;

/**
 * Pure functions of a record, the bookings and the local view. {@link #selectAction} alone decides
 * what restoration does for a record.
 */
public final class PathHealth {
  private final Supplier<LinkBookings> bookings;
  private final LinkStateTable linkStates;
  private final SwitchStateTable switchStates;
  private final AvoidedSwitches avoidedSwitches;
  private final LongSupplier recoverySequence;
  private final FlappingLinks flappingLinks;

  /**
   * The earlier paths that lack a rule on a switch of this controller, by the time of the report.
   */
  private final Map<PathId, Long> incompletePaths = new HashMap<>();

  private record PathId(int slot, long pathRevision) {}

  public PathHealth(
      Supplier<LinkBookings> bookings,
      LinkStateTable linkStates,
      SwitchStateTable switchStates,
      LongSupplier recoverySequence) {
    this.bookings = bookings;
    this.linkStates = linkStates;
    this.switchStates = switchStates;
    this.recoverySequence = recoverySequence;
    avoidedSwitches = new AvoidedSwitches(switchStates);
    flappingLinks = new FlappingLinks(linkStates);
  }

  /** Returns null if {@code action}, which is that of {@code record}, needs no search. */
  @Nullable RestorationClass selectClass(ReservationRecord record, RestorationAction action) {
    return switch (action.kind()) {
      case RESTORE ->
          isBrokenOnlyByFlappingLinks(record) ? RestorationClass.FLAPPING : RestorationClass.BROKEN;
      case MOVE, EVICT -> RestorationClass.MOVE;
      case RETRY -> RestorationClass.DOWN;
      case PROTECT -> RestorationClass.PROTECTION;
      case PROMOTE, NONE -> null;
    };
  }

  private boolean isBrokenOnlyByFlappingLinks(ReservationRecord record) {
    PathVersion path = Objects.requireNonNull(record.getCurrentPath());
    IntPredicate staysDown =
        link ->
            getInventory().isLinkRemoved(link)
                || (linkStates.getReportedState(link) == LinkState.DOWN
                    && !flappingLinks.isFlapping(link));
    return !exceedsDelay(record, path) && findLink(path, staysDown) == RestorationAction.NO_LINK;
  }

  FlappingLinks getFlappingLinks() {
    return flappingLinks;
  }

  /** Returns a counter that increases with each change of the inventory or the view. */
  long getTopologyVersion() {
    return getInventory().getRevision()
        + linkStates.getChangeCount()
        + switchStates.getConditionChangeCount();
  }

  RestorationAction selectAction(ReservationRecord record) {
    PathVersion path = record.getCurrentPath();
    if (path == null) {
      return record.phase() == Phase.DOWN
          ? new RestorationAction(Kind.RETRY, DecisionCause.RESTORATION_RETRY)
          : RestorationAction.NONE;
    }
    int failedLink = findFailedLink(path, linkStates::getReportedState);
    if (failedLink != RestorationAction.NO_LINK) {
      return new RestorationAction(selectRepair(record), DecisionCause.LINK_DOWN, failedLink);
    }
    if (exceedsDelay(record, path)) {
      return new RestorationAction(selectRepair(record), DecisionCause.DELAY_EXCEEDED);
    }
    boolean isConfirmed = record.isPathConfirmed(/* isStandby= */ false);
    if (!isConfirmed
        && record.paths().size() > 1
        && record.paths().stream().allMatch(other -> cannotDeliver(record, other))) {
      return new RestorationAction(Kind.EVICT, DecisionCause.SWITCH_FAULT);
    }
    PathVersion standby = record.getStandbyPath();
    RestorationAction replacement =
        standby == null ? RestorationAction.NONE : checkStandby(record, standby);
    if (replacement.kind() != Kind.NONE) {
      return replacement;
    }
    if (!isConfirmed && !hasUnreachableEndpoint(record)) {
      int blockedLink = findLink(path, link -> preventsInstallation(record, path, link));
      if (blockedLink != RestorationAction.NO_LINK) {
        return new RestorationAction(Kind.MOVE, DecisionCause.SWITCH_FAULT, blockedLink);
      }
    }
    if (!isConfirmed && canShareEgress(record, path)) {
      return new RestorationAction(Kind.MOVE, DecisionCause.SWITCH_FAULT);
    }
    int suspectLink = findSuspectLink(path);
    if (suspectLink != RestorationAction.NO_LINK) {
      return new RestorationAction(Kind.MOVE, DecisionCause.LINK_SUSPECT, suspectLink);
    }
    // The rules of a new standby path must not delay the change before it.
    return standby == null && record.demand().isProtected() && record.arePathsConfirmed()
        ? new RestorationAction(Kind.PROTECT, DecisionCause.PROTECTION)
        : RestorationAction.NONE;
  }

  /** A refused promotion gets no search, so this tests all that admission requires of it. */
  private Kind selectRepair(ReservationRecord record) {
    PathVersion standby = record.getStandbyPath();
    return standby != null
            && record.isPathConfirmed(/* isStandby= */ true)
            && findFailedLink(standby, linkStates::getReportedState) == RestorationAction.NO_LINK
            && !exceedsDelay(record, standby)
            && ExcludedLinks.findFirst(getInventory(), record.demand(), standby.links()) < 0
        ? Kind.PROMOTE
        : Kind.RESTORE;
  }

  /**
   * Unlike a primary path, a standby path that cannot be installed is retired even without a
   * replacement.
   */
  private RestorationAction checkStandby(ReservationRecord record, PathVersion standby) {
    int link = findFailedLink(standby, linkStates::getReportedState);
    if (link != RestorationAction.NO_LINK) {
      return new RestorationAction(Kind.PROTECT, DecisionCause.LINK_DOWN, link);
    }
    if (exceedsDelay(record, standby)) {
      return new RestorationAction(Kind.PROTECT, DecisionCause.DELAY_EXCEEDED);
    }
    link = findSuspectLink(standby);
    if (link != RestorationAction.NO_LINK) {
      return new RestorationAction(Kind.PROTECT, DecisionCause.LINK_SUSPECT, link);
    }
    link =
        record.isPathConfirmed(/* isStandby= */ true)
            ? RestorationAction.NO_LINK
            : findLink(
                standby,
                hop ->
                    preventsInstallation(record, standby, hop)
                        || bookings.get().isOverbooked(getInventory().getTarget(hop)));
    return link == RestorationAction.NO_LINK
        ? RestorationAction.NONE
        : new RestorationAction(Kind.PROTECT, DecisionCause.SWITCH_FAULT, link);
  }

  private int findSuspectLink(PathVersion path) {
    return findLink(path, link -> linkStates.getReportedState(link) == LinkState.SUSPECT);
  }

  void addIncompletePath(int slot, long pathRevision, long nowNanos) {
    incompletePaths.put(new PathId(slot, pathRevision), nowNanos);
  }

  void removeIncompletePathsBefore(long nanos) {
    incompletePaths.values().removeIf(reportNanos -> reportNanos - nanos < 0);
  }

  boolean needsPath(ReservationRecord record) {
    return selectAction(record).kind() != Kind.NONE;
  }

  /**
   * Returns a test that holds for a link of each active record that has an action, unless its delay
   * or an unreachable link is the cause. It is valid for one task of the state thread.
   */
  IntPredicate createFailureTest() {
    LinkBookings current = bookings.get();
    Inventory inventory = current.getInventory();
    BitSet avoided = getAvoidedSwitches();
    IntPredicate isFaulty =
        switchIndex -> avoided.get(switchIndex) || current.isOverbooked(switchIndex);
    return link -> {
      LinkState linkState = linkStates.getReportedState(link);
      return linkState == LinkState.DOWN
          || linkState == LinkState.SUSPECT
          || inventory.isLinkRemoved(link)
          || isFaulty.test(inventory.getSource(link))
          || isFaulty.test(inventory.getTarget(link));
    };
  }

  /** Such a link causes an action only for a path that is not confirmed. */
  boolean isUnreachable(int link) {
    return linkStates.getReportedState(link) == LinkState.UNREACHABLE;
  }

  /** The caller must not modify the result. */
  BitSet getAvoidedSwitches() {
    return avoidedSwitches.getSwitches(getInventory());
  }

  /** Returns whether the record is broken by evidence within the age bound. */
  boolean isNewlyBroken(ReservationRecord record) {
    PathVersion path = record.getCurrentPath();
    return path != null
        && (findFailedLink(path, linkStates::getState) != RestorationAction.NO_LINK
            || exceedsDelay(record, path));
  }

  /** Returns whether an endpoint of the active record is overbooked, and no other path can help. */
  boolean hasUnavoidableShortage(ReservationRecord record) {
    return (bookings.get().isOverbooked(record.demand().source())
            || bookings.get().isOverbooked(record.demand().destination()))
        && !canShareEgress(record, record.paths().getLast());
  }

  /**
   * Returns whether {@code path} needs a rule of an overbooked egress, whereas a path with segments
   * would use rules that the egress has.
   */
  private boolean canShareEgress(ReservationRecord record, PathVersion path) {
    return path.segments() == null
        && (exceedsRuleLimit(record.demand().destination())
            || (record.isBidirectional() && exceedsRuleLimit(record.demand().source())))
        && record.holdsConfirmedSegments()
        && record.paths().stream().noneMatch(held -> isIncomplete(record, held));
  }

  private boolean exceedsRuleLimit(int switchIndex) {
    return bookings
            .get()
            .getTables()
            .getFreeCount(switchIndex, TableKind.RULES, /* mayUseHeadroom= */ true)
        < 0;
  }

  private boolean isIncomplete(ReservationRecord record, PathVersion path) {
    return incompletePaths.containsKey(new PathId(record.slot(), path.revision()));
  }

  /** Returns whether the record has a path, and its destination can be expected to take another. */
  boolean canReoptimize(ReservationRecord record) {
    return record.getCurrentPath() != null
        && !getAvoidedSwitches().get(record.demand().destination());
  }

  boolean isBrokenOnlyByDampedLinks(ReservationRecord record) {
    PathVersion path = record.getCurrentPath();
    return path != null
        && !exceedsDelay(record, path)
        && Arrays.stream(path.links()).noneMatch(getInventory()::isLinkRemoved)
        && Arrays.stream(path.links()).anyMatch(linkStates::isDamped)
        && Arrays.stream(path.links())
            .filter(createFailureTest().or(this::isUnreachable))
            .allMatch(linkStates::isDamped);
  }

  boolean hasDampedLink(Route route) {
    return route.getLinksList().stream().anyMatch(linkStates::isDamped);
  }

  /** Returns whether {@code route} has fewer hops than the record's path, and only stable links. */
  boolean hasFewerHops(ReservationRecord record, Route route) {
    return route.getLinksCount() < record.lastHopCount() && isStable(route);
  }

  /**
   * Returns whether {@code route} is stable, has less delay than the record's path, and leaves one
   * of its blocking links. Such moves end, since each lowers the total delay.
   */
  boolean freesBlockingLink(ReservationRecord record, Route route, IntPredicate isBlocking) {
    PathVersion path = record.getCurrentPath();
    Inventory inventory = getInventory();
    List<Integer> links = route.getLinksList();
    return path != null
        && inventory.getPathDelayMicros(links.stream().mapToInt(Integer::intValue).toArray())
            < inventory.getPathDelayMicros(path.links())
        && Arrays.stream(path.links()).filter(isBlocking).anyMatch(link -> !links.contains(link))
        && isStable(route);
  }

  private boolean cannotDeliver(ReservationRecord record, PathVersion path) {
    return findLink(path, this::dropsPackets) != RestorationAction.NO_LINK
        || exceedsDelay(record, path)
        || isIncomplete(record, path)
        || (path.revision() > record.confirmedRevision()
            && bookings.get().crossesOverbookedSwitch(record.demand(), path.links())
            && (path.equals(record.getCurrentPath()) || canConfirmPaths(record)));
  }

  /** An earlier path may forward, and be unconfirmed only because an ingress has no owner. */
  private boolean canConfirmPaths(ReservationRecord record) {
    return record.listDirections().stream()
        .allMatch(direction ->
            switchStates.getSwitchState(direction.demand().source()) == SwitchState.REACHABLE);
  }

  /** A removed link forwards until it is unplugged. */
  private boolean dropsPackets(int link) {
    Inventory inventory = getInventory();
    return inventory.isLinkRemoved(link)
        ? switchStates.hasLostCarrier(inventory, link)
        : linkStates.getState(link) == LinkState.DOWN;
  }

  /**
   * Exempts the destination, which no path can avoid. After a break in the history, a switch that
   * has not connected yet is no reason to retire a standby path. It moves the primary path, which
   * may cost the standby path too, only if the ingress can use neither.
   */
  private boolean preventsInstallation(ReservationRecord record, PathVersion path, int link) {
    PathVersion standby = record.getStandbyPath();
    boolean awaitsSwitches =
        standby != null
            && path.revision() < recoverySequence.getAsLong()
            && (path.equals(standby)
                || !hasUnreachableTransit(record, path)
                || !hasUnreachableTransit(record, standby));
    int target = getInventory().getTarget(link);
    return (linkStates.getReportedState(link) == LinkState.UNREACHABLE && !awaitsSwitches)
        || (target != record.demand().destination()
            && (getAvoidedSwitches().get(target) || bookings.get().isOverbooked(target)));
  }

  /** All links of such a switch are unreachable, so no search can succeed. */
  private boolean hasUnreachableEndpoint(ReservationRecord record) {
    return switchStates.getSwitchState(record.demand().source()) == SwitchState.UNREACHABLE
        || switchStates.getSwitchState(record.demand().destination()) == SwitchState.UNREACHABLE;
  }

  private boolean hasUnreachableTransit(ReservationRecord record, PathVersion path) {
    return Arrays.stream(path.links())
        .map(getInventory()::getTarget)
        .filter(target -> target != record.demand().destination())
        .anyMatch(target -> switchStates.getSwitchState(target) == SwitchState.UNREACHABLE);
  }

  private int findFailedLink(PathVersion path, IntFunction<LinkState> states) {
    Inventory inventory = getInventory();
    return findLink(
        path, link -> states.apply(link) == LinkState.DOWN || inventory.isLinkRemoved(link));
  }

  private boolean exceedsDelay(ReservationRecord record, PathVersion path) {
    Inventory inventory = getInventory();
    return inventory.getRevision() > path.revision()
        && inventory.getPathDelayMicros(path.links()) > record.demand().maxDelayMicros();
  }

  LinkStateTable getLinkStates() {
    return linkStates;
  }

  boolean isStable(Route route) {
    return route.getLinksList().stream()
        .allMatch(link -> !linkStates.isDamped(link) && linkStates.getState(link) == LinkState.UP);
  }

  private Inventory getInventory() {
    return bookings.get().getInventory();
  }

  private static int findLink(PathVersion path, IntPredicate test) {
    for (int link : path.links()) {
      if (test.test(link)) {
        return link;
      }
    }
    return RestorationAction.NO_LINK;
  }
}
