package org.netquorum.storage;

import static org.junit.jupiter.api.Assertions.*;
import static org.netquorum.storage.StorageHarness.createEntries;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.netquorum.consensus.election.ClusterBootstrap;
import org.netquorum.consensus.log.LogEntry;
import org.netquorum.consensus.log.LogStorage.Condition;
import org.netquorum.consensus.log.SnapshotInfo;
import org.netquorum.consensus.log.Vote;
import org.netquorum.model.Member;
import org.netquorum.model.VersionRange;

class FileLogStorageTest {
  private static final List<Member> MEMBERS = List.of(new Member(1, "a", "127.0.0.1", 1, 2, 3));

  @TempDir Path directory;

  private void initializeDirectory() throws IOException {
    FileLogStorage.initialize(
        directory,
        "cluster",
        1,
        (storage, onDurable) ->
            ClusterBootstrap.storeFirstSnapshot(
                storage, MEMBERS, "secret", VersionRange.FIRST_VERSION, 1, List.of(), onDurable));
  }

  @Test
  void missingDirectoryIsEmptyUntilMarkedRepaired() throws Exception {
    Path missing = directory.resolve("missing");
    for (Condition expected : List.of(Condition.EMPTY, Condition.EMPTY, Condition.CLEAN)) {
      try (var harness = new StorageHarness(missing)) {
        assertEquals(expected, harness.recovery.condition());
        long index = harness.recovery.entries().size() + 1L;
        if (index == 2) {
          harness.storage.markRepaired();
        }
        harness.appendSynced(createEntries(index, index, 1));
      }
    }
  }

  @Test
  void initializeStoresTheFirstSnapshotOnlyOnce() throws Exception {
    initializeDirectory();
    assertThrows(IOException.class, () -> initializeDirectory());
    try (var harness = new StorageHarness(directory)) {
      assertEquals(Condition.CLEAN, harness.recovery.condition());
      assertEquals(new Vote(1, 0, 0), harness.recovery.vote());
      assertEquals(1, harness.recovery.snapshot().index());
      assertEquals(1, harness.recovery.snapshot().term());
      assertEquals(List.of(), harness.recovery.entries());
    }
  }

  @Test
  void directoryOfAnotherClusterOrControllerIsRefused() throws Exception {
    initializeDirectory();
    var failure =
        assertThrows(
            IOException.class,
            () -> FileLogStorage.open(directory, "other", 1, VersionRange.SUPPORTED, _ -> {}));
    assertTrue(failure.getMessage().contains("expected c1 of cluster other"));
    assertThrows(
        IOException.class,
        () -> FileLogStorage.open(directory, "cluster", 2, VersionRange.SUPPORTED, _ -> {}));
    assertEquals(List.of(), DataDirectoryReport.create(directory).problems());
  }

  /** The fixture is never regenerated: every later release must open it. */
  @Test
  void directoryOfFormatVersion1Opens() throws Exception {
    try (Stream<Path> files = Files.list(Path.of(getClass().getResource("format-1").toURI()))) {
      for (Path file : files.toList()) {
        Files.copy(file, directory.resolve(file.getFileName()));
      }
    }
    try (var harness = new StorageHarness(directory)) {
      assertEquals(Condition.CLEAN, harness.recovery.condition());
      assertEquals(new Vote(3, 2, 77), harness.recovery.vote());
      assertEquals(createEntries(11, 30, 3), harness.recovery.entries());
      assertArrayEquals(new byte[] {1, 2, 3}, harness.loadSnapshot());
      // Release 0.1.0 must refuse the directory before it can contain an entry of this version.
      assertEquals(4, ByteBuffer.wrap(Files.readAllBytes(directory.resolve("manifest"))).getInt(4));
    }
  }

  @Test
  void lockedDirectoryIsRefused() throws Exception {
    try (var _ = new StorageHarness(directory)) {
      var failure = assertThrows(IOException.class, () -> DataDirectoryReport.create(directory));
      assertTrue(failure.getMessage().contains("locked"));
    }
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void fullDiskThrowsOnTheConsensusThreadInsteadOfAcknowledging() throws Exception {
    try (var harness = new StorageHarness(directory)) {
      Files.createSymbolicLink(directory.resolve("manifest.tmp"), Path.of("/dev/full"));
      harness.storage.saveVote(new Vote(2, 1, 7));
      var failure = assertThrows(UncheckedIOException.class, harness::sync);
      assertTrue(failure.getMessage().contains("No space left on device"), failure.getMessage());
      Files.delete(directory.resolve("manifest.tmp"));
    }
  }

  @Test
  void randomOperationsAndRestartsMatchAnInMemoryLog() throws Exception {
    var random = new Random(1);
    List<LogEntry> log = new ArrayList<>();
    Vote vote = Vote.NONE;
    int snapshotIndex = 0;
    for (int boot = 0; boot < 30; boot++) {
      try (var harness = new StorageHarness(directory)) {
        assertEquals(vote, harness.recovery.vote());
        assertEquals(log.subList(snapshotIndex, log.size()), harness.recovery.entries());
        assertNotEquals(Condition.CORRUPT, harness.recovery.condition());
        for (int step = random.nextInt(40); step > 0; step--) {
          int index = random.nextInt(snapshotIndex, log.size() + 1);
          switch (random.nextInt(10)) {
            case 0 -> {
              vote = new Vote(vote.term() + 1, 2, random.nextLong());
              harness.storage.saveVote(vote);
              harness.storage.truncateFrom(index + 1L);
              log.subList(index, log.size()).clear();
            }
            case 1 -> {
              if (index > 0) {
                harness.writeSnapshot(index, log.get(index - 1).term(), new byte[] {1});
                harness.storage.compactThrough(index);
                snapshotIndex = index;
              }
            }
            case 2, 3, 4 -> {
              harness.sync();
              assertEquals(
                  log.subList(index, log.size()),
                  harness.readEntries(index + 1L, Long.MAX_VALUE, 1 << 20));
            }
            default -> {
              var entries =
                  createEntries(log.size() + 1L, log.size() + random.nextLong(1, 9), vote.term());
              log.addAll(entries);
              harness.storage.append(entries);
            }
          }
        }
        harness.sync();
      }
    }
    assertTrue(snapshotIndex > 100);
  }

  @Test
  void readStopsAtItsLimitsAndIsEmptyForCompactedEntries() throws Exception {
    try (var harness = new StorageHarness(directory)) {
      harness.appendSynced(createEntries(1, 60, 1));
      assertEquals(createEntries(3, 5, 1), harness.readEntries(3, 5, 1 << 20));
      assertEquals(createEntries(3, 4, 1), harness.readEntries(3, 60, 65));
      harness.writeSnapshot(50, 1, new byte[1]);
      harness.storage.compactThrough(50);
      assertEquals(List.of(), harness.readEntries(3, 60, 1 << 20));
    }
  }

  @Test
  void receivedSnapshotIsStoredOnlyIfItsChecksumMatches(@TempDir Path other) throws Exception {
    byte[] content = new byte[1000];
    new Random(2).nextBytes(content);
    try (var sender = new StorageHarness(other);
        var receiver = new StorageHarness(directory)) {
      SnapshotInfo info = sender.writeSnapshot(9, 2, content);
      for (boolean intact : new boolean[] {false, true}) {
        for (int offset = 0; offset < content.length; offset += 300) {
          long start = intact || offset > 0 ? offset : 1;
          ByteString chunk =
              sender.awaitResult(done -> sender.storage.readSnapshotChunk(info, start, 300, done));
          receiver.storage.writeReceivedChunk(offset, chunk, () -> {});
        }
        Boolean stored =
            receiver.awaitResult(done -> receiver.storage.finishReceivedSnapshot(info, done));
        assertEquals(intact, stored);
      }
      assertArrayEquals(content, receiver.loadSnapshot());
      receiver.storage.resetTo(10);
      receiver.appendSynced(createEntries(10, 11, 2));
      sender.writeSnapshot(10, 2, content);
      ByteString replaced =
          sender.awaitResult(done -> sender.storage.readSnapshotChunk(info, 0, 300, done));
      assertEquals(ByteString.EMPTY, replaced);
    }
    try (var harness = new StorageHarness(directory)) {
      assertEquals(createEntries(10, 11, 2), harness.recovery.entries());
    }
  }

  @Test
  void crashBetweenSnapshotInstallationAndResetDropsTheConflictingLog() throws Exception {
    for (long snapshotIndex : new long[] {3, 20}) {
      Path path = directory.resolve("index" + snapshotIndex);
      try (var harness = new StorageHarness(path)) {
        harness.storage.markRepaired();
        harness.appendSynced(createEntries(1, 5, 1));
        harness.writeSnapshot(snapshotIndex, 2, new byte[1]);
      }
      try (var harness = new StorageHarness(path)) {
        assertEquals(Condition.CLEAN, harness.recovery.condition());
        assertEquals(List.of(), harness.recovery.entries());
        harness.appendSynced(createEntries(snapshotIndex + 1, snapshotIndex + 1, 2));
      }
      assertEquals(snapshotIndex + 1, DataDirectoryReport.create(path).lastIndex());
    }
  }
}
