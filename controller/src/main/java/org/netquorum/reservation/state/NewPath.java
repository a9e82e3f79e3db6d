package org.netquorum.reservation.state;

import org.jspecify.annotations.Nullable;
import org.netquorum.model.LegRole;
import org.netquorum.model.SegmentStack;

/** A path that a decision adds to the leg with {@code role}. */
public record NewPath(LegRole role, int[] links, int[] labels, @Nullable SegmentStack segments) {}
