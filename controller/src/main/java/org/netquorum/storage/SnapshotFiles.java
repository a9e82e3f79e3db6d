package org.netquorum.storage;

import com.google.protobuf.ByteString;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;
import java.util.zip.CheckedOutputStream;
import org.jspecify.annotations.Nullable;
import org.netquorum.consensus.StateMachine;
import org.netquorum.consensus.log.LogStorage;
import org.netquorum.consensus.log.SnapshotInfo;
import org.netquorum.storage.wire.SnapshotRecord;

/**
 * Creates and reads snapshot files, on the snapshot thread. A file holds only the content; it
 * becomes the snapshot when the manifest names it, with its size and checksum.
 */
final class SnapshotFiles {
  private static final int BUFFER_BYTES = 256 << 10;
  private static final int MAX_UNSYNCED_BYTES = 1 << 20;

  private final DataDirectory directory;
  private long receivedFileNumber;

  SnapshotFiles(DataDirectory directory) {
    this.directory = directory;
    receivedFileNumber = directory.allocateFileNumber();
  }

  static SnapshotInfo toInfo(SnapshotRecord record) {
    return new SnapshotInfo(
        record.getIndex(), record.getTerm(), record.getSizeBytes(), record.getChecksum());
  }

  static void verify(DataDirectory directory, SnapshotRecord record) throws IOException {
    Path file = directory.getSnapshotFile(record.getFileNumber());
    if (!Files.exists(file)) {
      throw new CorruptFileException(file, "the file is missing");
    }
    var checksum = new CRC32C();
    try (var input = new CheckedInputStream(openBuffered(file), checksum)) {
      long sizeBytes = input.transferTo(OutputStream.nullOutputStream());
      if (sizeBytes != record.getSizeBytes()) {
        throw new CorruptFileException(
            file, "size is " + sizeBytes + " bytes, expected " + record.getSizeBytes());
      }
    }
    if ((int) checksum.getValue() != record.getChecksum()) {
      throw new CorruptFileException(file, "checksum mismatch");
    }
  }

  Runnable parse(SnapshotRecord record, LogStorage.SnapshotParser parser) throws IOException {
    try (InputStream input = openBuffered(directory.getSnapshotFile(record.getFileNumber()))) {
      return parser.parse(input);
    }
  }

  /** Returns the record of a new, durable file. */
  SnapshotRecord write(long index, long term, StateMachine.Snapshot writer) throws IOException {
    long fileNumber = directory.allocateFileNumber();
    Path file = directory.getSnapshotFile(fileNumber);
    var checksum = new CRC32C();
    try (var output =
        new BufferedOutputStream(
            new CheckedOutputStream(new SyncingOutput(file), checksum), BUFFER_BYTES)) {
      writer.writeTo(output);
    }
    directory.syncNewFile(file);
    return toRecord(
        fileNumber, new SnapshotInfo(index, term, Files.size(file), (int) checksum.getValue()));
  }

  void writeReceivedChunk(long offset, ByteString chunk) throws IOException {
    try (OutputStream output =
        Files.newOutputStream(
            directory.getSnapshotFile(receivedFileNumber),
            StandardOpenOption.CREATE,
            offset == 0 ? StandardOpenOption.TRUNCATE_EXISTING : StandardOpenOption.APPEND)) {
      chunk.writeTo(output);
    }
  }

  /** Returns the record of the now durable file, or null after deleting one that does not match. */
  @Nullable SnapshotRecord finishReceivedFile(SnapshotInfo expected) throws IOException {
    SnapshotRecord record = toRecord(receivedFileNumber, expected);
    Path file = directory.getSnapshotFile(receivedFileNumber);
    receivedFileNumber = directory.allocateFileNumber();
    try {
      verify(directory, record);
    } catch (CorruptFileException e) {
      Files.deleteIfExists(file);
      return null;
    }
    directory.syncNewFile(file);
    return record;
  }

  /** Syncs as it writes, since the log's fsyncs would wait behind one sync of the whole file. */
  private static final class SyncingOutput extends FileOutputStream {
    private long unsyncedBytes;

    SyncingOutput(Path file) throws IOException {
      super(file.toFile());
    }

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
      super.write(bytes, offset, length);
      unsyncedBytes += length;
      if (unsyncedBytes >= MAX_UNSYNCED_BYTES) {
        getChannel().force(false);
        unsyncedBytes = 0;
      }
    }
  }

  private static InputStream openBuffered(Path file) throws IOException {
    return new BufferedInputStream(Files.newInputStream(file), BUFFER_BYTES);
  }

  private static SnapshotRecord toRecord(long fileNumber, SnapshotInfo info) {
    return SnapshotRecord.newBuilder()
        .setFileNumber(fileNumber)
        .setIndex(info.index())
        .setTerm(info.term())
        .setSizeBytes(info.sizeBytes())
        .setChecksum(info.checksum())
        .build();
  }
}
