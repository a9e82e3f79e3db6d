package org.netquorum.backup;

import com.google.protobuf.ByteString;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.Deflater;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import org.netquorum.consensus.StateMachine;
import org.netquorum.model.MeterIds;
import org.netquorum.model.VersionRange;

/**
 * The content of a backup file: a gzip stream, which has its own checksum, of the magic number, the
 * format version, {@code index}, {@code maxEpoch}, from version 2 {@code firstMeterId}, from
 * version 3 {@code lowestMeterId}, in version 3 a list of meter bursts, and the snapshot of the
 * reservation class.
 *
 * @param clusterVersion also the format version, from 4 on
 * @param index at least as large as every log index and sequence number in the snapshot
 * @param maxEpoch the highest ownership epoch at the time of the backup
 * @param lowestMeterId the lowest first meter id of this cluster and those it was restored from
 */
public record Backup(
    int clusterVersion,
    long index,
    long maxEpoch,
    int firstMeterId,
    int lowestMeterId,
    StateMachine.Snapshot reservations) {
  private static final int MAGIC = 0x4e514231;

  /** Is only read, and implies the first meter id 1. */
  private static final int VERSION_WITHOUT_METER_ID = 1;

  /** Has revisions and labels that release 0.2.0 would misread. */
  private static final int VERSION_WITHOUT_LOWEST_METER_ID = 2;

  private static final int VERSION_WITH_BURSTS = 3;

  public Backup {
    MeterIds.validateFirstId("the first meter id", firstMeterId);
    MeterIds.validateFirstId("the lowest meter id", lowestMeterId);
  }

  /** Writes the file's content and closes {@code output}. */
  public void writeTo(OutputStream output) throws IOException {
    try (DataOutputStream data = new DataOutputStream(new FastGzipStream(output))) {
      data.writeInt(MAGIC);
      data.writeInt(clusterVersion);
      data.writeLong(index);
      data.writeLong(maxEpoch);
      data.writeInt(firstMeterId);
      data.writeInt(lowestMeterId);
      reservations.writeTo(data);
    }
  }

  /** Reads and verifies the whole file. */
  public static Backup read(Path file) throws IOException {
    return read(file, VersionRange.SUPPORTED);
  }

  /** Like {@link #read(Path)}, for a release with {@code supportedVersions}. */
  public static Backup read(Path file, VersionRange supportedVersions) throws IOException {
    try (InputStream input = Files.newInputStream(file)) {
      return read(file.toString(), input, supportedVersions);
    }
  }

  /** Reads and verifies all of {@code input}, which errors call {@code sourceName}. */
  public static Backup read(String sourceName, InputStream input, VersionRange supportedVersions)
      throws IOException {
    try (DataInputStream data = new DataInputStream(new GZIPInputStream(input, 1 << 16))) {
      int version = data.readInt() == MAGIC ? data.readInt() : 0;
      if (version < VERSION_WITHOUT_METER_ID || version > supportedVersions.max()) {
        throw new IOException(
            "it does not have format version "
                + VERSION_WITHOUT_METER_ID
                + " to "
                + supportedVersions.max()
                + (version > 0
                    ? ", but " + version + "; use a release that supports that cluster version"
                    : ""));
      }
      long index = data.readLong();
      long maxEpoch = data.readLong();
      int firstMeterId =
          version > VERSION_WITHOUT_METER_ID ? data.readInt() : MeterIds.MIN_FIRST_ID;
      int lowestMeterId = version > VERSION_WITHOUT_LOWEST_METER_ID ? data.readInt() : firstMeterId;
      if (version == VERSION_WITH_BURSTS) {
        data.skipNBytes(2L * Integer.BYTES * data.readInt());
      }
      return new Backup(
          VersionRange.decodeVersion(version),
          index,
          maxEpoch,
          firstMeterId,
          lowestMeterId,
          ByteString.readFrom(data)::writeTo);
    } catch (IOException | IllegalArgumentException e) {
      String cause = e instanceof EOFException ? "unexpected end of file" : e.getMessage();
      throw new IOException(sourceName + " is not a complete netquorum backup: " + cause, e);
    }
  }

  /** The default level would take most of the time of an export (journal/large-listings.md). */
  private static final class FastGzipStream extends GZIPOutputStream {
    FastGzipStream(OutputStream output) throws IOException {
      super(output, 1 << 16);
      def.setLevel(Deflater.BEST_SPEED);
    }
  }
}
