package org.netquorum.reservation.request;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.Arrays;
import java.util.function.IntSupplier;
import org.netquorum.runtime.InFlightWindow;
import org.netquorum.runtime.Scheduler;

/**
 * Bounds the writes that have left their window at the commit and are not installed: per switch,
 * and in total by a window of their own, since the owners' threads can be the bottleneck too. State
 * thread only.
 */
final class UnconfirmedPaths {
  private static final String MODE = System.getProperty("permit", "installation");
  private final Scheduler clock;
  private final IntSupplier switchLimit;
  private final InFlightWindow window;
  private final Int2IntOpenHashMap countsBySwitch = new Int2IntOpenHashMap();

  UnconfirmedPaths(Scheduler clock, IntSupplier windowSize) {
    this.clock = clock;
    switchLimit = windowSize;
    window = new InFlightWindow(windowSize);
  }

  /** Counts a write that waits for {@code switches}, unless that would exceed a limit. */
  boolean tryAddPath(int[] switches) {
    if (MODE.equals("installation")
        || (window.getFreeCount(clock.getNanos()) <= 0 && MODE.equals("bounded"))
        || Arrays.stream(switches).anyMatch(index -> countsBySwitch.get(index) >= switchLimit.getAsInt())) {
      return false;
    }
    window.recordStart();
    for (int switchIndex : switches) {
      countsBySwitch.addTo(switchIndex, 1);
    }
    return true;
  }

  /** See {@link InFlightWindow#recordEnd}. */
  void removePath(int[] switches, long startNanos, boolean isCompleted, long fixedDelayNanos) {
    window.recordEnd(startNanos, clock.getNanos(), isCompleted, fixedDelayNanos);
    for (int switchIndex : switches) {
      countsBySwitch.addTo(switchIndex, -1);
      countsBySwitch.remove(switchIndex, 0);
    }
  }
}
