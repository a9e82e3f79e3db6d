package org.netquorum.reservation;

import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;
import org.netquorum.api.Reason;
import org.netquorum.client.NetquorumException;
import org.netquorum.model.Demand;
import org.netquorum.model.ReservationRecord;
import org.netquorum.model.Scheduler;
import org.netquorum.model.SwitchState;
import org.netquorum.reservation.ReservationCounters.Counter;
import org.netquorum.reservation.installation.InstallTracker;
import org.netquorum.reservation.state.LinkBookings;
import org.netquorum.reservation.state.ReservationStateMachine;
import org.netquorum.reservation.state.StateSize;
import org.netquorum.reservation.state.WireValues;
import org.netquorum.reservation.wire.Refusal;
import org.netquorum.reservation.wire.Request;
import org.netquorum.routing.PathResult;

/** Builds the next attempt of a write from the local state, with a path search if it needs one. */
final class AttemptPlanner {
  static final long STALE_VIEW_TIMEOUT_NANOS = 1_500_000_000L;
  private static final long STALE_VIEW_RETRY_NANOS = 100_000_000L;
  private static final long PATH_LIMIT_RETRY_NANOS = 100_000_000L;

  /** Concurrent writes are assumed to take up to this fraction of a link's capacity. */
  private static final int CONTENDED_CAPACITY_DIVISOR = 50;

  private final ReservationLog log;
  private final ReservationStateMachine state;
  private final Scheduler scheduler;
  private final SearchScheduler searches;
  private final StateLimit stateLimit;
  private final PathPlanner planner;
  private final InstallTracker installs;
  private final ReservationCounters counters;
  private final BiConsumer<PendingWrite, Request> proposer;
  private final Consumer<PendingWrite> retry;

  AttemptPlanner(
      ReservationLog log,
      ReservationStateMachine state,
      Scheduler scheduler,
      SearchScheduler searches,
      StateLimit stateLimit,
      PathPlanner planner,
      InstallTracker installs,
      ReservationCounters counters,
      BiConsumer<PendingWrite, Request> proposer,
      Consumer<PendingWrite> retry) {
    this.log = log;
    this.state = state;
    this.scheduler = scheduler;
    this.searches = searches;
    this.stateLimit = stateLimit;
    this.planner = planner;
    this.installs = installs;
    this.counters = counters;
    this.proposer = proposer;
    this.retry = retry;
  }

  /** Passes {@code write} to {@code proposer} or, after a delay, to {@code retry}, or fails it. */
  void planAttempt(PendingWrite write) {
    WriteRequest request = write.request;
    ReservationRecord record = state.findRecord(request.id());
    try {
      write.demand =
          request.endpoints() != null
              ? request.endpoints().resolve(state.getInventory())
              : record == null ? null : record.demand();
      // Every attempt checks, since the inventory may have changed after the previous one.
      if (request.endpoints() != null && record == null) {
        request.endpoints().checkEgressPort(state.getInventory());
        request.endpoints().checkPortNumbers(state.getInventory(), planner.getSwitchStates());
      }
    } catch (NetquorumException invalidEndpoints) {
      if (state.wasApplied(write.historyKey)) {
        // An earlier attempt took effect, and its reservation ended before the inventory changed.
        write.decided = true;
        log.runWhenVisible(
            log.getAppliedIndex(),
            () -> write.reply.completeExceptionally(write.createReleasedError()));
      } else {
        log.runWhenVisible(state.getInventory().getLogIndex(), () -> write.fail(invalidEndpoints));
      }
      return;
    }
    Demand demand = write.demand;
    Request.Builder attempt =
        Request.newBuilder()
            .setKind(request.kind())
            .setId(request.id())
            .setRequestId(write.historyKey)
            .setAttempt(++write.attempt)
            .setCheckedIndex(write.checkedIndex)
            .setFirstAttemptIndex(write.firstAttemptIndex)
            .setExpectedRevision(request.expectedRevision())
            .setCallerRequestId(request.kind() == Request.Kind.RESERVE ? request.requestId() : 0)
            .setCancelRequestId(request.cancelRequestId())
            .setNotifyOrigin(request.waitsForInstall())
            .setBandwidthMbps(request.bandwidthMbps());
    if (request.retryAgeMillis() > 0) {
      attempt.setIndexBeforeRequest(write.indexBeforeRequest);
    }
    if (request.kind() == Request.Kind.RESIZE) {
      attempt.setInventoryRevision(state.getInventory().getRevision());
    }
    boolean needsSearch = needsSearch(request, record);
    if (demand != null && (needsSearch || request.kind() == Request.Kind.RESERVE)) {
      attempt.setDemand(WireValues.encodeDemand(demand));
    }
    if (demand == null || !needsSearch) {
      proposer.accept(write, attempt.build());
      return;
    }
    if (record != null && !record.canAddPath()) {
      counters.increment(Counter.PATH_LIMIT);
      scheduler.schedule(PATH_LIMIT_RETRY_NANOS, () -> retry.accept(write));
      return;
    }
    LinkBookings bookings = state.getBookings();
    // After a conflict the confirmation may be lost, so later attempts use only the log.
    IntToLongFunction freedMbps = write.firstAttemptIndex == 0 ? installs::getFreedMbps : _ -> 0;
    searches.submitSearch(
        write.permit,
        () ->
            planner.planPath(
                bookings,
                demand,
                request.bandwidthMbps(),
                record == null ? List.of() : record.paths(),
                freedMbps,
                link -> bookings.getInventory().getCapacityMbps(link) / CONTENDED_CAPACITY_DIVISOR),
        plan -> proposePlan(write, attempt, plan, record),
        write::fail);
  }

  private boolean needsSearch(WriteRequest request, @Nullable ReservationRecord record) {
    if (record == null || request.kind() != Request.Kind.RESIZE) {
      return record == null && request.kind() == Request.Kind.RESERVE;
    }
    long bandwidthMbps = request.bandwidthMbps();
    boolean isOutdated =
        request.expectedRevision() != 0
            && request.expectedRevision() < record.revision()
            && !record.matchesRevision(request.expectedRevision());
    return !isOutdated
        && !state.getBookings().fitsCurrentPath(record, bandwidthMbps)
        && (record.canAddPath() || !record.canResizeWithoutPath(bandwidthMbps));
  }

  /** {@code record} is the one for which {@code plan} was searched, or null in a reserve. */
  private void proposePlan(
      PendingWrite write,
      Request.Builder attempt,
      PathPlanner.Plan plan,
      @Nullable ReservationRecord record) {
    switch (plan.result()) {
      case PathResult.Found _ -> attempt.addAllCandidates(plan.candidates());
      case PathResult.NoPath _ -> attempt.setRefusal(Refusal.newBuilder().setNoPath(true));
      case PathResult.NoCapacity(int[] fullLinks) -> {
        write.blockingSwitchId = plan.blockingSwitchId();
        if (isRefusalProved(write, plan, record, fullLinks)) {
          attempt.setRefusal(Refusal.getDefaultInstance());
        } else if (fullLinks.length <= PathPlanner.MAX_REFUSAL_LINKS) {
          attempt.setRefusal(PathPlanner.createRefusal(fullLinks));
        }
      }
      case PathResult.StaleView _
          when record != null && record.canResizeWithoutPath(write.request.bandwidthMbps()) -> {}
      case PathResult.StaleView _ -> {
        long ageNanos = scheduler.getNanos() - write.arrivalNanos;
        if (ageNanos < STALE_VIEW_TIMEOUT_NANOS) {
          counters.increment(Counter.STALE_VIEW);
          // A search that meets stale links is long, and overload is a common cause of them.
          scheduler.schedule(STALE_VIEW_RETRY_NANOS + ageNanos / 2, () -> retry.accept(write));
        } else {
          write.fail(
              log.isReady() ? createStaleViewError(write) : ReservationLog.createNoQuorumError());
        }
        return;
      }
    }
    if (record == null) {
      int hopCount = plan.candidates().isEmpty() ? 0 : plan.candidates().getFirst().getLinksCount();
      boolean hasMatch = Objects.requireNonNull(write.demand).match() != null;
      attempt.setMaxRecordCount(
          stateLimit.computeReservationLimit(
              StateSize.estimateRecordBytes(attempt.getId().length(), hasMatch, hopCount)));
    }
    proposer.accept(write, attempt.setInventoryRevision(plan.inventoryRevision()).build());
  }

  /**
   * Returns whether the local state justifies {@code NO_CAPACITY}, so that the state machine need
   * not check it. That state must be as new as the request, and all {@code fullLinks} must be full
   * in it, since the search read each of them at another time.
   */
  private boolean isRefusalProved(
      PendingWrite write,
      PathPlanner.Plan plan,
      @Nullable ReservationRecord record,
      int[] fullLinks) {
    boolean hasSameRecord =
        record == null
            ? state.findRecord(write.request.id()) == null
            : state.findSameRevision(record) != null;
    return write.firstAttemptIndex > 0
        && hasSameRecord
        && plan.inventoryRevision() == state.getInventory().getRevision()
        && state
            .getBookings()
            .areAllFull(
                fullLinks,
                write.request.bandwidthMbps(),
                record == null ? List.of() : record.paths());
  }

  private NetquorumException createStaleViewError(PendingWrite write) {
    Demand demand = Objects.requireNonNull(write.demand);
    String links = "links that are unreachable or whose state is older than 500 ms";
    for (int switchIndex : new int[] {demand.destination(), demand.source()}) {
      if (planner.getSwitchStates().getSwitchState(switchIndex) == SwitchState.UNREACHABLE) {
        links =
            "links of the unreachable switch \""
                + state.getInventory().getSwitch(switchIndex).id()
                + "\"";
      }
    }
    return new NetquorumException(
        Reason.STALE_VIEW, "a path for id \"" + write.request.id() + "\" would need " + links);
  }
}
