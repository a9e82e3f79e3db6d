package org.netquorum.history;

import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.netquorum.history.wire.ControllerFault;
import org.netquorum.history.wire.Entry;

/** The sides into which a sequence of faults has divided the controllers. */
public final class Partitions {
  private static final int MAIN_SIDE = 0;
  private static final Pattern PARTITION =
      Pattern.compile("(\\d{1,15})-(\\d{1,15})=(c\\d+(?:,c\\d+)*)");

  private final Map<String, Integer> sidesByController = new LinkedHashMap<>();
  private int lastSide = MAIN_SIDE;

  public Partitions(List<String> controllers) {
    controllers.forEach(id -> sidesByController.put(id, MAIN_SIDE));
  }

  /** Returns the partition and heal entries of {@code FROM_EPOCH_MS-UNTIL_EPOCH_MS=c1,c2,...}. */
  public static List<Entry> parsePartition(String text) {
    Matcher matcher = PARTITION.matcher(text);
    if (!matcher.matches()
        || Long.parseLong(matcher.group(1)) >= Long.parseLong(matcher.group(2))) {
      throw new IllegalArgumentException(
          "--partition must be FROM_MS-UNTIL_MS=c1,c2,... with FROM_MS < UNTIL_MS, but is \""
              + text
              + "\"");
    }
    List<String> controllers = List.of(matcher.group(3).split(","));
    return List.of(
        createEntry("partition", Long.parseLong(matcher.group(1)), controllers),
        createEntry("heal", Long.parseLong(matcher.group(2)), controllers));
  }

  private static Entry createEntry(String fault, long epochMillis, List<String> controllers) {
    return Entry.newBuilder()
        .setStartUs(epochMillis * 1000)
        .setEndUs(epochMillis * 1000)
        .setControllerFault(
            ControllerFault.newBuilder().setFault(fault).addAllControllers(controllers))
        .build();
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
