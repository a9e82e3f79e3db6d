package org.netquorum.consensus.simulation;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import org.netquorum.consensus.log.LogEntry;
import org.netquorum.consensus.log.LogStorage;
import org.netquorum.consensus.log.SnapshotInfo;
import org.netquorum.consensus.log.Vote;
import org.netquorum.model.VersionRange;

/** The contents of one data directory. */
public final class DiskState {
  LogStorage.Condition condition = LogStorage.Condition.EMPTY;
  Vote vote = Vote.NONE;
  int clusterVersion = VersionRange.FIRST_VERSION;
  SnapshotInfo snapshot;
  ByteString snapshotContent = ByteString.EMPTY;
  long firstIndex = 1;
  final List<LogEntry> entries = new ArrayList<>();

  public DiskState copy() {
    DiskState copy = new DiskState();
    copy.condition = condition;
    copy.vote = vote;
    copy.clusterVersion = clusterVersion;
    copy.snapshot = snapshot;
    copy.snapshotContent = snapshotContent;
    copy.firstIndex = firstIndex;
    copy.entries.addAll(entries);
    return copy;
  }

  long getNextIndex() {
    return firstIndex + entries.size();
  }

  long getSnapshotIndex() {
    return snapshot == null ? 0 : snapshot.index();
  }

  /** Returns null if the entry is not stored. */
  LogEntry getEntry(long index) {
    return index >= firstIndex && index < getNextIndex()
        ? entries.get((int) (index - firstIndex))
        : null;
  }

  void truncateFrom(long index) {
    entries.subList((int) (index - firstIndex), entries.size()).clear();
  }

  void resetTo(long index) {
    entries.clear();
    firstIndex = index;
  }

  void compactThrough(long index) {
    int count = Math.clamp(index + 1 - firstIndex, 0, entries.size());
    entries.subList(0, count).clear();
    firstIndex += count;
  }

  /** Leaves what recovery keeps after damage to the vote, the snapshot or one entry. */
  public void corrupt(RandomGenerator random) {
    condition = LogStorage.Condition.CORRUPT;
    switch (random.nextInt(3)) {
      case 0 -> vote = Vote.NONE;
      case 1 -> corruptSnapshot();
      default -> truncateFrom(random.nextLong(firstIndex, getNextIndex() + 1));
    }
  }

  void corruptSnapshot() {
    condition = LogStorage.Condition.CORRUPT;
    snapshot = null;
  }

  LogStorage.Recovery recover() {
    long snapshotIndex = getSnapshotIndex();
    LogEntry covered = getEntry(snapshotIndex);
    if (firstIndex != snapshotIndex + 1 && (covered == null || covered.term() != snapshot.term())) {
      resetTo(snapshotIndex + 1);
    }
    compactThrough(snapshotIndex);
    return new LogStorage.Recovery(condition, vote, snapshot, List.copyOf(entries));
  }
}
