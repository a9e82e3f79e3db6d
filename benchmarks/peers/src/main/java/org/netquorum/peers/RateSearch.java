package org.netquorum.peers;

import java.util.List;

/** Finds the highest rate that a system sustains with p99 under the bound and no failure. */
final class RateSearch {
  static final double MAX_P99_MILLIS = 250;
  static final int WARM_UP_SECONDS = 3;

  private static final int FIRST_RATE = 250;
  private static final int MIN_RATE = 10;
  private static final int BISECTION_COUNT = 3;

  /** One open-loop run. The latency covers every write, refused and failed ones included. */
  record Trial(
      int offeredPerSecond,
      double writesPerSecond,
      double p50Millis,
      double p99Millis,
      long failureCount) {
    boolean isSustained() {
      return p99Millis < MAX_P99_MILLIS && failureCount == 0;
    }
  }

  /** A system under test. */
  interface Target {
    Trial runTrial(int ratePerSecond) throws Exception;

    /** Returns the rate at which the search starts; it halves from there if need be. */
    default int getFirstRate() {
      return FIRST_RATE;
    }
  }

  private RateSearch() {}

  /** Doubles the rate until two trials at one rate fail, then bisects. Adds to {@code trials}. */
  static void runTrials(Target target, List<Trial> trials) throws Exception {
    int sustained = 0;
    int rate = target.getFirstRate();
    for (; isSustained(target, rate, trials); rate *= 2) {
      sustained = rate;
    }
    for (int step = 0; step < BISECTION_COUNT && rate > MIN_RATE; step += sustained == 0 ? 0 : 1) {
      int middle = (sustained + rate) / 2;
      if (isSustained(target, middle, trials)) {
        sustained = middle;
      } else {
        rate = middle;
      }
    }
  }

  private static boolean isSustained(Target target, int rate, List<Trial> trials) throws Exception {
    for (int attempt = 0; attempt < 2; attempt++) {
      Trial trial = target.runTrial(rate);
      trials.add(trial);
      System.err.printf(
          "  offered %,d/s: %,.0f writes/s, p50 %.1f ms, p99 %.1f ms, %d failures%n",
          rate,
          trial.writesPerSecond(),
          trial.p50Millis(),
          trial.p99Millis(),
          trial.failureCount());
      if (trial.isSustained()) {
        return true;
      }
    }
    return false;
  }
}
