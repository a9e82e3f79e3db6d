package org.netquorum.backup;

import com.google.protobuf.ByteString;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import org.netquorum.consensus.StateMachine;

/**
 * The content of a backup file: a gzip stream, which has its own checksum, of the magic number, the
 * format version, {@code index}, {@code maxEpoch} and the snapshot of the reservation class.
 *
 * @param index at least as large as every log index in the snapshot
 * @param maxEpoch the highest ownership epoch at the time of the backup
 */
public record Backup(long index, long maxEpoch, StateMachine.Snapshot reservations) {
  private static final int MAGIC = 0x4e514231;
  private static final int FORMAT_VERSION = 1;

  /** Writes the file's content and closes {@code output}. */
  public void writeTo(OutputStream output) throws IOException {
    try (DataOutputStream data = new DataOutputStream(new GZIPOutputStream(output, 1 << 16))) {
      data.writeInt(MAGIC);
      data.writeInt(FORMAT_VERSION);
      data.writeLong(index);
      data.writeLong(maxEpoch);
      reservations.writeTo(data);
    }
  }

  /** Reads and verifies the whole file. */
  public static Backup read(Path file) throws IOException {
    try (InputStream input = Files.newInputStream(file)) {
      try (DataInputStream data = new DataInputStream(new GZIPInputStream(input, 1 << 16))) {
        if (data.readInt() != MAGIC || data.readInt() != FORMAT_VERSION) {
          throw new IOException("it does not have format version " + FORMAT_VERSION);
        }
        long index = data.readLong();
        long maxEpoch = data.readLong();
        return new Backup(index, maxEpoch, ByteString.readFrom(data)::writeTo);
      } catch (IOException e) {
        throw new IOException(file + " is not a complete netquorum backup: " + e.getMessage(), e);
      }
    }
  }
}
