package org.netquorum.checker;

import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.function.BiConsumer;
import java.util.function.ToLongFunction;
import org.netquorum.history.wire.Entry;

/** Checks that a version number never decreases in real time. */
final class VersionOrder {
  private VersionOrder() {}

  /**
   * Reports each read whose version is lower than that of a read that ended before it started.
   *
   * @param reads sorted by start
   * @param onRegression receives the earlier read and the later one
   */
  static void findRegressions(
      List<Entry> reads, ToLongFunction<Entry> getVersion, BiConsumer<Entry, Entry> onRegression) {
    PriorityQueue<Entry> open = new PriorityQueue<>(Comparator.comparingLong(Entry::getEndUs));
    Entry newest = null;
    for (Entry read : reads) {
      while (!open.isEmpty() && open.element().getEndUs() < read.getStartUs()) {
        Entry ended = open.remove();
        if (newest == null || getVersion.applyAsLong(ended) > getVersion.applyAsLong(newest)) {
          newest = ended;
        }
      }
      if (newest != null && getVersion.applyAsLong(read) < getVersion.applyAsLong(newest)) {
        onRegression.accept(newest, read);
      }
      open.add(read);
    }
  }
}
