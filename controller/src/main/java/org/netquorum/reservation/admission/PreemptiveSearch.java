package org.netquorum.reservation.admission;

import static org.netquorum.model.DemandOptions.LOWEST_PRIORITY;

import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.List;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.netquorum.reservation.state.LinkBookings;
import org.netquorum.reservation.state.PathRequirement;
import org.netquorum.reservation.state.Resize;
import org.netquorum.reservation.state.Routes;
import org.netquorum.reservation.wire.Route;
import org.netquorum.routing.SearchBudget;

/**
 * Finds the route that fits once reservations of lower priorities have left it. One thread at a
 * time may use an instance.
 */
public final class PreemptiveSearch {
  /** The victim priority at which only the bandwidth that is being released counts. */
  static final int NO_VICTIM_PRIORITY = LOWEST_PRIORITY + 1;

  /** For all searches that only try to spare the victims of one path of a pair. */
  private static final int PARTNER_SEARCH_SWITCH_COUNT = 32_768;

  /** {@code victimPriority} is the highest priority that must leave {@code route}. */
  public record Result(Route route, int victimPriority) {}

  /** The links on which the bookings promise more than the victims of some priorities can free. */
  private final Int2IntMap victimPrioritiesByLink = new Int2IntOpenHashMap(0);

  /** Returns false if no reservation has a lower priority than {@code path}. */
  public static boolean mayHaveVictims(LinkBookings bookings, PathRequirement path) {
    return IntStream.rangeClosed(path.getPriority() + 1, LOWEST_PRIORITY)
        .anyMatch(bookings::isPriorityInUse);
  }

  /**
   * Returns whether a request may preempt for {@code path}.
   *
   * @param resize null in a reserve
   * @param highestPriority that of the caller's token
   */
  public static boolean mayPreempt(
      LinkBookings bookings, PathRequirement path, @Nullable Resize resize, int highestPriority) {
    return path.getPriority() >= highestPriority
        && (resize == null || !resize.edit().reroutes())
        && mayHaveVictims(bookings, path);
  }

  /** Later searches use {@code link} only with victims of {@code victimPriority} or higher. */
  void requireVictimPriority(int link, int victimPriority) {
    victimPrioritiesByLink.mergeInt(link, victimPriority, Math::min);
  }

  /**
   * Returns the route whose highest victim has the lowest priority, or null.
   *
   * @param search returns the best route across the links that its argument accepts, or null
   */
  public @Nullable Result findRoute(
      LinkBookings bookings, PathRequirement path, Function<IntPredicate, @Nullable Route> search) {
    IntSet currentLinks = new IntOpenHashSet();
    if (path.preferredPaths().size() == (path.needsStandby() ? 2 : 1)) {
      path.preferredPaths().forEach(current -> currentLinks.addAll(IntList.of(current.links())));
    }
    for (int priority : listVictimPriorities(bookings, path.getPriority())) {
      // Paths that stay need no label or table entry.
      Route route =
          currentLinks.isEmpty()
              ? null
              : search.apply(link ->
                  currentLinks.contains(link) && hasBandwidth(bookings, link, path, priority));
      if (route == null) {
        route = search.apply(createFitTest(bookings, path, priority));
      }
      if (route != null) {
        return new Result(reduceVictims(bookings, path, route, priority, search), priority);
      }
    }
    return null;
  }

  /** Returns the priorities in use below {@code winnerPriority}, the lowest first. */
  private static int[] listVictimPriorities(LinkBookings bookings, int winnerPriority) {
    return IntStream.iterate(
            NO_VICTIM_PRIORITY, priority -> priority > winnerPriority, priority -> priority - 1)
        .filter(priority -> priority == NO_VICTIM_PRIORITY || bookings.isPriorityInUse(priority))
        .toArray();
  }

  private IntPredicate createFitTest(LinkBookings bookings, PathRequirement path, int priority) {
    return link ->
        hasBandwidth(bookings, link, path, priority) && bookings.hasLabelAndRule(link, path);
  }

  private boolean hasBandwidth(
      LinkBookings bookings, int link, PathRequirement path, int priority) {
    return bookings.hasCapacityAfterPreemption(link, path, priority)
        && priority <= getVictimPriority(link)
        && (!path.isBidirectional() || priority <= getVictimPriority(link ^ 1));
  }

  private int getVictimPriority(int link) {
    return victimPrioritiesByLink.getOrDefault(link, NO_VICTIM_PRIORITY);
  }

  /**
   * If both paths of a pair have victims, one of them may have a partner with lower ones, or none.
   * Returns that pair, or else {@code route}.
   */
  private Route reduceVictims(
      LinkBookings bookings,
      PathRequirement path,
      Route route,
      int victimPriority,
      Function<IntPredicate, @Nullable Route> search) {
    List<IntSet> paths =
        List.of(
            new IntOpenHashSet(Routes.getLinks(route)),
            new IntOpenHashSet(Routes.getStandbyLinks(route)));
    if (paths.stream()
        .anyMatch(links -> links.intStream().allMatch(link -> bookings.hasCapacity(link, path)))) {
      return route;
    }
    Route reduced =
        SearchBudget.<@Nullable Route>runWithinBudget(
            SearchBudget.createSwitchBudget(PARTNER_SEARCH_SWITCH_COUNT),
            () -> {
              for (int priority : listVictimPriorities(bookings, victimPriority)) {
                for (IntSet kept : paths) {
                  Route pair =
                      search.apply(createFitTest(bookings, path, priority).or(kept::contains));
                  // Admission would refuse a pair across a drain.
                  if (pair != null
                      && !Routes.entersDrain(bookings.getInventory(), null, List.of(pair))) {
                    return pair;
                  }
                }
              }
              return null;
            });
    return reduced == null ? route : reduced;
  }
}
