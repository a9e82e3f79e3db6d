package org.netquorum.reservation;

import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.Arrays;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import org.netquorum.inventory.Drains;
import org.netquorum.inventory.Inventory;
import org.netquorum.model.Demand;
import org.netquorum.model.LinkState;
import org.netquorum.model.LinkStateTable;
import org.netquorum.model.PathOverhead;
import org.netquorum.model.PathVersion;
import org.netquorum.model.ReservationRecord;
import org.netquorum.model.TableKind;
import org.netquorum.reservation.state.ExcludedLinks;
import org.netquorum.reservation.state.LinkBookings;
import org.netquorum.reservation.state.PathRequirement;
import org.netquorum.reservation.state.TableBookings;
import org.netquorum.routing.Risk;

/**
 * The links that one demand may use. A link is <em>unsuitable</em> if the demand excludes it, or if
 * it drops the demand's full-size frames. Callable from any thread.
 */
public final class DemandLinks {
  private final LinkStateTable view;
  private final Inventory inventory;
  private final Drains drains;
  private final Demand demand;
  private final IntPredicate isExcluded;
  private final boolean isUnrestricted;

  public DemandLinks(LinkStateTable view, Inventory inventory, Demand demand) {
    this.view = view;
    this.inventory = inventory;
    this.demand = demand;
    drains = inventory.getDrains();
    isExcluded = ExcludedLinks.createTest(inventory, demand);
    isUnrestricted =
        drains.isEmpty() && !demand.isEthernet() && demand.options().exclusions().isEmpty();
  }

  public boolean isUnsuitable(int link) {
    return isExcluded.test(link) || hasSmallMtu(view, demand, link);
  }

  /** Only a link that is known to work has a known MTU. IPv4 can do with one label. */
  public static boolean hasSmallMtu(LinkStateTable view, Demand demand, int link) {
    if (!demand.isEthernet() || view.getVerifiedMtuBytes(link) >= PathOverhead.STANDARD_MTU_BYTES) {
      return false;
    }
    LinkState state = view.getReportedState(link);
    return state == LinkState.UP || state == LinkState.DAMPED;
  }

  /** Returns whether {@code link} is known to drop the standard packets of {@code path}. */
  public static boolean dropsPackets(
      LinkStateTable view, Demand demand, PathVersion path, int link) {
    int mtuBytes = view.getVerifiedMtuBytes(link);
    return hasSmallMtu(view, demand, link)
        || (mtuBytes > 0
            && mtuBytes
                < PathOverhead.getRequiredMtuBytes(
                    demand.options().payload(), path.segments() != null));
  }

  private boolean isDrained(int link) {
    return drains.containsLink(link, demand.source(), demand.destination());
  }

  /** Returns why a request cannot use {@code link} although it may be up, or null. */
  public @Nullable String describeRestriction(int link) {
    if (isExcluded.test(link)) {
      return "is covered by exclude";
    }
    if (hasSmallMtu(view, demand, link)) {
      return "has an MTU below %d, which payload ETHERNET needs"
          .formatted(PathOverhead.STANDARD_MTU_BYTES);
    }
    return isDrained(link) ? "or a switch of it is drained" : null;
  }

  /** A request gets no drained link either, since the maintenance would break its path. */
  public boolean isRestricted(int link) {
    return isUnsuitable(link) || isDrained(link);
  }

  public boolean isRestricted(PathVersion path) {
    return !isUnrestricted && Arrays.stream(path.links()).anyMatch(this::isRestricted);
  }

  /**
   * Returns whether {@code record} has a standby path that is restricted, or shares a risk with the
   * primary one.
   */
  public boolean rejectsStandby(ReservationRecord record) {
    PathVersion standby = record.getStandbyPath();
    return standby != null
        && (isRestricted(standby)
            || !Risk.areDisjoint(inventory, record.paths().getLast().links(), standby.links()));
  }

  /** Returns the view with the restricted links down. */
  public LinkStateTable getRequestView() {
    return isUnrestricted ? view : new ChangedLinkStates(view, this::isRestricted);
  }

  /** Returns {@code states} with the unsuitable links down. */
  public IntFunction<LinkState> restrictRestoration(IntFunction<LinkState> states) {
    return isUnrestricted
        ? states
        : link -> isUnsuitable(link) ? LinkState.DOWN : states.apply(link);
  }

  /**
   * Returns {@code states} with the unsuitable links down, and the drained ones too, except for the
   * elements of {@code allowedKeys}; see {@link Drains#collectDrained}.
   */
  IntFunction<LinkState> restrictDrains(IntFunction<LinkState> states, IntSet allowedKeys) {
    return restrictRestoration(
        drains.isEmpty()
            ? states
            : link ->
                drains.containsLink(link, demand.source(), demand.destination(), allowedKeys)
                    ? LinkState.DOWN
                    : states.apply(link));
  }

  /**
   * Returns a test of the links that a further path of an existing reservation cannot use. A path
   * without segments needs a rule of its own at each egress, so if an egress has fewer than {@code
   * entryCount} free entries, those are the links whose MTU prevents segments.
   */
  IntPredicate createEgressShortageTest(
      LinkBookings bookings, PathRequirement path, int entryCount) {
    TableBookings tables = bookings.getTables();
    IntPredicate isFull =
        egress -> tables.getFreeCount(egress, TableKind.RULES, path.mayUseHeadroom()) < entryCount;
    if (!tables.mayHaveLimits()
        || !(isFull.test(demand.destination())
            || (path.isBidirectional() && isFull.test(demand.source())))) {
      return _ -> false;
    }
    return link ->
        !PathOverhead.allowsSegments(demand.options().payload(), view.getVerifiedMtuBytes(link));
  }
}
