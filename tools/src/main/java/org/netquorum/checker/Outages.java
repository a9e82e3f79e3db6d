package org.netquorum.checker;

import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.netquorum.history.History;
import org.netquorum.history.NetworkIndex;
import org.netquorum.history.wire.Entry;
import org.netquorum.history.wire.NetworkChange;

/** When each port and switch may have been up or down, according to the recorded changes. */
final class Outages {
  static final long NEVER = Long.MAX_VALUE;

  private final NetworkIndex network;
  private final Int2ObjectOpenHashMap<List<Entry>> changesByPort = new Int2ObjectOpenHashMap<>();
  private final Int2ObjectOpenHashMap<List<Entry>> changesBySwitch = new Int2ObjectOpenHashMap<>();
  private long firstFailureMicros = NEVER;

  Outages(History history) {
    network = history.getNetwork();
    for (Entry entry : history.getEntries(Entry.EventCase.NETWORK_CHANGE)) {
      NetworkChange change = entry.getNetworkChange();
      (change.hasSwitch()
              ? changesBySwitch.computeIfAbsent(change.getSwitch(), _ -> new ArrayList<>())
              : changesByPort.computeIfAbsent(change.getDirection(), _ -> new ArrayList<>()))
          .add(entry);
      firstFailureMicros = Math.min(firstFailureMicros, entry.getStartUs());
    }
  }

  long getFirstFailureMicros() {
    return firstFailureMicros;
  }

  /** Returns whether the link or one of its switches has a recorded change. */
  boolean hasChanges(int link) {
    return changesByPort.containsKey(2 * link)
        || changesByPort.containsKey(2 * link + 1)
        || changesBySwitch.containsKey(network.getSource(2 * link))
        || changesBySwitch.containsKey(network.getTarget(2 * link));
  }

  /**
   * Returns a lower bound on the first time from {@code fromMicros} at which the port of {@code
   * direction} was up or down.
   */
  long findPortState(int direction, boolean up, long fromMicros) {
    long port = findState(changesByPort.get(direction), up, fromMicros);
    long source = findState(changesBySwitch.get(network.getSource(direction)), up, fromMicros);
    long target = findState(changesBySwitch.get(network.getTarget(direction)), up, fromMicros);
    return up ? Math.max(port, source) : Math.min(port, Math.min(source, target));
  }

  /** Returns whether the switch may have been down, and so lost its state, in the interval. */
  boolean mayHaveRestarted(int switchIndex, long fromMicros, long untilMicros) {
    return findState(changesBySwitch.get(switchIndex), false, fromMicros) <= untilMicros;
  }

  /** A change takes effect within its interval. Before the first change, the element is up. */
  private static long findState(@Nullable List<Entry> changes, boolean up, long fromMicros) {
    if (changes == null) {
      return up ? fromMicros : NEVER;
    }
    int low = 0;
    int high = changes.size();
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (changes.get(middle).getEndUs() < fromMicros) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    if (up == (low == 0 || changes.get(low - 1).getNetworkChange().getUp())) {
      return fromMicros;
    }
    for (Entry change : changes.subList(low, changes.size())) {
      if (change.getNetworkChange().getUp() == up) {
        return Math.max(fromMicros, change.getStartUs());
      }
    }
    return NEVER;
  }
}
