package org.netquorum.consensus.simulation;

import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.netquorum.consensus.log.LogEntry;
import org.netquorum.model.Member;

/** Which controllers have ever had each entry on disk. */
final class DurableCopies {
  private record Position(long index, long term) {}

  private final Map<Position, BitSet> holderIds = new HashMap<>();
  private final long[] snapshotIndexes = new long[Member.MAX_ID + 1];

  void recordEntry(int controllerId, LogEntry entry) {
    holderIds
        .computeIfAbsent(new Position(entry.index(), entry.term()), _ -> new BitSet())
        .set(controllerId);
  }

  void recordSnapshot(int controllerId, long index) {
    snapshotIndexes[controllerId] = Math.max(snapshotIndexes[controllerId], index);
  }

  long countCopies(LogEntry entry, List<Integer> controllerIds) {
    BitSet holders =
        holderIds.getOrDefault(new Position(entry.index(), entry.term()), new BitSet());
    return controllerIds.stream()
        .filter(id -> holders.get(id) || snapshotIndexes[id] >= entry.index())
        .count();
  }
}
