package org.netquorum.reservation.admission;

import it.unimi.dsi.fastutil.ints.Int2LongLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.netquorum.model.EncodedRecord;
import org.netquorum.model.LegRole;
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
 * path would not fit if any one of them stayed.
 */
final class VictimSelector {
  /** Bounds the decisions of one preemption. */
  static final int MAX_VICTIM_COUNT = 1024;

  /** {@code victimPriority} is the one that the link needs, or the winner's if none suffices. */
  record ShortLink(int link, int victimPriority) {}

  /**
   * A reservation that may be preempted, with the short links of its current paths. The highest
   * {@code rank} goes first.
   */
  private record Candidate(int slot, int rank, long bandwidthMbps, IntList links) {}

  private static final Comparator<Candidate> BY_BANDWIDTH =
      Comparator.comparingLong(Candidate::bandwidthMbps).thenComparingInt(Candidate::slot);

  private final ReplicaState state;
  private final PathRequirement path;
  private final int winnerSlot;
  private final Predicate<EncodedRecord> canConfirm;

  /** By directed link: the bandwidth that it lacks, without that of {@link #victims}. */
  private final Int2LongMap missingMbps = new Int2LongLinkedOpenHashMap();

  private final Int2ObjectLinkedOpenHashMap<Candidate> candidatesBySlot =
      new Int2ObjectLinkedOpenHashMap<>();
  private final List<Candidate> victims = new ArrayList<>();

  VictimSelector(ReplicaState state, PathRequirement path, Predicate<EncodedRecord> canConfirm) {
    this.state = state;
    this.path = path;
    winnerSlot = path.stored() == null ? -1 : path.stored().slot();
    this.canConfirm = canConfirm;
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
    for (int link : missingMbps.keySet().toIntArray()) {
      state.getIndex().forEachOnLink(link, slot -> addRecord(link, slot));
    }

    for (int link : missingMbps.keySet().toIntArray()) {
      int priority = coverLink(link);
      if (priority < victimPriority) {
        return new ShortLink(link, priority);
      }
    }
    // A later victim may cover the link of an earlier one too.
    victims.sort(Comparator.comparingInt(Candidate::rank).thenComparing(BY_BANDWIDTH));
    victims.removeIf(this::tryExempt);
    return null;
  }

  int[] listVictimSlots() {
    return victims.stream().mapToInt(Candidate::slot).toArray();
  }

  /**
   * Returns whether the winner needs the bandwidth that {@code victim} would have on its forward
   * {@code link}.
   */
  boolean isShortLink(ReservationRecord victim, int link) {
    return missingMbps.containsKey(link)
        || (victim.isBidirectional() && missingMbps.containsKey(link ^ 1));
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

  /** Only a confirmation frees bandwidth. */
  private void addRecord(int link, int slot) {
    EncodedRecord record = Objects.requireNonNull(state.viewRecord(slot));
    long bookedMbps = 0;
    long reservedMbps = 0;
    for (int other = record.getFirstPath();
        other < record.getLength();
        other = record.getNextPath(other)) {
      if (record.crossesLink(other, link)) {
        bookedMbps = Math.max(bookedMbps, record.getBookedMbps(other));
        reservedMbps = record.isCurrentPath(other) ? record.getBandwidthMbps() : reservedMbps;
      }
    }
    if (slot == winnerSlot) {
      missingMbps.mergeLong(link, -bookedMbps, Long::sum);
    } else if (canConfirm.test(record)) {
      missingMbps.mergeLong(link, reservedMbps - bookedMbps, Long::sum);
      if (reservedMbps > 0 && record.getPriority() > path.getPriority()) {
        candidatesBySlot
            .computeIfAbsent(
                slot,
                _ ->
                    new Candidate(
                        slot, computeRank(record), record.getBandwidthMbps(), new IntArrayList()))
            .links()
            .add(link);
      }
    }
  }

  private int computeRank(EncodedRecord record) {
    boolean keepsPath =
        record.isLegActive(LegRole.FORWARD_STANDBY)
            && listExemptPaths(record.decode()).findAny().isPresent();
    return 2 * record.getPriority() + (keepsPath ? 1 : 0);
  }

  /**
   * Returns the highest priority that it takes, or the winner's if the link still lacks bandwidth.
   */
  private int coverLink(int link) {
    int highestPriority = PreemptiveSearch.NO_VICTIM_PRIORITY;
    List<Candidate> onLink =
        candidatesBySlot.values().stream()
            .filter(candidate -> candidate.links().contains(link))
            .toList();
    for (int rank : onLink.stream().map(Candidate::rank).distinct().sorted().toList().reversed()) {
      TreeSet<Candidate> remaining = new TreeSet<>(BY_BANDWIDTH);
      onLink.stream().filter(candidate -> candidate.rank() == rank).forEach(remaining::add);
      while (missingMbps.get(link) > 0
          && !remaining.isEmpty()
          && victims.size() < MAX_VICTIM_COUNT) {
        Candidate smallestSufficient =
            remaining.ceiling(new Candidate(-1, rank, missingMbps.get(link), IntList.of()));
        Candidate victim = smallestSufficient == null ? remaining.last() : smallestSufficient;
        remaining.remove(victim);
        candidatesBySlot.remove(victim.slot());
        victims.add(victim);
        highestPriority = rank / 2;
        addMissing(victim, -victim.bandwidthMbps());
      }
    }
    return missingMbps.get(link) <= 0 ? highestPriority : path.getPriority();
  }

  private boolean tryExempt(Candidate victim) {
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

  private void addMissing(Candidate victim, long mbps) {
    victim.links().forEach(link -> missingMbps.mergeLong(link, mbps, Long::sum));
  }
}
