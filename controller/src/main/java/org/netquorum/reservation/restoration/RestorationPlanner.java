package org.netquorum.reservation.restoration;

import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.netquorum.model.DownReason;
import org.netquorum.model.LinkState;
import org.netquorum.model.PathVersion;
import org.netquorum.model.ReservationRecord;
import org.netquorum.model.ReservationRecord.Phase;
import org.netquorum.reservation.DemandLinks;
import org.netquorum.reservation.PathPlanner;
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

  private static final long MAX_EXTRA_NANOS = 200_000_000L;

  /** A batch loses its extra time once its failed searches exceed the others by more than this. */
  private static final int MAX_FAILURE_SURPLUS = 3;

  private static final long CONTENTION_WINDOW_NANOS = 100_000_000L;

  private static final PathPlanner.RestorationSearch NOT_SEARCHED =
      new PathPlanner.RestorationSearch(
          List.of(), /* excludedUncertain= */ true, /* excludedFull= */ false);

  /**
   * {@code mayHavePath} is true if there are no candidates, but a later search might find one, or
   * if a full link may hide a better one from an {@code IMPROVEMENT}. {@code blockingLinks} are the
   * full links that keep a record down. {@code downReason} tells why there are no candidates, and
   * is {@code NONE} if the view cannot tell. {@code mayLeaveDampedLinks} is true if the path and
   * all candidates have a damped link, but a preemption would give a path without one. {@code
   * prefersDrain} is true if the end of a drain would spare a priority of the victims.
   */
  record Plan(
      ReservationRecord record,
      List<Route> candidates,
      boolean mayHavePath,
      IntList blockingLinks,
      DownReason downReason,
      boolean mayPreempt,
      boolean mayLeaveDampedLinks,
      boolean prefersDrain) {

    Plan(ReservationRecord record, List<Route> candidates, boolean mayHavePath) {
      this(
          record,
          candidates,
          mayHavePath,
          IntList.of(),
          DownReason.NO_CAPACITY,
          /* mayPreempt= */ false,
          /* mayLeaveDampedLinks= */ false,
          /* prefersDrain= */ false);
    }

    boolean hasNewStandby() {
      return candidates.stream().anyMatch(route -> Routes.getStandbyLinks(route).length > 0);
    }

    Plan filterCandidates(Predicate<Route> isUsable) {
      return new Plan(
          record,
          candidates.stream().filter(isUsable).toList(),
          mayHavePath,
          blockingLinks,
          downReason,
          mayPreempt,
          mayLeaveDampedLinks,
          prefersDrain);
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
   * Plans the first of {@code records}, and as many others as fit the time of a batch. Without
   * candidates, only those of a {@code RESTORATION} can have {@code mayHavePath}. Such a batch may
   * take {@code handOffNanos} longer, so that slow hand-offs between threads do not dominate.
   */
  List<Plan> planBatch(
      LinkBookings bookings,
      List<ReservationRecord> records,
      int controllerCount,
      Purpose purpose,
      long handOffNanos) {
    long startNanos = scheduler.getNanos();
    if (startNanos >= contentionExpiryNanos) {
      contentionExpiryNanos = startNanos + CONTENTION_WINDOW_NANOS;
      contendedMbps.clear();
    }
    List<Plan> plans = new ArrayList<>();
    long limitNanos = purpose == Purpose.RESTORATION ? SUCCESSFUL_BATCH_NANOS : BATCH_NANOS;
    long extraNanos = purpose == Purpose.RESTORATION ? Math.min(handOffNanos, MAX_EXTRA_NANOS) : 0;
    int failureSurplus = 0;
    do {
      ReservationRecord record = records.get(plans.size());
      plans.add(
          switch (purpose) {
            case RESTORATION, RETRY ->
                planRecord(
                    bookings, record, controllerCount, /* isRetry= */ purpose == Purpose.RETRY);
            case PROTECTION -> planProtection(bookings, record);
            case IMPROVEMENT -> planImprovement(bookings, record, controllerCount);
          });
      failureSurplus += plans.getLast().candidates().isEmpty() ? 1 : -1;
      extraNanos = failureSurplus > MAX_FAILURE_SURPLUS ? 0 : extraNanos;
      limitNanos = plans.getLast().candidates().isEmpty() ? BATCH_NANOS : limitNanos;
    } while (plans.size() < records.size()
        && scheduler.getNanos() - startNanos < limitNanos + extraNanos);
    if (purpose == Purpose.PROTECTION && !plans.getLast().hasNewStandby()) {
      planRetirements(records, plans);
    }
    return plans;
  }

  /**
   * A failed search for a standby path can take many milliseconds, and the records that have lost
   * theirs to the same link tend to fail alike. So these retire it first, and get a search later.
   */
  private void planRetirements(List<ReservationRecord> records, List<Plan> plans) {
    int linkIndex = findDownStandbyLink(plans.getLast().record());
    for (ReservationRecord record : records.subList(plans.size(), records.size())) {
      if (linkIndex < 0 || findDownStandbyLink(record) != linkIndex) {
        return;
      }
      Route primary = Routes.createRoute(record.paths().getLast().links());
      plans.add(new Plan(record, List.of(primary), /* mayHavePath= */ false));
    }
  }

  /** Returns a link index, or -1. */
  private int findDownStandbyLink(ReservationRecord record) {
    return Arrays.stream(Routes.getStandbyLinks(record))
        .filter(link -> planner.getLinkState(link) == LinkState.DOWN)
        .map(link -> link / 2)
        .findFirst()
        .orElse(-1);
  }

  private Plan planProtection(LinkBookings bookings, ReservationRecord record) {
    List<Route> pairs = planner.getStandbyPlanner().planProtection(bookings, record);
    Route preemptive = pairs.isEmpty() ? findPreemptivePair(bookings, record) : null;
    boolean prefersDrain =
        preemptive != null
            && Routes.entersDrain(bookings.getInventory(), record, List.of(preemptive));
    return new Plan(
        record,
        pairs,
        /* mayHavePath= */ false,
        IntList.of(),
        DownReason.NO_CAPACITY,
        preemptive != null && (!prefersDrain || fitsOutsideDrains(bookings, record)),
        /* mayLeaveDampedLinks= */ false,
        prefersDrain);
  }

  private boolean fitsOutsideDrains(LinkBookings bookings, ReservationRecord record) {
    DemandLinks links = planner.getDemandLinks(bookings.getInventory(), record.demand());
    return fitsAfterPreemption(
        bookings,
        record,
        PathRequirement.ofProtection(record),
        /* isRestoration= */ true,
        link -> !links.isRestricted(link));
  }

  /** The primary path comes first. A rejected standby path goes even if the primary one stays. */
  private Plan planImprovement(
      LinkBookings bookings, ReservationRecord record, int controllerCount) {
    DemandLinks links = planner.getDemandLinks(bookings.getInventory(), record.demand());
    PathVersion primary = record.paths().getLast();
    if (record.getStandbyPath() == null || links.isRestricted(primary)) {
      Plan plan = planRecord(bookings, record, controllerCount, /* isRetry= */ true);
      if (!links.rejectsStandby(record)) {
        return plan;
      }
      List<Route> moves =
          plan.candidates().stream()
              .filter(route ->
                  route.getLinksList().stream()
                      .allMatch(link -> planner.getLinkState(link) == LinkState.UP))
              .toList();
      return new Plan(
          record,
          moves.isEmpty() ? List.of(Routes.createRoute(primary.links())) : moves,
          /* mayHavePath= */ false);
    }
    if (links.rejectsStandby(record)) {
      return planProtection(bookings, record);
    }
    PathPlanner.RestorationSearch search =
        planner.getStandbyPlanner().planBestPairs(bookings, record);
    return new Plan(record, search.candidates(), search.excludedFull());
  }

  /** Returns the pair with the lowest victims, which may cross a drain, or null. */
  private @Nullable Route findPreemptivePair(LinkBookings bookings, ReservationRecord record) {
    PathRequirement path = PathRequirement.ofProtection(record);
    if (record.getStandbyPath() != null
        || !fitsAfterPreemption(bookings, record, path, /* isRestoration= */ true)) {
      return null;
    }
    PreemptiveSearch.Result found =
        new PreemptiveSearch()
            .findRoute(
                bookings,
                path,
                fits -> planner.findFreshRoute(bookings, path, fits, /* isRestoration= */ true));
    return found == null ? null : found.route();
  }

  /** Only selects the changes to propose. The leader plans and checks the preemption. */
  private boolean fitsAfterPreemption(
      LinkBookings bookings,
      ReservationRecord record,
      PathRequirement path,
      boolean isRestoration) {
    return fitsAfterPreemption(bookings, record, path, isRestoration, _ -> true);
  }

  private boolean fitsAfterPreemption(
      LinkBookings bookings,
      ReservationRecord record,
      PathRequirement path,
      boolean isRestoration,
      IntPredicate isUsable) {
    return PreemptiveSearch.mayHaveVictims(bookings, path)
        && SwitchShortage.findForMove(bookings, record, record.bandwidthMbps()) == null
        && planner.findFreshRoute(
                bookings,
                path,
                isUsable.and(
                    link -> bookings.fitsAfterPreemption(link, path, path.getPriority() + 1)),
                isRestoration)
            != null;
  }

  private Plan planRecord(
      LinkBookings bookings, ReservationRecord record, int controllerCount, boolean isRetry) {
    PathPlanner.RestorationSearch restoration =
        record.canAddPath()
            ? planner.planRestoration(bookings, record, contendedMbps::get)
            : NOT_SEARCHED;
    List<Route> candidates = restoration.candidates();
    boolean mayLeaveDampedLinks =
        !isRetry && restoration.excludedFull() && mayLeaveDampedLinks(bookings, record, candidates);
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
                  bookings,
                  record,
                  PathRequirement.ofMove(record, record.bandwidthMbps()),
                  /* isRestoration= */ true),
          mayLeaveDampedLinks,
          /* prefersDrain= */ false);
    }
    // The other controllers restore similar reservations onto the same links at the same time.
    Route route = candidates.getLast();
    for (int hop = 0; hop < route.getLinksCount(); hop++) {
      contendedMbps.addTo(route.getLinks(hop), record.bandwidthMbps() * controllerCount);
    }
    return new Plan(
        record,
        candidates,
        isRetry && restoration.excludedFull(),
        IntList.of(),
        DownReason.NO_CAPACITY,
        isRetry && mayPreemptOutsideDrains(bookings, record, candidates),
        mayLeaveDampedLinks,
        /* prefersDrain= */ false);
  }

  private boolean mayLeaveDampedLinks(
      LinkBookings bookings, ReservationRecord record, List<Route> candidates) {
    IntPredicate isDamped = planner.getLinkStates()::isDamped;
    return Arrays.stream(record.getCurrentLinks()).anyMatch(isDamped)
        && candidates.stream()
            .allMatch(route -> Arrays.stream(Routes.getLinks(route)).anyMatch(isDamped))
        && fitsAfterPreemption(
            bookings,
            record,
            PathRequirement.ofMove(record, record.bandwidthMbps()),
            /* isRestoration= */ false,
            isDamped.negate());
  }

  /** A path on a suspect link may enter no drain, so such candidates do not spare a victim. */
  private boolean mayPreemptOutsideDrains(
      LinkBookings bookings, ReservationRecord record, List<Route> candidates) {
    return record.phase() == Phase.ACTIVE
        && candidates.stream()
            .allMatch(route -> Routes.entersDrain(bookings.getInventory(), record, List.of(route)))
        && fitsAfterPreemption(
            bookings,
            record,
            PathRequirement.ofMove(record, record.bandwidthMbps()),
            /* isRestoration= */ false);
  }
}
