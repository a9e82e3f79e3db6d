package org.netquorum.history;

import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The sides into which a sequence of faults has divided the controllers. */
public final class Partitions {
  private static final int MAIN_SIDE = 0;

  private final Map<String, Integer> sidesByController = new LinkedHashMap<>();
  private int lastSide = MAIN_SIDE;

  public Partitions(List<String> controllers) {
    controllers.forEach(id -> sidesByController.put(id, MAIN_SIDE));
  }

  /**
   * Applies a fault. {@code partition} moves the controllers to a new side, and {@code heal}
   * returns them, or all if none is named, to the main side. Other faults change nothing.
   */
  public void applyFault(String fault, List<String> controllers) {
    if (fault.equals("partition")) {
      lastSide++;
      controllers.forEach(id -> sidesByController.put(id, lastSide));
    } else if (fault.equals("heal")) {
      sidesByController.replaceAll(
          (id, side) -> controllers.isEmpty() || controllers.contains(id) ? MAIN_SIDE : side);
    }
  }

  /** Returns the controllers whose side has no majority. */
  public List<String> getMinority() {
    return sidesByController.entrySet().stream()
        .filter(entry ->
            Collections.frequency(sidesByController.values(), entry.getValue())
                <= sidesByController.size() / 2)
        .map(Map.Entry::getKey)
        .toList();
  }
}
