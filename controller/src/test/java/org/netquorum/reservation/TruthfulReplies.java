package org.netquorum.reservation;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.netquorum.consensus.simulation.InvariantViolation;
import org.netquorum.model.RecordChange;
import org.netquorum.model.ReservationRecord;
import org.netquorum.model.ReservationTable;
import org.netquorum.reservation.wire.Request;

/**
 * An acknowledged write has taken effect, a refused one never does, none does twice, and reads show
 * every write acknowledged before them. The workload must make each {@link Write} only once.
 */
final class TruthfulReplies implements ReservationTable.Listener {
  /** Identifies a write by its effect; {@code bandwidthMbps} is 0 for a release. */
  record Write(Request.Kind kind, String id, long bandwidthMbps) {}

  private final Map<Write, Long> effectIndexes = new HashMap<>();
  private final Set<Write> refusedWrites = new HashSet<>();
  private final Map<String, Long> acknowledgedIndexes = new TreeMap<>();

  @Override
  public void onRecordChanged(RecordChange change) {
    ReservationRecord before = change.decodeBefore();
    ReservationRecord after = change.decodeAfter();
    if (before == null) {
      recordEffect(new Write(Request.Kind.RESERVE, after.id(), after.bandwidthMbps()), after);
    } else if (after != null && after.phase() == ReservationRecord.Phase.RELEASED) {
      recordEffect(new Write(Request.Kind.RELEASE, after.id(), 0), after);
    } else if (after != null && after.bandwidthMbps() != before.bandwidthMbps()) {
      recordEffect(new Write(Request.Kind.RESIZE, after.id(), after.bandwidthMbps()), after);
    }
  }

  private void recordEffect(Write write, ReservationRecord record) {
    InvariantViolation.check(
        !refusedWrites.contains(write), this, () -> write + " took effect after its refusal");
    InvariantViolation.check(
        effectIndexes.computeIfAbsent(write, _ -> record.revision()) == record.revision(),
        this,
        () -> write + " took effect twice");
  }

  void recordAcknowledgement(Write write) {
    InvariantViolation.check(
        effectIndexes.containsKey(write), this, () -> write + " was acknowledged without effect");
    acknowledgedIndexes.merge(write.id(), effectIndexes.get(write), Math::max);
  }

  void recordRefusal(Write write) {
    InvariantViolation.check(
        !effectIndexes.containsKey(write), this, () -> write + " took effect before its refusal");
    refusedWrites.add(write);
  }

  List<String> listAcknowledgedIds() {
    return List.copyOf(acknowledgedIndexes.keySet());
  }

  /** Returns the check of a read that starts now; it takes null for {@code NOT_FOUND}. */
  Consumer<ReservationRecord> beginRead(String id) {
    long acknowledgedIndex = acknowledgedIndexes.getOrDefault(id, 0L);
    return record ->
        InvariantViolation.check(
            record == null
                ? acknowledgedIndex == 0
                    || effectIndexes.containsKey(new Write(Request.Kind.RELEASE, id, 0))
                : record.revision() >= acknowledgedIndex,
            this,
            () ->
                "a read of " + id + " missed the write acknowledged at index " + acknowledgedIndex);
  }
}
