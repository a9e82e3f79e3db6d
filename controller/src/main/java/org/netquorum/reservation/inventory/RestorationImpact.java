package org.netquorum.reservation.inventory;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.netquorum.model.ReservationRecord;
import org.netquorum.reservation.admission.RestorationSimulator;
import org.netquorum.reservation.state.ReplicaState;

/**
 * What restoration does after an inventory change and its detours. It may find a path for a
 * reservation that had no detour, and may preempt others for that or for a new standby path.
 *
 * @param downRecords includes those that are restored after they were {@code DOWN}
 * @param addedMovedCount the difference from the count of the detours
 * @param addedDownCount the difference from the count of the reservations without a detour
 */
record RestorationImpact(
    List<ReservationRecord> movedRecords,
    List<ReservationRecord> downRecords,
    int addedMovedCount,
    int addedDownCount) {
  static final RestorationImpact NONE = new RestorationImpact(List.of(), List.of(), 0, 0);

  /**
   * {@code slots} are those that restoration has changed in {@code copy} after {@code detours}, and
   * {@code interruptedSlots} has those that went {@code DOWN}.
   */
  static RestorationImpact resolveSlots(
      RestorationSimulator.Result detours,
      BitSet slots,
      BitSet interruptedSlots,
      ReplicaState copy) {
    List<ReservationRecord> moved = new ArrayList<>();
    List<ReservationRecord> down = new ArrayList<>();
    slots.stream()
        .mapToObj(slot -> Objects.requireNonNull(copy.getRecord(slot)))
        .forEach(record -> (interruptedSlots.get(record.slot()) ? down : moved).add(record));
    long movedAgainCount =
        detours.moves().stream().filter(move -> slots.get(move.record().slot())).count();
    return new RestorationImpact(
        moved,
        down,
        moved.size() - (int) movedAgainCount,
        down.size() - detours.downRecords().size());
  }

  /** Returns the final impact of a change whose own impact is {@code impact}. */
  ChangeImpact applyTo(ChangeImpact impact) {
    List<String> movedIds = mergeIds(impact.movedIds(), movedRecords, downRecords);
    List<String> downIds = mergeIds(impact.downIds(), downRecords, movedRecords);
    return new ChangeImpact(
        movedIds,
        // addedMovedCount ignores that a victim may have moved in an earlier round.
        Math.max(impact.movedIds().size(), movedIds.size()) < RestorationSimulator.MAX_LISTED_COUNT
            ? movedIds.size()
            : Math.max(movedIds.size(), impact.movedCount() + addedMovedCount),
        downIds,
        Math.max(downIds.size(), impact.downCount() + addedDownCount),
        impact.releasedIds(),
        impact.releasedCount());
  }

  private static List<String> mergeIds(
      List<String> ids, List<ReservationRecord> added, List<ReservationRecord> removed) {
    Set<String> removedIds = new HashSet<>();
    removed.forEach(record -> removedIds.add(record.id()));
    return Stream.concat(ids.stream(), added.stream().map(ReservationRecord::id))
        .filter(id -> !removedIds.contains(id))
        .distinct()
        .limit(RestorationSimulator.MAX_LISTED_COUNT)
        .toList();
  }
}
