package org.netquorum.checker;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import org.netquorum.history.History;
import org.netquorum.history.Partitions;
import org.netquorum.history.wire.ControllerFault;
import org.netquorum.history.wire.Entry;

/** When each controller was certainly cut off from a majority, according to the recorded faults. */
final class Isolations {
  private record Interval(long startMicros, long endMicros) {}

  private final Map<String, List<Interval>> intervalsByController = new HashMap<>();

  Isolations(History history) {
    Partitions partitions = new Partitions(history.getControllers());
    Map<String, Long> startMicrosByController = new HashMap<>();
    for (Entry entry : history.getEntries(Entry.EventCase.CONTROLLER_FAULT)) {
      ControllerFault fault = entry.getControllerFault();
      partitions.applyFault(fault.getFault(), fault.getControllersList());
      List<String> minority = partitions.getMinority();
      Map<String, Long> rejoined = new HashMap<>(startMicrosByController);
      minority.forEach(rejoined::remove);
      addIntervals(rejoined, entry.getStartUs());
      startMicrosByController.keySet().retainAll(minority);
      minority.forEach(id -> startMicrosByController.putIfAbsent(id, entry.getEndUs()));
    }
    addIntervals(startMicrosByController, Long.MAX_VALUE);
  }

  /**
   * Returns the start of the isolation of {@code controllerId} that lasts throughout {@code entry}.
   */
  OptionalLong findStartMicros(String controllerId, Entry entry) {
    return intervalsByController.getOrDefault(controllerId, List.of()).stream()
        .filter(interval ->
            entry.getStartUs() > interval.startMicros() && entry.getEndUs() < interval.endMicros())
        .mapToLong(Interval::startMicros)
        .findFirst();
  }

  private void addIntervals(Map<String, Long> startMicrosByController, long endMicros) {
    startMicrosByController.forEach((id, startMicros) ->
        intervalsByController
            .computeIfAbsent(id, _ -> new ArrayList<>())
            .add(new Interval(startMicros, endMicros)));
  }
}
