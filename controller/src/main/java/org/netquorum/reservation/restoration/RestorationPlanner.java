package org.netquorum.reservation.restoration;

import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.netquorum.model.DownReason;
import org.netquorum.model.ReservationRecord;
import org.netquorum.model.ReservationRecord.Phase;
import org.netquorum.reservation.DemandLinks;
import org.netquorum.reservation.PathPlanner;
import org.netquorum.reservation.StandbyPlanner;
import org.netquorum.reservation.admission.PreemptiveSearch;
import org.netquorum.reservation.state.LinkBookings;
import org.netquorum.reservation.state.PathRequirement;
import org.netquorum.reservation.state.Routes;
import org.netquorum.reservation.state.SwitchShortage;
import org.netquorum.reservation.wire.Route;
import org.netquorum.runtime.Scheduler;

/** Searches for the paths of one batch of restorations at a time, on any thread. */
final class RestorationPlanner {
  /** One batch at a time uses the search pool, so a new request waits about this long at most. */
  private static final long BATCH_NANOS = 2_000_000L;

  /**
   * The limit while every broken record finds a path. Each batch costs two hand-offs between
   * threads and a proposal, which on a busy host take much longer than {@link #BATCH_NANOS}.
   */
  private static final long SUCCESSFUL_BATCH_NANOS = 20_000_000L;

  private static final long CONTENTION_WINDOW_NANOS = 100_000_000L;

  private static final PathPlanner.RestorationSearch NOT_SEARCHED =
      new PathPlanner.RestorationSearch(
          List.of(), /* excludedUncertain= */ true, /* excludedFull= */ false);

  /**
   * {@code mayHavePath} is true if there are no candidates, but a later search might find one.
   * {@code blockingLinks} are the full links that keep a record down. {@code downReason} tells why
   * there are no candidates, and is {@code NONE} if the view cannot tell.
   */
  record Plan(
      ReservationRecord record,
      List<Route> candidates,
      boolean mayHavePath,
      IntList blockingLinks,
      DownReason downReason,
      boolean mayPreempt) {
    Plan(ReservationRecord record, List<Route> candidates, boolean mayHavePath) {
      this(
          record,
          candidates,
          mayHavePath,
          IntList.of(),
          DownReason.NO_CAPACITY,
          /* mayPreempt= */ false);
    }

    Plan filterCandidates(Predicate<Route> isUsable) {
      return new Plan(
          record,
          candidates.stream().filter(isUsable).toList(),
          mayHavePath,
          blockingLinks,
          downReason,
          mayPreempt);
    }
  }

  /** Why the records of a batch need a search. */
  enum Purpose {
    RESTORATION,
    RETRY,
    PROTECTION,
    IMPROVEMENT
  }

  private final Scheduler scheduler;
  private final PathPlanner planner;

  /** Estimates by directed link what all controllers are about to book. */
  private final Int2LongOpenHashMap contendedMbps = new Int2LongOpenHashMap();

  private long contentionExpiryNanos;

  RestorationPlanner(Scheduler scheduler, PathPlanner planner) {
    this.scheduler = scheduler;
    this.planner = planner.withCutCache();
    contentionExpiryNanos = scheduler.getNanos();
  }

  /**
   * Plans the first of {@code records}, and as many others as fit the time of a batch. Only those
   * of a {@code RESTORATION} can have {@code mayHavePath}.
   */
  List<Plan> planBatch(
      LinkBookings bookings,
      List<ReservationRecord> records,
      int controllerCount,
      Purpose purpose) {
    long startNanos = scheduler.getNanos();
    if (startNanos >= contentionExpiryNanos) {
      contentionExpiryNanos = startNanos + CONTENTION_WINDOW_NANOS;
      contendedMbps.clear();
    }
    List<Plan> plans = new ArrayList<>();
    long limitNanos = purpose == Purpose.RESTORATION ? SUCCESSFUL_BATCH_NANOS : BATCH_NANOS;
    do {
      ReservationRecord record = records.get(plans.size());
      List<Route> pairs = planPairs(bookings, record, purpose);
      plans.add(
          pairs == null
              ? planRecord(
                  bookings, record, controllerCount, /* isRetry= */ purpose != Purpose.RESTORATION)
              : new Plan(
                  record,
                  pairs,
                  /* mayHavePath= */ false,
                  IntList.of(),
                  DownReason.NO_CAPACITY,
                  purpose == Purpose.PROTECTION
                      && pairs.isEmpty()
                      && mayPreemptForStandby(bookings, record)));
      limitNanos = plans.getLast().candidates().isEmpty() ? BATCH_NANOS : limitNanos;
    } while (plans.size() < records.size() && scheduler.getNanos() - startNanos < limitNanos);
    return plans;
  }

  /**
   * Returns null if the primary path comes first, so that the record needs the search for one path.
   */
  private @Nullable List<Route> planPairs(
      LinkBookings bookings, ReservationRecord record, Purpose purpose) {
    StandbyPlanner standbys = planner.getStandbyPlanner();
    if (purpose == Purpose.PROTECTION) {
      return standbys.planProtection(bookings, record);
    }
    if (purpose != Purpose.IMPROVEMENT || record.getStandbyPath() == null) {
      return null;
    }
    DemandLinks links = planner.getDemandLinks(bookings.getInventory(), record.demand());
    if (links.isRestricted(record.paths().getLast())) {
      return null;
    }
    return links.rejectsStandby(record)
        ? standbys.planProtection(bookings, record)
        : standbys.planBestPair(bookings, record);
  }

  /** The leader refuses a route across a drain, so this spares it the proposal. */
  private boolean mayPreemptForStandby(LinkBookings bookings, ReservationRecord record) {
    PathRequirement path = PathRequirement.ofProtection(record);
    if (record.getStandbyPath() != null || !fitsAfterPreemption(bookings, record, path)) {
      return false;
    }
    PreemptiveSearch.Result found =
        new PreemptiveSearch()
            .findRoute(
                bookings,
                path,
                fits -> planner.findFreshRoute(bookings, path, fits, /* isRestoration= */ true));
    return found != null
        && !Routes.entersDrain(bookings.getInventory(), record, List.of(found.route()));
  }

  /** Only selects the changes to propose. The leader plans and checks the preemption. */
  private boolean fitsAfterPreemption(
      LinkBookings bookings, ReservationRecord record, PathRequirement path) {
    return PreemptiveSearch.mayHaveVictims(bookings, path)
        && SwitchShortage.findForMove(bookings, record, record.bandwidthMbps()) == null
        && planner.findFreshRoute(
                bookings,
                path,
                link -> bookings.fitsAfterPreemption(link, path, path.getPriority() + 1),
                /* isRestoration= */ true)
            != null;
  }

  private Plan planRecord(
      LinkBookings bookings, ReservationRecord record, int controllerCount, boolean isRetry) {
    PathPlanner.RestorationSearch restoration =
        record.canAddPath()
            ? planner.planRestoration(bookings, record, contendedMbps::get)
            : NOT_SEARCHED;
    List<Route> candidates = restoration.candidates();
    if (candidates.isEmpty()) {
      IntList blockingLinks =
          record.phase() == Phase.DOWN && restoration.excludedFull()
              ? IntList.of(planner.findBlockingLinks(bookings, record))
              : IntList.of();
      return new Plan(
          record,
          candidates,
          !isRetry && planner.mayHavePath(bookings, record, restoration),
          blockingLinks,
          blockingLinks.isEmpty()
              ? planner.findDownReason(bookings, record, restoration)
              : DownReason.NO_CAPACITY,
          restoration.excludedFull()
              && fitsAfterPreemption(
                  bookings, record, PathRequirement.ofMove(record, record.bandwidthMbps())));
    }
    // The other controllers restore similar reservations onto the same links at the same time.
    Route route = candidates.getLast();
    for (int hop = 0; hop < route.getLinksCount(); hop++) {
      contendedMbps.addTo(route.getLinks(hop), record.bandwidthMbps() * controllerCount);
    }
    return new Plan(record, candidates, /* mayHavePath= */ false);
  }
}
