package org.netquorum.local;

import java.util.concurrent.locks.LockSupport;

/**
 * Lowers the priority of a local controller's threads, except the switch thread. On a shared
 * machine, requests would otherwise starve it and make the view stale
 * (journal/write-path-on-one-machine.md). Lowering a priority needs no privilege.
 */
final class ThreadPriorities {
  /** {@link JavaOptions} maps this Java priority to a nice value. */
  static final int LOW_PRIORITY = Thread.NORM_PRIORITY - 1;

  private static final long SCAN_PERIOD_NANOS = 1_000_000_000;

  private ThreadPriorities() {}

  /** Never returns, since pools create their threads on demand. */
  @SuppressWarnings("ThreadPriorityCheck") // No result depends on the priority, only latency.
  static void maintainPriorities() {
    while (true) {
      LockSupport.parkNanos(SCAN_PERIOD_NANOS);
      Thread[] threads = new Thread[Thread.activeCount()];
      int threadCount = Thread.enumerate(threads);
      for (int index = 0; index < threadCount; index++) {
        Thread thread = threads[index];
        if (thread.getPriority() != LOW_PRIORITY && !thread.getName().startsWith("switch")) {
          thread.setPriority(LOW_PRIORITY);
        }
      }
    }
  }
}
