package org.netquorum.emulator;

import java.util.ArrayList;
import java.util.List;

/** A meter with one drop band. */
final class Meter {
  /** The rules that use the meter. */
  final List<FlowRule> rules = new ArrayList<>(1);

  int flags;
  long rateKbps;
  int burstKilobits;
}
