package org.netquorum.runtime;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TimeSlicedExecutorTest {
  private final ArrayDeque<Runnable> loopTasks = new ArrayDeque<>();
  private final List<String> events = new ArrayList<>();
  private long nowNanos;
  private long pollNanos;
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
              loopTasks.add(() -> {
                events.add("poll");
                nowNanos += pollNanos;
              });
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
  void tasksGetAThirdOfAThreadWhosePollsTakeLong() {
    pollNanos = 40_000_000;
    IntStream.range(0, 1000).forEach(_ -> submitTask("task", false, 1000));
    runLoop();
    assertEquals(3000, nowNanos / 1_000_000);
  }

  @Test
  void sliceAfterAPauseOfTheThreadIsBounded() {
    pollNanos = 10_000_000_000L;
    List.of("a", "b", "c", "d").forEach(name -> submitTask(name, false, 80_000));
    runLoop();
    assertEquals(List.of("a", "poll", "b", "c", "poll", "d"), events);
  }

  @Test
  void foregroundTasksOvertakeABacklogWithoutStarvingIt() {
    List.of("b1", "b2", "b3", "b4").forEach(name -> submitTask(name, false, 1));
    List.of("f1", "f2").forEach(name -> submitTask(name, true, 1));
    runLoop();
    assertEquals(List.of("f1", "b1", "f2", "b2", "b3", "b4"), events);
  }
}
