package org.netquorum.consensus.simulation;

import com.google.protobuf.InvalidProtocolBufferException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.netquorum.consensus.LogEntry;
import org.netquorum.consensus.ReplicatedLog;
import org.netquorum.consensus.wire.EntryPayload;
import org.netquorum.consensus.wire.MemberRecord;

/** Every boot of every controller applies the same entry at an index. */
final class CommittedLogAgreement implements Invariant {
  private final List<LogEntry> entries = new ArrayList<>();
  private final NavigableMap<Long, List<Integer>> memberIdsByIndex =
      new TreeMap<>(Map.of(0L, List.of()));
  private final Map<Long, Long> checkedIndexByIncarnation = new HashMap<>();
  private final LogEntry firstEntry;

  /** {@code firstEntry} has the founding members, and represents a snapshot at index 1. */
  CommittedLogAgreement(LogEntry firstEntry) {
    this.firstEntry = firstEntry;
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
        addEntry(index == 1 && entry == null ? firstEntry : entry);
      } else if (entry != null) {
        LogEntry expected = getEntry(index);
        InvariantViolation.check(
            entry.equals(expected),
            this,
            () -> "c%d applied %s instead of %s".formatted(controller.getId(), entry, expected));
      }
    }
  }

  private void addEntry(LogEntry entry) {
    entries.add(entry);
    try {
      EntryPayload payload = EntryPayload.parseFrom(entry.payload());
      if (payload.hasConfiguration()) {
        memberIdsByIndex.put(
            entry.index(),
            payload.getConfiguration().getMembersList().stream().map(MemberRecord::getId).toList());
      }
    } catch (InvalidProtocolBufferException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
