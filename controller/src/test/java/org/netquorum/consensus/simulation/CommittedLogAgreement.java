package org.netquorum.consensus.simulation;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.netquorum.consensus.ReplicatedLog;
import org.netquorum.consensus.log.LogEntry;
import org.netquorum.consensus.wire.ConfigurationRecord;
import org.netquorum.consensus.wire.EntryPayload;
import org.netquorum.consensus.wire.MemberRecord;

/** Every boot of every controller applies the same entry at an index. */
final class CommittedLogAgreement implements Invariant {
  /** Members that formed quorums until the entry at {@code endIndex} replaced them. */
  record Membership(List<Integer> ids, long endIndex) {}

  private final List<Membership> memberships = new ArrayList<>();
  private final List<LogEntry> entries = new ArrayList<>();
  private final NavigableMap<Long, List<Integer>> memberIdsByIndex = new TreeMap<>();
  private final Map<Long, Long> checkedIndexByIncarnation = new HashMap<>();

  /** The first snapshot covers index 1, and has the members {@code founderIds}. */
  CommittedLogAgreement(List<Integer> founderIds) {
    entries.add(new LogEntry(1, 1, ByteString.EMPTY));
    memberIdsByIndex.put(1L, founderIds);
    memberships.add(new Membership(founderIds, Long.MAX_VALUE));
  }

  List<Membership> getMemberships() {
    return memberships;
  }

  long getLastIndex() {
    return entries.size();
  }

  LogEntry getEntry(long index) {
    return entries.get((int) index - 1);
  }

  /** Returns the members at {@code index}; during joint consensus, the new ones. */
  List<Integer> getMemberIds(long index) {
    return memberIdsByIndex.floorEntry(index).getValue();
  }

  @Override
  public void onProgress(SimulatedController controller) {
    ReplicatedLog log = controller.getLog();
    long checkedIndex = checkedIndexByIncarnation.getOrDefault(log.getIncarnation(), 0L);
    checkedIndexByIncarnation.put(log.getIncarnation(), log.getAppliedIndex());
    for (long index = checkedIndex + 1; index <= log.getAppliedIndex(); index++) {
      LogEntry entry = controller.getWrittenEntry(index);
      if (index > entries.size()) {
        addEntry(entry);
      } else if (entry != null) {
        LogEntry expected = getEntry(index);
        InvariantViolation.check(
            entry.equals(expected),
            this,
            () -> "c%d applied %s instead of %s".formatted(controller.getId(), entry, expected));
      }
    }
  }

  private void addConfiguration(long index, ConfigurationRecord configuration) {
    List<Integer> ids = configuration.getMembersList().stream().map(MemberRecord::getId).toList();
    memberIdsByIndex.put(index, ids);
    if (configuration.getMembershipIndex() != index) {
      return;
    }
    if (configuration.getOutgoingMembersCount() > 0) {
      memberships.add(new Membership(ids, Long.MAX_VALUE));
    } else {
      int outgoingPosition = memberships.size() - 2;
      memberships.set(
          outgoingPosition, new Membership(memberships.get(outgoingPosition).ids(), index));
    }
  }

  private void addEntry(LogEntry entry) {
    entries.add(entry);
    try {
      EntryPayload payload = EntryPayload.parseFrom(entry.payload());
      if (payload.hasConfiguration()) {
        addConfiguration(entry.index(), payload.getConfiguration());
      }
    } catch (InvalidProtocolBufferException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
