package org.netquorum.backup;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BackupFuzzTest {
  private static final byte[] CONTENT =
      "a snapshot, a snapshot of reservations".getBytes(StandardCharsets.US_ASCII);
  private static final Backup BACKUP =
      new Backup(4, 7, 3, 101, 51, output -> output.write(CONTENT));

  @TempDir Path directory;

  private static byte[] encodeBackup(Backup backup) throws IOException {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    backup.writeTo(output);
    return output.toByteArray();
  }

  @Test
  void everyFlippedBitIsReportedOrChangesNothing() throws IOException {
    byte[] original = encodeBackup(BACKUP);
    for (int bit = 0; bit < 8 * original.length; bit++) {
      byte[] damaged = original.clone();
      damaged[bit / 8] ^= (byte) (1 << bit % 8);
      Path file = Files.write(directory.resolve("backup"), damaged);
      try {
        // The checksum omits the gzip header's time and operating system.
        assertArrayEquals(original, encodeBackup(Backup.read(file)), "bit " + bit);
      } catch (IOException refusal) {
        assertTrue(refusal.getMessage().startsWith(file.toString()), refusal::getMessage);
      }
    }
  }

  @Test
  void firstMeterIdIsKept() throws IOException {
    for (int firstMeterId : new int[] {1, 101}) {
      byte[] encoded = encodeBackup(new Backup(4, 7, 3, firstMeterId, 1, BACKUP.reservations()));
      Path file = Files.write(directory.resolve("backup"), encoded);
      assertEquals(firstMeterId, Backup.read(file).firstMeterId());
    }
  }

  @Test
  void everyTruncationIsReported() throws IOException {
    byte[] original = encodeBackup(BACKUP);
    for (int length = 0; length < original.length; length++) {
      Path file = Files.write(directory.resolve("backup"), Arrays.copyOf(original, length));
      assertThrows(IOException.class, () -> Backup.read(file), "length " + length);
    }
  }
}
