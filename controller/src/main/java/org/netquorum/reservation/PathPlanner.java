package org.netquorum.reservation;

import com.google.common.primitives.Ints;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;
import org.netquorum.inventory.Drains;
import org.netquorum.inventory.Inventory;
import org.netquorum.model.Demand;
import org.netquorum.model.DownReason;
import org.netquorum.model.LinkState;
import org.netquorum.model.LinkStateTable;
import org.netquorum.model.PathVersion;
import org.netquorum.model.ReservationRecord;
import org.netquorum.model.SwitchCondition;
import org.netquorum.model.SwitchStateTable;
import org.netquorum.reservation.state.LinkBookings;
import org.netquorum.reservation.state.PathRequirement;
import org.netquorum.reservation.state.Routes;
import org.netquorum.reservation.state.SwitchShortage;
import org.netquorum.reservation.wire.Refusal;
import org.netquorum.reservation.wire.Route;
import org.netquorum.routing.PathFinder;
import org.netquorum.routing.PathFinder.SearchResult;
import org.netquorum.routing.PathFinders;
import org.netquorum.routing.PathQuery;
import org.netquorum.routing.PathResult;

/** Finds the candidate paths of a proposal. Callable from any thread. */
public final class PathPlanner {
  /**
   * The result of the searches for one attempt.
   *
   * @param result the outcome of the search for the best path
   * @param candidates the best path and possibly an alternative; empty unless a path was found
   * @param blockingSwitchId with {@code NoCapacity}, an avoided switch on a path that has capacity
   * @param wideLinks with {@code NoCapacity}, those of a path that has the bandwidth; may be empty
   *     if the search met no full or avoided switch
   */
  public record Plan(
      long inventoryRevision,
      PathResult result,
      List<Route> candidates,
      @Nullable String blockingSwitchId,
      int[] wideLinks) {}

  /**
   * {@code excludedUncertain} is that of the first search, or true if it failed in a view that was
   * not current. {@code excludedFull} is true if the search met a link without enough bandwidth.
   */
  public record RestorationSearch(
      List<Route> candidates, boolean excludedUncertain, boolean excludedFull) {}

  /** A refusal with a larger cut carries no proof, and needs a barrier instead. */
  public static final int MAX_REFUSAL_LINKS = 1024;

  /** How long a write or a restoration waits for a fresh state of the links that it needs. */
  public static final long STALE_VIEW_TIMEOUT_NANOS = 1_500_000_000L;

  private final Function<Inventory, PathFinder> pathFinders;
  private final LinkStateTable linkStates;
  private final SwitchStateTable switchStates;
  private final AvoidedSwitches avoidedSwitches;
  private final StandbyPlanner standbyPlanner;
  private final boolean mayEnterDrains;

  public PathPlanner(
      Function<Inventory, PathFinder> pathFinders,
      LinkStateTable linkStates,
      SwitchStateTable switchStates) {
    this(
        pathFinders,
        pathFinders,
        linkStates,
        switchStates,
        new AvoidedSwitches(switchStates),
        /* mayEnterDrains= */ true);
  }

  /**
   * Most failed searches of a pair are caused by the other path, so {@code pairFinders} caches no
   * cuts.
   */
  private PathPlanner(
      Function<Inventory, PathFinder> pathFinders,
      Function<Inventory, PathFinder> pairFinders,
      LinkStateTable linkStates,
      SwitchStateTable switchStates,
      AvoidedSwitches avoidedSwitches,
      boolean mayEnterDrains) {
    this.mayEnterDrains = mayEnterDrains;
    this.pathFinders = pathFinders;
    this.linkStates = linkStates;
    this.switchStates = switchStates;
    this.avoidedSwitches = avoidedSwitches;
    standbyPlanner = new StandbyPlanner(pairFinders, linkStates, avoidedSwitches);
  }

  public StandbyPlanner getStandbyPlanner() {
    return standbyPlanner;
  }

  public LinkStateTable getLinkStates() {
    return linkStates;
  }

  public SwitchStateTable getSwitchStates() {
    return switchStates;
  }

  /** Returns a planner with its own {@link CutCache}, which one thread at a time may use. */
  public PathPlanner withCutCache() {
    CutCache cuts = new CutCache();
    return new PathPlanner(
        inventory -> cuts.wrapFinder(pathFinders.apply(inventory), inventory),
        pathFinders,
        linkStates,
        switchStates,
        avoidedSwitches,
        mayEnterDrains);
  }

  /** Returns a planner for planned changes, which enter no drain that a path does not cross yet. */
  public PathPlanner withoutFurtherDrains() {
    return new PathPlanner(
        pathFinders,
        pathFinders,
        linkStates,
        switchStates,
        avoidedSwitches,
        /* mayEnterDrains= */ false);
  }

  /** Returns a planner for one search; see {@link LinkStateTable#withAgesAt}. */
  @SuppressWarnings("ReferenceEquality")
  public PathPlanner withAgesAt(long arrivalNanos) {
    LinkStateTable states = linkStates.withAgesAt(arrivalNanos);
    return states == linkStates
        ? this
        : new PathPlanner(
            pathFinders, pathFinders, states, switchStates, avoidedSwitches, mayEnterDrains);
  }

  /** Returns a planner that treats the directed links that {@code isFailed} selects as down. */
  public PathPlanner assumeFailure(IntPredicate isFailed) {
    return new PathPlanner(pathFinders, new ChangedLinkStates(linkStates, isFailed), switchStates);
  }

  /**
   * Returns a planner for the network after a change of {@code base} that is not applied. The links
   * that the change adds are not known to work, so they count as down.
   */
  public PathPlanner assumeChange(Inventory base, Inventory changed) {
    int linkCount = base.getDirectedLinkCount();
    boolean hasSameGraph =
        changed.getSwitchCount() == base.getSwitchCount()
            && changed
                .findLinksAffectingPaths(base)
                .allMatch(link -> changed.getDelayMicros(link) == base.getDelayMicros(link));
    // The shared finders are cached by revision, and that of a change may never exist.
    PathFinder finder =
        hasSameGraph ? pathFinders.apply(base) : PathFinders.createUnindexed(changed);
    return new PathPlanner(_ -> finder, linkStates, switchStates)
        .assumeFailure(
            link -> link >= linkCount || base.isLinkRemoved(link) || changed.isLinkRemoved(link));
  }

  public LinkState getLinkState(int link) {
    return linkStates.getState(link);
  }

  public int getVerifiedMtuBytes(int link) {
    return linkStates.getVerifiedMtuBytes(link);
  }

  public DemandLinks getDemandLinks(Inventory inventory, Demand demand) {
    return new DemandLinks(linkStates, inventory, demand);
  }

  public PathFinder getPathFinder(Inventory inventory) {
    return pathFinders.apply(inventory);
  }

  /** Returns whether fresh reports show each of the directed {@code links} as up. */
  public boolean areLinksUp(int[] links) {
    return linkStates.isCurrent()
        && Arrays.stream(links)
            .mapToObj(linkStates::getState)
            .allMatch(state -> state == LinkState.UP || state == LinkState.DAMPED);
  }

  /**
   * Searches for the minimum-delay path. If concurrent proposals may fill one of its links first,
   * it adds the best path without such links, which saves the round trip of a conflict.
   *
   * @param contendedMbps the bandwidth that concurrent proposals may book on a directed link
   */
  public Plan planPath(
      LinkBookings bookings, PathRequirement path, IntToLongFunction contendedMbps) {
    PathResult result = findBestPath(bookings, path);
    int[] wideLinks =
        result instanceof PathResult.NoCapacity(int[] fullLinks)
                && (hasAvoidedSwitch(bookings) || entersFullSwitch(bookings, path, fullLinks))
            ? findWideLinks(bookings, path)
            : IntArrays.EMPTY_ARRAY;
    return new Plan(
        bookings.getInventory().getRevision(),
        result,
        switch (result) {
          case PathResult.Found(int[] links) ->
              addAlternative(
                  links,
                  bookings,
                  path,
                  contendedMbps,
                  getDemandLinks(bookings.getInventory(), path.demand()).getRequestView()
                      ::getState);
          case PathResult.FoundPair(int[] links, int[] standbyLinks) ->
              List.of(Routes.createRoute(links, standbyLinks));
          default -> List.of();
        },
        findAvoidedSwitch(bookings, path.demand(), wideLinks),
        wideLinks);
  }

  private boolean hasAvoidedSwitch(LinkBookings bookings) {
    return !avoidedSwitches.getSwitches(bookings.getInventory()).isEmpty();
  }

  private static boolean entersFullSwitch(
      LinkBookings bookings, PathRequirement path, int[] links) {
    return Arrays.stream(links)
        .anyMatch(
            link -> !bookings.hasFreeTransitRule(link, path) && bookings.hasCapacity(link, path));
  }

  /**
   * Returns candidates like those of {@link #planPath} for a record that has no working path. If no
   * path is fresh, they may cross links whose last report is late, or that only one end can verify:
   * such a path can at worst be broken too. They enter a drain only if there is no such path
   * either. A working standby path needs no search.
   */
  public RestorationSearch planRestoration(
      LinkBookings bookings, ReservationRecord record, IntToLongFunction contendedMbps) {
    Route promotion = standbyPlanner.findPromotion(bookings, record);
    if (promotion != null) {
      return new RestorationSearch(
          List.of(promotion), /* excludedUncertain= */ false, /* excludedFull= */ false);
    }
    if (SwitchShortage.findForMove(bookings, record, record.bandwidthMbps()) != null) {
      return new RestorationSearch(
          List.of(), /* excludedUncertain= */ false, /* excludedFull= */ true);
    }
    RestorationSearch search =
        findFreshOrLateCandidates(bookings, record, contendedMbps, /* entersDrains= */ false);
    return search.candidates().isEmpty()
            && mayEnterDrains
            && !bookings.getInventory().getDrains().isEmpty()
        ? findFreshOrLateCandidates(bookings, record, contendedMbps, /* entersDrains= */ true)
        : search;
  }

  private RestorationSearch findFreshOrLateCandidates(
      LinkBookings bookings,
      ReservationRecord record,
      IntToLongFunction contendedMbps,
      boolean entersDrains) {
    boolean wasCurrent = linkStates.isCurrent();
    RestorationSearch fresh =
        findCandidates(bookings, record, contendedMbps, linkStates::getState, entersDrains);
    return fresh.candidates().isEmpty() && (fresh.excludedUncertain() || !wasCurrent)
        ? new RestorationSearch(
            findCandidates(
                    bookings,
                    record,
                    contendedMbps,
                    link -> getFallbackState(bookings.getInventory(), link),
                    entersDrains)
                .candidates(),
            /* excludedUncertain= */ true,
            fresh.excludedFull())
        : fresh;
  }

  /**
   * Returns the reported state, or {@code DAMPED} for a link that only one end can verify. The
   * entries that its probe rules need may be those of the records that wait for it.
   */
  private LinkState getFallbackState(Inventory inventory, int link) {
    LinkState state = linkStates.getReportedState(link);
    return state == LinkState.UNVERIFIED
            && (refusesProbeRules(inventory, link) || refusesProbeRules(inventory, link ^ 1))
        ? LinkState.DAMPED
        : state;
  }

  private boolean refusesProbeRules(Inventory inventory, int directedLink) {
    return linkStates.isVerifiedOneWay(directedLink)
        && switchStates
            .getConditions(inventory.getSource(directedLink))
            .containsKey(SwitchCondition.REFUSED_RULE);
  }

  /** Returns the full links without which {@code record} would have a path. */
  public int[] findBlockingLinks(LinkBookings bookings, ReservationRecord record) {
    return findBestPath(bookings, PathRequirement.ofMove(record, record.bandwidthMbps()))
            instanceof PathResult.NoCapacity(int[] fullLinks)
        ? fullLinks
        : IntArrays.EMPTY_ARRAY;
  }

  /** Returns why the search for {@code record} failed, or {@code NONE} if stale links hide that. */
  public DownReason findDownReason(
      LinkBookings bookings, ReservationRecord record, RestorationSearch failure) {
    Inventory inventory = bookings.getInventory();
    if (!failure.excludedFull()
        && !failure.excludedUncertain()
        && avoidedSwitches.getSwitches(inventory).isEmpty()) {
      return DownReason.NO_PATH;
    }
    SearchResult result =
        pathFinders
            .apply(inventory)
            .findLinks(
                createQuery(record.demand(), _ -> true, _ -> false),
                getDemandLinks(inventory, record.demand())
                    .restrictRestoration(link -> getLastKnownState(inventory, link)));
    if (result.links() != null) {
      return DownReason.NO_CAPACITY;
    }
    return result.excludedUncertain() || !linkStates.isCurrent()
        ? DownReason.NONE
        : DownReason.NO_PATH;
  }

  /** Leaves only a stale link uncertain, since the other uncertain states can last. */
  private LinkState getLastKnownState(Inventory inventory, int link) {
    LinkState state = getFallbackState(inventory, link);
    return state.isUncertain() && state != LinkState.STALE ? LinkState.DOWN : state;
  }

  /** Returns whether a fresh view might show a path for a {@code record} whose search failed. */
  public boolean mayHavePath(
      LinkBookings bookings, ReservationRecord record, RestorationSearch failure) {

    return !linkStates.isCurrent()
        || (failure.excludedUncertain()
            && !findCandidates(bookings, record, _ -> 0, this::getOptimisticState, mayEnterDrains)
                .candidates()
                .isEmpty());
  }

  /** Returns the best path for a request if all uncertain links were up, or null. */
  public int @Nullable [] findOptimisticLinks(LinkBookings bookings, PathRequirement path) {
    DemandLinks links = getDemandLinks(bookings.getInventory(), path.demand());
    return findLinks(
            bookings,
            path.demand(),
            link -> bookings.canAddPath(link, path) && !links.isRestricted(link),
            this::getOptimisticState)
        .links();
  }

  /** Returns {@code UP} for a link whose state is uncertain. */
  public LinkState getOptimisticState(int link) {
    LinkState state = linkStates.getState(link);
    return state.isUncertain() ? LinkState.UP : state;
  }

  private RestorationSearch findCandidates(
      LinkBookings bookings,
      ReservationRecord record,
      IntToLongFunction contendedMbps,
      IntFunction<LinkState> viewStates,
      boolean entersDrains) {
    DemandLinks demandLinks = getDemandLinks(bookings.getInventory(), record.demand());
    boolean[] excludedFull = {false};
    PathRequirement path = PathRequirement.ofMove(record, record.bandwidthMbps());
    // A DOWN record keeps the egress entry of a path without segments, but an overbooked switch may
    // refuse it.
    boolean holdsEgressEntry = record.paths().isEmpty() && !record.legs().getFirst().sharesEgress();
    IntPredicate lacksEgressEntry =
        demandLinks.createEgressShortageTest(bookings, path, holdsEgressEntry ? 0 : 1);
    boolean[] excludedSmallMtu = {false};
    IntPredicate fits =
        link -> {
          boolean isSmall = lacksEgressEntry.test(link);
          boolean isUsable = !isSmall && bookings.canAddPath(link, path);
          excludedSmallMtu[0] |= isSmall;
          excludedFull[0] |= !isUsable;
          return isUsable;
        };
    PathVersion current = record.getCurrentPath();
    int[] currentLinks = current == null ? IntArrays.EMPTY_ARRAY : current.links();
    SearchResult result =
        findLinksWithFewestDrains(
            bookings, record.demand(), fits, viewStates, entersDrains ? null : currentLinks);
    if (result.links() == null && holdsEgressEntry && excludedSmallMtu[0]) {
      result =
          findLinksWithFewestDrains(
              bookings,
              record.demand(),
              link -> bookings.canAddPath(link, path),
              viewStates,
              entersDrains ? null : currentLinks);
    }
    int[] links = result.links();
    if (links == null) {
      return new RestorationSearch(List.of(), result.excludedUncertain(), excludedFull[0]);
    }
    IntFunction<LinkState> states = demandLinks.restrictDrains(viewStates, IntSet.of());
    return new RestorationSearch(
        addAlternative(
            links,
            bookings,
            path,
            contendedMbps,
            link -> lacksEgressEntry.test(link) ? LinkState.DOWN : states.apply(link)),
        result.excludedUncertain(),
        excludedFull[0]);
  }

  /**
   * Returns a path that crosses no drained element that it could do without. A damped link is
   * preferred to a drain.
   *
   * @param allowedPath the path whose drains the result may cross, or null to allow all drains
   */
  private SearchResult findLinksWithFewestDrains(
      LinkBookings bookings,
      Demand demand,
      IntPredicate fits,
      IntFunction<LinkState> states,
      int @Nullable [] allowedPath) {
    DemandLinks demandLinks = getDemandLinks(bookings.getInventory(), demand);
    Drains drains = bookings.getInventory().getDrains();
    if (drains.isEmpty()) {
      return findLinks(bookings, demand, fits, demandLinks.restrictRestoration(states));
    }
    SearchResult result =
        findLinks(bookings, demand, fits, demandLinks.restrictDrains(states, IntSet.of()));
    if (result.links() != null || (allowedPath != null && !drains.crossesDrain(allowedPath))) {
      return result;
    }
    result =
        findLinks(
            bookings,
            demand,
            fits,
            allowedPath == null
                ? demandLinks.restrictRestoration(states)
                : demandLinks.restrictDrains(states, drains.collectDrained(allowedPath)));
    int[] links = result.links();
    if (links == null) {
      return result;
    }
    for (int key : drains.collectDrained(links).toIntArray()) {
      IntSet allowedKeys = drains.collectDrained(links);
      if (allowedKeys.remove(key) && !allowedKeys.isEmpty()) {
        links =
            Objects.requireNonNullElse(
                findLinks(bookings, demand, fits, demandLinks.restrictDrains(states, allowedKeys))
                    .links(),
                links);
      }
    }
    return new SearchResult(links, result.excludedUncertain());
  }

  /**
   * Links into an avoided switch count as full, like those that need an entry of a full egress. A
   * {@code NoCapacity} result omits them, since the state machine can check bookings but not the
   * view.
   */
  public PathResult findBestPath(LinkBookings bookings, PathRequirement path) {
    if (path.needsStandby()) {
      return standbyPlanner.findBestPair(bookings, path);
    }
    Demand demand = path.demand();
    IntPredicate entersAvoidedSwitch = createAvoidanceTest(bookings, demand);
    IntPredicate isAvoided =
        path.heldPaths().isEmpty() || path.heldPaths().getLast().segments() == null
            ? entersAvoidedSwitch
            : entersAvoidedSwitch.or(
                getDemandLinks(bookings.getInventory(), demand)
                    .createEgressShortageTest(bookings, path, /* entryCount= */ 1));
    PathQuery query = createQuery(demand, link -> bookings.canAddPath(link, path), isAvoided);
    PathResult result =
        pathFinders
            .apply(bookings.getInventory())
            .findPath(query, getDemandLinks(bookings.getInventory(), demand).getRequestView());
    return result instanceof PathResult.NoCapacity(int[] fullLinks)
        ? new PathResult.NoCapacity(Arrays.stream(fullLinks).filter(isAvoided.negate()).toArray())
        : result;
  }

  /** Returns the id of an avoided switch on a path that has the bandwidth, or null. */
  public @Nullable String findBlockingSwitch(LinkBookings bookings, PathRequirement path) {
    return hasAvoidedSwitch(bookings)
        ? findAvoidedSwitch(bookings, path.demand(), findWideLinks(bookings, path))
        : null;
  }

  /** Returns the links of a path or pair that may work and has the bandwidth, or none. */
  private int[] findWideLinks(LinkBookings bookings, PathRequirement path) {
    Demand demand = path.demand();
    Inventory inventory = bookings.getInventory();
    // A switch that refuses rules may also have a learned limit, so only the bandwidth counts.
    PathQuery query =
        createQuery(
            demand,
            link -> bookings.hasCapacity(link, path),
            getDemandLinks(inventory, demand)::isRestricted);
    // A switch that leaves barriers unanswered often has stale links too.
    int[] links;
    if (path.needsStandby()) {
      PathResult.FoundPair pair =
          standbyPlanner
              .createSearch(inventory, demand, query.hasCapacity(), this::getOptimisticState)
              .findPair();
      links = pair == null ? null : Ints.concat(pair.links(), pair.standbyLinks());
    } else {
      links = pathFinders.apply(inventory).findLinks(query, this::getOptimisticState).links();
    }
    return links == null ? IntArrays.EMPTY_ARRAY : links;
  }

  private @Nullable String findAvoidedSwitch(LinkBookings bookings, Demand demand, int[] links) {
    Inventory inventory = bookings.getInventory();
    return links.length == 0
        ? null
        : Arrays.stream(links)
            .filter(createAvoidanceTest(bookings, demand))
            .mapToObj(link -> inventory.getSwitch(inventory.getTarget(link)).id())
            .findFirst()
            .orElse(null);
  }

  private List<Route> addAlternative(
      int[] bestLinks,
      LinkBookings bookings,
      PathRequirement path,
      IntToLongFunction contendedMbps,
      IntFunction<LinkState> states) {
    IntPredicate isUncontended =
        link ->
            bookings.canAddPath(link, path)
                && bookings.hasCapacity(
                    link,
                    path,
                    contendedMbps.applyAsLong(link),
                    path.isBidirectional() ? contendedMbps.applyAsLong(link ^ 1) : 0);
    // Contention does not justify a damped link.
    IntPredicate isUndamped = link -> states.apply(link) != LinkState.DAMPED;
    int[] alternative =
        Arrays.stream(bestLinks).allMatch(isUncontended)
            ? null
            : findLinks(bookings, path.demand(), isUncontended.and(isUndamped), states).links();
    return alternative == null
        ? List.of(Routes.createRoute(bestLinks))
        : List.of(Routes.createRoute(bestLinks), Routes.createRoute(alternative));
  }

  /** Returns the best route across fresh links that {@code hasCapacity} accepts, or null. */
  public @Nullable Route findFreshRoute(
      LinkBookings bookings,
      PathRequirement path,
      IntPredicate hasCapacity,
      boolean isRestoration) {
    if (path.needsStandby()) {
      return standbyPlanner.findFreshRoute(bookings, path, hasCapacity, isRestoration);
    }
    DemandLinks demandLinks = getDemandLinks(bookings.getInventory(), path.demand());
    SearchResult result =
        isRestoration
            ? findLinksWithFewestDrains(
                bookings, path.demand(), hasCapacity, linkStates::getState, /* allowedPath= */ null)
            : findLinks(
                bookings, path.demand(), hasCapacity, demandLinks.getRequestView()::getState);
    int[] links = result.links();
    return links == null ? null : Routes.createRoute(links);
  }

  private SearchResult findLinks(
      LinkBookings bookings,
      Demand demand,
      IntPredicate hasCapacity,
      IntFunction<LinkState> states) {
    return pathFinders
        .apply(bookings.getInventory())
        .findLinks(createQuery(demand, hasCapacity, createAvoidanceTest(bookings, demand)), states);
  }

  private IntPredicate createAvoidanceTest(LinkBookings bookings, Demand demand) {
    return avoidedSwitches.createLinkTest(bookings.getInventory(), demand.destination());
  }

  private static PathQuery createQuery(
      Demand demand, IntPredicate hasCapacity, IntPredicate isAvoided) {
    return new PathQuery(
        demand.source(),
        demand.destination(),
        demand.maxDelayMicros(),
        link -> hasCapacity.test(link) && !isAvoided.test(link));
  }

  public static Refusal createRefusal(int[] fullLinks) {
    return Refusal.newBuilder().addAllFullLinks(IntList.of(fullLinks)).build();
  }
}
