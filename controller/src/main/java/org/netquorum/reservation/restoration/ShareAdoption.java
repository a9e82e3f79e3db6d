package org.netquorum.reservation.restoration;

import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import java.util.EnumSet;
import java.util.Set;
import java.util.function.Consumer;
import org.netquorum.model.DecisionCause;
import org.netquorum.model.RecordChange;
import org.netquorum.model.ReservationRecord;
import org.netquorum.reservation.state.ReservationStateMachine;

/**
 * Takes over the work of a controller that is alive but makes no progress. It watches the affected
 * records of one other share at a time, and adopts those of each class in which no restoration is
 * decided. A controller waits longer the further its rank is from that share's, so that it sees the
 * decisions of an earlier adopter instead of repeating them.
 */
final class ShareAdoption {
  private static final Set<DecisionCause> RESTORATION_CAUSES =
      EnumSet.of(
          DecisionCause.LINK_DOWN,
          DecisionCause.DELAY_EXCEEDED,
          DecisionCause.SWITCH_FAULT,
          DecisionCause.RESTORATION_RETRY,
          DecisionCause.LINK_SUSPECT,
          DecisionCause.PROTECTION);

  private record Suspect(ReservationRecord record, RestorationClass restorationClass) {}

  private final ReservationStateMachine state;
  private final PathHealth pathHealth;
  private final Int2ObjectLinkedOpenHashMap<Suspect> suspectsBySlot =
      new Int2ObjectLinkedOpenHashMap<>();
  private final Set<RestorationClass> suspectedClasses = EnumSet.noneOf(RestorationClass.class);
  private final Set<RestorationClass> progressingClasses = EnumSet.noneOf(RestorationClass.class);
  private long startNanos;
  private int rankDistance;

  ShareAdoption(ReservationStateMachine state, PathHealth pathHealth) {
    this.state = state;
    this.pathHealth = pathHealth;
  }

  boolean hasSuspects() {
    return !progressingClasses.containsAll(suspectedClasses);
  }

  /** {@code distance} is the number of ranks by which this controller follows the share. */
  void startSample(long nowNanos, int distance) {
    startNanos = nowNanos;
    rankDistance = distance;
    clearSuspects();
  }

  /**
   * A record that is down or unprotected may stay so for long without any decision. Only the next
   * rank and the controller for which it {@code isPlanned} work repeat such a search.
   */
  void addRecord(ReservationRecord record, boolean isPlanned) {
    RestorationAction action = pathHealth.selectAction(record);
    RestorationClass selected = pathHealth.selectClass(record, action);
    RestorationClass restorationClass = selected == null ? RestorationClass.BROKEN : selected;
    boolean mayAdopt =
        switch (restorationClass) {
          case MOVE, DOWN -> isPlanned || rankDistance == 1;
          case PROTECTION -> isPlanned || action.cause() != DecisionCause.PROTECTION;
          case BROKEN, FLAPPING, IMPROVEMENT -> true;
        };
    if (mayAdopt) {
      suspectsBySlot.put(record.slot(), new Suspect(record, restorationClass));
      suspectedClasses.add(restorationClass);
    }
  }

  void onRecordChanged(RecordChange change) {
    Suspect suspect = suspectsBySlot.isEmpty() ? null : suspectsBySlot.get(change.getSlot());
    if (suspect != null && RESTORATION_CAUSES.contains(change.getCause())) {
      progressingClasses.add(suspect.restorationClass());
    }
  }

  /** Does nothing until this controller's multiple of {@code timeoutNanos} has passed. */
  void adoptStalledRecords(
      long nowNanos, long timeoutNanos, Consumer<ReservationRecord> onAdopted) {
    int timeoutCount = Integer.SIZE - Integer.numberOfLeadingZeros(rankDistance);
    // The caller's period equals the least timeout, and its timer has jitter.
    if (nowNanos - startNanos < timeoutCount * timeoutNanos - timeoutNanos / 10) {
      return;
    }
    for (Suspect suspect : suspectsBySlot.values()) {
      ReservationRecord record =
          progressingClasses.contains(suspect.restorationClass())
              ? null
              : state.findSamePath(suspect.record());
      if (record != null && pathHealth.needsPath(record)) {
        onAdopted.accept(record);
      }
    }
    clearSuspects();
  }

  void clearSuspects() {
    suspectsBySlot.clear();
    suspectedClasses.clear();
    progressingClasses.clear();
  }
}
