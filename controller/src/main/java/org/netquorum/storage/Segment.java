package org.netquorum.storage;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.netquorum.consensus.log.LogEntry;
import org.netquorum.storage.wire.SegmentRecord;

/** One log file and the positions of its durable batches. */
final class Segment {
  private final Path file;
  private final SegmentRecord record;
  private final LongArrayList batchFirstIndexes = new LongArrayList();
  private final IntArrayList batchOffsets = new IntArrayList();
  private long nextIndex;
  private int sizeBytes;

  /** The last batch that {@link #scan} found in the last segment, until it is rewritten. */
  private @Nullable ByteBuffer unsyncedBatch;

  Segment(Path file, SegmentRecord record) {
    this.file = file;
    this.record = record;
    nextIndex = record.getFirstIndex();
  }

  Path getFile() {
    return file;
  }

  SegmentRecord getRecord() {
    return record;
  }

  long getFirstIndex() {
    return record.getFirstIndex();
  }

  long getNextIndex() {
    return nextIndex;
  }

  int getSizeBytes() {
    return sizeBytes;
  }

  void addBatch(int entryCount, int totalBytes) {
    if (entryCount > 0) {
      batchFirstIndexes.add(nextIndex);
      batchOffsets.add(sizeBytes);
    }
    nextIndex += entryCount;
    sizeBytes += totalBytes;
  }

  /**
   * Indexes the file and passes its intact entries below {@code endIndex} to {@code consumer}.
   *
   * @param endIndex the first index of the next segment; {@code Long.MAX_VALUE} for the last one
   * @throws CorruptFileException after those entries, if a durable batch is damaged or missing
   */
  void scan(long endIndex, Consumer<LogEntry> consumer) throws IOException {
    if (!Files.exists(file)) {
      throw new CorruptFileException(file, "the file is missing");
    }
    ByteBuffer bytes = ByteBuffer.wrap(Files.readAllBytes(file));
    while (nextIndex < endIndex) {
      BatchFormat.Batch batch = BatchFormat.decode(bytes, sizeBytes, record.getSalt(), nextIndex);
      if (batch == null) {
        if (endIndex == Long.MAX_VALUE
            && !BatchFormat.hasLaterBatch(bytes, sizeBytes, record.getSalt())) {
          return;
        }
        throw createCorruption(sizeBytes, nextIndex);
      }
      batch.entries().stream().filter(entry -> entry.index() < endIndex).forEach(consumer);
      if (endIndex == Long.MAX_VALUE) {
        unsyncedBatch = bytes.slice(sizeBytes, batch.totalBytes());
      }
      addBatch(batch.entries().size(), batch.totalBytes());
    }
  }

  /**
   * Makes the scanned batches durable. The last one may exist only in the page cache. If its fsync
   * failed, its pages count as clean there, so a further fsync alone would write nothing.
   */
  void syncScannedBatches() throws IOException {
    if (unsyncedBatch != null) {
      try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
        DataDirectory.writeFully(channel, unsyncedBatch, sizeBytes - unsyncedBatch.remaining());
      }
      unsyncedBatch = null;
    }
    DataDirectory.syncPath(file);
  }

  /** Returns the entries of the batch that holds {@code index}. */
  List<LogEntry> readBatch(long index) throws IOException {
    int position =
        Arrays.binarySearch(batchFirstIndexes.elements(), 0, batchFirstIndexes.size(), index);
    position = position < 0 ? -position - 2 : position;
    int offset = batchOffsets.getInt(position);
    int endOffset =
        position + 1 < batchOffsets.size() ? batchOffsets.getInt(position + 1) : sizeBytes;
    BatchFormat.Batch batch =
        BatchFormat.decode(
            DataDirectory.readRange(file, offset, endOffset - offset),
            0,
            record.getSalt(),
            batchFirstIndexes.getLong(position));
    if (batch == null) {
      throw createCorruption(offset, index);
    }
    return batch.entries();
  }

  private CorruptFileException createCorruption(int offset, long index) {
    return new CorruptFileException(
        file, "the batch at offset " + offset + " with log index " + index + " is damaged");
  }
}
