package org.netquorum.consensus;

import java.util.List;
import org.netquorum.model.StateClass;

/** The classes on the log. Their ordinals index every per-class array and field. */
final class StrongClasses {
  static final List<StateClass> ALL = List.of(StateClass.RESERVATION, StateClass.OWNERSHIP);
  static final int COUNT = ALL.size();

  private StrongClasses() {}

  static int getOrdinal(StateClass stateClass) {
    if (!stateClass.isStrong()) {
      throw new IllegalArgumentException("stateClass " + stateClass + " is not a strong class");
    }
    return stateClass.ordinal();
  }
}
