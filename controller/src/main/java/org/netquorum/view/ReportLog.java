package org.netquorum.view;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.List;
import org.netquorum.view.wire.SwitchReport;

/**
 * The reports of one feed, in ascending order of sequence. It has the newest report of each switch,
 * and at most as many superseded ones, since appending is much cheaper than a keyed update.
 */
final class ReportLog {
  private static final int MIN_COMPACTED_SIZE = 16;

  private final List<SwitchReport> reports = new ArrayList<>();

  /** Parallel to {@link #reports}, so that a compaction need not read the reports. */
  private final IntArrayList switchIndexes = new IntArrayList();

  private int compactedSize = MIN_COMPACTED_SIZE;

  void add(SwitchReport report) {
    reports.add(report);
    switchIndexes.add(report.getSwitchIndex());
    if (reports.size() >= 2 * compactedSize) {
      removeSuperseded();
    }
  }

  /** Returns the reports after {@code sequence}; the list is valid until the next change. */
  List<SwitchReport> getReportsAfter(long sequence) {
    int start = reports.size();
    while (start > 0 && reports.get(start - 1).getSequence() > sequence) {
      start--;
    }
    return reports.subList(start, reports.size());
  }

  void clear() {
    reports.clear();
    switchIndexes.clear();
  }

  private void removeSuperseded() {
    IntSet seen = new IntOpenHashSet(compactedSize);
    int start = reports.size();
    for (int position = reports.size() - 1; position >= 0; position--) {
      if (seen.add(switchIndexes.getInt(position))) {
        reports.set(--start, reports.get(position));
        switchIndexes.set(start, switchIndexes.getInt(position));
      }
    }
    reports.subList(0, start).clear();
    switchIndexes.removeElements(0, start);
    compactedSize = Math.max(MIN_COMPACTED_SIZE, reports.size());
  }
}
