package org.netquorum.reservation;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.netquorum.model.Demand;
import org.netquorum.model.Inventory;
import org.netquorum.model.PathVersion;
import org.netquorum.model.ReservationRecord;
import org.netquorum.model.ReservationTable;
import org.netquorum.model.Scheduler;
import org.netquorum.reservation.ReservationCounters.Counter;
import org.netquorum.reservation.state.Outcome;
import org.netquorum.reservation.state.Projection;
import org.netquorum.reservation.state.ReservationStateMachine;
import org.netquorum.reservation.state.WireValues;
import org.netquorum.reservation.wire.Command;
import org.netquorum.reservation.wire.Request;
import org.netquorum.reservation.wire.Restore;
import org.netquorum.reservation.wire.Route;
import org.netquorum.routing.PathResult;

/**
 * On the leader, predicts the outcome of each proposal before it is appended, and searches again
 * for one that would lose a race. That saves the commit that its origin would need to learn of the
 * conflict, and the next race (journal/conflict-repair.md).
 *
 * <p>The state machine checks a repaired proposal like any other, and the search obeys the same
 * freshness rules on the leader's view. A first candidate that loses to the alternative is removed,
 * because the hop owners install the first candidate before the commit. Any other proposal is
 * appended unchanged.
 */
final class ConflictRepairer implements ReservationTable.Listener {
  /** Searches run on the log thread, and get a quarter of its time. */
  private static final int SEARCH_SHARE_DIVISOR = 4;

  private static final long SEARCH_BURST_NANOS = 30_000_000L;

  // The credit that a search needs. Restorations cannot use up that of new writes, nor new writes
  // that of writes which have already lost a race.
  private static final long RESTORATION_CREDIT_NANOS = SEARCH_BURST_NANOS / 2;
  private static final long FIRST_ATTEMPT_CREDIT_NANOS = 0;
  private static final long LATER_ATTEMPT_CREDIT_NANOS = -SEARCH_BURST_NANOS / 2;

  private final ReservationStateMachine state;
  private final Scheduler scheduler;
  private final PathPlanner planner;
  private final ReservationCounters counters;
  private final TimeBudget searchBudget;

  /** Null on a follower, and on a leader until its next proposal. */
  private @Nullable Projection currentProjection;

  ConflictRepairer(
      ReservationStateMachine state,
      Scheduler scheduler,
      PathPlanner planner,
      ReservationCounters counters) {
    this.state = state;
    this.scheduler = scheduler;
    this.planner = planner;
    this.counters = counters;
    searchBudget = new TimeBudget(scheduler, SEARCH_SHARE_DIVISOR, SEARCH_BURST_NANOS);
  }

  /** Returns the command to append at {@code index} instead of {@code proposal}. */
  ByteString reviseProposal(long index, ByteString proposal) {
    // A repeated index means that the predicted entries were truncated in another term.
    if (currentProjection == null || index <= currentProjection.getCurrentIndex()) {
      currentProjection = state.createProjection();
    }
    Projection projection = currentProjection;
    projection.startEntry(index, state.getLastIndex());
    Command command;
    try {
      command = Command.parseFrom(proposal);
    } catch (InvalidProtocolBufferException _) {
      // The state machine reports it.
      return proposal;
    }
    if (command.hasRequest()) {
      Request repaired = repairRequest(projection, command.getRequest());
      if (repaired != null) {
        return command.toBuilder().setRequest(repaired).build().toByteString();
      }
    } else if (command.hasRestore()) {
      Restore repaired = repairRestore(projection, command.getRestore());
      if (repaired != null) {
        return command.toBuilder().setRestore(repaired).build().toByteString();
      }
    } else if (command.hasRetire()) {
      projection.applyRetirements(command.getRetire());
    }
    return proposal;
  }

  /** Returns null if the request needs no repair or gets none. */
  private @Nullable Request repairRequest(Projection projection, Request request) {
    if (projection.applyRequest(request) != Outcome.CONFLICT) {
      return request.getCandidatesCount() == 2
              && isOnRoute(projection.findRecord(request.getId()), request.getCandidates(1))
          ? request.toBuilder().removeCandidates(0).build()
          : null;
    }
    ReservationRecord record = projection.findRecord(request.getId());
    // Only a search on the same inventory shows that the request's endpoints are valid in it.
    boolean hasCurrentSearch =
        (request.getCandidatesCount() > 0 || request.hasRefusal())
            && request.getInventoryRevision() == getInventoryRevision();
    if ((request.hasDemand() && !hasCurrentSearch) || (record != null && !record.canAddPath())) {
      return null;
    }
    Demand demand = record == null ? WireValues.decodeDemand(request.getDemand()) : record.demand();
    PathResult result =
        searchWithinBudget(
            () ->
                planner.findBestPath(
                    projection.getBookings(),
                    demand,
                    request.getBandwidthMbps(),
                    record == null ? List.of() : record.paths()),
            request.getAttempt() > 1 ? LATER_ATTEMPT_CREDIT_NANOS : FIRST_ATTEMPT_CREDIT_NANOS);
    Request.Builder builder = request.toBuilder().clearCandidates().clearRefusal();
    if (result instanceof PathResult.Found(int[] links)) {
      counters.increment(Counter.REPAIR_PATH);
      builder.addCandidates(PathPlanner.createRoute(links));
    } else if (result instanceof PathResult.NoCapacity(int[] fullLinks)
        && fullLinks.length <= PathPlanner.MAX_REFUSAL_LINKS) {
      counters.increment(Counter.REPAIR_REFUSAL);
      builder.setRefusal(PathPlanner.createRefusal(fullLinks));
    } else {
      counters.increment(result == null ? Counter.REPAIR_SKIPPED : Counter.REPAIR_FAILED);
      return null;
    }
    Request repaired =
        builder
            .setDemand(WireValues.encodeDemand(demand))
            .setInventoryRevision(getInventoryRevision())
            .build();
    projection.applyRequest(repaired);
    return repaired;
  }

  /** Returns null if no change of the batch was repaired. */
  private @Nullable Restore repairRestore(Projection projection, Restore restore) {
    if (restore.getInventoryRevision() != getInventoryRevision()) {
      return null;
    }
    Restore.Builder repaired = null;
    for (int position = 0; position < restore.getChangesCount(); position++) {
      Restore.Change change = restore.getChanges(position);
      if (projection.applyRestoration(change) != Outcome.CONFLICT) {
        if (change.getCandidatesCount() == 2
            && isOnRoute(projection.getRecord(change.getSlot()), change.getCandidates(1))) {
          repaired =
              (repaired == null ? restore.toBuilder() : repaired)
                  .setChanges(position, change.toBuilder().removeCandidates(0));
        }
        continue;
      }
      ReservationRecord record = projection.getRecord(change.getSlot());
      if (record == null || !record.canAddPath()) {
        continue;
      }
      List<Route> routes =
          searchWithinBudget(
              () -> planner.planRestoration(projection.getBookings(), record, _ -> 0).candidates(),
              RESTORATION_CREDIT_NANOS);
      if (routes != null && !routes.isEmpty()) {
        counters.increment(Counter.REPAIR_PATH);
        change = change.toBuilder().clearCandidates().addAllCandidates(routes).build();
        projection.applyRestoration(change);
        repaired = (repaired == null ? restore.toBuilder() : repaired).setChanges(position, change);
      } else {
        counters.increment(routes == null ? Counter.REPAIR_SKIPPED : Counter.REPAIR_FAILED);
      }
    }
    return repaired == null ? null : repaired.build();
  }

  private static boolean isOnRoute(@Nullable ReservationRecord record, Route route) {
    PathVersion path = record == null ? null : record.getCurrentPath();
    return path != null && IntList.of(path.links()).equals(route.getLinksList());
  }

  /** Returns null unless the budget has more credit than {@code requiredCreditNanos}. */
  private <T> @Nullable T searchWithinBudget(Supplier<T> search, long requiredCreditNanos) {
    if (searchBudget.getCreditNanos() <= requiredCreditNanos) {
      return null;
    }
    long startNanos = scheduler.getNanos();
    T result = search.get();
    searchBudget.charge(scheduler.getNanos() - startNanos);
    return result;
  }

  private long getInventoryRevision() {
    return state.getInventory().getRevision();
  }

  @Override
  public void onRecordChanged(
      @Nullable ReservationRecord before, @Nullable ReservationRecord after) {
    if (currentProjection == null) {
      return;
    }
    if (state.getLastIndex() > currentProjection.getCurrentIndex()) {
      // Another leader ordered this entry.
      currentProjection = null;
    } else {
      currentProjection.onRecordApplied(before, after);
    }
  }

  @Override
  public void onInventoryChanged(Inventory inventory) {
    currentProjection = null;
  }

  @Override
  public void onSnapshotLoaded() {
    currentProjection = null;
  }
}
