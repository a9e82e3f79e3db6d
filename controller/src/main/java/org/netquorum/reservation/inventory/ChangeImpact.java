package org.netquorum.reservation.inventory;

import java.util.List;
import java.util.Objects;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.netquorum.api.LoadTopologyResponse;
import org.netquorum.reservation.admission.RestorationSimulator;
import org.netquorum.reservation.state.ReplicaState;
import org.netquorum.reservation.wire.AffectedSlots;

/**
 * The reservations that an inventory change moves, takes {@code DOWN} or releases. Each list has at
 * most {@link RestorationSimulator#MAX_LISTED_COUNT} ids.
 */
public record ChangeImpact(
    List<String> movedIds,
    int movedCount,
    List<String> downIds,
    int downCount,
    List<String> releasedIds,
    int releasedCount) {
  static final ChangeImpact NONE = new ChangeImpact(List.of(), 0, List.of(), 0);

  public ChangeImpact(List<String> movedIds, int movedCount, List<String> downIds, int downCount) {
    this(movedIds, movedCount, downIds, downCount, List.of(), 0);
  }

  static ChangeImpact resolveSlots(AffectedSlots slots, ReplicaState state) {
    IntFunction<String> findId = slot -> Objects.requireNonNull(state.viewRecord(slot)).decodeId();
    return new ChangeImpact(
        slots.getMovedSlotsList().stream().map(findId::apply).toList(),
        slots.getMovedCount(),
        slots.getDownSlotsList().stream().map(findId::apply).toList(),
        slots.getDownCount());
  }

  /** Adds the impact of a later step of the same change to that of its batches. */
  ChangeImpact addLater(ChangeImpact later) {
    return new ChangeImpact(
        Stream.concat(movedIds.stream(), later.movedIds.stream())
            .distinct()
            .limit(RestorationSimulator.MAX_LISTED_COUNT)
            .toList(),
        movedCount + later.movedCount,
        later.downIds,
        later.downCount,
        later.releasedIds,
        later.releasedCount);
  }

  ChangeImpact withReleased(List<String> ids) {
    return new ChangeImpact(
        movedIds,
        movedCount,
        downIds,
        downCount,
        ids.stream().limit(RestorationSimulator.MAX_LISTED_COUNT).toList(),
        ids.size());
  }

  void writeResponse(LoadTopologyResponse.Builder response) {
    response
        .addAllMovedIds(movedIds)
        .setMovedCount(movedCount)
        .addAllDownIds(downIds)
        .setDownCount(downCount)
        .addAllReleasedIds(releasedIds)
        .setReleasedCount(releasedCount);
  }
}
