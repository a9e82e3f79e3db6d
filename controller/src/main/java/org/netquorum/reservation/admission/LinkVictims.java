package org.netquorum.reservation.admission;

import static org.netquorum.model.DemandOptions.LOWEST_PRIORITY;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongRBTreeSet;
import it.unimi.dsi.fastutil.longs.LongSortedSet;
import java.util.Arrays;
import java.util.function.IntPredicate;
import org.netquorum.inventory.Inventory;
import org.netquorum.model.EncodedRecord;
import org.netquorum.model.LegRole;
import org.netquorum.model.ReservationRecord;

/**
 * The records on one directed link that can confirm a change, by priority and bandwidth. Only a
 * confirmation frees bandwidth.
 */
final class LinkVictims {
  /** Keeps the first answer for each switch, so that a record is removed as it was added. */
  private record MemoizedSwitchTest(IntPredicate condition, Int2ObjectMap<Boolean> answers)
      implements IntPredicate {
    @Override
    public boolean test(int switchIndex) {
      return answers.computeIfAbsent(switchIndex, (int index) -> condition.test(index));
    }

    boolean isOutdated() {
      return answers.int2ObjectEntrySet().stream()
          .anyMatch(entry -> condition.test(entry.getIntKey()) != entry.getValue());
    }
  }

  private final int link;
  private final Inventory inventory;
  private final MemoizedSwitchTest isResponsive;
  private final MemoizedSwitchTest isOverbooked;

  /** By priority: the {@link #createKey} of each record without an active standby path. */
  private final LongSortedSet[] unprotectedKeys = new LongSortedSet[LOWEST_PRIORITY + 1];

  private final LongSortedSet[] protectedKeys = new LongSortedSet[LOWEST_PRIORITY + 1];
  private final long[] reservedMbps = new long[LOWEST_PRIORITY + 1];
  private long retiringMbps;

  LinkVictims(int link, Inventory inventory, IntPredicate isResponsive, IntPredicate isOverbooked) {
    this.link = link;
    this.inventory = inventory;
    this.isResponsive = new MemoizedSwitchTest(isResponsive, new Int2ObjectOpenHashMap<>());
    this.isOverbooked = new MemoizedSwitchTest(isOverbooked, new Int2ObjectOpenHashMap<>());
    Arrays.setAll(unprotectedKeys, _ -> new LongRBTreeSet());
    Arrays.setAll(protectedKeys, _ -> new LongRBTreeSet());
  }

  /** Keys are ordered by bandwidth, and then by slot. */
  static long createKey(long bandwidthMbps, int slot) {
    return (bandwidthMbps << Integer.SIZE) | slot;
  }

  static int getSlot(long key) {
    return (int) key;
  }

  static long getBandwidthMbps(long key) {
    return key >>> Integer.SIZE;
  }

  /** Counting on a record that is stuck would break the other victims at each retry, in vain. */
  static boolean canConfirm(EncodedRecord record, Inventory inventory, IntPredicate isResponsive) {
    if (!isResponsive.test(record.getSource())
        || (record.isBidirectional() && !isResponsive.test(record.getDestination()))) {
      return false;
    }
    return record.getPathCount() <= record.getLegCount()
        || Arrays.stream(record.decode().getCurrentLinks())
            .map(inventory::getTarget)
            .allMatch(isResponsive);
  }

  /** Returns what {@code record} books on the directed {@code link}. */
  static long getBookedMbps(EncodedRecord record, int link) {
    long bookedMbps = 0;
    for (int path = record.getFirstPath();
        path < record.getLength();
        path = record.getNextPath(path)) {
      if (record.crossesLink(path, link)) {
        bookedMbps = Math.max(bookedMbps, record.getBookedMbps(path));
      }
    }
    return bookedMbps;
  }

  /**
   * Returns whether {@code record} has earlier paths that no confirmation retires, since a full
   * table refuses their successor.
   */
  static boolean hasRefusedMove(
      EncodedRecord record, Inventory inventory, IntPredicate isOverbooked) {
    if (record.getPathCount() <= record.getLegCount()) {
      return false;
    }
    ReservationRecord decoded = record.decode();
    return !decoded.arePathsConfirmed()
        && Arrays.stream(decoded.getCurrentLinks())
            .anyMatch(link ->
                isOverbooked.test(inventory.getSource(link))
                    || isOverbooked.test(inventory.getTarget(link)));
  }

  /** Returns whether {@code record} leaves the directed {@code link} only if it is preempted. */
  static boolean reservesLink(
      EncodedRecord record, int link, Inventory inventory, IntPredicate isOverbooked) {
    boolean hasEarlierPath = false;
    for (int path = record.getFirstPath();
        path < record.getLength();
        path = record.getNextPath(path)) {
      if (record.crossesLink(path, link)) {
        if (record.isCurrentPath(path)) {
          return true;
        }
        hasEarlierPath = true;
      }
    }
    return hasEarlierPath && hasRefusedMove(record, inventory, isOverbooked);
  }

  /** Adds the record if {@code sign} is 1, and removes it if it is -1. */
  void addRecord(EncodedRecord record, int sign) {
    if (!canConfirm(record, inventory, isResponsive)) {
      return;
    }
    retiringMbps += sign * getBookedMbps(record, link);
    if (reservesLink(record, link, inventory, isOverbooked)) {
      long bandwidthMbps =
          hasRefusedMove(record, inventory, isOverbooked)
              ? getBookedMbps(record, link)
              : record.getBandwidthMbps();
      retiringMbps -= sign * bandwidthMbps;
      reservedMbps[record.getPriority()] += sign * bandwidthMbps;
      LongSortedSet keys =
          getKeys(record.getPriority(), record.isLegActive(LegRole.FORWARD_STANDBY));
      if (sign > 0) {
        keys.add(createKey(bandwidthMbps, record.getSlot()));
      } else {
        keys.remove(createKey(bandwidthMbps, record.getSlot()));
      }
    }
  }

  /** Returns whether a switch on which a record depends has changed its condition. */
  boolean isOutdated() {
    return isResponsive.isOutdated() || isOverbooked.isOutdated();
  }

  /** The caller must not change the result. */
  LongSortedSet getKeys(int priority, boolean hasStandby) {
    return (hasStandby ? protectedKeys : unprotectedKeys)[priority];
  }

  /** Returns the bandwidth of the records that reserve the link and have {@code priority}. */
  long getReservedMbps(int priority) {
    return reservedMbps[priority];
  }

  /** Returns the bandwidth that the outstanding confirmations free. */
  long getRetiringMbps() {
    return retiringMbps;
  }
}
