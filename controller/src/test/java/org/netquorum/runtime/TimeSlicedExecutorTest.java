package org.netquorum.runtime;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class TimeSlicedExecutorTest {
  private final ArrayDeque<Runnable> loopTasks = new ArrayDeque<>();
  private final List<String> events = new ArrayList<>();
  private long nowNanos;
  private final TimeSlicedExecutor executor =
      new TimeSlicedExecutor(
          new Scheduler() {
            @Override
            public long getNanos() {
              return nowNanos;
            }

            @Override
            public void execute(Runnable task) {
              loopTasks.add(task);
            }

            @Override
            public void schedule(long delayNanos, Runnable task) {
              loopTasks.add(() -> events.add("poll"));
              loopTasks.add(task);
            }
          });

  private void submitTask(String name, boolean isForeground, long durationMicros) {
    executor.execute(
        () -> {
          events.add(name);
          nowNanos += 1000 * durationMicros;
        },
        isForeground);
  }

  private void runLoop() {
    while (!loopTasks.isEmpty()) {
      loopTasks.remove().run();
    }
  }

  @Test
  void loopPollsAfterEachMillisecondOfTasks() {
    List.of("a", "b", "c", "d", "e").forEach(name -> submitTask(name, false, 600));
    runLoop();
    submitTask("f", false, 600);
    runLoop();
    assertEquals(List.of("a", "b", "poll", "c", "d", "poll", "e", "f"), events);
  }

  @Test
  void foregroundTasksOvertakeABacklogWithoutStarvingIt() {
    List.of("b1", "b2", "b3", "b4").forEach(name -> submitTask(name, false, 1));
    List.of("f1", "f2").forEach(name -> submitTask(name, true, 1));
    runLoop();
    assertEquals(List.of("f1", "b1", "f2", "b2", "b3", "b4"), events);
  }
}
