package org.netquorum.consensus.log;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import org.netquorum.consensus.StrongClasses;
import org.netquorum.consensus.wire.Ack;
import org.netquorum.consensus.wire.Announcement;
import org.netquorum.consensus.wire.Append;
import org.netquorum.consensus.wire.ChunkRequest;
import org.netquorum.consensus.wire.Command;
import org.netquorum.consensus.wire.CommittedMembership;
import org.netquorum.consensus.wire.EntryPayload;
import org.netquorum.consensus.wire.LogPosition;
import org.netquorum.consensus.wire.MemberRecord;
import org.netquorum.consensus.wire.PeerMessage;
import org.netquorum.consensus.wire.RelayGroup;
import org.netquorum.consensus.wire.SnapshotRecord;
import org.netquorum.model.Member;
import org.netquorum.model.StateClass;

/** Parses peer messages and entry payloads, and refuses those that could corrupt state. */
public final class WireCodec {
  /** No cluster reaches this term or index, and counting on from it cannot overflow. */
  private static final long MAX_COUNTER = 1L << 62;

  private WireCodec() {}

  /** The result shares memory with {@code bytes}. */
  public static PeerMessage parseMessage(int senderId, byte[] bytes) throws IOException {
    PeerMessage message =
        PeerMessage.parseFrom(openAliased(UnsafeByteOperations.unsafeWrap(bytes)));
    validateCounter("term", message.getTerm());
    int originId = message.getOrigin().getControllerId();
    validateId(originId);
    // A relay forwards only appends unchanged.
    require(originId == senderId || message.hasAppend(), "origin", originId);
    validatePosition(message.getOrigin().getCommitted());
    switch (message.getBodyCase()) {
      case ANNOUNCEMENT -> validateAnnouncement(message.getAnnouncement());
      case APPEND -> validateAppend(message.getTerm(), message.getAppend());
      case ACKS -> {
        for (Ack ack : message.getAcks().getAcksList()) {
          validateId(ack.getControllerId());
          long hintIndex = ack.getRejection().getHintIndex();
          require(hintIndex >= 0, "hint_index", hintIndex);
          require(ack.getMatchIndex() >= 0, "match_index", ack.getMatchIndex());
        }
      }
      case NOTICE -> validateClassCount(message.getNotice().getVisibleIndexesCount());
      case PROPOSALS -> {
        for (Command command : message.getProposals().getCommandsList()) {
          validateCommand(command);
        }
      }
      case READ_REQUEST -> validateClass(message.getReadRequest().getStateClass());
      case CHUNK_REQUEST -> {
        ChunkRequest request = message.getChunkRequest();
        long offset = request.getOffset();
        require(offset >= 0 && offset < request.getSnapshot().getSizeBytes(), "offset", offset);
      }
      case ADMIN_REQUEST -> {
        int stateClass = message.getAdminRequest().getResize().getStateClass();
        require(
            stateClass >= 0 && stateClass < StateClass.values().length, "state_class", stateClass);
        if (message.getAdminRequest().hasDrain()) {
          int drainedId = message.getAdminRequest().getDrain().getControllerId();
          require(drainedId == senderId, "drained controller id", drainedId);
        }
      }
      default -> {}
    }
    return message;
  }

  /** Parses every payload of {@code append}, so that a malformed one changes nothing. */
  public static List<EntryPayload> parsePayloads(Append append) throws IOException {
    List<EntryPayload> payloads = new ArrayList<>(append.getPayloadsCount());
    for (ByteString payload : append.getPayloadsList()) {
      payloads.add(parsePayload(payload));
    }
    return payloads;
  }

  public static EntryPayload parseStoredPayload(LogEntry entry) {
    try {
      return parsePayload(entry.payload());
    } catch (IOException exception) {
      throw new UncheckedIOException("log entry " + entry.index() + " is malformed", exception);
    }
  }

  public static Command createCommand(StateClass stateClass, long[] keys, ByteString body) {
    Command.Builder command =
        Command.newBuilder().setStateClass(StrongClasses.getOrdinal(stateClass)).setBody(body);
    for (long key : keys) {
      command.addKeys(key);
    }
    return command.build();
  }

  public static SnapshotRecord encodeSnapshot(SnapshotInfo snapshot) {
    return SnapshotRecord.newBuilder()
        .setIndex(snapshot.index())
        .setTerm(snapshot.term())
        .setSizeBytes(snapshot.sizeBytes())
        .setChecksum(snapshot.checksum())
        .build();
  }

  public static SnapshotInfo decodeSnapshot(SnapshotRecord snapshot) {
    return new SnapshotInfo(
        snapshot.getIndex(), snapshot.getTerm(), snapshot.getSizeBytes(), snapshot.getChecksum());
  }

  public static EntryPayload parsePayload(ByteString bytes) throws IOException {
    require(bytes.size() <= LogEntry.MAX_PAYLOAD_BYTES, "payload size", bytes.size());
    EntryPayload payload = EntryPayload.parseFrom(openAliased(bytes));
    if (payload.hasCommand()) {
      validateClass(payload.getCommand().getStateClass());
    } else if (payload.hasConfirmation()) {
      validateId(payload.getConfirmation().getControllerId());
    } else if (payload.hasConfiguration()) {
      validateClassCount(payload.getConfiguration().getQuorumsCount());
      validateMembers(payload.getConfiguration().getMembersList());
      validateMembers(payload.getConfiguration().getJoiningMembersList());
      validateMembers(payload.getConfiguration().getOutgoingMembersList());
      validateMembers(payload.getConfiguration().getRemovedMembersList());
      for (int drainedId : payload.getConfiguration().getDrainsMap().keySet()) {
        validateId(drainedId);
      }
    }
    return payload;
  }

  private static CodedInputStream openAliased(ByteString bytes) {
    CodedInputStream input = bytes.newCodedInput();
    input.enableAliasing(true);
    return input;
  }

  private static void validateAnnouncement(Announcement announcement) throws IOException {
    CommittedMembership membership = announcement.getMembership();
    LogPosition position = membership.getPosition();
    validatePosition(position);
    if (membership.getMembersCount() > 0) {
      require(position.getTerm() > 0, "membership term", position.getTerm());
      require(position.getIndex() > 0, "membership index", position.getIndex());
    }
    validateMembers(membership.getMembersList());
    validateMembers(membership.getRemovedMembersList());
    for (int id : announcement.getReplicaIdsList()) {
      validateId(id);
    }
  }

  private static void validateMembers(List<MemberRecord> members) throws IOException {
    for (MemberRecord member : members) {
      validateId(member.getId());
      require(
          member.getPeerPort() >= 0 && member.getPeerPort() <= 65_535,
          "peer_port",
          member.getPeerPort());
    }
  }

  private static void validatePosition(LogPosition position) throws IOException {
    validateCounter("term", position.getTerm());
    validateCounter("index", position.getIndex());
  }

  private static void validateCounter(String field, long value) throws IOException {
    require(value >= 0 && value < MAX_COUNTER, field, value);
  }

  private static void validateAppend(long term, Append append) throws IOException {
    validateId(append.getLeaderId());
    if (append.hasDelegation()) {
      validateId(append.getDelegation().getFollowerId());
    }
    if (append.hasHandover()) {
      validateId(append.getHandover().getSuccessorId());
    }
    validateClassCount(append.getIndexes().getVisibleIndexesCount());
    validateClassCount(append.getLeasedWriteQuorumsCount());
    validateCounter("previous_index", append.getPreviousIndex());
    validateCounter("previous_term", append.getPreviousTerm());
    require(append.getTermsCount() == append.getPayloadsCount(), "terms", append.getTermsCount());
    long previousTerm = append.getPreviousTerm();
    for (int position = 0; position < append.getTermsCount(); position++) {
      long entryTerm = append.getTerms(position);
      require(entryTerm >= previousTerm && entryTerm <= term, "entry term", entryTerm);
      previousTerm = entryTerm;
    }
    for (RelayGroup group : append.getPlan().getGroupsList()) {
      validateId(group.getRelayId());
      for (int memberId : group.getMemberIdsList()) {
        validateId(memberId);
      }
    }
  }

  private static void validateCommand(Command command) throws IOException {
    validateClass(command.getStateClass());
    require(ProposalQueue.fitsInEntry(command), "command size", command.getSerializedSize());
  }

  private static void validateId(int id) throws IOException {
    require(id >= 1 && id <= Member.MAX_ID, "controller id", id);
  }

  private static void validateClass(int stateClass) throws IOException {
    require(stateClass >= 0 && stateClass < StrongClasses.COUNT, "state_class", stateClass);
  }

  private static void validateClassCount(int count) throws IOException {
    require(count == StrongClasses.COUNT, "class count", count);
  }

  private static void require(boolean valid, String field, long value) throws IOException {
    if (!valid) {
      throw new IOException("consensus message has invalid " + field + " " + value);
    }
  }
}
