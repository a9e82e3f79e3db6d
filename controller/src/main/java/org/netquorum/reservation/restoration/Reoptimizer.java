package org.netquorum.reservation.restoration;

import com.google.common.primitives.Ints;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;
import org.netquorum.inventory.Drains;
import org.netquorum.inventory.Inventory;
import org.netquorum.model.DecisionCause;
import org.netquorum.model.EncodedRecord;
import org.netquorum.model.PathVersion;
import org.netquorum.model.ReservationRecord;
import org.netquorum.model.ReservationRecord.Phase;
import org.netquorum.reservation.DemandLinks;
import org.netquorum.reservation.state.ReservationStateMachine;
import org.netquorum.reservation.state.Routes;
import org.netquorum.reservation.wire.Route;

/**
 * Selects the working paths that should move, and paces their moves. A path moves
 *
 * <ul>
 *   <li>off a drained link or switch, and off a link that has become unsuitable;
 *   <li>to a clearly better route, which a {@link ReturnSweep} finds after a repair;
 *   <li>off a <em>blocking link</em>, a full one that keeps a record down, to less delay;
 *   <li>from a detour to fewer hops, while the memory for reservations is nearly full.
 * </ul>
 *
 * <p>No move enters a drain, and all but the last kind lower the triple of drains, delay and hops,
 * so paths cannot oscillate. A protected record compares its primary path first, and then its
 * standby path. A record that meets an obstacle stays pending in the sweep, whatever event ends
 * that. See journal/drains-and-reoptimization.md.
 */
final class Reoptimizer {
  static final long PERIOD_NANOS = 250_000_000L;

  /** Each result costs a search. */
  private static final int RESULTS_PER_CALL = 256;

  /** 2,000 moves per second in the cluster, which is what one switch can take. */
  private static final int CLUSTER_MOVES_PER_CALL = 500;

  /** These moves and their confirmations cause no more, so an excess is writes or restorations. */
  private static final int BUSY_DECISIONS_PER_PERIOD = 2 * CLUSTER_MOVES_PER_CALL;

  private static final long DRAIN_SCAN_NANOS = 1_000_000_000L;
  private static final int DETOUR_SLOTS_PER_CALL = 4096;

  // A route is clearly better if it saves this fraction of the delay, or this time.
  private static final int CLEAR_GAIN_DIVISOR = 10;
  private static final long CLEAR_GAIN_MICROS = 1000;

  private final ReservationStateMachine state;
  private final PathHealth pathHealth;
  private final BooleanSupplier isMemoryNearlyFull;
  private final ReturnSweep sweep = new ReturnSweep();
  private final RecentlyFailedLinks recentlyFailedLinks;
  private BitSet blockingLinks = new BitSet();

  /** The blocking links of the next cycle. Each failed retry reports its links again. */
  private BitSet nextBlockingLinks = new BitSet();

  /** The records on {@link #blockingLinks} that this cycle has not selected yet. */
  private final BitSet blockingSlots = new BitSet();

  /** The records on drains that this cycle has not selected yet. */
  private final BitSet drainedSlots = new BitSet();

  /** The records that have a better route, but exceeded the moves of their period. */
  private final BitSet postponedSlots = new BitSet();

  private int remainingMoveCount;
  private int nextDetourSlot;
  private long nowNanos;
  private long drainScanNanos;
  private long seenInventoryRevision;
  private long seenChangeCount;
  private long seenSequence;
  private BitSet seenAvoidedSwitches = new BitSet();
  private @Nullable SlotShare seenShare;

  Reoptimizer(
      ReservationStateMachine state, PathHealth pathHealth, BooleanSupplier isMemoryNearlyFull) {
    this.state = state;
    this.pathHealth = pathHealth;
    this.isMemoryNearlyFull = isMemoryNearlyFull;
    recentlyFailedLinks = new RecentlyFailedLinks(pathHealth.getLinkStates());
  }

  void addBlockingLink(int link) {
    nextBlockingLinks.set(link);
  }

  /**
   * Passes the next slots to search for. Those on blocking links may belong to any share, and are
   * the only ones if {@code share} is null. Call it at most once per {@link #PERIOD_NANOS}.
   */
  void selectSlots(
      long nanos, @Nullable SlotShare share, int controllerCount, IntConsumer onSelected) {
    long decisionCount = state.getLastSequence() - seenSequence;
    boolean isLogBusy =
        (double) decisionCount * PERIOD_NANOS
            > (double) BUSY_DECISIONS_PER_PERIOD * (nanos - nowNanos);
    seenSequence += decisionCount;
    nowNanos = nanos;
    remainingMoveCount =
        Math.ceilDiv(CLUSTER_MOVES_PER_CALL, share == null ? controllerCount : share.count());
    pollChanges(share);
    if (blockingSlots.isEmpty()) {
      blockingLinks = nextBlockingLinks;
      nextBlockingLinks = new BitSet();
      blockingLinks.stream()
          .forEach(link -> state.getIndex().forEachOnLink(link, blockingSlots::set));
    }
    takeSlots(blockingSlots, RESULTS_PER_CALL, onSelected);
    int movableCount = takeSlots(postponedSlots, remainingMoveCount, onSelected);
    if (share == null) {
      return;
    }
    if (movableCount < remainingMoveCount) {
      takeSlots(drainedSlots, Math.max(RESULTS_PER_CALL, remainingMoveCount), onSelected);
      sweep.selectSlots(
          nanos,
          share,
          state.getSlotLimit(),
          isLogBusy,
          slot -> {
            EncodedRecord record = state.getState().viewRecord(slot);
            if (record != null && record.getPhase() == Phase.ACTIVE) {
              // The slot also stays pending if its search never runs.
              sweep.addPendingSlot(slot);
              onSelected.accept(slot);
            } else {
              sweep.removePendingSlot(slot);
            }
          });
    }
    if (isMemoryNearlyFull.getAsBoolean()) {
      selectDetours(share, onSelected);
    }
  }

  private void pollChanges(@Nullable SlotShare share) {
    Inventory inventory = state.getInventory();
    recentlyFailedLinks.pollFailures(nowNanos, inventory.getDirectedLinkCount() / 2);
    boolean isNewInput =
        inventory.getRevision() != seenInventoryRevision || !Objects.equals(share, seenShare);
    BitSet avoidedSwitches = pathHealth.getAvoidedSwitches();
    if (isNewInput
        || pathHealth.getLinkStates().getChangeCount() != seenChangeCount
        || !avoidedSwitches.equals(seenAvoidedSwitches)) {
      sweep.requestSweep(nowNanos);
    }
    seenAvoidedSwitches = avoidedSwitches;
    seenInventoryRevision = inventory.getRevision();
    seenChangeCount = pathHealth.getLinkStates().getChangeCount();
    seenShare = share;
    if (share != null
        && (isNewInput
            || (drainedSlots.isEmpty() && nowNanos - drainScanNanos >= DRAIN_SCAN_NANOS))) {
      drainScanNanos = nowNanos;
      Drains drains = inventory.getDrains();
      IntConsumer addSlot =
          slot -> {
            if (share.containsSlot(slot)) {
              drainedSlots.set(slot);
            }
          };
      for (Drains.Element element : drains.getElements()) {
        for (int link : drains.listOutgoingLinks(element)) {
          state.getIndex().forEachOnLink(link, addSlot);
          state.getIndex().forEachOnLink(link ^ 1, addSlot);
        }
      }
    }
  }

  private static int takeSlots(BitSet slots, int maxCount, IntConsumer onSelected) {
    int[] taken = slots.stream().limit(maxCount).toArray();
    for (int slot : taken) {
      slots.clear(slot);
      onSelected.accept(slot);
    }
    return taken.length;
  }

  /** Returns the candidates of {@code plan} that its record should take now. */
  List<Route> selectImprovements(RestorationPlanner.Plan plan) {
    ReservationRecord record = plan.record();
    if (plan.candidates().isEmpty() || plan.mayHavePath() || mustLeavePath(record)) {
      sweep.addPendingSlot(record.slot());
    } else {
      sweep.removePendingSlot(record.slot());
    }
    return plan.filterCandidates(route -> isImprovement(record, route)).candidates();
  }

  private boolean mustLeavePath(ReservationRecord record) {
    return rejectsStandby(record)
        || createDemandLinks(record).isRestricted(record.paths().getLast());
  }

  boolean rejectsStandby(ReservationRecord record) {
    return createDemandLinks(record).rejectsStandby(record);
  }

  private DemandLinks createDemandLinks(ReservationRecord record) {
    return new DemandLinks(pathHealth.getLinkStates(), state.getInventory(), record.demand());
  }

  private boolean isImprovement(ReservationRecord record, Route route) {
    PathVersion path = record.getCurrentPath();
    int[] links = Routes.getLinks(route);
    Drains drains = state.getInventory().getDrains();
    if (path == null || drains.crossesFurtherDrain(links, path.links())) {
      return false;
    }
    if ((isMemoryNearlyFull.getAsBoolean() && pathHealth.hasFewerHops(record, route))
        || pathHealth.freesBlockingLink(record, route, blockingLinks::get)) {
      return true;
    }
    DemandLinks demandLinks = createDemandLinks(record);
    boolean mustMove =
        drains.crossesFurtherDrain(path.links(), links)
            || Arrays.stream(path.links()).anyMatch(demandLinks::isUnsuitable);
    int[] standbyLinks = Routes.getStandbyLinks(route);
    int[] currentStandbyLinks = Routes.getStandbyLinks(record);
    mustMove |= demandLinks.rejectsStandby(record);
    boolean hasBetterStandby =
        standbyLinks.length > 0
            && Arrays.equals(links, path.links())
            && isClearlyBetter(standbyLinks, currentStandbyLinks);
    if (!mustMove && !hasBetterStandby && !isClearlyBetter(links, path.links())) {
      return false;
    }
    // The move can lose a race, or have to wait.
    sweep.addPendingSlot(record.slot());
    return record.arePathsConfirmed()
        && (Arrays.equals(links, path.links()) || pathHealth.isStable(route))
        && (mustMove
            || (avoidsRecentFailures(links, path.links())
                && avoidsRecentFailures(standbyLinks, record.getCurrentLinks())));
  }

  private boolean avoidsRecentFailures(int[] links, int[] currentLinks) {
    return Arrays.stream(links)
        .filter(recentlyFailedLinks::containsLink)
        .allMatch(link -> Ints.contains(currentLinks, link));
  }

  private boolean isClearlyBetter(int[] links, int[] currentLinks) {
    Inventory inventory = state.getInventory();
    long currentMicros = inventory.getPathDelayMicros(currentLinks);
    long gainMicros = currentMicros - inventory.getPathDelayMicros(links);
    return (gainMicros >= 0 && links.length < currentLinks.length)
        || (gainMicros > 0
            && gainMicros >= Math.min(CLEAR_GAIN_MICROS, currentMicros / CLEAR_GAIN_DIVISOR));
  }

  /** Returns the cause of the move of {@code record}, or null if it is postponed. */
  @Nullable DecisionCause startMove(ReservationRecord record) {
    if (remainingMoveCount == 0) {
      postponedSlots.set(record.slot());
      return null;
    }
    remainingMoveCount--;
    Drains drains = state.getInventory().getDrains();
    return record.listCurrentPaths().stream().anyMatch(path -> drains.crossesDrain(path.links()))
        ? DecisionCause.DRAIN
        : DecisionCause.REOPTIMIZATION;
  }

  /** Cycles through the records that have left their first path. */
  private void selectDetours(SlotShare share, IntConsumer onSelected) {
    int slot = share.findNextSlot(nextDetourSlot < state.getSlotLimit() ? nextDetourSlot : 0);
    int endSlot = Math.min(state.getSlotLimit(), slot + DETOUR_SLOTS_PER_CALL * share.count());
    for (int resultCount = 0;
        slot < endSlot && resultCount < RESULTS_PER_CALL;
        slot = share.findNextSlot(slot + 1)) {
      EncodedRecord record = state.getState().viewRecord(slot);
      if (record != null
          && record.getPhase() == Phase.ACTIVE
          && record.getPathRevision(record.getLastPath()) > record.getCreatedRevision()) {
        onSelected.accept(slot);
        resultCount++;
      }
    }
    nextDetourSlot = slot;
  }
}
