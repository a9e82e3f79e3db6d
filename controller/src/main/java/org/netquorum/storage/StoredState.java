package org.netquorum.storage;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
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
 * @param unusableFiles the damaged files, and those whose content is discarded because of them
 */
record StoredState(
    Manifest manifest,
    List<Segment> segments,
    List<LogEntry> entries,
    List<String> problems,
    List<Path> unusableFiles) {

  static StoredState read(DataDirectory directory) throws IOException {
    List<String> problems = new ArrayList<>();
    Manifest manifest = Manifest.getDefaultInstance();
    List<Path> unusableFiles = new ArrayList<>(directory.listDataFiles());
    try {
      manifest = Objects.requireNonNullElse(directory.readManifest(), manifest);
      unusableFiles.retainAll(listRequiredSegments(directory, manifest));
      if (manifest.hasSnapshot()) {
        Path snapshotFile = directory.getSnapshotFile(manifest.getSnapshot().getFileNumber());
        unusableFiles.add(snapshotFile);
        SnapshotFiles.verify(directory, manifest.getSnapshot());
        unusableFiles.remove(snapshotFile);
      }
    } catch (CorruptFileException e) {
      problems.add(e.getMessage());
      manifest = manifest.toBuilder().clearSnapshot().build();
    }
    List<Segment> segments = new ArrayList<>();
    List<LogEntry> entries = new ArrayList<>();
    Path damagedSegment = null;
    try {
      scanSegments(directory, manifest, segments, entries);
    } catch (CorruptFileException e) {
      problems.add(e.getMessage());
      damagedSegment = e.getFile();
    }
    if (!problems.isEmpty()) {
      manifest =
          manifest.toBuilder().setCondition(StoredCondition.STORED_CONDITION_CORRUPT).build();
    }
    if (!removeCoveredEntries(entries, manifest)) {
      segments.clear();
      entries.clear();
    }
    for (Segment segment : segments) {
      if (!segment.getFile().equals(damagedSegment)) {
        unusableFiles.remove(segment.getFile());
      }
    }
    return new StoredState(manifest, segments, entries, problems, unusableFiles);
  }

  /** Returns the segment files that the snapshot of {@code manifest} does not cover. */
  private static List<Path> listRequiredSegments(DataDirectory directory, Manifest manifest) {
    return IntStream.range(0, manifest.getSegmentsCount())
        .filter(position -> getEndIndex(manifest, position) > manifest.getSnapshot().getIndex())
        .mapToObj(
            position -> directory.getSegmentFile(manifest.getSegments(position).getFileNumber()))
        .toList();
  }

  /** Returns the first index after the segment at {@code position}. */
  private static long getEndIndex(Manifest manifest, int position) {
    return position + 1 < manifest.getSegmentsCount()
        ? manifest.getSegments(position + 1).getFirstIndex()
        : Long.MAX_VALUE;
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
      long endIndex = getEndIndex(manifest, position);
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
