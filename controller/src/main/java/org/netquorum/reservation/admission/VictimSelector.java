package org.netquorum.reservation.admission;

import static org.netquorum.model.DemandOptions.LOWEST_PRIORITY;

import it.unimi.dsi.fastutil.ints.Int2LongLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.LongBidirectionalIterator;
import it.unimi.dsi.fastutil.longs.LongSortedSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.netquorum.model.EncodedRecord;
import org.netquorum.model.PathVersion;
import org.netquorum.model.ReservationRecord;
import org.netquorum.reservation.state.LinkBookings;
import org.netquorum.reservation.state.PathRequirement;
import org.netquorum.reservation.state.ReplicaState;
import org.netquorum.reservation.state.Routes;
import org.netquorum.reservation.wire.Route;

/**
 * Selects the reservations that must leave the links of one path: the lowest priorities first, and
 * within one priority those that keep a standby or primary path, and then few and small ones. The
 * path would not fit if any one of them stayed. The cost follows the number of victims, and a
 * failure selects none.
 */
final class VictimSelector {
  private static final long NO_KEY = -1;

  /** {@code victimPriority} is the one that the link needs, or the winner's if none suffices. */
  record ShortLink(int link, int victimPriority) {}

  /**
   * A selected reservation, with the short links of its current paths. The highest {@code rank} is
   * selected first.
   */
  private record Victim(int slot, int rank, long bandwidthMbps, IntList links) {}

  private final ReplicaState state;
  private final VictimIndex index;
  private final PathRequirement path;

  /** By directed link: the bandwidth that it lacks, without that of {@link #victims}. */
  private final Int2LongMap missingMbps = new Int2LongLinkedOpenHashMap();

  private final List<Victim> victims = new ArrayList<>();
  private final IntSet selectedSlots = new IntOpenHashSet();

  VictimSelector(ReplicaState state, VictimIndex index, PathRequirement path) {
    this.state = state;
    this.index = index;
    this.path = path;
  }

  /**
   * Returns one of {@code directedLinks} that victims of {@code victimPriority} or lower cannot
   * make fit, or null if the path fits without the selected victims.
   */
  @Nullable ShortLink selectVictims(int[] directedLinks, int victimPriority) {
    LinkBookings bookings = state.getBookings();
    for (int link : directedLinks) {
      long mbps = path.bandwidthMbps() - bookings.getFreeMbps(link) + bookings.getHeldMbps(link);
      if (mbps > 0) {
        missingMbps.put(link, mbps);
      }
    }
    int[] shortLinks = missingMbps.keySet().toIntArray();
    index.loadLinks(shortLinks);
    // The winner is no victim, and shares all that it books.
    EncodedRecord winner = viewWinner();
    index.replaceRecord(winner, null);
    for (int link : shortLinks) {
      long ownMbps = winner == null ? 0 : LinkVictims.getBookedMbps(winner, link);
      missingMbps.mergeLong(link, -ownMbps - index.getVictims(link).getRetiringMbps(), Long::sum);
    }
    ShortLink shortLink = findShortLink(shortLinks, victimPriority);
    if (shortLink == null) {
      Arrays.stream(shortLinks).forEach(link -> coverLink(link, victimPriority));
      // A later victim may cover the link of an earlier one too.
      victims.sort(
          Comparator.comparingInt(Victim::rank)
              .thenComparingLong(Victim::bandwidthMbps)
              .thenComparingInt(Victim::slot));
      victims.removeIf(this::tryExempt);
    }
    index.replaceRecord(null, viewWinner());
    return shortLink;
  }

  private @Nullable EncodedRecord viewWinner() {
    return path.stored() == null ? null : state.viewRecord(path.stored().slot());
  }

  private @Nullable ShortLink findShortLink(int[] links, int victimPriority) {
    for (int link : links) {
      int priority = PreemptiveSearch.NO_VICTIM_PRIORITY;
      for (long mbps = missingMbps.get(link); mbps > 0 && priority > path.getPriority(); ) {
        priority--;
        mbps -= index.getVictims(link).getReservedMbps(priority);
      }
      if (priority < victimPriority) {
        return new ShortLink(link, priority);
      }
    }
    return null;
  }

  /** Returns whether the winner may, and must, still preempt a record that was selected earlier. */
  boolean isStillVictim(EncodedRecord record) {
    return record.getPriority() > path.getPriority() && !listShortLinks(record).isEmpty();
  }

  private IntList listShortLinks(EncodedRecord record) {
    return IntArrayList.toList(
        missingMbps.keySet().intStream().filter(link -> index.reservesLink(record, link)));
  }

  int[] listVictimSlots() {
    return victims.stream().mapToInt(Victim::slot).toArray();
  }

  /**
   * Returns whether the winner needs the bandwidth that {@code victim} would have on its forward
   * {@code link}.
   */
  boolean isShortLink(ReservationRecord victim, int link) {
    return missingMbps.containsKey(link)
        || (victim.isBidirectional() && missingMbps.containsKey(link ^ 1));
  }

  /** Returns the test of the directed links that a detour of {@code victim} may use. */
  IntPredicate createDetourFilter(LinkBookings bookings, ReservationRecord victim) {
    PathRequirement detour = PathRequirement.ofMove(victim, victim.bandwidthMbps());
    return link -> !isShortLink(victim, link) && bookings.canAddPath(link, detour);
  }

  /** Returns the path of a protected {@code victim} that the winner does not need, or null. */
  @Nullable Route findRemainingPath(ReservationRecord victim, PathSearch search) {
    return listExemptPaths(victim)
        .filter(
            spared -> spared.equals(victim.getCurrentPath()) || search.areLinksUp(spared.links()))
        .map(spared -> Routes.createRoute(spared.links()))
        .findFirst()
        .orElse(null);
  }

  /** Returns the current paths of {@code victim} that have no short link, the primary one first. */
  private Stream<PathVersion> listExemptPaths(ReservationRecord victim) {
    return victim.listCurrentPaths().stream()
        .filter(
            current -> Arrays.stream(current.links()).noneMatch(link -> isShortLink(victim, link)));
  }

  private boolean keepsPath(int slot) {
    return listExemptPaths(Objects.requireNonNull(state.getRecord(slot))).findAny().isPresent();
  }

  private void coverLink(int link, int victimPriority) {
    for (int priority = LOWEST_PRIORITY; priority >= victimPriority; priority--) {
      LongSortedSet protectedKeys = index.getVictims(link).getKeys(priority, true);
      LongSortedSet unprotectedKeys = index.getVictims(link).getKeys(priority, false);
      addVictims(
          link,
          2 * priority + 1,
          List.of(protectedKeys),
          slot -> !selectedSlots.contains(slot) && keepsPath(slot));
      addVictims(
          link,
          2 * priority,
          List.of(protectedKeys, unprotectedKeys),
          slot -> !selectedSlots.contains(slot));
    }
  }

  /** Selects the largest candidates until one suffices, and then the smallest that does. */
  private void addVictims(
      int link, int rank, List<LongSortedSet> keySets, IntPredicate isCandidate) {
    long key = Long.MAX_VALUE;
    while (missingMbps.get(link) > 0) {
      key = findPreviousKey(keySets, key, isCandidate);
      if (key == NO_KEY) {
        return;
      }
      long sufficientKey = LinkVictims.createKey(missingMbps.get(link), /* slot= */ 0);
      if (LinkVictims.getBandwidthMbps(key) >= missingMbps.get(link)) {
        key = findFirstKey(keySets, sufficientKey, key, isCandidate);
      }
      int slot = LinkVictims.getSlot(key);
      IntList links = listShortLinks(Objects.requireNonNull(state.viewRecord(slot)));
      var victim = new Victim(slot, rank, LinkVictims.getBandwidthMbps(key), links);
      selectedSlots.add(slot);
      victims.add(victim);
      addMissing(victim, -victim.bandwidthMbps());
    }
  }

  /** Returns the largest key of a candidate below {@code endKey}, or {@link #NO_KEY}. */
  private static long findPreviousKey(
      List<LongSortedSet> keySets, long endKey, IntPredicate isCandidate) {
    long foundKey = NO_KEY;
    for (LongSortedSet keys : keySets) {
      for (LongBidirectionalIterator iterator = keys.iterator(endKey - 1);
          iterator.hasPrevious(); ) {
        long key = iterator.previousLong();
        if (key < foundKey || isCandidate.test(LinkVictims.getSlot(key))) {
          foundKey = Math.max(foundKey, key);
          break;
        }
      }
    }
    return foundKey;
  }

  /** Returns the smallest key of a candidate from {@code startKey}. {@code lastKey} must be one. */
  private static long findFirstKey(
      List<LongSortedSet> keySets, long startKey, long lastKey, IntPredicate isCandidate) {
    long foundKey = lastKey;
    for (LongSortedSet keys : keySets) {
      for (LongBidirectionalIterator iterator = keys.iterator(startKey - 1); iterator.hasNext(); ) {
        long key = iterator.nextLong();
        if (key >= foundKey || isCandidate.test(LinkVictims.getSlot(key))) {
          foundKey = Math.min(foundKey, key);
          break;
        }
      }
    }
    return foundKey;
  }

  private boolean tryExempt(Victim victim) {
    boolean isExempt =
        victim
            .links()
            .intStream()
            .allMatch(link -> missingMbps.get(link) + victim.bandwidthMbps() <= 0);
    if (isExempt) {
      addMissing(victim, victim.bandwidthMbps());
    }
    return isExempt;
  }

  private void addMissing(Victim victim, long mbps) {
    victim.links().forEach(link -> missingMbps.mergeLong(link, mbps, Long::sum));
  }
}
