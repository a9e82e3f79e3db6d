package org.netquorum.reservation.admission;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.function.BooleanSupplier;
import org.netquorum.api.ApiException;
import org.netquorum.api.Reason;
import org.netquorum.model.DemandOptions.Protection;
import org.netquorum.model.DownReason;
import org.netquorum.model.EncodedRecord;
import org.netquorum.model.LegRole;
import org.netquorum.model.PathVersion;
import org.netquorum.model.ReservationRecord;
import org.netquorum.reservation.state.LinkBookings;
import org.netquorum.reservation.state.MemoryBudget;
import org.netquorum.reservation.state.PathRequirement;
import org.netquorum.reservation.state.ReplicaState;
import org.netquorum.reservation.state.Routes;
import org.netquorum.reservation.state.SwitchShortage;
import org.netquorum.reservation.wire.Route;

/**
 * Runs the restoration after one failure to its end, in a copy of the state: by priority, with
 * promotions, preemptions and new standby paths, and with switches that confirm at once
 * (journal/failure-simulation.md). An instance belongs to one thread, which may be any.
 */
public final class FailureSimulator {
  private final ReplicaState state;
  private final PathSearch search;
  private final RestorationSimulator.RouteSource protectionSearch;
  private final BooleanSupplier isCancelled;
  private final RestorationSimulator restorations;
  private final DecisionLog log;
  private final BitSet affectedSlots = new BitSet();

  /** The protected records that have lost a path. */
  private final BitSet unprotectedSlots = new BitSet();

  /**
   * The records that await a search, as they were at the failure or at their preemption. Promotions
   * come first.
   */
  private final PriorityQueue<ReservationRecord> queue =
      new PriorityQueue<>(
          Comparator.<ReservationRecord, Boolean>comparing(
                  record -> record.getStandbyPath() == null)
              .thenComparingInt(record -> record.demand().options().priority())
              .thenComparingInt(ReservationRecord::slot));

  /** Changes {@code copy}. Both searches must treat the failed links as down. */
  public FailureSimulator(
      ReplicaState copy,
      MemoryBudget budget,
      PathSearch search,
      RestorationSimulator.RouteSource protectionSearch,
      BooleanSupplier isCancelled) {
    this.protectionSearch = protectionSearch;
    state = copy;
    this.search = search;
    this.isCancelled = isCancelled;
    restorations = new RestorationSimulator(copy, budget, search::getVerifiedMtuBytes);
    log = restorations.getLog();
  }

  /**
   * Returns the slots of the records that have left their paths. Each is then active or {@code
   * DOWN} in the copy.
   */
  public BitSet simulateFailure(BitSet directedLinks) {
    retireFailedStandbyPaths(directedLinks);
    queue.addAll(restorations.findRecordsOnLinks(directedLinks.stream()));
    IntList downSlots = restoreQueuedRecords();
    // The paths of the records that went DOWN later may have been in the way of earlier ones.
    downSlots.forEach(slot -> queue.add(getRecord(slot)));
    restoreQueuedRecords();
    // A path moves if it blocks every new standby path.
    for (int slot : unprotectedSlots.stream().toArray()) {
      checkCancellation();
      ReservationRecord record = getRecord(slot);
      if (record.phase() == ReservationRecord.Phase.ACTIVE) {
        tryMove(record, protectionSearch.findRoutes(state.getBookings(), record));
      }
    }
    return affectedSlots;
  }

  /** Frees their bandwidth on the links that still work. */
  private void retireFailedStandbyPaths(BitSet failedLinks) {
    BitSet slots = new BitSet();
    failedLinks.stream().forEach(link -> state.getIndex().forEachOnLink(link, slots::set));
    for (int slot : slots.stream().toArray()) {
      ReservationRecord record = getRecord(slot);
      PathVersion path = record.getCurrentPath();
      if (path != null
          && Arrays.stream(Routes.getStandbyLinks(record)).anyMatch(failedLinks::get)) {
        tryMove(record, List.of(Routes.createRoute(path.links())));
      }
    }
  }

  /** Gives {@code record} the first of {@code routes} that fits, and confirms it. */
  private boolean tryMove(ReservationRecord record, List<Route> routes) {
    for (Route route : routes) {
      if (restorations.tryMove(record, route)) {
        confirmRecord(record.slot());
        PathVersion oldPath = record.getCurrentPath();
        if (oldPath == null || !Arrays.equals(Routes.getLinks(route), oldPath.links())) {
          affectedSlots.set(record.slot());
        }
        unprotectedSlots.set(
            record.slot(),
            record.demand().options().protection() == Protection.STANDBY
                && route.getStandbyLinksCount() == 0);
        return true;
      }
    }
    return false;
  }

  private void checkCancellation() {
    if (isCancelled.getAsBoolean()) {
      throw new ApiException(Reason.OVERLOADED, "the caller has cancelled the simulation");
    }
  }

  /** Returns the slots of those that got no path. */
  private IntList restoreQueuedRecords() {
    IntList downSlots = new IntArrayList();
    while (!queue.isEmpty()) {
      checkCancellation();
      ReservationRecord queued = queue.remove();
      ReservationRecord record = getRecord(queued.slot());
      if (record.revision() != queued.revision()) {
        continue; // It was preempted meanwhile, and queued again.
      }
      affectedSlots.set(record.slot());
      if (!tryMove(record, search.findRestorationRoutes(state.getBookings(), record))
          && !tryPreempt(record)) {
        markDown(record.slot(), DownReason.NO_PATH);
        downSlots.add(record.slot());
      }
    }
    return downSlots;
  }

  private boolean tryPreempt(ReservationRecord record) {
    LinkBookings bookings = state.getBookings();
    PathRequirement path = PathRequirement.ofMove(record, record.bandwidthMbps());
    if (!PreemptiveSearch.mayHaveVictims(bookings, path)
        || SwitchShortage.findForMove(bookings, record, record.bandwidthMbps()) != null) {
      return false;
    }
    Route route =
        PreemptiveSearch.findRoute(
            bookings,
            path,
            fits -> search.findRoute(bookings, path, fits, /* isRestoration= */ true));
    var selector = new VictimSelector(state, path, record.slot(), _ -> true);
    if (route == null
        || selector.selectVictims(Preemptor.listDirectedLinks(path, route))
            != VictimSelector.NO_LINK) {
      return false;
    }
    for (int slot : selector.listVictimSlots()) {
      ReservationRecord victim = getRecord(slot);
      Route remaining = selector.findRemainingPath(victim, search);
      if (remaining == null
          || !search.areLinksUp(Routes.getLinks(remaining))
          || !tryMove(victim, List.of(remaining))) {
        markDown(slot, DownReason.PREEMPTED);
        queue.add(getRecord(slot));
      }
    }
    return tryMove(record, List.of(route));
  }

  private void markDown(int slot, DownReason reason) {
    if (getRecord(slot).phase() == ReservationRecord.Phase.ACTIVE) {
      log.getWriter().addMarkDown(slot, reason);
      log.endDecision();
      confirmRecord(slot);
    }
  }

  private void confirmRecord(int slot) {
    for (LegRole role : LegRole.ALL) {
      EncodedRecord record = Objects.requireNonNull(state.viewRecord(slot));
      if (record.canConfirm(role, record.getRevision())) {
        log.getWriter().addConfirm(slot, role, record.getRevision());
        log.endDecision();
      }
    }
  }

  private ReservationRecord getRecord(int slot) {
    return Objects.requireNonNull(state.getRecord(slot));
  }
}
