package org.netquorum.switchmodel;

import java.util.ArrayList;
import java.util.List;

/** A meter with one drop band. */
public final class Meter {
  private static final int FLAG_BURST = 4;
  private static final int FULL_FRAME_KILOBITS = 13;

  /** The rules that use the meter. */
  final List<FlowRule> rules = new ArrayList<>(1);

  int flags;
  long rateKbps;
  int burstKilobits;

  public long getRateKbps() {
    return rateKbps;
  }

  /** Returns the burst size of the band, or 0 if the meter has none. */
  public long getBurstKilobits() {
    return (flags & FLAG_BURST) == 0 ? 0 : Integer.toUnsignedLong(burstKilobits);
  }

  /** Returns the size of the token bucket. Open vSwitch's default is one second of the rate. */
  public long getBucketKilobits() {
    return getBurstKilobits() == 0 ? rateKbps : getBurstKilobits();
  }

  /** A bucket must hold one frame, and Open vSwitch never refills one below 1 ms of the rate. */
  boolean passesPackets() {
    return getBucketKilobits() >= FULL_FRAME_KILOBITS && getBucketKilobits() * 1000 >= rateKbps;
  }
}
