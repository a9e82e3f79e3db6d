package org.netquorum.consensus;

import java.util.List;
import org.netquorum.model.StateClass;

/** The classes on the log. Their ordinals index every per-class array and field. */
public final class StrongClasses {
  public static final List<StateClass> ALL = List.of(StateClass.RESERVATION, StateClass.OWNERSHIP);
  public static final int COUNT = ALL.size();

  private StrongClasses() {}

  public static int getOrdinal(StateClass stateClass) {
    if (!stateClass.isStrong()) {
      throw new IllegalArgumentException("stateClass " + stateClass + " is not a strong class");
    }
    return stateClass.ordinal();
  }
}
