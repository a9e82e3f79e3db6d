package org.netquorum.storage;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.netquorum.storage.StorageHarness.SEGMENT_BYTES;
import static org.netquorum.storage.StorageHarness.createEntries;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.netquorum.model.VersionRange;

/** The size of a data directory follows its entries, and not its number of segments. */
class DiskUsageTest {
  private static final int ROUND_COUNT = 20;

  @TempDir Path directory;

  @Test
  void restartsKeepNoUnusedSpace() throws Exception {
    for (int round = 0; round < ROUND_COUNT; round++) {
      try (var harness = new StorageHarness(directory)) {
        appendToPreallocatedSegment(harness, 3 * round + 1);
      }
    }
    assertSizeFollowsEntries(3 * ROUND_COUNT);
  }

  @Test
  void truncationsKeepNoUnusedSpace() throws Exception {
    try (var harness = new StorageHarness(directory)) {
      for (int round = 0; round < ROUND_COUNT; round++) {
        appendToPreallocatedSegment(harness, 2 * round + 1);
        harness.storage.truncateFrom(2 * round + 3);
      }
      harness.sync();
    }
    assertSizeFollowsEntries(2 * ROUND_COUNT);
  }

  @Test
  void partialSpareIsDeletedBeforeTheFirstWrite() throws Exception {
    new StorageHarness(directory).close();
    Path spare = Files.write(directory.resolve("segment-0000000099"), new byte[100]);
    // The manifest cannot be written, as on a full volume.
    Files.createDirectory(directory.resolve("manifest.tmp"));
    try (var storage =
        FileLogStorage.open(
            directory, "cluster", 1, VersionRange.SUPPORTED, _ -> {}, SEGMENT_BYTES)) {
      assertThrows(UncheckedIOException.class, storage::recover);
    }
    assertFalse(Files.exists(spare));
  }

  private static void appendToPreallocatedSegment(StorageHarness harness, long firstIndex)
      throws InterruptedException {
    harness.appendSynced(createEntries(firstIndex, firstIndex + 1, 1));
    // This waits for the thread that also fills the spare.
    harness.<Boolean>awaitResult(
        done -> harness.storage.writeReceivedChunk(0, ByteString.EMPTY, () -> done.accept(true)));
    harness.appendSynced(createEntries(firstIndex + 2, firstIndex + 2, 1));
  }

  private void assertSizeFollowsEntries(long lastIndex) throws IOException {
    try (var locked = DataDirectory.lock(directory, VersionRange.SUPPORTED)) {
      StoredState state = StoredState.read(locked);
      assertEquals(List.of(), state.problems());
      assertEquals(createEntries(1, lastIndex, 1), state.entries());
      long sizeBytes = 0;
      for (Path file : locked.listDataFiles()) {
        sizeBytes += Files.size(file);
      }
      // A batch of one entry has under 150 bytes. The open segment and a spare are preallocated.
      assertTrue(sizeBytes < 3 * ROUND_COUNT * 150 + 3 * SEGMENT_BYTES, "sizeBytes " + sizeBytes);
    }
  }
}
