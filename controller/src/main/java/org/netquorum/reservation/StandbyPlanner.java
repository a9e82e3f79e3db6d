package org.netquorum.reservation;

import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.netquorum.inventory.Inventory;
import org.netquorum.model.Demand;
import org.netquorum.model.LinkState;
import org.netquorum.model.LinkStateTable;
import org.netquorum.model.PathVersion;
import org.netquorum.model.ReservationRecord;
import org.netquorum.reservation.state.LinkBookings;
import org.netquorum.reservation.state.PathRequirement;
import org.netquorum.reservation.state.Routes;
import org.netquorum.reservation.state.SwitchShortage;
import org.netquorum.reservation.wire.Route;
import org.netquorum.routing.PairSearch;
import org.netquorum.routing.PathFinder;
import org.netquorum.routing.PathQuery;
import org.netquorum.routing.PathResult;
import org.netquorum.routing.PathResult.FoundPair;
import org.netquorum.routing.SearchBudget;

/**
 * Finds the two paths of protected reservations. A reservation gets no pair with a drained link.
 * Callable from any thread.
 */
public final class StandbyPlanner {
  /** Bounds a search that no request waits for, to about this many shortest path searches. */
  private static final int BACKGROUND_CHECK_COUNT = 2048;

  private final Function<Inventory, PathFinder> pathFinders;
  private final LinkStateTable linkStates;
  private final AvoidedSwitches avoidedSwitches;

  StandbyPlanner(
      Function<Inventory, PathFinder> pathFinders,
      LinkStateTable linkStates,
      AvoidedSwitches avoidedSwitches) {
    this.pathFinders = pathFinders;
    this.linkStates = linkStates;
    this.avoidedSwitches = avoidedSwitches;
  }

  /** Returns the pair of a request, or the reason why there is none, as for a single path. */
  PathResult findBestPair(LinkBookings bookings, PathRequirement path) {
    boolean wasCurrent = linkStates.isCurrent();
    IntFunction<LinkState> view =
        getDemandLinks(bookings, path.demand()).getRequestView()::getState;
    boolean[] metUncertain = {false};
    IntFunction<LinkState> fresh =
        link -> {
          LinkState state = view.apply(link);
          metUncertain[0] |= state.isUncertain();
          return state;
        };
    IntFunction<LinkState> optimistic =
        link -> {
          LinkState state = view.apply(link);
          return state.isUncertain() ? LinkState.UP : state;
        };
    IntSet fullLinks = new IntLinkedOpenHashSet();
    IntPredicate fits =
        link -> {
          boolean canAddPath = bookings.canAddPath(link, path);
          if (!canAddPath) {
            fullLinks.add(link);
          }
          return canAddPath;
        };
    // The switches can recover during the searches, so the refusal depends on what those have met.
    IntPredicate entersAvoidedSwitch = createAvoidanceTest(bookings, path.demand());
    boolean[] metAvoided = {false};
    IntPredicate isAvoided =
        link -> {
          boolean isEntered = entersAvoidedSwitch.test(link);
          metAvoided[0] |= isEntered;
          return isEntered;
        };
    FoundPair pair = findPair(bookings, path, fits, isAvoided, fresh);
    if (pair != null) {
      return pair;
    }
    Inventory inventory = bookings.getInventory();
    PathResult refusal;
    if (!wasCurrent
        || (metUncertain[0] && findPair(bookings, path, fits, isAvoided, optimistic) != null)) {
      refusal = new PathResult.StaleView();
    } else if (fullLinks.isEmpty() && !metAvoided[0]) {
      refusal = new PathResult.NoPath();
    } else if (createSearch(inventory, path.demand(), _ -> true, fresh).findPair() != null) {
      refusal = new PathResult.NoCapacity(fullLinks.toIntArray());
    } else {
      refusal =
          metUncertain[0]
                  && createSearch(inventory, path.demand(), _ -> true, optimistic).findPair()
                      != null
              ? new PathResult.StaleView()
              : new PathResult.NoPath();
    }
    return linkStates.isCurrent() ? refusal : new PathResult.StaleView();
  }

  /**
   * Returns the best pair across fresh links that {@code fits} accepts, or null. That of a
   * restoration adds only stable links. It may cross a stale link, or else an unavoidable drain,
   * which admission then refuses.
   */
  @Nullable Route findFreshRoute(
      LinkBookings bookings, PathRequirement path, IntPredicate fits, boolean isRestoration) {
    DemandLinks links = getDemandLinks(bookings, path.demand());
    IntPredicate isAvoided = createAvoidanceTest(bookings, path.demand());
    if (!isRestoration) {
      return toRoute(findPair(bookings, path, fits, isAvoided, links.getRequestView()::getState));
    }
    IntSet currentLinks = new IntOpenHashSet();
    path.preferredPaths().forEach(current -> currentLinks.addAll(IntList.of(current.links())));
    IntFunction<LinkState> states =
        link ->
            !links.isUnsuitable(link)
                    && (linkStates.getState(link) == LinkState.UP
                        || linkStates.getState(link) == LinkState.STALE
                        || currentLinks.contains(link))
                ? LinkState.UP
                : LinkState.DOWN;
    Route route = runInBackground(() -> toRoute(findPair(bookings, path, fits, isAvoided, states)));
    if (route == null || !Routes.entersDrain(bookings.getInventory(), null, List.of(route))) {
      return route;
    }
    IntFunction<LinkState> undrained = links.restrictDrains(states, IntSet.of());
    return Objects.requireNonNullElse(
        runInBackground(() -> toRoute(findPair(bookings, path, fits, isAvoided, undrained))),
        route);
  }

  private static @Nullable Route runInBackground(Supplier<@Nullable Route> search) {
    int[] checkCount = {0};
    return SearchBudget.<@Nullable Route>runWithinBudget(
        () -> ++checkCount[0] > BACKGROUND_CHECK_COUNT, search);
  }

  /**
   * Returns the promotion of the standby path of {@code record}, or null unless that is confirmed
   * and stable.
   */
  @Nullable Route findPromotion(LinkBookings bookings, ReservationRecord record) {
    PathVersion standby = record.getStandbyPath();
    return standby != null
            && record.isPathConfirmed(/* isStandby= */ true)
            && isUsable(
                bookings.getInventory(),
                record.demand(),
                standby,
                createAvoidanceTest(bookings, record.demand()).negate(),
                getStableStates(bookings, record.demand()))
        ? Routes.createRoute(standby.links())
        : null;
  }

  /**
   * Returns the candidates for an active {@code record} whose standby path is missing or must go.
   * The primary path moves only if it has no partner. The last candidate retires the standby path.
   */
  public List<Route> planProtection(LinkBookings bookings, ReservationRecord record) {
    PathVersion primary = Objects.requireNonNull(record.getCurrentPath());
    Route pair = findBackgroundRoute(bookings, record, primary, () -> {});
    if (pair != null && Routes.isCurrentRoute(record, pair)) {
      return List.of();
    }
    List<Route> candidates = new ArrayList<>(2);
    if (pair != null) {
      candidates.add(pair);
    }
    if (record.getStandbyPath() != null) {
      candidates.add(Routes.createRoute(primary.links()));
    }
    return candidates;
  }

  /**
   * Returns the best pair for the active {@code record}, whatever its current paths, and then the
   * best pair that keeps its primary path.
   */
  public PathPlanner.RestorationSearch planBestPairs(
      LinkBookings bookings, ReservationRecord record) {
    boolean[] excludedFull = {false};
    Runnable onFullLink = () -> excludedFull[0] = true;
    PathVersion primary = Objects.requireNonNull(record.getCurrentPath());
    Route best = findBackgroundRoute(bookings, record, /* kept= */ null, onFullLink);
    Route keeping =
        best != null && Arrays.equals(Routes.getLinks(best), primary.links())
            ? null
            : findBackgroundRoute(bookings, record, primary, onFullLink);
    return new PathPlanner.RestorationSearch(
        Stream.of(best, keeping).filter(Objects::nonNull).distinct().toList(),
        /* excludedUncertain= */ false,
        excludedFull[0]);
  }

  /** Returns a search that knows no restrictions besides its arguments. */
  public PairSearch createSearch(
      Inventory inventory, Demand demand, IntPredicate fits, IntFunction<LinkState> states) {
    return new PairSearch(
        pathFinders.apply(inventory),
        inventory,
        new PathQuery(demand.source(), demand.destination(), demand.maxDelayMicros(), fits),
        states);
  }

  /**
   * A stale or damped link is no reason to move the {@code kept} path, so its states are not
   * tested.
   */
  private @Nullable Route findBackgroundRoute(
      LinkBookings bookings,
      ReservationRecord record,
      @Nullable PathVersion kept,
      Runnable onFullLink) {
    Demand demand = record.demand();
    if (!record.canAddPath()
        || SwitchShortage.findForMove(bookings, record, record.bandwidthMbps()) != null
        || avoidedSwitches.getSwitches(bookings.getInventory()).get(demand.destination())
        || bookings.isOverbooked(demand.destination())) {
      return null;
    }
    PathRequirement path = PathRequirement.ofPair(record, record.bandwidthMbps(), List.of());
    IntPredicate lacksEgressEntry =
        getDemandLinks(bookings, demand)
            .createEgressShortageTest(bookings, path, /* entryCount= */ 1);
    IntPredicate isAvoided = createAvoidanceTest(bookings, demand);
    PairSearch search =
        createSearch(
            bookings.getInventory(),
            demand,
            link -> {
              if (isAvoided.test(link)) {
                return false;
              }
              boolean fits = bookings.canAddPath(link, path) && !lacksEgressEntry.test(link);
              if (!fits) {
                onFullLink.run();
              }
              return fits;
            },
            getStableStates(bookings, demand));
    int[] partner = kept == null ? null : search.findPartner(kept.links());
    if (kept != null && partner != null) {
      return Routes.createRoute(kept.links(), partner);
    }
    return runInBackground(() -> toRoute(search.findPair()));
  }

  private IntPredicate createAvoidanceTest(LinkBookings bookings, Demand demand) {
    return avoidedSwitches.createLinkTest(bookings.getInventory(), demand.destination());
  }

  private @Nullable FoundPair findPair(
      LinkBookings bookings,
      PathRequirement path,
      IntPredicate fits,
      IntPredicate isAvoided,
      IntFunction<LinkState> states) {
    Inventory inventory = bookings.getInventory();
    Demand demand = path.demand();
    PairSearch search = createSearch(inventory, demand, isAvoided.negate().and(fits), states);
    for (PathVersion preferred : path.preferredPaths()) {
      // A path that stays needs no label or table entry.
      int[] partner =
          isUsable(
                  inventory,
                  demand,
                  preferred,
                  link ->
                      !isAvoided.test(link)
                          && (bookings.hasCapacity(link, path) || fits.test(link)),
                  states)
              ? search.findPartner(preferred.links())
              : null;
      if (partner != null) {
        return new FoundPair(preferred.links(), partner);
      }
    }
    return search.findPair();
  }

  private boolean isUsable(
      Inventory inventory,
      Demand demand,
      PathVersion path,
      IntPredicate fits,
      IntFunction<LinkState> states) {

    return inventory.getPathDelayMicros(path.links()) <= demand.maxDelayMicros()
        && Arrays.stream(path.links())
            .allMatch(link -> {
              LinkState state = inventory.isLinkRemoved(link) ? LinkState.DOWN : states.apply(link);
              return (state == LinkState.UP || state == LinkState.DAMPED) && fits.test(link);
            });
  }

  /** A standby path across a flapping link would be replaced at each flap. */
  private IntFunction<LinkState> getStableStates(LinkBookings bookings, Demand demand) {
    LinkStateTable view = getDemandLinks(bookings, demand).getRequestView();
    return link -> view.getState(link) == LinkState.UP ? LinkState.UP : LinkState.DOWN;
  }

  private DemandLinks getDemandLinks(LinkBookings bookings, Demand demand) {
    return new DemandLinks(linkStates, bookings.getInventory(), demand);
  }

  private static @Nullable Route toRoute(@Nullable FoundPair pair) {
    return pair == null ? null : Routes.createRoute(pair.links(), pair.standbyLinks());
  }
}
