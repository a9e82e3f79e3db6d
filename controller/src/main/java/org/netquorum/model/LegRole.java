package org.netquorum.model;

import java.util.List;

/** The direction and purpose of a {@link Leg}. Ordinals are stored on disk. */
public enum LegRole {
  FORWARD_PRIMARY,
  REVERSE_PRIMARY,
  FORWARD_STANDBY,
  REVERSE_STANDBY;

  /** Indexed by ordinal. Unlike {@link #values}, reading it allocates nothing. */
  public static final List<LegRole> ALL = List.of(values());

  /** Returns whether the ingress of the leg is the destination of its reservation. */
  public boolean isReverse() {
    return this == REVERSE_PRIMARY || this == REVERSE_STANDBY;
  }

  public boolean isStandby() {
    return this == FORWARD_STANDBY || this == REVERSE_STANDBY;
  }

  /** Returns the role with the same purpose in the other direction. */
  public LegRole getOpposite() {
    return ALL.get(ordinal() ^ 1);
  }

  /** Returns the role with the other purpose in the same direction. */
  public LegRole getPartner() {
    return ALL.get(ordinal() ^ 2);
  }
}
