package org.netquorum.local;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.concurrent.locks.LockSupport;

/**
 * Lowers the priority of a local controller's threads, except the switch thread and the fast
 * compiler. On a shared machine, requests would otherwise starve it and make the view stale
 * (journal/write-path-on-one-machine.md). Lowering a priority needs no privilege.
 */
final class ThreadPriorities {
  /** {@link JavaOptions} maps this Java priority to a nice value. */
  static final int LOW_PRIORITY = Thread.NORM_PRIORITY - 1;

  static final int COMPILER_NICE_VALUE = 12;

  private static final long SCAN_PERIOD_NANOS = 1_000_000_000;

  private ThreadPriorities() {}

  /**
   * The JVM's option for this lowers the fast compiler too. On a busy machine, the code of a first
   * failure then stays in the interpreter (journal/compiler-priorities.md).
   */
  static void lowerOptimizingCompiler() throws IOException {
    try (DirectoryStream<Path> tasks = Files.newDirectoryStream(Path.of("/proc/self/task"))) {
      for (Path task : tasks) {
        try {
          if (Files.readString(task.resolve("comm")).startsWith("C2 Compiler")) {
            new ProcessBuilder(
                    "renice", "-n", "" + COMPILER_NICE_VALUE, "-p", task.getFileName().toString())
                .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                .start();
          }
        } catch (NoSuchFileException _) {
          // The thread has ended.
        }
      }
    }
  }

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
