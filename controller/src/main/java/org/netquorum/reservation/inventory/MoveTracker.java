package org.netquorum.reservation.inventory;

import java.util.Arrays;
import java.util.BitSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.netquorum.inventory.Inventory;
import org.netquorum.model.PathVersion;
import org.netquorum.model.RecordChange;
import org.netquorum.model.ReservationRecord;
import org.netquorum.model.ReservationTable;
import org.netquorum.reservation.admission.RestorationSimulator;
import org.netquorum.reservation.state.ReservationStateMachine;

/**
 * Waits for the moves of an inventory change, which are the decisions right after it. If they fill
 * more than one block, or the leader runs release 0.4.0, a change of leader can lose the later
 * ones. State thread only.
 */
final class MoveTracker implements ReservationTable.Listener {
  private final ReservationStateMachine state;
  private @Nullable Consumer<Boolean> callback;
  private BitSet degradedLinks = new BitSet();
  private long nextSequence;
  private long lastSequence;

  MoveTracker(ReservationStateMachine state) {
    this.state = state;
  }

  /**
   * Call it while the change of {@code base} is applied. It replaces any earlier wait.
   *
   * @param onEnd receives true while the last move is applied, or false if one may be lost
   */
  void awaitMoves(Inventory base, int moveCount, Consumer<Boolean> onEnd) {
    callback = onEnd;
    if (moveCount == 0) {
      endWait(/* isComplete= */ true);
      return;
    }
    degradedLinks = RestorationSimulator.findDegradedLinks(base, state.getInventory());
    nextSequence = state.getLastSequence() + 1;
    lastSequence = state.getLastSequence() + moveCount;
  }

  @Override
  public void onRecordChanged(RecordChange change) {
    if (callback == null || state.getLastSequence() < nextSequence) {
      return;
    }
    if (state.getLastSequence() > nextSequence || !isDetour(change)) {
      endWait(/* isComplete= */ false);
    } else if (nextSequence++ == lastSequence) {
      endWait(/* isComplete= */ true);
    }
  }

  @Override
  public void onSnapshotLoaded() {
    endWait(/* isComplete= */ false);
  }

  private boolean isDetour(RecordChange change) {
    ReservationRecord before = change.decodeBefore();
    ReservationRecord after = change.decodeAfter();
    PathVersion oldPath = before == null ? null : before.getCurrentPath();
    PathVersion newPath = after == null ? null : after.getCurrentPath();
    return oldPath != null
        && newPath != null
        && Arrays.stream(oldPath.links()).anyMatch(degradedLinks::get)
        && !Arrays.equals(oldPath.links(), newPath.links());
  }

  private void endWait(boolean isComplete) {
    Consumer<Boolean> ended = callback;
    callback = null;
    if (ended != null) {
      ended.accept(isComplete);
    }
  }
}
