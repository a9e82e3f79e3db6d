package org.netquorum.consensus.log;

import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.netquorum.consensus.wire.LogPosition;

/**
 * The first index and the random id of each term in the log. Compacted terms are kept, so that a
 * history can be compared with that of a peer which lags behind the snapshot.
 */
public final class TermHistory {
  private static final int MAX_COMPACTED_TERMS = 1024;

  private final NavigableMap<Long, LogPosition> startsByIndex =
      new TreeMap<>(Map.of(0L, LogPosition.getDefaultInstance()));

  /** Returns the lowest index whose term is known. */
  public long getFirstIndex() {
    return startsByIndex.firstKey();
  }

  /** Returns the first known entry of the term that contains {@code index}. */
  public LogPosition getTermStart(long index) {
    return Objects.requireNonNull(startsByIndex.floorEntry(index)).getValue();
  }

  public List<LogPosition> listStartsThrough(long index) {
    return List.copyOf(startsByIndex.headMap(index, true).values());
  }

  void addTerm(LogPosition start) {
    startsByIndex.put(start.getIndex(), start);
  }

  void truncateFrom(long index) {
    startsByIndex.tailMap(index, true).clear();
  }

  void compactThrough(long index) {
    NavigableMap<Long, LogPosition> compacted = startsByIndex.headMap(index, true);
    for (int count = compacted.size(); count > MAX_COMPACTED_TERMS; count--) {
      compacted.pollFirstEntry();
    }
  }

  /**
   * Replaces the history with that of a snapshot. A first snapshot, and one of release 0.1.0, has
   * no {@code starts}.
   */
  void restore(SnapshotInfo snapshot, List<LogPosition> starts) {
    startsByIndex.clear();
    starts.forEach(this::addTerm);
    if (starts.isEmpty()) {
      addTerm(LogPositions.createPosition(snapshot.term(), snapshot.index()));
    }
  }
}
