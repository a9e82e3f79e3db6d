package org.netquorum.storage;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import org.netquorum.consensus.log.LogEntry;
import org.netquorum.storage.wire.Manifest;
import org.netquorum.storage.wire.SegmentRecord;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The segments and the manifest, confined to the disk thread.
 *
 * <p>Mutations become durable in call order: pending entries are written before the manifest is
 * edited, and an edited manifest is written before later entries. A batch is started only when the
 * previous one is durable, which lets recovery tell a torn tail from corruption.
 */
final class LogWriter implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(LogWriter.class);
  private static final int MAX_PENDING_BYTES = 1 << 20;

  private final DataDirectory directory;
  private final SegmentPool pool;
  private final Manifest.Builder manifest;
  private final List<Segment> segments;
  private final List<LogEntry> pendingEntries = new ArrayList<>();
  private final List<Path> obsoleteFiles = new ArrayList<>();

  /** The segments that were closed since the last write of the manifest. */
  private final List<Segment> closedSegments = new ArrayList<>();

  /** A payload that contained the salt could make a torn tail look like corruption. */
  private final SecureRandom saltSource = new SecureRandom();

  private FileChannel activeChannel;
  private boolean activePreallocated;
  private int pendingBytes;
  private boolean manifestDirty;
  private boolean lastBatchHasEntries;

  /** Continues {@code segments} at {@code nextIndex} in a new one, so a torn tail stays unread. */
  LogWriter(
      DataDirectory directory,
      SegmentPool pool,
      Manifest manifest,
      List<Segment> segments,
      long nextIndex)
      throws IOException {
    this.directory = directory;
    this.pool = pool;
    this.manifest = manifest.toBuilder();
    this.segments = new ArrayList<>(segments);
    closedSegments.addAll(segments);
    activeChannel = addSegment(nextIndex);
  }

  /** Returns the manifest, which the caller may change until its next call. */
  Manifest.Builder editManifest() throws IOException {
    writePendingEntries();
    manifestDirty = true;
    return manifest;
  }

  void writeFormatVersion(int version) throws IOException {
    editManifest();
    directory.setFormatVersion(version);
    writeManifest();
  }

  void append(List<LogEntry> entries) throws IOException {
    for (LogEntry entry : entries) {
      long expectedIndex = segments.getLast().getNextIndex() + pendingEntries.size();
      if (entry.index() != expectedIndex) {
        throw new IllegalArgumentException(
            "appended entry has index " + entry.index() + ", expected " + expectedIndex);
      }
      pendingEntries.add(entry);
      pendingBytes += BatchFormat.getEncodedBytes(entry);
      if (pendingBytes >= MAX_PENDING_BYTES) {
        writePendingEntries();
      }
    }
  }

  void truncateFrom(long index) throws IOException {
    writePendingEntries();
    if (index < segments.getLast().getNextIndex()) {
      startSegment(index);
    }
  }

  void resetTo(long nextIndex) throws IOException {
    writePendingEntries();
    segments.forEach(segment -> obsoleteFiles.add(segment.getFile()));
    segments.clear();
    startSegment(nextIndex);
  }

  void compactThrough(long index) throws IOException {
    while (segments.size() > 1 && segments.get(1).getFirstIndex() <= index + 1) {
      obsoleteFiles.add(segments.removeFirst().getFile());
      manifestDirty = true;
    }
    sync();
  }

  void sync() throws IOException {
    writePendingEntries();
    writeManifest();
  }

  /** Follows the last batch with an empty one, which proves to recovery that it was durable. */
  void writeEndMarker() throws IOException {
    if (lastBatchHasEntries) {
      writeBatch(List.of());
    }
  }

  List<LogEntry> readEntries(long fromIndex, long throughIndex, int maxBytes) throws IOException {
    List<LogEntry> entries = new ArrayList<>();
    long index = fromIndex;
    long payloadBytes = 0;
    try {
      for (int position = 0; position < segments.size(); position++) {
        Segment segment = segments.get(position);
        long endIndex =
            position + 1 < segments.size()
                ? segments.get(position + 1).getFirstIndex()
                : segment.getNextIndex();
        while (index >= segment.getFirstIndex() && index < endIndex && index <= throughIndex) {
          for (LogEntry entry : segment.readBatch(index)) {
            if (entry.index() == index && index < endIndex && index <= throughIndex) {
              entries.add(entry);
              index++;
              payloadBytes += entry.payload().size();
              if (payloadBytes >= maxBytes) {
                return entries;
              }
            }
          }
        }
      }
    } catch (CorruptFileException e) {
      LOGGER.error("cannot read the log: {}", e.getMessage());
    }
    return entries;
  }

  @Override
  public void close() throws IOException {
    activeChannel.close();
  }

  private void writePendingEntries() throws IOException {
    if (pendingEntries.isEmpty()) {
      return;
    }
    Segment active = segments.getLast();
    if (active.getSizeBytes() > 0) {
      boolean full = active.getSizeBytes() + pendingBytes > pool.getSegmentBytes();
      if (full || (!activePreallocated && pool.hasSpare())) {
        startSegment(active.getNextIndex());
      }
      pool.requestSpare();
    }
    writeManifest();
    writeBatch(pendingEntries);
    pendingEntries.clear();
    pendingBytes = 0;
  }

  private void writeBatch(List<LogEntry> entries) throws IOException {
    Segment active = segments.getLast();
    ByteBuffer batch =
        BatchFormat.encode(active.getRecord().getSalt(), active.getNextIndex(), entries);
    DataDirectory.writeFully(activeChannel, batch, active.getSizeBytes());
    activeChannel.force(false);
    active.addBatch(entries.size(), batch.limit());
    lastBatchHasEntries = !entries.isEmpty();
  }

  private void writeManifest() throws IOException {
    if (!manifestDirty) {
      return;
    }
    manifest.clearSegments().addAllSegments(segments.stream().map(Segment::getRecord).toList());
    directory.writeManifest(manifest.build());
    manifestDirty = false;
    for (Segment segment : closedSegments) {
      if (!obsoleteFiles.contains(segment.getFile())) {
        pool.trimFile(segment);
      }
    }
    closedSegments.clear();
    for (Path file : obsoleteFiles) {
      pool.releaseFile(file);
    }
    obsoleteFiles.clear();
  }

  private void startSegment(long firstIndex) throws IOException {
    activeChannel.close();
    if (!segments.isEmpty()) {
      closedSegments.add(segments.getLast());
    }
    activeChannel = addSegment(firstIndex);
  }

  /** The new segment supersedes all entries from {@code firstIndex} on. */
  private FileChannel addSegment(long firstIndex) throws IOException {
    while (!segments.isEmpty() && segments.getLast().getFirstIndex() >= firstIndex) {
      obsoleteFiles.add(segments.removeLast().getFile());
    }
    Path file = pool.takeFile();
    segments.add(
        new Segment(
            file,
            SegmentRecord.newBuilder()
                .setFileNumber(DataDirectory.parseFileNumber(file))
                .setFirstIndex(firstIndex)
                .setSalt(saltSource.nextLong())
                .build()));
    manifestDirty = true;
    lastBatchHasEntries = false;
    activePreallocated = Files.size(file) > 0;
    return FileChannel.open(file, StandardOpenOption.WRITE);
  }
}
