package org.netquorum.reservation.state;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.netquorum.model.LabelRule;
import org.netquorum.model.LegRole;
import org.netquorum.model.SegmentStack;

/**
 * A path that a decision adds to the leg with {@code role}.
 *
 * @param allocations the shared rules of the path that neither the state nor an earlier path of the
 *     decision has
 */
public record NewPath(
    LegRole role,
    int[] links,
    int[] labels,
    @Nullable SegmentStack segments,
    List<Allocation> allocations) {
  /** A new shared rule, whose revision is the sequence number of the decision. */
  public record Allocation(int switchIndex, int label, LabelRule.Action action) {}

  /** Creates a path that allocates no shared rule. */
  public NewPath(LegRole role, int[] links, int[] labels, @Nullable SegmentStack segments) {
    this(role, links, labels, segments, List.of());
  }
}
