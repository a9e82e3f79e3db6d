package org.netquorum.storage;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.netquorum.model.VersionRange;
import org.netquorum.storage.wire.Manifest;

/** An exclusively locked data directory: its file names, its manifest and its quarantine. */
final class DataDirectory implements AutoCloseable {
  static final String MANIFEST_NAME = "manifest";
  static final String LOCK_NAME = "lock";

  /** "NQMF". */
  private static final int MANIFEST_MAGIC = 0x4e514d46;

  private static final int MANIFEST_HEADER_BYTES = 8;
  private static final Pattern DATA_FILE_NAME = Pattern.compile("(segment|snapshot)-[0-9]{10}");

  /** Closing a second descriptor of the lock file would release this process's POSIX lock. */
  private static final Set<Path> LOCKED_PATHS = ConcurrentHashMap.newKeySet();

  private final Path path;
  private final FileChannel lockFile;
  private final AtomicLong lastFileNumber = new AtomicLong();
  private final VersionRange supportedVersions;

  /** The cluster version. Each has the same layout, but entries that earlier ones would misread. */
  private volatile int formatVersion = VersionRange.FIRST_VERSION;

  private DataDirectory(Path path, FileChannel lockFile, VersionRange supportedVersions) {
    this.supportedVersions = supportedVersions;
    this.path = path;
    this.lockFile = lockFile;
  }

  /** Locks an existing directory. */
  static DataDirectory lock(Path directory, VersionRange supportedVersions) throws IOException {
    Path path = directory.toRealPath();
    String lockedMessage = "data directory " + path + " is locked by a running controller";
    if (!LOCKED_PATHS.add(path)) {
      throw new IOException(lockedMessage);
    }
    FileChannel lockFile = null;
    try {
      lockFile = FileChannel.open(path.resolve(LOCK_NAME), CREATE, WRITE);
      if (lockFile.tryLock() == null) {
        throw new IOException(lockedMessage);
      }
      var locked = new DataDirectory(path, lockFile, supportedVersions);
      for (Path file : locked.listDataFiles()) {
        locked.lastFileNumber.accumulateAndGet(parseFileNumber(file), Math::max);
      }
      return locked;
    } catch (IOException e) {
      LOCKED_PATHS.remove(path);
      if (lockFile != null) {
        lockFile.close();
      }
      throw e;
    }
  }

  static long parseFileNumber(Path dataFile) {
    String name = dataFile.toString();
    return Long.parseLong(name.substring(name.lastIndexOf('-') + 1));
  }

  static void syncPath(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path, READ)) {
      channel.force(true);
    }
  }

  static void writeFully(FileChannel channel, ByteBuffer source, long offset) throws IOException {
    while (source.hasRemaining()) {
      offset += channel.write(source, offset);
    }
  }

  /** Returns fewer than {@code byteCount} bytes only at the end of the file. */
  static ByteBuffer readRange(Path file, long offset, int byteCount) throws IOException {
    try (InputStream input = Files.newInputStream(file)) {
      return ByteBuffer.wrap(
          input.skip(offset) < offset ? new byte[0] : input.readNBytes(byteCount));
    }
  }

  static int computeChecksum(ByteBuffer bytes, int offset, int length) {
    var checksum = new CRC32C();
    checksum.update(bytes.slice(offset, length));
    return (int) checksum.getValue();
  }

  Path getPath() {
    return path;
  }

  /** Returns the version of the manifest that was last read, or of the next one to be written. */
  int getFormatVersion() {
    return formatVersion;
  }

  void setFormatVersion(int version) {
    formatVersion = version;
  }

  Path getManifestFile() {
    return path.resolve(MANIFEST_NAME);
  }

  Path getSegmentFile(long fileNumber) {
    return path.resolve(String.format(Locale.ROOT, "segment-%010d", fileNumber));
  }

  boolean isSegmentFile(Path dataFile) {
    return dataFile.equals(getSegmentFile(parseFileNumber(dataFile)));
  }

  Path getSnapshotFile(long fileNumber) {
    return path.resolve(String.format(Locale.ROOT, "snapshot-%010d", fileNumber));
  }

  /** Callable from any thread. */
  long allocateFileNumber() {
    return lastFileNumber.incrementAndGet();
  }

  /** Returns all segment and snapshot files, whether or not the manifest names them. */
  List<Path> listDataFiles() throws IOException {
    try (Stream<Path> files = Files.list(path)) {
      return files
          .filter(file -> DATA_FILE_NAME.matcher(file.getFileName().toString()).matches())
          .sorted()
          .toList();
    }
  }

  /** Returns null if the directory holds no state. */
  @Nullable Manifest readManifest() throws IOException {
    Path file = getManifestFile();
    if (!Files.exists(file)) {
      if (listDataFiles().isEmpty()) {
        return null;
      }
      throw new CorruptFileException(file, "the file is missing");
    }
    ByteBuffer bytes = ByteBuffer.wrap(Files.readAllBytes(file));
    int checksumOffset = bytes.limit() - Integer.BYTES;
    if (checksumOffset < MANIFEST_HEADER_BYTES
        || bytes.getInt() != MANIFEST_MAGIC
        || bytes.getInt(checksumOffset) != computeChecksum(bytes, 0, checksumOffset)) {
      throw new CorruptFileException(file, "checksum mismatch");
    }
    int version = bytes.getInt();
    if (version < 1 || version > supportedVersions.max()) {
      throw new IOException(
          file
              + ": format version is "
              + version
              + ", and this release reads 1 to "
              + supportedVersions.max()
              + "; run a release that supports that cluster version");
    }
    formatVersion = VersionRange.decodeVersion(version);
    return Manifest.parseFrom(bytes.limit(checksumOffset));
  }

  /** Replaces the manifest atomically and durably. The files that it names must be durable. */
  void writeManifest(Manifest manifest) throws IOException {
    byte[] payload = manifest.toByteArray();
    ByteBuffer bytes = ByteBuffer.allocate(MANIFEST_HEADER_BYTES + payload.length + Integer.BYTES);
    bytes.putInt(MANIFEST_MAGIC).putInt(formatVersion).put(payload);
    bytes.putInt(computeChecksum(bytes, 0, bytes.position()));
    Path temporaryFile = path.resolve("manifest.tmp");
    try (FileChannel channel = FileChannel.open(temporaryFile, CREATE, WRITE, TRUNCATE_EXISTING)) {
      writeFully(channel, bytes.flip(), 0);
      channel.force(true);
    }
    Files.move(temporaryFile, getManifestFile(), StandardCopyOption.ATOMIC_MOVE);
    syncPath(path);
  }

  /** Makes a new file's content and name durable. */
  void syncNewFile(Path file) throws IOException {
    syncPath(file);
    syncPath(path);
  }

  /** Returns whether a quarantine directory has a link to {@code file}, which must not change. */
  static boolean isQuarantined(Path file) throws IOException {
    return !Files.getAttribute(file, "unix:nlink").equals(1);
  }

  /**
   * Saves the manifest and {@code dataFiles} in a new subdirectory, and returns its path. It
   * creates hard links, since the volume may have no room for copies.
   */
  Path quarantineFiles(List<Path> dataFiles) throws IOException {
    Path quarantine = Files.createTempDirectory(path, "corrupt-");
    List<Path> files = new ArrayList<>(dataFiles);
    files.add(getManifestFile());
    for (Path file : files) {
      if (Files.exists(file)) {
        Files.createLink(quarantine.resolve(file.getFileName()), file);
      }
    }
    syncNewFile(quarantine);
    return quarantine;
  }

  @Override
  public void close() throws IOException {
    if (lockFile.isOpen()) {
      lockFile.close();
      LOCKED_PATHS.remove(path);
    }
  }
}
