package org.netquorum.storage;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.netquorum.storage.StorageHarness.createEntries;

import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.netquorum.model.VersionRange;

/** After a failed fsync, the page cache holds a batch that the disk lacks (LOSS-730). */
class FailedSyncTest {
  @TempDir Path directory;

  private Segment writeAndScanSegment() throws Exception {
    try (var harness = new StorageHarness(directory)) {
      // Recovery does not truncate a segment that is more than half full.
      harness.storage.append(createEntries(1, 20, 1));
      harness.sync();
    }
    try (var locked = DataDirectory.lock(directory, VersionRange.SUPPORTED)) {
      return StoredState.read(locked).segments().getLast();
    }
  }

  @Test
  void recoveryWritesToTheLastSegment() throws Exception {
    Path file = writeAndScanSegment().getFile();
    FileTime oldTime = FileTime.fromMillis(1000);
    Files.setLastModifiedTime(file, oldTime);
    long sizeBytes = Files.size(file);
    try (var harness = new StorageHarness(directory)) {
      assertEquals(createEntries(1, 20, 1), harness.recovery.entries());
    }
    assertEquals(sizeBytes, Files.size(file));
    assertNotEquals(oldTime, Files.getLastModifiedTime(file));
  }

  @Test
  void lastBatchIsWrittenAsItWasScannedEvenIfItHasLeftTheCache() throws Exception {
    Segment segment = writeAndScanSegment();
    byte[] expected = Files.readAllBytes(segment.getFile());
    byte[] onDisk = expected.clone();
    int endOffset = segment.getSizeBytes();
    Arrays.fill(onDisk, endOffset - BatchFormat.HEADER_BYTES, endOffset, (byte) 0);
    Files.write(segment.getFile(), onDisk);
    segment.syncScannedBatches();
    assertArrayEquals(expected, Files.readAllBytes(segment.getFile()));
  }
}
