package org.netquorum.consensus.core;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.netquorum.runtime.Scheduler;
import org.netquorum.transport.EventLoopScheduler;

class MailboxTest {
  private static final class ManualScheduler implements Scheduler {
    final ArrayDeque<Runnable> tasks = new ArrayDeque<>();
    long nanos;

    @Override
    public long getNanos() {
      return nanos;
    }

    @Override
    public void execute(Runnable task) {
      tasks.add(task);
    }

    @Override
    public void schedule(long delayNanos, Runnable task) {
      tasks.add(task);
    }
  }

  @Test
  void tasksShareOneWakeUpAndKeepTheirOrderAcrossTimeSlices() {
    var thread = new ManualScheduler();
    var mailbox = new Mailbox(thread);
    List<Integer> completed = new ArrayList<>();
    for (int number : List.of(1, 2, 3)) {
      mailbox.execute(() -> {
        completed.add(number);
        thread.nanos += Mailbox.SLICE_NANOS;
      });
    }
    assertEquals(1, thread.tasks.size());
    thread.tasks.remove().run();
    assertEquals(List.of(1, 2), completed);
    mailbox.execute(() -> completed.add(4));
    thread.tasks.remove().run();
    assertEquals(List.of(1, 2, 3, 4), completed);
    assertTrue(thread.tasks.isEmpty());
  }

  @Test
  void taskThatArrivesAtTheEndOfARunIsNotLost() {
    try (var thread = new EventLoopScheduler("mailbox")) {
      var mailbox = new Mailbox(thread);
      var completions = new Semaphore(0);
      long endNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(500);
      while (System.nanoTime() < endNanos) {
        mailbox.execute(completions::release);
        while (!completions.tryAcquire()) {
          assertTrue(System.nanoTime() - endNanos < TimeUnit.MINUTES.toNanos(1), "a task was lost");
        }
      }
    }
  }
}
