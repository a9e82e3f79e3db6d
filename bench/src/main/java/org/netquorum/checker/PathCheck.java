package org.netquorum.checker;

import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.netquorum.api.ReservationState;
import org.netquorum.history.History;
import org.netquorum.history.NetworkIndex;
import org.netquorum.history.wire.Entry;
import org.netquorum.history.wire.ReservationValue;

/**
 * Each returned path is a simple path of the topology within the reservation's delay bound. A
 * standby path shares no link, transit switch or risk group with the path in use.
 */
final class PathCheck {
  private PathCheck() {}

  static List<Finding> check(History history) {
    Finding paths = new Finding("P2 paths and delay bounds", "replies");
    for (Entry entry : history.getEntries(Entry.EventCase.CALL)) {
      if (entry.getCall().hasReply()) {
        paths.addEvidence(1);
        ReservationValue value = entry.getCall().getReply();
        String defect = findDefect(history.getNetwork(), value);
        if (defect == null && value.getStandbyHopsCount() > 0) {
          defect = findStandbyDefect(history.getNetwork(), value);
        }
        if (defect != null) {
          paths.addViolation(
              "%s, revision %d: %s", entry.getCall().getId(), value.getRevision(), defect);
        }
      }
    }
    return List.of(paths);
  }

  private static @Nullable String findStandbyDefect(NetworkIndex network, ReservationValue value) {
    ReservationValue standby = NetworkIndex.selectStandby(value);
    String defect = findDefect(network, standby);
    if (defect != null) {
      return "standby_path: " + defect;
    }
    Set<String> sharedRisks = collectRisks(network, value);
    sharedRisks.retainAll(collectRisks(network, standby));
    return sharedRisks.isEmpty() ? null : "path and standby_path share " + sharedRisks;
  }

  private static Set<String> collectRisks(NetworkIndex network, ReservationValue value) {
    Set<String> risks = new TreeSet<>();
    for (int direction : network.getDirections(NetworkIndex.selectDirection(value, false))) {
      risks.add("link " + network.formatDirection(direction & ~1));
      network
          .getLink(direction)
          .getRiskGroupsList()
          .forEach(name -> risks.add("risk group " + name));
      if (network.getTarget(direction) != value.getDestination()) {
        risks.add("switch " + network.getSwitchId(network.getTarget(direction)));
      }
    }
    return risks;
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
