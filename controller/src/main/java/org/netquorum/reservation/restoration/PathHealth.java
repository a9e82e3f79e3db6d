package org.netquorum.reservation.restoration;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import org.netquorum.inventory.Inventory;
import org.netquorum.model.BlockedIngressListener.BlockedIngress;
import org.netquorum.model.LinkState;
import org.netquorum.model.LinkStateTable;
import org.netquorum.model.PathVersion;
import org.netquorum.model.ReservationRecord;
import org.netquorum.model.ReservationRecord.Phase;
import org.netquorum.model.ReservationTable;
import org.netquorum.model.SwitchCondition;
import org.netquorum.model.SwitchStateTable;
import org.netquorum.reservation.AvoidedSwitches;
import org.netquorum.reservation.wire.Route;

/** Decides from the local view and the inventory whether a reservation needs a new path. */
public final class PathHealth {
  private final ReservationTable state;
  private final LinkStateTable linkStates;
  private final SwitchStateTable switchStates;
  private final AvoidedSwitches avoidedSwitches;
  private BitSet polledSwitches = new BitSet();

  public PathHealth(
      ReservationTable state, LinkStateTable linkStates, SwitchStateTable switchStates) {
    this.state = state;
    this.linkStates = linkStates;
    this.switchStates = switchStates;
    avoidedSwitches = new AvoidedSwitches(switchStates);
  }

  /** Returns whether the record's path cannot carry its traffic as promised. */
  boolean isBroken(ReservationRecord record) {
    PathVersion path = record.getCurrentPath();
    return path != null
        && (hasLinkInState(path, linkStates::getReportedState, LinkState.DOWN)
            || isBrokenByInventory(record));
  }

  /** Returns whether the record is broken by evidence within the age bound. */
  boolean isFreshlyBroken(ReservationRecord record) {
    PathVersion path = record.getCurrentPath();
    return path != null && isFreshlyBroken(record, path);
  }

  private boolean isFreshlyBroken(ReservationRecord record, PathVersion path) {
    return isBrokenByInventory(record, path)
        || hasLinkInState(path, linkStates::getState, LinkState.DOWN);
  }

  /** Returns the first failed link of the record's path, or -1. */
  int findFailedLink(ReservationRecord record) {
    PathVersion path = record.getCurrentPath();
    return path == null
        ? -1
        : Arrays.stream(path.links())
            .filter(link -> linkStates.getReportedState(link) == LinkState.DOWN)
            .findFirst()
            .orElse(-1);
  }

  /**
   * Returns whether the record's intact paths are all unconfirmed and use full tables, and an
   * earlier path, intact or broken, may occupy one. Only the confirmation of a new path or of
   * {@code DOWN} deletes that path's rules. A table may have refused other rules only, so a new
   * path may work nevertheless.
   */
  boolean isDeadlocked(ReservationRecord record) {
    PathVersion current = record.getCurrentPath();
    if (current == null || record.paths().size() == 1 || isFreshlyBroken(record, current)) {
      return false;
    }
    boolean occupiesFullTable = false;
    for (PathVersion path : record.paths()) {
      if (isFreshlyBroken(record, path)) {
        occupiesFullTable |= usesFullTable(record, path);
      } else if (path.revision() <= record.confirmedRevision() || !usesFullTable(record, path)) {
        return false;
      } else {
        occupiesFullTable |= path.revision() != current.revision();
      }
    }
    return occupiesFullTable;
  }

  /**
   * Returns whether the record's current path is intact and uses a full table, and an earlier path
   * may occupy one. The tables may differ, since two records can block each other. An earlier path
   * with a lost hop delivers again after its repair, so it must occupy a table of the current path.
   */
  boolean mayBlockOwnPath(ReservationRecord record, BlockedIngress blocked) {
    PathVersion current = record.getCurrentPath();
    if (current == null || record.paths().size() == 1 || isFreshlyBroken(record, current)) {
      return false;
    }
    if (blocked.lostHops().isEmpty()) {
      return usesFullTable(record, current)
          && record.paths().stream().filter(path -> usesFullTable(record, path)).count() > 1;
    }
    Inventory inventory = state.getInventory();
    BitSet occupiedSwitches = new BitSet();
    for (PathVersion path : record.paths().subList(0, record.paths().size() - 1)) {
      boolean isInstalled = path.revision() == blocked.installedPathRevision();
      for (int hop = 0; hop < path.links().length; hop++) {
        if (!isInstalled || !blocked.lostHops().contains(hop)) {
          occupiedSwitches.set(inventory.getTarget(path.links()[hop]));
        }
      }
    }
    return hasCondition(record.demand().source(), SwitchCondition.REFUSED_METER)
        || Arrays.stream(current.links())
            .map(inventory::getTarget)
            .filter(occupiedSwitches::get)
            .anyMatch(target -> hasCondition(target, SwitchCondition.REFUSED_RULE));
  }

  /**
   * Returns whether the rule of {@code blocked} leads to a path that can be expected to deliver.
   */
  boolean hasWorkingPath(ReservationRecord record, BlockedIngress blocked) {
    return record.paths().stream()
        .anyMatch(path ->
            path.revision() == blocked.installedPathRevision()
                && !isFreshlyBroken(record, path)
                && !mayLackRule(blocked, path));
  }

  private boolean mayLackRule(BlockedIngress blocked, PathVersion path) {
    return !blocked.areHopsConfirmed() && crossesAvoidedSwitch(blocked.record(), path);
  }

  /**
   * Returns the earlier path that works, or would with an ingress rule, if a switch may refuse the
   * current one. Otherwise returns null.
   */
  @Nullable PathVersion findReturnPath(BlockedIngress blocked) {
    ReservationRecord record = blocked.record();
    long firstRevision = record.paths().getFirst().revision();
    PathVersion current = record.paths().getLast();
    PathVersion path =
        record.findRenewablePath(
            blocked.installedPathRevision() == 0 && firstRevision <= record.confirmedRevision()
                ? firstRevision
                : blocked.installedPathRevision());
    boolean shouldReturn =
        path != null
            && path.revision() != current.revision()
            && (crossesAvoidedSwitch(record, current)
                || (hasFullDestination(record) && !mayLackRule(blocked, path)))
            && !isBrokenByInventory(record, path)
            && Arrays.stream(path.links()).allMatch(this::isStableLink);
    return shouldReturn ? path : null;
  }

  /** Returns whether the record's destination refuses rules. No new path can avoid that switch. */
  boolean hasFullDestination(ReservationRecord record) {
    return hasCondition(record.demand().destination(), SwitchCondition.REFUSED_RULE);
  }

  /**
   * Returns whether the record has an intact current path and an earlier one, and its destination
   * would refuse the rule of a further path.
   */
  boolean awaitsDestination(ReservationRecord record) {
    return record.phase() == Phase.ACTIVE
        && record.paths().size() > 1
        && hasFullDestination(record)
        && !isBroken(record);
  }

  private boolean usesFullTable(ReservationRecord record, PathVersion path) {
    Inventory inventory = state.getInventory();
    return hasCondition(record.demand().source(), SwitchCondition.REFUSED_METER)
        || Arrays.stream(path.links())
            .anyMatch(
                link -> hasCondition(inventory.getTarget(link), SwitchCondition.REFUSED_RULE));
  }

  private boolean hasCondition(int switchIndex, SwitchCondition condition) {
    return switchStates.getConditions(switchIndex).containsKey(condition);
  }

  boolean isBrokenOnlyByDampedLinks(ReservationRecord record) {
    PathVersion path = record.getCurrentPath();
    return path != null
        && !isBrokenByInventory(record)
        && Arrays.stream(path.links()).anyMatch(linkStates::isDamped)
        && Arrays.stream(path.links()).filter(createFailureTest()).allMatch(linkStates::isDamped);
  }

  boolean hasDampedLink(Route route) {
    return route.getLinksList().stream().anyMatch(linkStates::isDamped);
  }

  /** Returns whether {@code route} has fewer hops than the record's path, and only stable links. */
  boolean isShortcut(ReservationRecord record, Route route) {
    return route.getLinksCount() < record.lastHopCount() && isStable(route);
  }

  /**
   * Returns whether {@code route} is stable, has less delay than the record's path, and leaves one
   * of its blocking links. Such moves end, since each lowers the total delay.
   */
  boolean freesBlockingLink(ReservationRecord record, Route route, IntPredicate isBlocking) {
    PathVersion path = record.getCurrentPath();
    Inventory inventory = state.getInventory();
    List<Integer> links = route.getLinksList();
    return path != null
        && inventory.getPathDelayMicros(links.stream().mapToInt(Integer::intValue).toArray())
            < inventory.getPathDelayMicros(path.links())
        && Arrays.stream(path.links()).filter(isBlocking).anyMatch(link -> !links.contains(link))
        && isStable(route);
  }

  private boolean isStable(Route route) {
    return route.getLinksList().stream().allMatch(this::isStableLink);
  }

  private boolean isStableLink(int link) {
    return !linkStates.isDamped(link) && linkStates.getState(link) == LinkState.UP;
  }

  boolean isBrokenByInventory(ReservationRecord record) {
    PathVersion path = record.getCurrentPath();
    return path != null && isBrokenByInventory(record, path);
  }

  private boolean isBrokenByInventory(ReservationRecord record, PathVersion path) {
    Inventory inventory = state.getInventory();
    return inventory.getRevision() > path.revision()
        && (inventory.getPathDelayMicros(path.links()) > record.demand().maxDelayMicros()
            || Arrays.stream(path.links()).anyMatch(inventory::isLinkRemoved));
  }

  /**
   * Returns whether the record is down, broken, or cannot be installed since a switch is
   * unreachable, avoided or full.
   */
  boolean needsPath(ReservationRecord record) {
    PathVersion path = record.getCurrentPath();
    if (record.phase() == Phase.DOWN) {
      // A new path would keep the old ones in the full table.
      return record.paths().stream().noneMatch(old -> usesFullTable(record, old));
    }
    return isBroken(record)
        || isDeadlocked(record)
        || (path != null
            && path.revision() > record.confirmedRevision()
            && (hasLinkInState(path, linkStates::getReportedState, LinkState.UNREACHABLE)
                || crossesAvoidedSwitch(record, path)));
  }

  /**
   * Returns a test of whether a path that crosses a link may need a replacement. It is valid for
   * one task of the state thread.
   */
  IntPredicate createFailureTest() {
    Inventory inventory = state.getInventory();
    BitSet avoided = avoidedSwitches.getSwitches(inventory);
    boolean hasAvoided = !avoided.isEmpty();
    return link -> {
      LinkState linkState = linkStates.getReportedState(link);
      return linkState == LinkState.DOWN
          || linkState == LinkState.UNREACHABLE
          || inventory.isLinkRemoved(link)
          || (hasAvoided
              && (avoided.get(inventory.getSource(link))
                  || avoided.get(inventory.getTarget(link))));
    };
  }

  /** Returns whether the avoided switches have changed since the last call. */
  boolean pollAvoidedSwitchChange() {
    BitSet previous = polledSwitches;
    polledSwitches = avoidedSwitches.getSwitches(state.getInventory());
    return !polledSwitches.equals(previous);
  }

  boolean crossesAvoidedSwitch(ReservationRecord record, PathVersion path) {
    IntPredicate isAvoided =
        avoidedSwitches.createLinkTest(state.getInventory(), record.demand().destination());
    for (int link : path.links()) {
      if (isAvoided.test(link)) {
        return true;
      }
    }
    return false;
  }

  private static boolean hasLinkInState(
      PathVersion path, IntFunction<LinkState> states, LinkState expected) {
    for (int link : path.links()) {
      if (states.apply(link) == expected) {
        return true;
      }
    }
    return false;
  }
}
