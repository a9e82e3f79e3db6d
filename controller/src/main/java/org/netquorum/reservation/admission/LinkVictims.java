package org.netquorum.reservation.admission;

import static org.netquorum.model.DemandOptions.LOWEST_PRIORITY;

import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.LongRBTreeSet;
import it.unimi.dsi.fastutil.longs.LongSortedSet;
import java.util.Arrays;
import java.util.function.IntPredicate;
import org.netquorum.inventory.Inventory;
import org.netquorum.model.EncodedRecord;
import org.netquorum.model.LegRole;

/**
 * The records on one directed link that can confirm a change, by priority and bandwidth. Only a
 * confirmation frees bandwidth.
 */
final class LinkVictims {
  private final int link;
  private final Inventory inventory;
  private final IntPredicate isResponsive;

  /** The first answer for each switch, so that a record is removed as it was added. */
  private final IntSet responsiveSwitches = new IntOpenHashSet();

  private final IntSet unresponsiveSwitches = new IntOpenHashSet();

  /** By priority: the {@link #createKey} of each record without an active standby path. */
  private final LongSortedSet[] unprotectedKeys = new LongSortedSet[LOWEST_PRIORITY + 1];

  private final LongSortedSet[] protectedKeys = new LongSortedSet[LOWEST_PRIORITY + 1];
  private final long[] reservedMbps = new long[LOWEST_PRIORITY + 1];
  private long retiringMbps;

  LinkVictims(int link, Inventory inventory, IntPredicate isResponsive) {
    this.link = link;
    this.inventory = inventory;
    this.isResponsive = isResponsive;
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

  /** Returns whether a current path of {@code record} crosses the directed {@code link}. */
  static boolean reservesLink(EncodedRecord record, int link) {
    for (int path = record.getFirstPath();
        path < record.getLength();
        path = record.getNextPath(path)) {
      if (record.crossesLink(path, link) && record.isCurrentPath(path)) {
        return true;
      }
    }
    return false;
  }

  /** Adds the record if {@code sign} is 1, and removes it if it is -1. */
  void addRecord(EncodedRecord record, int sign) {
    if (!canConfirm(record, inventory, this::wasResponsive)) {
      return;
    }
    retiringMbps += sign * getBookedMbps(record, link);
    if (reservesLink(record, link)) {
      long bandwidthMbps = record.getBandwidthMbps();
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

  private boolean wasResponsive(int switchIndex) {
    if (!responsiveSwitches.contains(switchIndex) && !unresponsiveSwitches.contains(switchIndex)) {
      (isResponsive.test(switchIndex) ? responsiveSwitches : unresponsiveSwitches).add(switchIndex);
    }
    return responsiveSwitches.contains(switchIndex);
  }

  /** Returns whether a switch on which a record depends has changed its responsiveness. */
  boolean isOutdated() {
    return !responsiveSwitches.intStream().allMatch(isResponsive)
        || unresponsiveSwitches.intStream().anyMatch(isResponsive);
  }

  /** The caller must not change the result. */
  LongSortedSet getKeys(int priority, boolean hasStandby) {
    return (hasStandby ? protectedKeys : unprotectedKeys)[priority];
  }

  /** Returns the bandwidth of the current paths that have {@code priority}. */
  long getReservedMbps(int priority) {
    return reservedMbps[priority];
  }

  /** Returns the bandwidth that the outstanding confirmations free. */
  long getRetiringMbps() {
    return retiringMbps;
  }
}
