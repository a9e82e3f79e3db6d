package org.netquorum.local;

import java.util.List;
import java.util.concurrent.locks.LockSupport;

/**
 * Lowers the priority of a local controller's threads, except those that the whole cluster waits
 * for. On a shared machine, the requests of other controllers would otherwise starve those
 * (journal/one-machine-throughput.md). Lowering a priority needs no privilege.
 */
final class ThreadPriorities {
  /** {@link JavaOptions} maps this Java priority to a nice value. */
  static final int LOW_PRIORITY = Thread.NORM_PRIORITY - 1;

  private static final List<String> URGENT_NAME_PREFIXES =
      List.of("switch", "consensus", "admission");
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
        if (thread.getPriority() != LOW_PRIORITY
            && URGENT_NAME_PREFIXES.stream().noneMatch(thread.getName()::startsWith)) {
          thread.setPriority(LOW_PRIORITY);
        }
      }
    }
  }
}
