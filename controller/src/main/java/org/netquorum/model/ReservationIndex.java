package org.netquorum.model;

import it.unimi.dsi.fastutil.bytes.ByteArrays;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.BitSet;
import java.util.function.IntConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The slots of the records by directed link, by endpoint and by state. The first two cover released
 * records and retiring paths too. A lookup costs time in proportion to its results, and visits them
 * in no particular order; its {@code action} must not change a record.
 */
public final class ReservationIndex {
  /** The state of a record that is not released, as replies show it. */
  public enum State {
    COMMITTED,
    INSTALLED,
    DOWN
  }

  private static final byte NO_STATE = 0;

  private final SlotMultimap slotsByLink;
  private final SlotMultimap slotsBySource;
  private final SlotMultimap slotsByDestination;

  /** By slot: the ordinal of its state plus 1. */
  private byte[] states = ByteArrays.EMPTY_ARRAY;

  /** See {@link EncodedRecord#lacksStandby}. */
  private final BitSet unprotectedSlots = new BitSet();

  /** See {@link #mayLackStandbyDueToDrain}. */
  private final BitSet drainAffectedSlots = new BitSet();

  public ReservationIndex() {
    this(new SlotMultimap(), new SlotMultimap(), new SlotMultimap());
  }

  private ReservationIndex(
      SlotMultimap slotsByLink, SlotMultimap slotsBySource, SlotMultimap slotsByDestination) {
    this.slotsByLink = slotsByLink;
    this.slotsBySource = slotsBySource;
    this.slotsByDestination = slotsByDestination;
  }

  /** Returns an independent index, which another thread may use. */
  public ReservationIndex copy() {
    ReservationIndex copy =
        new ReservationIndex(slotsByLink.copy(), slotsBySource.copy(), slotsByDestination.copy());
    copy.states = states.clone();
    copy.unprotectedSlots.or(unprotectedSlots);
    copy.drainAffectedSlots.or(drainAffectedSlots);
    return copy;
  }

  /** Visits once each record that has a path across the directed {@code link}. */
  public void forEachOnLink(int link, IntConsumer action) {
    slotsByLink.forEachSlot(link, action);
  }

  /** Visits once each record whose source is {@code switchIndex}. */
  public void forEachFromSwitch(int switchIndex, IntConsumer action) {
    slotsBySource.forEachSlot(switchIndex, action);
  }

  /** Visits once each record whose destination is {@code switchIndex}. */
  public void forEachToSwitch(int switchIndex, IntConsumer action) {
    slotsByDestination.forEachSlot(switchIndex, action);
  }

  /**
   * Visits at least the records with a path that starts on {@code link}, whose source is {@code
   * switchIndex}. It may visit one twice. A core link has few of those among all its paths.
   */
  public void forEachStartingOnLink(int link, int switchIndex, IntConsumer action) {
    if (countOnLink(link) <= countFromSwitch(switchIndex) + countToSwitch(switchIndex)) {
      forEachOnLink(link, action);
    } else {
      forEachFromSwitch(switchIndex, action);
      forEachToSwitch(switchIndex, action);
    }
  }

  public int countOnLink(int link) {
    return slotsByLink.getSize(link);
  }

  public int countFromSwitch(int switchIndex) {
    return slotsBySource.getSize(switchIndex);
  }

  public int countToSwitch(int switchIndex) {
    return slotsByDestination.getSize(switchIndex);
  }

  /** Returns whether {@code slot} has an unreleased record in {@code state}; null matches all. */
  public boolean hasState(int slot, @Nullable State state) {
    return slot < states.length
        && (state == null ? states[slot] != NO_STATE : states[slot] == encodeState(state));
  }

  public boolean lacksStandby(int slot) {
    return unprotectedSlots.get(slot);
  }

  /**
   * Returns whether a record that lacks its standby path lost it while it crossed a drain.
   * Snapshots omit this, so it is true after loading one. It differs between replicas, and may
   * guide only the choice of a decision.
   */
  public boolean mayLackStandbyDueToDrain(int slot) {
    return drainAffectedSlots.get(slot);
  }

  public int countUnprotected() {
    return unprotectedSlots.cardinality();
  }

  /** Loads the entries of the parallel lists into the cache. The caller must keep the result. */
  public long prefetchLinks(IntArrayList links, IntArrayList slots) {
    return slotsByLink.prefetchBuckets(links, slots);
  }

  /** Like {@link #prefetchLinks}. */
  public long prefetchEndpoints(
      IntArrayList sources, IntArrayList destinations, IntArrayList slots) {
    return slotsBySource.prefetchBuckets(sources, slots)
        + slotsByDestination.prefetchBuckets(destinations, slots);
  }

  /** For a record whose history is unknown. */
  public void replaceRecord(
      int slot, @Nullable EncodedRecord before, @Nullable EncodedRecord after) {
    replaceRecord(slot, before, after, /* crossesDrain= */ _ -> true);
  }

  /** Only the owner of the records calls it, for each change of {@code slot}. */
  public void replaceRecord(
      int slot,
      @Nullable EncodedRecord before,
      @Nullable EncodedRecord after,
      Predicate<EncodedRecord> crossesDrain) {
    states = ByteArrays.grow(states, slot + 1);
    states[slot] = after == null ? NO_STATE : encodeState(after);
    if (unprotectedSlots.get(slot) != (after != null && after.lacksStandby())) {
      unprotectedSlots.flip(slot);
      drainAffectedSlots.set(
          slot, unprotectedSlots.get(slot) && (before == null || crossesDrain.test(before)));
    }
    if (before != null && after == null) {
      slotsBySource.removeSlot(before.getSource(), slot);
      slotsByDestination.removeSlot(before.getDestination(), slot);
    } else if (before == null && after != null) {
      slotsBySource.addSlot(after.getSource(), slot);
      slotsByDestination.addSlot(after.getDestination(), slot);
    } else if (before != null && after != null && before.hasSameLinks(after)) {
      return;
    }
    if (before != null) {
      updateLinks(slot, before, after, /* isAddition= */ false);
    }
    if (after != null) {
      updateLinks(slot, after, before, /* isAddition= */ true);
    }
  }

  /** Adds or removes the entries for the links that {@code record} has and {@code other} lacks. */
  private void updateLinks(
      int slot, EncodedRecord record, @Nullable EncodedRecord other, boolean isAddition) {
    for (int path = record.getFirstPath();
        path < record.getLength();
        path = record.getNextPath(path)) {
      for (int hop = 0; hop < record.getHopCount(path); hop++) {
        int link = record.getLink(path, hop);
        if (other != null && crossesLink(other, link)) {
          continue;
        }
        if (isAddition) {
          slotsByLink.addSlot(link, slot);
        } else {
          slotsByLink.removeSlot(link, slot);
        }
      }
    }
  }

  private static boolean crossesLink(EncodedRecord record, int link) {
    for (int path = record.getFirstPath();
        path < record.getLength();
        path = record.getNextPath(path)) {
      if (record.crossesLink(path, link)) {
        return true;
      }
    }
    return false;
  }

  private static byte encodeState(EncodedRecord record) {
    return switch (record.getPhase()) {
      case ACTIVE -> encodeState(record.isConfirmed() ? State.INSTALLED : State.COMMITTED);
      case DOWN -> encodeState(State.DOWN);
      case RELEASED -> NO_STATE;
    };
  }

  private static byte encodeState(State state) {
    return (byte) (state.ordinal() + 1);
  }
}
