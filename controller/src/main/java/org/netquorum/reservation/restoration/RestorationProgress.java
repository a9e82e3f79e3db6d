package org.netquorum.reservation.restoration;

import java.util.Arrays;
import java.util.StringJoiner;
import java.util.function.ToIntFunction;
import org.netquorum.runtime.Scheduler;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs the progress of this controller's part in a mass restoration. */
final class RestorationProgress {
  static final long LOG_PERIOD_NANOS = 1_000_000_000L;

  private static final Logger logger = LoggerFactory.getLogger(RestorationProgress.class);

  /** A period with fewer decisions is not logged. */
  private static final int MIN_LOGGED_COUNT = 20;

  private final Scheduler scheduler;
  private final int[] decisionCounts = new int[RestorationClass.values().length];

  private long maxLatencyNanos;

  RestorationProgress(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  void recordDecision(RestorationClass restorationClass, long proposalNanos) {
    decisionCounts[restorationClass.ordinal()]++;
    maxLatencyNanos = Math.max(maxLatencyNanos, scheduler.getNanos() - proposalNanos);
  }

  /** Call it once per {@link #LOG_PERIOD_NANOS}. */
  void logPeriod(ToIntFunction<RestorationClass> countQueued) {
    if (Arrays.stream(decisionCounts).sum() >= MIN_LOGGED_COUNT) {
      StringJoiner counts = new StringJoiner(", ");
      for (RestorationClass each : RestorationClass.values()) {
        counts.add(
            each + " " + decisionCounts[each.ordinal()] + "/" + countQueued.applyAsInt(each));
      }
      logger.info(
          "Restorations decided/queued: {}; slowest decision {} ms",
          counts,
          maxLatencyNanos / 1_000_000);
    }
    Arrays.fill(decisionCounts, 0);
    maxLatencyNanos = 0;
  }
}
