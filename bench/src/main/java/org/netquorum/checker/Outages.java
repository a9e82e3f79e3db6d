package org.netquorum.checker;

import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.netquorum.history.History;
import org.netquorum.history.NetworkIndex;
import org.netquorum.history.wire.Entry;
import org.netquorum.history.wire.NetworkChange;
import org.netquorum.history.wire.ReservationValue;

/** When each port and switch may have been up or down, according to the recorded changes. */
final class Outages {
  static final int NO_VERSION = Integer.MAX_VALUE;

  private final NetworkIndex network;
  private final Int2ObjectOpenHashMap<List<Entry>> changesByPort = new Int2ObjectOpenHashMap<>();
  private final Int2ObjectOpenHashMap<List<Entry>> changesBySwitch = new Int2ObjectOpenHashMap<>();
  private long firstFailureMicros = Long.MAX_VALUE;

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

  /** Returns whether {@code value} has a standby path, and its other path failed by that time. */
  boolean mayHaveSwitchedOver(ReservationValue value, long untilMicros) {
    return value.getStandbyHopsCount() > 0
        && Arrays.stream(network.getDirections(value))
            .flatMap(direction -> IntStream.of(direction, direction ^ 1))
            .anyMatch(direction ->
                findPortVersion(
                        direction,
                        /* up= */ false,
                        /* minVersion= */ 0,
                        /* fromMicros= */ 0,
                        untilMicros)
                    != NO_VERSION);
  }

  /**
   * Returns the lowest version of the port of {@code direction}, from {@code minVersion} on, that
   * may have been up or down in the interval, or {@link #NO_VERSION}. Version n is the state after
   * n changes.
   */
  int findPortVersion(
      int direction, boolean up, int minVersion, long fromMicros, long untilMicros) {
    int source = network.getSource(direction);
    if (up
        && findVersion(getChanges(changesBySwitch, source), true, 0, fromMicros, untilMicros)
            == NO_VERSION) {
      return NO_VERSION;
    }
    if (!up
        && (mayHaveRestarted(source, fromMicros, untilMicros)
            || mayHaveRestarted(network.getTarget(direction), fromMicros, untilMicros))) {
      return minVersion;
    }
    return findVersion(
        getChanges(changesByPort, direction), up, minVersion, fromMicros, untilMicros);
  }

  /**
   * Returns whether {@code version} of the port of {@code direction} certainly ended before {@code
   * otherVersion} of the opposite port began. Equal versions follow the same changes of the link.
   */
  boolean isEarlierVersion(int direction, int version, int otherVersion) {
    List<Entry> changes = getChanges(changesByPort, direction);
    return version != otherVersion
        && version < changes.size()
        && otherVersion > 0
        && changes.get(version).getEndUs()
            < getChanges(changesByPort, direction ^ 1).get(otherVersion - 1).getStartUs();
  }

  /** Returns whether the switch may have been down, and so lost its state, in the interval. */
  boolean mayHaveRestarted(int switchIndex, long fromMicros, long untilMicros) {
    return findVersion(getChanges(changesBySwitch, switchIndex), false, 0, fromMicros, untilMicros)
        != NO_VERSION;
  }

  private static List<Entry> getChanges(Int2ObjectOpenHashMap<List<Entry>> changes, int key) {
    return changes.getOrDefault(key, List.of());
  }

  /** A change takes effect within its interval. Before the first change, the element is up. */
  private static int findVersion(
      List<Entry> changes, boolean up, int minVersion, long fromMicros, long untilMicros) {
    int low = minVersion;
    int high = changes.size();
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (changes.get(middle).getEndUs() < fromMicros) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    if (low == 0 && up) {
      return 0;
    }
    for (int version = Math.max(1, low);
        version <= changes.size() && changes.get(version - 1).getStartUs() <= untilMicros;
        version++) {
      if (changes.get(version - 1).getNetworkChange().getUp() == up) {
        return version;
      }
    }
    return NO_VERSION;
  }
}
