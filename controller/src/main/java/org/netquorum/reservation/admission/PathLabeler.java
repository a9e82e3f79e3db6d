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
import org.netquorum.model.PathOverhead;
import org.netquorum.model.PathVersion;
import org.netquorum.model.ReservationRecord;
import org.netquorum.model.TableKind;
import org.netquorum.reservation.state.MemoryBudget;
import org.netquorum.reservation.state.NewPath;
import org.netquorum.reservation.state.ReplicaState;
import org.netquorum.reservation.state.SegmentLabeler;
import org.netquorum.routing.SplitPoints;

/**
 * Chooses the form and the labels of the paths of a decision. They get shared segments if the MTU
 * of their links allows them, and if the new rules fit. Otherwise they get per-hop rules, for which
 * admission has checked the tables and the memory.
 */
final class PathLabeler {
  private record LegLinks(LegRole role, int[] links) {}

  private final ReplicaState state;
  private final IntUnaryOperator verifiedMtuBytes;

  /** {@code verifiedMtuBytes} maps a directed link to the size of its largest passed probe. */
  PathLabeler(ReplicaState state, IntUnaryOperator verifiedMtuBytes) {
    this.state = state;
    this.verifiedMtuBytes = verifiedMtuBytes;
  }

  /**
   * Returns the new paths of {@code change} in each direction of {@code demand}, or null if a link
   * has no free label.
   *
   * @param record null for a new reservation, which books ingress rules
   */
  @Nullable List<NewPath> labelPaths(
      MemoryBudget budget,
      Demand demand,
      PathChange change,
      @Nullable ReservationRecord record,
      boolean mayUseHeadroom) {
    List<LegLinks> legs = listLegs(demand, change);
    int[] ingresses = new int[record != null ? 0 : demand.getDirectionCount()];
    Arrays.setAll(ingresses, index -> index == 0 ? demand.source() : demand.destination());
    PathVersion current = record == null ? null : record.getCurrentPath();
    // The confirmed path carries the packets until the current one is installed.
    boolean replacesOneLabel =
        record != null
            && current != null
            && current.segments() == null
            && !record.holdsConfirmedSegments();
    boolean carriesSegments =
        (change.newLinks() == null || carriesSegments(demand, change.newLinks(), replacesOneLabel))
            && (change.newStandbyLinks() == null
                || carriesSegments(demand, change.newStandbyLinks(), replacesOneLabel));
    List<NewPath> paths =
        carriesSegments ? labelSegments(budget, demand, legs, mayUseHeadroom, ingresses) : null;
    return paths == null ? labelHops(legs) : paths;
  }

  /** Returns paths of the given form, or null. Segments are optional, so they use no headroom. */
  @Nullable List<NewPath> labelConversion(
      MemoryBudget budget, Demand demand, PathChange change, boolean toSegments) {
    List<LegLinks> legs = listLegs(demand, change);
    return toSegments
        ? labelSegments(budget, demand, legs, /* mayUseHeadroom= */ false)
        : labelHops(legs);
  }

  /**
   * Returns false if an egress lacks the entries that {@code SwitchShortage} cannot foresee: for a
   * standby path without segments, and for such a path in a leg that has shared egress rules.
   */
  boolean fitsEgresses(ReservationRecord record, List<NewPath> paths, boolean mayUseHeadroom) {
    for (NewPath path : paths) {
      Leg leg = record.findLeg(path.role());
      int egress =
          path.role().isReverse() ? record.demand().source() : record.demand().destination();
      if (path.segments() == null
          && (path.role().isStandby()
              || (leg != null && leg.sharesEgress())
              || record.getDirection(path.role().isReverse()).holdsConfirmedSegments())
          && state.getBookings().getTables().getFreeCount(egress, TableKind.RULES, mayUseHeadroom)
              < paths.size() / record.demand().getDirectionCount()) {
        return false;
      }
    }
    return true;
  }

  /**
   * A probe crosses its link in both directions.
   *
   * @param replacesOneLabel whether the reservation has a path with per-hop rules, whose packets
   *     must still fit
   */
  boolean carriesSegments(Demand demand, int[] links, boolean replacesOneLabel) {
    int mtuBytes = links.length == 0 ? 0 : Integer.MAX_VALUE;
    for (int link : links) {
      mtuBytes = Math.min(mtuBytes, verifiedMtuBytes.applyAsInt(link));
    }
    return replacesOneLabel
        ? PathOverhead.allowsConversion(demand.options().payload(), mtuBytes)
        : PathOverhead.allowsSegments(demand.options().payload(), mtuBytes);
  }

  private @Nullable List<NewPath> labelSegments(
      MemoryBudget budget,
      Demand demand,
      List<LegLinks> legs,
      boolean mayUseHeadroom,
      int... ingresses) {
    if (!budget.canAddSharedRules(state)) {
      return null;
    }
    SegmentLabeler labeler = new SegmentLabeler(state);
    List<NewPath> paths = new ArrayList<>(legs.size());
    for (LegLinks leg : legs) {
      int splitHop = SplitPoints.findSplitHop(state.getInventory(), leg.links());
      NewPath path = labeler.labelPath(demand, leg.role(), leg.links(), splitHop);
      if (path == null) {
        return null;
      }
      paths.add(path);
    }
    return labeler.fitsTables(mayUseHeadroom, ingresses) ? paths : null;
  }

  private @Nullable List<NewPath> labelHops(List<LegLinks> legs) {
    // One call for all paths, so that their labels differ.
    int[] labels =
        state.findFreeLabels(Ints.concat(legs.stream().map(LegLinks::links).toArray(int[][]::new)));
    if (labels == null) {
      return null;
    }
    List<NewPath> paths = new ArrayList<>(legs.size());
    int start = 0;
    for (LegLinks leg : legs) {
      int[] pathLabels = Arrays.copyOfRange(labels, start, start + leg.links().length);
      paths.add(new NewPath(leg.role(), leg.links(), pathLabels, /* segments= */ null));
      start += pathLabels.length;
    }
    return paths;
  }

  private static List<LegLinks> listLegs(Demand demand, PathChange change) {
    List<LegLinks> legs = new ArrayList<>(demand.getDirectionCount());
    addLegs(legs, demand, LegRole.FORWARD_PRIMARY, change.newLinks());
    addLegs(legs, demand, LegRole.FORWARD_STANDBY, change.newStandbyLinks());
    return legs;
  }

  private static void addLegs(
      List<LegLinks> legs, Demand demand, LegRole role, int @Nullable [] links) {
    if (links != null) {
      legs.add(new LegLinks(role, links));
      if (demand.options().bidirectional()) {
        legs.add(new LegLinks(role.getOpposite(), reverseLinks(links)));
      }
    }
  }

  private static int[] reverseLinks(int[] links) {
    int[] reversed = new int[links.length];
    Arrays.setAll(reversed, hop -> links[links.length - 1 - hop] ^ 1);
    return reversed;
  }
}
