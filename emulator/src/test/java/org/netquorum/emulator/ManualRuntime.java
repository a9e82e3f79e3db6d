package org.netquorum.emulator;

import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import org.netquorum.emulator.wire.Frame;

/** Virtual time for a network whose switches are all in one process. */
final class ManualRuntime implements NetworkRuntime {
  private final TreeMap<Long, List<Runnable>> tasksByTime = new TreeMap<>();
  private long timeMicros = 1_000_000;

  @Override
  public long getTimeMicros() {
    return timeMicros;
  }

  @Override
  public void schedule(long delayMicros, Runnable task) {
    tasksByTime.computeIfAbsent(timeMicros + delayMicros, _ -> new ArrayList<>()).add(task);
  }

  @Override
  public void sendFrame(Frame frame) {
    throw new AssertionError("all switches are in this process");
  }

  void advanceTime(long durationMicros) {
    long endMicros = timeMicros + durationMicros;
    while (!tasksByTime.isEmpty() && tasksByTime.firstKey() <= endMicros) {
      timeMicros = tasksByTime.firstKey();
      tasksByTime.remove(timeMicros).forEach(Runnable::run);
    }
    timeMicros = endMicros;
  }
}
