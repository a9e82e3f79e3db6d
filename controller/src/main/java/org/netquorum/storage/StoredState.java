package org.netquorum.storage;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.netquorum.consensus.log.LogEntry;
import org.netquorum.consensus.log.LogStorage;
import org.netquorum.consensus.log.Vote;
import org.netquorum.storage.wire.Manifest;
import org.netquorum.storage.wire.SegmentRecord;
import org.netquorum.storage.wire.StoredCondition;

/**
 * The usable content of a data directory, determined without modifying it.
 *
 * @param manifest without the snapshot if that is damaged; {@code segments} supersedes its list
 * @param entries the consecutive intact entries after the snapshot
 * @param problems one message per damaged file
 */
record StoredState(
    Manifest manifest, List<Segment> segments, List<LogEntry> entries, List<String> problems) {

  static StoredState read(DataDirectory directory) throws IOException {
    List<String> problems = new ArrayList<>();
    Manifest manifest = Manifest.getDefaultInstance();
    try {
      manifest = Objects.requireNonNullElse(directory.readManifest(), manifest);
      if (manifest.hasSnapshot()) {
        SnapshotFiles.verify(directory, manifest.getSnapshot());
      }
    } catch (CorruptFileException e) {
      problems.add(e.getMessage());
      manifest = manifest.toBuilder().clearSnapshot().build();
    }
    List<Segment> segments = new ArrayList<>();
    List<LogEntry> entries = new ArrayList<>();
    try {
      scanSegments(directory, manifest, segments, entries);
    } catch (CorruptFileException e) {
      problems.add(e.getMessage());
    }
    if (!problems.isEmpty()) {
      manifest =
          manifest.toBuilder().setCondition(StoredCondition.STORED_CONDITION_CORRUPT).build();
    }
    if (!removeCoveredEntries(entries, manifest)) {
      segments.clear();
      entries.clear();
    }
    return new StoredState(manifest, segments, entries, problems);
  }

  long getNextIndex() {
    return manifest.getSnapshot().getIndex() + entries.size() + 1;
  }

  LogStorage.Recovery toRecovery() {
    return new LogStorage.Recovery(
        switch (manifest.getCondition()) {
          case STORED_CONDITION_CLEAN -> LogStorage.Condition.CLEAN;
          case STORED_CONDITION_EMPTY -> LogStorage.Condition.EMPTY;
          case STORED_CONDITION_CORRUPT, UNRECOGNIZED -> LogStorage.Condition.CORRUPT;
        },
        new Vote(manifest.getTerm(), manifest.getVotedId(), manifest.getVotedIncarnation()),
        manifest.hasSnapshot() ? SnapshotFiles.toInfo(manifest.getSnapshot()) : null,
        entries);
  }

  /** Collects the entries from the snapshot's index on, and the segments that hold them. */
  private static void scanSegments(
      DataDirectory directory, Manifest manifest, List<Segment> segments, List<LogEntry> entries)
      throws IOException {
    long snapshotIndex = manifest.getSnapshot().getIndex();
    List<SegmentRecord> records = manifest.getSegmentsList();
    for (int position = 0; position < records.size(); position++) {
      SegmentRecord record = records.get(position);
      long endIndex =
          position + 1 < records.size()
              ? records.get(position + 1).getFirstIndex()
              : Long.MAX_VALUE;
      if (endIndex > snapshotIndex) {
        var segment = new Segment(directory.getSegmentFile(record.getFileNumber()), record);
        try {
          segment.scan(
              endIndex,
              entry -> {
                if (entry.index() >= snapshotIndex) {
                  entries.add(entry);
                }
              });
        } finally {
          if (segment.getNextIndex() > segment.getFirstIndex()) {
            segments.add(segment);
          }
        }
      }
    }
  }

  /** Returns false if the log does not continue the snapshot. */
  private static boolean removeCoveredEntries(List<LogEntry> entries, Manifest manifest) {
    if (entries.isEmpty()) {
      return false;
    }
    long snapshotIndex = manifest.getSnapshot().getIndex();
    if (entries.getFirst().index() == snapshotIndex) {
      return entries.removeFirst().term() == manifest.getSnapshot().getTerm();
    }
    return entries.getFirst().index() == snapshotIndex + 1;
  }
}
