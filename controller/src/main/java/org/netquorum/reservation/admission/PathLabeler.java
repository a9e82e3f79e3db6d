package org.netquorum.reservation.admission;

import com.google.common.primitives.Ints;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;
import org.netquorum.model.Demand;
import org.netquorum.model.Leg;
import org.netquorum.model.LegRole;
import org.netquorum.model.ReservationRecord;
import org.netquorum.model.SegmentStack;
import org.netquorum.model.TableKind;
import org.netquorum.reservation.state.MemoryBudget;
import org.netquorum.reservation.state.NewPath;
import org.netquorum.reservation.state.ReplicaState;
import org.netquorum.reservation.state.SegmentLabeler;
import org.netquorum.routing.SplitPoints;

/**
 * Chooses the form and the labels of the paths of a decision. They get shared segments if all their
 * links have passed a probe of the size that three labels need, and if the new rules fit. Otherwise
 * they get per-hop rules, for which admission has checked the tables and the memory.
 */
final class PathLabeler {
  private final ReplicaState state;
  private final IntUnaryOperator verifiedMtuBytes;

  /** {@code verifiedMtuBytes} maps a directed link to the size of its largest passed probe. */
  PathLabeler(ReplicaState state, IntUnaryOperator verifiedMtuBytes) {
    this.state = state;
    this.verifiedMtuBytes = verifiedMtuBytes;
  }

  /**
   * Returns the path of each direction of {@code demand} along the forward {@code links}, or null
   * if a link has no free label.
   *
   * @param isMove false for a new reservation, which books ingress rules and may use no headroom
   */
  @Nullable List<NewPath> labelPaths(
      MemoryBudget budget, Demand demand, int[] links, boolean isMove) {
    List<int[]> directions = listDirections(demand, links);
    int[] ingresses = new int[isMove ? 0 : directions.size()];
    Arrays.setAll(ingresses, index -> index == 0 ? demand.source() : demand.destination());
    List<NewPath> paths =
        carriesSegments(demand, links)
            ? labelSegments(budget, demand, directions, /* mayUseHeadroom= */ isMove, ingresses)
            : null;
    return paths == null ? labelHops(directions) : paths;
  }

  /** Returns paths of the given form, or null. Segments are optional, so they use no headroom. */
  @Nullable List<NewPath> labelConversion(
      MemoryBudget budget, Demand demand, int[] links, boolean toSegments) {
    List<int[]> directions = listDirections(demand, links);
    return toSegments
        ? labelSegments(budget, demand, directions, /* mayUseHeadroom= */ false)
        : labelHops(directions);
  }

  /** Returns false if a leg that has only shared egress rules lacks an entry for one of its own. */
  boolean fitsEgresses(ReservationRecord record, List<NewPath> paths) {
    for (NewPath path : paths) {
      Leg leg = record.findLeg(path.role());
      int egress =
          path.role().isReverse() ? record.demand().source() : record.demand().destination();
      if (path.segments() == null
          && leg != null
          && leg.sharesEgress()
          && state
                  .getBookings()
                  .getTables()
                  .getFreeCount(egress, TableKind.RULES, /* mayUseHeadroom= */ true)
              <= 0) {
        return false;
      }
    }
    return true;
  }

  /** A probe crosses its link in both directions. */
  boolean carriesSegments(Demand demand, int[] links) {
    int requiredBytes = SegmentStack.getRequiredMtuBytes(demand.options().payload());
    for (int link : links) {
      if (verifiedMtuBytes.applyAsInt(link) < requiredBytes) {
        return false;
      }
    }
    return links.length > 0;
  }

  private @Nullable List<NewPath> labelSegments(
      MemoryBudget budget,
      Demand demand,
      List<int[]> directions,
      boolean mayUseHeadroom,
      int... ingresses) {
    if (!budget.canAddSharedRules(state)) {
      return null;
    }
    SegmentLabeler labeler = new SegmentLabeler(state);
    List<NewPath> paths = new ArrayList<>(directions.size());
    for (int[] links : directions) {
      int splitHop = SplitPoints.findSplitHop(state.getInventory(), links);
      NewPath path = labeler.labelPath(demand, getRole(paths.size()), links, splitHop);
      if (path == null) {
        return null;
      }
      paths.add(path);
    }
    return labeler.fitsTables(mayUseHeadroom, ingresses) ? paths : null;
  }

  private @Nullable List<NewPath> labelHops(List<int[]> directions) {
    // One call for all directions, so that their labels differ.
    int[] labels = state.findFreeLabels(Ints.concat(directions.toArray(int[][]::new)));
    if (labels == null) {
      return null;
    }
    List<NewPath> paths = new ArrayList<>(directions.size());
    for (int[] links : directions) {
      int start = paths.size() * links.length;
      int[] pathLabels = Arrays.copyOfRange(labels, start, start + links.length);
      paths.add(new NewPath(getRole(paths.size()), links, pathLabels, /* segments= */ null));
    }
    return paths;
  }

  private static List<int[]> listDirections(Demand demand, int[] links) {
    return demand.options().bidirectional() ? List.of(links, reverseLinks(links)) : List.of(links);
  }

  private static LegRole getRole(int directionIndex) {
    return directionIndex == 0 ? LegRole.FORWARD_PRIMARY : LegRole.REVERSE_PRIMARY;
  }

  private static int[] reverseLinks(int[] links) {
    int[] reversed = new int[links.length];
    Arrays.setAll(reversed, hop -> links[links.length - 1 - hop] ^ 1);
    return reversed;
  }
}
