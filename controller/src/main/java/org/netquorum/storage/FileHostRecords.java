package org.netquorum.storage;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.netquorum.config.JsonFiles;
import org.netquorum.config.OutputFiles;
import org.netquorum.consensus.configuration.MemberCodec;
import org.netquorum.consensus.log.HostRecords;
import org.netquorum.consensus.wire.CommittedMembership;
import org.netquorum.consensus.wire.LogPosition;
import org.netquorum.consensus.wire.MemberSecret;
import org.netquorum.consensus.wire.RuntimeRecord;
import org.netquorum.model.Member;

/** The runtime record in a locked file, and the membership record in a durable JSON file. */
public final class FileHostRecords implements HostRecords {
  /** Release 0.2.0 wrote none of the nullable fields. */
  private record MemberSecretJson(long term, long index, String value) {
    MemberSecretJson {
      JsonFiles.requireField("value", value);
    }
  }

  private record MembershipJson(
      String clusterId,
      long term,
      long index,
      Long termId,
      List<Member> members,
      @Nullable List<Member> removedMembers,
      @Nullable String logSecret,
      @Nullable MemberSecretJson memberSecret,
      @Nullable Long checksum) {
    MembershipJson {
      JsonFiles.requireField("cluster_id", clusterId);
      JsonFiles.requireField("term_id", termId);
      if (term < 1 || index < 1) {
        throw new IllegalArgumentException(
            "term " + term + " and index " + index + " must be positive");
      }
      checkMembers(JsonFiles.requireField("members", members));
      checkMembers(Objects.requireNonNullElse(removedMembers, List.of()));
    }

    private static void checkMembers(List<Member> members) {
      for (Member member : members) {
        Member.parseId("c" + JsonFiles.requireField("each element of members", member).id());
        if (member.region() == null || member.host() == null) {
          throw new IllegalArgumentException(
              "region and host of member " + member.id() + " are required");
        }
      }
    }
  }

  private final RuntimeRecordFile runtimeFile;
  private final Path membershipFile;
  private final Path restoredMarkFile;
  private final boolean hasRestoredMark;
  private final String clusterId;
  private final Executor consensusThread;
  private final RuntimeRecord runtimeRecord;
  private final CommittedMembership membership;
  private final IoThread writerThread;

  /**
   * Reads both records.
   *
   * @throws IOException if the membership record is malformed or cannot be replaced
   */
  public FileHostRecords(
      RuntimeRecordFile runtimeFile,
      Path membershipFile,
      String clusterId,
      Executor consensusThread)
      throws IOException {
    if (!OutputFiles.canReplace(membershipFile)) {
      throw new IOException(
          ("cannot write the membership record %s; make it and its directory writable, or set membership_file in the"
                  + " configuration to a durable path outside data_directory")
              .formatted(membershipFile));
    }
    this.runtimeFile = runtimeFile;
    this.membershipFile = membershipFile;
    // Release 0.4.0 would refuse a membership record with another key.
    restoredMarkFile = membershipFile.resolveSibling(membershipFile.getFileName() + ".restored");
    hasRestoredMark = Files.exists(restoredMarkFile);
    this.clusterId = clusterId;
    this.consensusThread = consensusThread;
    runtimeRecord = runtimeFile.readRecord();
    membership = readMembership(membershipFile, clusterId);
    writerThread =
        new IoThread(
            "membership",
            failure ->
                consensusThread.execute(() -> {
                  throw new IllegalStateException(
                      "cannot write the membership record " + failure.getMessage(), failure);
                }));
  }

  @Override
  public RuntimeRecord getRuntimeRecord() {
    return runtimeRecord;
  }

  @Override
  public void writeRuntimeRecord(RuntimeRecord record) {
    try {
      runtimeFile.writeRecord(record);
    } catch (IOException e) {
      throw new UncheckedIOException(
          "cannot write the runtime record " + runtimeFile.getPath() + ": " + e, e);
    }
  }

  @Override
  public CommittedMembership getMembership() {
    return membership;
  }

  @Override
  public void writeMembership(CommittedMembership newMembership, Runnable onDurable) {
    writerThread.submit(() -> {
      writeMembershipFile(membershipFile, clusterId, newMembership);
      consensusThread.execute(onDurable);
    });
  }

  @Override
  public boolean hasRestoredMark() {
    return hasRestoredMark;
  }

  @Override
  public void writeRestoredMark(boolean isMarked) {
    writerThread.submit(() -> {
      if (isMarked) {
        OutputFiles.write(restoredMarkFile, _ -> {});
      } else {
        Files.deleteIfExists(restoredMarkFile);
      }
    });
  }

  private static CommittedMembership readMembership(Path file, String clusterId)
      throws IOException {
    if (!Files.exists(file)) {
      return CommittedMembership.getDefaultInstance();
    }
    MembershipJson stored = JsonFiles.read(file, MembershipJson.class);
    CommittedMembership.Builder builder =
        CommittedMembership.newBuilder()
            .setPosition(
                LogPosition.newBuilder()
                    .setTerm(stored.term())
                    .setIndex(stored.index())
                    .setTermId(stored.termId()))
            .addAllMembers(MemberCodec.encodeMembers(stored.members()))
            .addAllRemovedMembers(
                MemberCodec.encodeMembers(
                    Objects.requireNonNullElse(stored.removedMembers(), List.of())))
            .setLogSecret(Objects.requireNonNullElse(stored.logSecret(), ""));
    MemberSecretJson secret = stored.memberSecret();
    if (secret != null) {
      builder
          .getMemberSecretBuilder()
          .setPosition(LogPosition.newBuilder().setTerm(secret.term()).setIndex(secret.index()))
          .setValue(secret.value());
    }
    CommittedMembership membership = builder.build();
    // The peers would adopt a damaged position as their membership lower bound, which no log
    // reaches.
    if (stored.checksum() != null
        && stored.checksum() != computeChecksum(stored.clusterId(), membership)) {
      throw new IOException(
          "the membership record %s fails its checksum; delete it, and the controller learns the membership again"
              .formatted(file));
    }
    // A cluster that is restored from a backup has a new id, and may reuse the old directories.
    if (!stored.clusterId().equals(clusterId)) {
      return CommittedMembership.getDefaultInstance();
    }
    if (stored.checksum() == null) {
      writeMembershipFile(file, clusterId, membership);
    }
    return membership;
  }

  private static void writeMembershipFile(
      Path file, String clusterId, CommittedMembership membership) throws IOException {
    LogPosition position = membership.getPosition();
    MemberSecret secret = membership.getMemberSecret();
    JsonFiles.write(
        new MembershipJson(
            clusterId,
            position.getTerm(),
            position.getIndex(),
            position.getTermId(),
            MemberCodec.decodeMembers(membership.getMembersList()),
            MemberCodec.decodeMembers(membership.getRemovedMembersList()),
            membership.getLogSecret(),
            membership.hasMemberSecret()
                ? new MemberSecretJson(
                    secret.getPosition().getTerm(),
                    secret.getPosition().getIndex(),
                    secret.getValue())
                : null,
            computeChecksum(clusterId, membership)),
        file);
  }

  private static long computeChecksum(String clusterId, CommittedMembership membership) {
    CRC32C checksum = new CRC32C();
    checksum.update(clusterId.getBytes(StandardCharsets.UTF_8));
    checksum.update(membership.toByteArray());
    return checksum.getValue();
  }
}
