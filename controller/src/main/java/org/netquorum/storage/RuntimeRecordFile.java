package org.netquorum.storage;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.net.URLEncoder;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.zip.CRC32C;
import org.netquorum.consensus.wire.RuntimeRecord;
import org.netquorum.model.Member;

/**
 * The locked file that holds a controller's runtime record. It is never synced. Its checksum covers
 * the kernel's boot id, so it is invalid after a reboot even on a file system that keeps it.
 */
public final class RuntimeRecordFile implements AutoCloseable {
  private static final String DIRECTORY_VARIABLE = "NETQUORUM_RUNTIME_DIRECTORY";
  private static final Path BOOT_ID_FILE = Path.of("/proc/sys/kernel/random/boot_id");

  /** Less than a page, so that the end of the process cannot interrupt a write. */
  private static final int FILE_BYTES = 256;

  private static final int CHECKSUM_OFFSET = FILE_BYTES - Integer.BYTES;

  private final Path file;
  private final FileChannel channel;
  private final byte[] bootId;

  RuntimeRecordFile(Path file, byte[] bootId) throws IOException {
    this.file = file;
    this.bootId = bootId;
    channel = FileChannel.open(file, CREATE, READ, WRITE);
  }

  /** Returns the directory below which this process's environment keeps runtime records. */
  public static Path getRuntimeDirectory() {
    return Path.of(System.getenv().getOrDefault(DIRECTORY_VARIABLE, "/dev/shm"));
  }

  /**
   * Opens and locks the record of one controller.
   *
   * @throws IOException if another process holds the lock, or the directory is not usable
   */
  public static RuntimeRecordFile open(Path runtimeDirectory, String clusterId, int controllerId)
      throws IOException {
    RuntimeRecordFile record;
    try {
      createUserDirectory(getUserDirectory(runtimeDirectory));
      record =
          new RuntimeRecordFile(
              getFile(runtimeDirectory, clusterId, controllerId), Files.readAllBytes(BOOT_ID_FILE));
    } catch (IOException e) {
      throw new IOException(
          "cannot keep a runtime record in %s: %s; set %s to a writable directory on tmpfs"
              .formatted(runtimeDirectory, e, DIRECTORY_VARIABLE),
          e);
    }
    if (record.channel.tryLock() == null) {
      record.close();
      throw new IOException(
          "controller %s of cluster %s already runs on this host: another process has locked %s"
              .formatted(Member.formatId(controllerId), clusterId, record.file));
    }
    return record;
  }

  /** Deletes a record, as a reboot does, unless a running controller has locked it. */
  public static void deleteIfUnused(Path runtimeDirectory, String clusterId, int controllerId)
      throws IOException {
    Path file = getFile(runtimeDirectory, clusterId, controllerId);
    if (Files.exists(file)) {
      try (FileChannel channel = FileChannel.open(file, WRITE)) {
        if (channel.tryLock() != null) {
          Files.delete(file);
        }
      }
    }
  }

  static Path getFile(Path runtimeDirectory, String clusterId, int controllerId)
      throws IOException {
    return getUserDirectory(runtimeDirectory)
        .resolve(
            URLEncoder.encode(clusterId, StandardCharsets.UTF_8)
                + "-"
                + Member.formatId(controllerId));
  }

  Path getPath() {
    return file;
  }

  /** Returns the default instance if the file is new, damaged, or from before a reboot. */
  RuntimeRecord readRecord() throws IOException {
    // Closing a second descriptor of the file would release the lock.
    ByteBuffer bytes = ByteBuffer.allocate(FILE_BYTES);
    if (channel.read(bytes, 0) < FILE_BYTES
        || bytes.getInt(CHECKSUM_OFFSET) != computeChecksum(bytes)) {
      return RuntimeRecord.getDefaultInstance();
    }
    return RuntimeRecord.parseFrom(bytes.slice(Integer.BYTES, bytes.getInt(0)));
  }

  void writeRecord(RuntimeRecord record) throws IOException {
    ByteBuffer bytes = ByteBuffer.allocate(FILE_BYTES);
    bytes.putInt(record.getSerializedSize()).put(record.toByteArray());
    bytes.putInt(CHECKSUM_OFFSET, computeChecksum(bytes));
    DataDirectory.writeFully(channel, bytes.clear(), 0);
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }

  private int computeChecksum(ByteBuffer bytes) {
    var checksum = new CRC32C();
    checksum.update(bootId);
    checksum.update(bytes.slice(0, CHECKSUM_OFFSET));
    return (int) checksum.getValue();
  }

  /** Every user can create files in /dev/shm, so the directory's owner must be checked. */
  private static void createUserDirectory(Path directory) throws IOException {
    Files.createDirectories(
        directory,
        PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
    if (!Files.isDirectory(directory, NOFOLLOW_LINKS)
        || !Files.getAttribute(directory, "unix:uid").equals(getUserId())) {
      throw new IOException(
          directory + " is not a directory that user id " + getUserId() + " owns");
    }
  }

  private static Path getUserDirectory(Path runtimeDirectory) throws IOException {
    return runtimeDirectory.resolve("netquorum-" + getUserId());
  }

  private static int getUserId() throws IOException {
    return (Integer) Files.getAttribute(Path.of("/proc/self"), "unix:uid");
  }
}
