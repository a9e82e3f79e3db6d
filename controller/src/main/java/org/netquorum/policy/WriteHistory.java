package org.netquorum.policy;

import java.util.Arrays;

/** One controller's writes in each of the last seconds. It outlasts changes of the leader. */
final class WriteHistory {
  static final int WINDOW_SECONDS = 60;

  private final long[] countsBySecond = new long[WINDOW_SECONDS];
  private int currentIndex;

  void addWrites(long count) {
    countsBySecond[currentIndex] += count;
  }

  void startSecond() {
    currentIndex = (currentIndex + 1) % WINDOW_SECONDS;
    countsBySecond[currentIndex] = 0;
  }

  long getWriteCount() {
    return Arrays.stream(countsBySecond).sum();
  }

  int getWritingSeconds() {
    return (int) Arrays.stream(countsBySecond).filter(count -> count > 0).count();
  }
}
