package org.netquorum.storage;

import static org.junit.jupiter.api.Assertions.*;
import static org.netquorum.storage.StorageHarness.createEntries;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.netquorum.consensus.log.LogEntry;
import org.netquorum.consensus.log.LogStorage;
import org.netquorum.consensus.log.LogStorage.Condition;
import org.netquorum.consensus.log.Vote;
import org.netquorum.model.VersionRange;
import org.netquorum.storage.wire.SegmentRecord;

/** Starts from a snapshot at index 10 and entries through 60, in several segments. */
class DamagedDirectoryTest {
  private static final Vote VOTE = new Vote(3, 2, 77);
  private static final List<LogEntry> ENTRIES = createEntries(11, 60, 3);

  @TempDir Path directory;
  private Path snapshotFile;
  private List<Segment> segments;

  @BeforeEach
  void writeDirectory() throws Exception {
    try (var harness = new StorageHarness(directory)) {
      harness.storage.saveVote(VOTE);
      harness.storage.markRepaired();
      harness.appendSynced(createEntries(1, 60, 3));
      harness.writeSnapshot(10, 3, new byte[100]);
    }
    try (var locked = DataDirectory.lock(directory, VersionRange.SUPPORTED)) {
      StoredState state = StoredState.read(locked);
      segments = state.segments();
      snapshotFile = locked.getSnapshotFile(state.manifest().getSnapshot().getFileNumber());
    }
  }

  private StoredState readState() throws IOException {
    try (var locked = DataDirectory.lock(directory, VersionRange.SUPPORTED)) {
      return StoredState.read(locked);
    }
  }

  private static void flipBit(Path file, int offset) throws IOException {
    try (var content = new RandomAccessFile(file.toFile(), "rw")) {
      content.seek(offset);
      int original = content.read();
      content.seek(offset);
      content.write(original ^ (1 << (offset % 8)));
    }
  }

  @Test
  void everyFlippedBitIsReportedOrLosesNothing() throws Exception {
    List<Path> files = new ArrayList<>(List.of(directory.resolve("manifest"), snapshotFile));
    segments.forEach(segment -> files.add(segment.getFile()));
    int detectedCount = 0;
    for (Path file : files) {
      for (int offset = 0; offset < Files.size(file); offset++) {
        flipBit(file, offset);
        LogStorage.Recovery recovery = readState().toRecovery();
        if (recovery.condition() == Condition.CORRUPT) {
          detectedCount++;
          for (LogEntry entry : recovery.entries()) {
            assertEquals(createEntries(entry.index(), entry.index(), 3), List.of(entry));
          }
        } else {
          assertEquals(ENTRIES, recovery.entries(), file + " at offset " + offset);
          assertEquals(VOTE, recovery.vote());
          assertFalse(files.indexOf(file) < 2, file + " at offset " + offset);
        }
        flipBit(file, offset);
      }
    }
    assertTrue(detectedCount > 5_000);
  }

  @Test
  void anySubsetOfAnUnsyncedBatchsSectorsIsATornTail() throws Exception {
    Segment last = segments.getLast();
    SegmentRecord record = last.getRecord();
    byte[] synced = Files.readAllBytes(last.getFile());
    byte[] batch = BatchFormat.encode(record.getSalt(), 61, createEntries(61, 90, 3)).array();
    int sectorCount = Math.ceilDiv(batch.length, 512);
    for (int sectorMask = 0; sectorMask < 1 << sectorCount; sectorMask++) {
      byte[] bytes = Arrays.copyOf(synced, last.getSizeBytes() + batch.length);
      for (int offset = 0; offset < batch.length; offset++) {
        if ((sectorMask >> (offset / 512) & 1) != 0) {
          bytes[last.getSizeBytes() + offset] = batch[offset];
        }
      }
      Files.write(last.getFile(), bytes);
      LogStorage.Recovery recovery = readState().toRecovery();
      assertEquals(Condition.CLEAN, recovery.condition());
      boolean complete = Integer.bitCount(sectorMask) == sectorCount;
      assertEquals(createEntries(11, complete ? 90 : 60, 3), recovery.entries());
    }
    flipBit(last.getFile(), last.getSizeBytes() + 100);
    try (var harness = new StorageHarness(directory)) {
      harness.appendSynced(createEntries(61, 61, 3));
    }
    assertEquals(createEntries(11, 61, 3), readState().entries());
    assertEquals(List.of(), readState().problems());
  }

  @Test
  void corruptionIsQuarantinedAndReportedUntilRepaired() throws Exception {
    Segment damaged = segments.get(segments.size() - 2);
    flipBit(damaged.getFile(), 30);
    byte[] laterSegment = Files.readAllBytes(segments.getLast().getFile());
    for (int boot = 0; boot < 2; boot++) {
      try (var harness = new StorageHarness(directory)) {
        assertEquals(Condition.CORRUPT, harness.recovery.condition());
        assertEquals(VOTE, harness.recovery.vote());
        assertEquals(createEntries(11, damaged.getFirstIndex() - 1, 3), harness.recovery.entries());
        if (boot == 1) {
          harness.storage.append(createEntries(Math.max(11, damaged.getFirstIndex()), 60, 3));
          harness.storage.markRepaired();
          harness.sync();
        }
      }
    }
    assertEquals(Condition.CLEAN, readState().toRecovery().condition());
    assertEquals(ENTRIES, readState().entries());
    try (Stream<Path> files = Files.list(directory)) {
      Path quarantine = files.filter(Files::isDirectory).findFirst().orElseThrow();
      Path copy = quarantine.resolve(segments.getLast().getFile().getFileName());
      assertArrayEquals(laterSegment, Files.readAllBytes(copy));
    }
  }

  @Test
  void quarantineNeedsNoSpaceAndHoldsOnlyTheUnusableFiles() throws Exception {
    Path damagedFile = segments.get(segments.size() - 2).getFile();
    flipBit(damagedFile, segments.get(segments.size() - 2).getSizeBytes() - 1);
    Map<Object, ByteString> expectedByInode = new HashMap<>();
    for (Path file :
        List.of(directory.resolve("manifest"), damagedFile, segments.getLast().getFile())) {
      expectedByInode.put(
          Files.getAttribute(file, "unix:ino"), ByteString.copyFrom(Files.readAllBytes(file)));
    }
    try (var harness = new StorageHarness(directory)) {
      // The repair recycles every file that it may.
      harness.appendSynced(createEntries(harness.recovery.entries().getLast().index() + 1, 90, 3));
      harness.writeSnapshot(90, 3, new byte[100]);
      harness.storage.compactThrough(90);
      harness.appendSynced(createEntries(91, 200, 3));
    }
    Map<Object, ByteString> savedByInode = new HashMap<>();
    try (Stream<Path> files = Files.walk(directory)) {
      for (Path file : files.skip(1).filter(each -> !each.getParent().equals(directory)).toList()) {
        savedByInode.put(
            Files.getAttribute(file, "unix:ino"), ByteString.copyFrom(Files.readAllBytes(file)));
      }
    }
    assertEquals(expectedByInode, savedByInode);
  }

  @Test
  void everyMissingFileIsCorruption() throws Exception {
    Path movedFile = directory.resolve("moved");
    for (Path file :
        List.of(
            directory.resolve("manifest"),
            snapshotFile,
            segments.getFirst().getFile(),
            segments.getLast().getFile())) {
      Files.move(file, movedFile);
      assertEquals(Condition.CORRUPT, readState().toRecovery().condition(), file.toString());
      Files.move(movedFile, file);
    }
    Files.delete(directory.resolve("manifest"));
    try (var harness = new StorageHarness(directory)) {
      assertEquals(
          new LogStorage.Recovery(Condition.CORRUPT, Vote.NONE, null, List.of()), harness.recovery);
    }
  }

  @Test
  void entryDamagedWhileRunningIsNotServed() throws Exception {
    try (var harness = new StorageHarness(directory)) {
      flipBit(segments.getLast().getFile(), 30);
      assertEquals(List.of(), harness.readEntries(segments.getLast().getFirstIndex(), 60, 1 << 20));
    }
  }

  @Test
  void newerFormatIsRefusedWithoutChanges() throws Exception {
    Path file = directory.resolve("manifest");
    int version = VersionRange.SUPPORTED.max() + 1;
    ByteBuffer bytes = ByteBuffer.wrap(Files.readAllBytes(file)).putInt(4, version);
    bytes.putInt(bytes.limit() - 4, DataDirectory.computeChecksum(bytes, 0, bytes.limit() - 4));
    Files.write(file, bytes.array());
    var failure = assertThrows(IOException.class, () -> new StorageHarness(directory));
    assertTrue(failure.getMessage().contains("format version is " + version));
    assertArrayEquals(bytes.array(), Files.readAllBytes(file));
  }
}
