package org.netquorum.southbound.session;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.Predicate;

/**
 * Bounds an owner's comparisons of standby connections. After a partition or a restart, thousands
 * open at once, and their reads would delay the takeovers and the probes that keep the view fresh.
 * A standby repeats its request every second until it is compared.
 */
final class ComparisonQueue {
  private static final int MAX_RUNNING_COUNT = 8;

  /** Of connections that are only new. A comparison and its repetition take about 30 requests. */
  private static final int MAX_STARTS_PER_SECOND = 24;

  record Key(int switchIndex, int standbyId) {}

  private final Predicate<Key> starter;
  private final SequencedMap<Key, Long> requestSecondsByKey = new LinkedHashMap<>();
  private final SequencedMap<Key, Long> suspicionSecondsByKey = new LinkedHashMap<>();
  private final Map<Key, Long> startSecondsByKey = new HashMap<>();
  private long elapsedSeconds;
  private int remainingStartCount = MAX_STARTS_PER_SECOND;

  /** {@code starter} returns false if the comparison cannot start. */
  ComparisonQueue(Predicate<Key> starter) {
    this.starter = starter;
  }

  /** A connection that {@code isSuspect} has shown a difference. It goes first, at any rate. */
  void requestComparison(Key key, boolean isSuspect) {
    if (!startSecondsByKey.containsKey(key)) {
      (isSuspect ? suspicionSecondsByKey : requestSecondsByKey).put(key, elapsedSeconds);
      startComparisons();
    }
  }

  void endComparison(Key key) {
    startSecondsByKey.remove(key);
    startComparisons();
  }

  /** Forgets the comparisons whose messages were lost, and the requests of failed standbys. */
  void onSecondElapsed() {
    elapsedSeconds++;
    remainingStartCount = MAX_STARTS_PER_SECOND;
    startSecondsByKey.values().removeIf(second -> elapsedSeconds - second > 1);
    requestSecondsByKey.values().removeIf(second -> elapsedSeconds - second > 2);
    suspicionSecondsByKey.values().removeIf(second -> elapsedSeconds - second > 2);
    startComparisons();
  }

  private void startComparisons() {
    while (startSecondsByKey.size() < MAX_RUNNING_COUNT) {
      if (!suspicionSecondsByKey.isEmpty()) {
        tryStartFirst(suspicionSecondsByKey);
      } else if (requestSecondsByKey.isEmpty() || remainingStartCount == 0) {
        return;
      } else if (tryStartFirst(requestSecondsByKey)) {
        remainingStartCount--;
      }
    }
  }

  private boolean tryStartFirst(SequencedMap<Key, Long> requests) {
    Key key = requests.sequencedKeySet().removeFirst();
    boolean isStarted = starter.test(key);
    if (isStarted) {
      startSecondsByKey.put(key, elapsedSeconds);
    }
    return isStarted;
  }
}
