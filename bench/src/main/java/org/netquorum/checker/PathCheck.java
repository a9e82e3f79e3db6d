package org.netquorum.checker;

import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.netquorum.api.ReservationState;
import org.netquorum.history.History;
import org.netquorum.history.NetworkIndex;
import org.netquorum.history.wire.Entry;
import org.netquorum.history.wire.ReservationValue;

/** Each returned path is a simple path of the topology within the reservation's delay bound. */
final class PathCheck {
  private PathCheck() {}

  static List<Finding> check(History history) {
    Finding paths = new Finding("P2 paths and delay bounds", "replies");
    for (Entry entry : history.getEntries(Entry.EventCase.CALL)) {
      if (entry.getCall().hasReply()) {
        paths.addEvidence(1);
        ReservationValue value = entry.getCall().getReply();
        String defect = findDefect(history.getNetwork(), value);
        if (defect != null) {
          paths.addViolation(
              "%s, revision %d: %s", entry.getCall().getId(), value.getRevision(), defect);
        }
      }
    }
    return List.of(paths);
  }

  private static @Nullable String findDefect(NetworkIndex network, ReservationValue value) {
    int hopCount = value.getHopsCount() / 3;
    if ((value.getState() == ReservationState.DOWN) != (hopCount == 0)) {
      return "state " + value.getState() + " with " + hopCount + " hops";
    }
    if (hopCount == 0) {
      return null;
    }
    if (value.getHops(0) != value.getSource()
        || value.getHops(3 * hopCount - 3) != value.getDestination()) {
      return "the path does not run from source to destination";
    }
    IntOpenHashSet visited = new IntOpenHashSet(hopCount);
    visited.add(value.getSource());
    long delayMicros = 0;
    for (int hop = 1; hop < hopCount; hop++) {
      int direction = network.findDirection(value.getHops(3 * hop - 3), value.getHops(3 * hop - 1));
      int arrival = network.findDirection(value.getHops(3 * hop), value.getHops(3 * hop + 1));
      if (direction == NetworkIndex.UNKNOWN || arrival != (direction ^ 1)) {
        return "no link joins the ports of hops " + (hop - 1) + " and " + hop;
      }
      if (!visited.add(value.getHops(3 * hop))) {
        return "the path visits " + network.getSwitchId(value.getHops(3 * hop)) + " twice";
      }
      delayMicros += network.getLink(direction).getDelayUs();
    }
    if (delayMicros != value.getDelayUs() || delayMicros > value.getMaxDelayUs()) {
      return "link delays sum to %d us; delay_us is %d and max_delay_us is %d"
          .formatted(delayMicros, value.getDelayUs(), value.getMaxDelayUs());
    }
    return null;
  }
}
