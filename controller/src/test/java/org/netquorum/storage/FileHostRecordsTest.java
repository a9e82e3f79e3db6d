package org.netquorum.storage;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.netquorum.consensus.wire.CommittedMembership;
import org.netquorum.consensus.wire.LogPosition;
import org.netquorum.consensus.wire.MemberRecord;
import org.netquorum.consensus.wire.MemberSecret;
import org.netquorum.consensus.wire.ReplicaStatus;
import org.netquorum.consensus.wire.RuntimeRecord;

class FileHostRecordsTest {
  private static final LogPosition POSITION =
      LogPosition.newBuilder()
          .setTerm(Long.MAX_VALUE)
          .setIndex(Long.MAX_VALUE)
          .setTermId(-1)
          .build();

  /** Every field has its longest encoding. */
  private static final RuntimeRecord RECORD =
      RuntimeRecord.newBuilder()
          .setStatus(
              ReplicaStatus.newBuilder()
                  .setIncarnation(-1)
                  .setConfirmed(true)
                  .setDamaged(true)
                  .setConfirmation(POSITION))
          .setTerm(Long.MAX_VALUE)
          .setVotedId(255)
          .setVotedIncarnation(-1)
          .setDurable(POSITION)
          .setCommitted(POSITION)
          .build();

  private static final CommittedMembership MEMBERSHIP =
      CommittedMembership.newBuilder()
          .setPosition(POSITION)
          .setLogSecret("secret")
          .setMemberSecret(
              MemberSecret.newBuilder()
                  .setPosition(POSITION.toBuilder().clearTermId())
                  .setValue("value"))
          .addMembers(
              MemberRecord.newBuilder()
                  .setId(7)
                  .setRegion("east")
                  .setHost("::1")
                  .setPeerPort(1)
                  .setApiPort(2)
                  .setOpenflowPort(3))
          .build();

  @TempDir Path directory;
  private final BlockingQueue<Runnable> callbacks = new LinkedBlockingQueue<>();

  @Test
  void runtimeRecordBelongsToOneControllerOfOneCluster() throws Exception {
    writeRuntimeRecord("../a");
    assertEquals(RECORD, readRuntimeRecord("../a", 1));
    assertEquals(RuntimeRecord.getDefaultInstance(), readRuntimeRecord("../a", 2));
    assertEquals(RuntimeRecord.getDefaultInstance(), readRuntimeRecord("b", 1));
    assertEquals(
        RuntimeRecordFile.getFile(directory, "b", 1).getParent(),
        RuntimeRecordFile.getFile(directory, "../a", 1).getParent());
    RuntimeRecordFile.deleteIfUnused(directory, "../a", 1);
    assertEquals(RuntimeRecord.getDefaultInstance(), readRuntimeRecord("../a", 1));
  }

  @Test
  void runtimeRecordOfAnotherKernelBootIsIgnored() throws Exception {
    writeRuntimeRecord("a");
    try (var file =
        new RuntimeRecordFile(RuntimeRecordFile.getFile(directory, "a", 1), new byte[] {1})) {
      assertEquals(RuntimeRecord.getDefaultInstance(), file.readRecord());
    }
  }

  @Test
  void damagedRuntimeRecordIsIgnored() throws Exception {
    writeRuntimeRecord("a");
    Path file = RuntimeRecordFile.getFile(directory, "a", 1);
    byte[] intact = Files.readAllBytes(file);
    for (int offset = 0; offset < intact.length; offset++) {
      byte[] damaged = intact.clone();
      damaged[offset] ^= 1;
      Files.write(file, damaged);
      assertEquals(RuntimeRecord.getDefaultInstance(), readRuntimeRecord("a", 1));
    }
  }

  @Test
  void symbolicLinkInPlaceOfTheUserDirectoryIsRefused() throws Exception {
    Files.createSymbolicLink(RuntimeRecordFile.getFile(directory, "a", 1).getParent(), directory);
    var failure = assertThrows(IOException.class, () -> readRuntimeRecord("a", 1));
    assertTrue(failure.getMessage().contains("NETQUORUM_RUNTIME_DIRECTORY"), failure.getMessage());
  }

  @Test
  void membershipRecordIsReadOnlyByItsOwnCluster() throws Exception {
    openRecords("a", "membership.json").writeMembership(MEMBERSHIP, () -> {});
    callbacks.poll(60, TimeUnit.SECONDS).run();
    assertEquals(MEMBERSHIP, openRecords("a", "membership.json").getMembership());
    assertEquals(
        CommittedMembership.getDefaultInstance(),
        openRecords("b", "membership.json").getMembership());
  }

  /** By default, two configuration files in one directory name the same membership record. */
  @Test
  void concurrentWritersOfOneMembershipRecordDoNotFail() throws Exception {
    var writers = List.of(openRecords("a", "membership.json"), openRecords("a", "membership.json"));
    int writeCount = 40;
    for (int index = 0; index < writeCount; index++) {
      writers.get(index % 2).writeMembership(MEMBERSHIP, () -> {});
    }
    for (int index = 0; index < writeCount; index++) {
      callbacks.poll(60, TimeUnit.SECONDS).run();
    }
    assertEquals(MEMBERSHIP, openRecords("a", "membership.json").getMembership());
  }

  @Test
  void membershipRecordIsWrittenThroughASymbolicLink() throws Exception {
    Files.createSymbolicLink(directory.resolve("membership.json"), Path.of("target.json"));
    openRecords("a", "membership.json").writeMembership(MEMBERSHIP, () -> {});
    callbacks.poll(60, TimeUnit.SECONDS).run();
    assertEquals(MEMBERSHIP, openRecords("a", "target.json").getMembership());
  }

  @Test
  void flippedBitInTheMembershipRecordNeverChangesTheMembership() throws Exception {
    openRecords("a", "membership.json").writeMembership(MEMBERSHIP, () -> {});
    callbacks.poll(60, TimeUnit.SECONDS).run();
    Path file = directory.resolve("membership.json");
    byte[] intact = Files.readAllBytes(file);
    for (int offset = 0; offset < intact.length; offset++) {
      byte[] damaged = intact.clone();
      damaged[offset] ^= 1;
      Files.write(file, damaged);
      assertThrows(
          IOException.class, () -> openRecords("a", "membership.json"), "offset " + offset);
    }
  }

  @Test
  void membershipRecordWithoutAChecksumIsReadAndGetsOne() throws Exception {
    Path file = directory.resolve("membership.json");
    Files.writeString(
        file,
        """
        {"cluster_id": "a", "term": 2, "index": 103, "term_id": 5, "members": [{"id": 7,
         "region": "east", "host": "::1", "peer_port": 1, "api_port": 2, "openflow_port": 3}]}
        """);
    CommittedMembership membership = openRecords("a", "membership.json").getMembership();
    assertEquals(MEMBERSHIP.getMembersList(), membership.getMembersList());
    assertEquals(membership, openRecords("a", "membership.json").getMembership());
    Files.writeString(file, Files.readString(file).replace("103,", "903,"));
    assertThrows(IOException.class, () -> openRecords("a", "membership.json"));
  }

  @Test
  void malformedMembershipRecordIsRefused() throws Exception {
    Files.writeString(directory.resolve("membership.json"), "{\"cluster_id\": \"a\"}");
    var failure = assertThrows(IOException.class, () -> openRecords("a", "membership.json"));
    assertTrue(
        failure.getMessage().matches(".*membership.json.*term_id is required.*"),
        failure.getMessage());
  }

  @Test
  void unusableMembershipDirectoryIsRefusedAtTheStart() {
    var failure = assertThrows(IOException.class, () -> openRecords("a", "absent/membership.json"));
    assertTrue(failure.getMessage().contains("set membership_file"), failure.getMessage());
  }

  @Test
  void failedWriteOfTheMembershipRecordThrowsOnTheConsensusThread() throws Exception {
    FileHostRecords records = openRecords("a", "membership.json");
    Files.createSymbolicLink(directory.resolve("membership.json"), Path.of("/dev/full"));
    records.writeMembership(MEMBERSHIP, () -> {});
    assertThrows(IllegalStateException.class, callbacks.poll(60, TimeUnit.SECONDS)::run);
  }

  @Test
  void restoredMarkIsDurableBeforeTheNextMembershipRecord() throws Exception {
    for (boolean isMarked : new boolean[] {true, false}) {
      FileHostRecords records = openRecords("a", "membership.json");
      records.writeRestoredMark(isMarked);
      records.writeMembership(MEMBERSHIP, () -> {});
      callbacks.poll(60, TimeUnit.SECONDS).run();
      assertEquals(isMarked, openRecords("a", "membership.json").hasRestoredMark());
    }
  }

  private FileHostRecords openRecords(String clusterId, String membershipPath) throws IOException {
    try (var file = RuntimeRecordFile.open(directory, clusterId, 1)) {
      return new FileHostRecords(
          file, directory.resolve(membershipPath), clusterId, callbacks::add);
    }
  }

  private void writeRuntimeRecord(String clusterId) throws IOException {
    try (var file = RuntimeRecordFile.open(directory, clusterId, 1)) {
      file.writeRecord(RECORD);
    }
  }

  private RuntimeRecord readRuntimeRecord(String clusterId, int controllerId) throws IOException {
    try (var file = RuntimeRecordFile.open(directory, clusterId, controllerId)) {
      return file.readRecord();
    }
  }
}
