package org.netquorum.storage;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Segment files whose blocks are already written. Overwriting them changes no file system metadata,
 * so an fdatasync needs no journal commit.
 */
final class SegmentPool {
  private static final int MAX_SPARE_COUNT = 16;
  private static final int ZERO_BLOCK_BYTES = 16 << 10;

  private final DataDirectory directory;
  private final IoThread backgroundThread;
  private final int segmentBytes;
  private final Queue<Path> spareFiles = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean filling = new AtomicBoolean();

  SegmentPool(DataDirectory directory, IoThread backgroundThread, int segmentBytes) {
    this.directory = directory;
    this.backgroundThread = backgroundThread;
    this.segmentBytes = segmentBytes;
  }

  int getSegmentBytes() {
    return segmentBytes;
  }

  boolean hasSpare() {
    return !spareFiles.isEmpty();
  }

  /** Returns a spare file, or else a new empty one; its name is durable. */
  Path takeFile() throws IOException {
    Path file = spareFiles.poll();
    if (file == null) {
      file = Files.createFile(directory.getSegmentFile(directory.allocateFileNumber()));
      directory.syncNewFile(file);
    }
    return file;
  }

  /**
   * Recycles or deletes a file that the durable manifest does not name. One that is also in a
   * quarantine directory must not be overwritten.
   */
  void releaseFile(Path file) throws IOException {
    if (spareFiles.size() < MAX_SPARE_COUNT
        && Files.size(file) >= segmentBytes
        && !DataDirectory.isQuarantined(file)) {
      spareFiles.add(file);
    } else {
      backgroundThread.submit(() -> Files.delete(file));
    }
  }

  /**
   * Frees the unused end of a closed segment, so that the log's files have at most twice the size
   * of its batches. A fuller file keeps its size, and can be recycled.
   */
  void trimFile(Segment segment) throws IOException {
    Path file = segment.getFile();
    if (segment.getSizeBytes() < Files.size(file) / 2 && !DataDirectory.isQuarantined(file)) {
      try (FileChannel channel = FileChannel.open(file, WRITE)) {
        channel.truncate(segment.getSizeBytes());
      }
    }
  }

  /** Starts zero-filling a file in the background, unless a spare exists or is being filled. */
  void requestSpare() {
    if (!hasSpare() && filling.compareAndSet(false, true)) {
      backgroundThread.submit(this::fillSpare);
    }
  }

  private void fillSpare() throws IOException {
    Path file = directory.getSegmentFile(directory.allocateFileNumber());
    ByteBuffer zeros = ByteBuffer.allocate(Math.min(ZERO_BLOCK_BYTES, segmentBytes));
    try (FileChannel channel = FileChannel.open(file, CREATE_NEW, WRITE)) {
      for (long offset = 0; offset < segmentBytes; offset += zeros.capacity()) {
        DataDirectory.writeFully(channel, zeros.clear(), offset);
      }
    }
    directory.syncNewFile(file);
    spareFiles.add(file);
    filling.set(false);
  }
}
