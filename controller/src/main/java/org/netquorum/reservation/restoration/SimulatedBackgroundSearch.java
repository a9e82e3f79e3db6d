package org.netquorum.reservation.restoration;

import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.netquorum.model.ReservationRecord;
import org.netquorum.reservation.LeaderPathSearch;
import org.netquorum.reservation.PathPlanner;
import org.netquorum.reservation.ReservationCounters;
import org.netquorum.reservation.admission.FailureSimulator;
import org.netquorum.reservation.state.LinkBookings;
import org.netquorum.reservation.state.MemoryBudget;
import org.netquorum.reservation.state.ReplicaState;
import org.netquorum.reservation.state.Routes;
import org.netquorum.reservation.wire.Route;

/** Gives a {@link FailureSimulator} the searches and the policy of the real restoration. */
public final class SimulatedBackgroundSearch implements FailureSimulator.BackgroundSearch {
  private final PathPlanner planner;
  private final PathHealth pathHealth;

  private SimulatedBackgroundSearch(PathPlanner planner, ReplicaState copy) {
    this.planner = planner;
    pathHealth =
        new PathHealth(
            copy::getBookings,
            planner.getLinkStates(),
            planner.getSwitchStates(),
            copy::getRecoverySequence);
  }

  /** {@code planner} must treat the failed or removed links as down. */
  public static FailureSimulator createSimulator(
      PathPlanner planner, ReplicaState copy, MemoryBudget budget, BooleanSupplier isCancelled) {
    return new FailureSimulator(
        copy,
        budget,
        new LeaderPathSearch(planner, new ReservationCounters()),
        new SimulatedBackgroundSearch(planner, copy),
        planner.getSwitchStates(),
        isCancelled);
  }

  @Override
  public List<Route> findProtectionRoutes(LinkBookings bookings, ReservationRecord record) {
    return planner.getStandbyPlanner().planProtection(bookings, record);
  }

  @Override
  public int[] findBlockingLinks(LinkBookings bookings, ReservationRecord record) {
    return planner.planRestoration(bookings, record, _ -> 0).excludedFull()
        ? planner.findBlockingLinks(bookings, record)
        : IntArrays.EMPTY_ARRAY;
  }

  @Override
  public List<Route> findUnblockingRoutes(
      LinkBookings bookings, ReservationRecord record, BitSet blockingLinks) {
    List<Route> routes =
        record.getStandbyPath() == null
            ? planner.planRestoration(bookings, record, _ -> 0).candidates()
            : planner.getStandbyPlanner().planBestPairs(bookings, record).candidates();
    return routes.stream()
        .filter(route -> !Routes.entersDrain(bookings.getInventory(), record, List.of(route)))
        .filter(route -> pathHealth.freesBlockingLink(record, route, blockingLinks::get))
        .toList();
  }
}
