package org.netquorum.reservation.state;

import static org.netquorum.model.DemandOptions.DEFAULT_PRIORITY;
import static org.netquorum.model.DemandOptions.LOWEST_PRIORITY;

import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.netquorum.model.EncodedRecord;

/**
 * The bandwidth of the current paths and holds by directed link and priority. It omits the default
 * priority, so that plain reservations cost nothing here. Threads use it as they use {@link
 * LinkBookings}.
 */
final class PriorityBookings {
  private static final int PRIORITY_COUNT = LOWEST_PRIORITY + 1;

  private final int[] recordCounts = new int[PRIORITY_COUNT];
  private volatile int[] reservedMbps = IntArrays.EMPTY_ARRAY;

  PriorityBookings copy() {
    PriorityBookings copy = new PriorityBookings();
    System.arraycopy(recordCounts, 0, copy.recordCounts, 0, PRIORITY_COUNT);
    copy.reservedMbps = reservedMbps.clone();
    return copy;
  }

  /** Returns whether a record may have {@code priority}. */
  boolean isInUse(int priority) {
    return priority == DEFAULT_PRIORITY || recordCounts[priority] > 0;
  }

  /**
   * Returns the bandwidth of the priorities from {@code firstPriority} to the lowest.
   *
   * @param totalMbps that of all current paths and holds on the link
   */
  long sumReservedMbps(int link, int firstPriority, long totalMbps) {
    int[] values = reservedMbps;
    boolean includesDefault = firstPriority <= DEFAULT_PRIORITY;
    long sumMbps = 0;
    for (int priority = includesDefault ? 0 : firstPriority;
        priority < (includesDefault ? firstPriority : PRIORITY_COUNT)
            && PRIORITY_COUNT * link < values.length;
        priority++) {
      sumMbps += values[PRIORITY_COUNT * link + priority];
    }
    return includesDefault ? totalMbps - sumMbps : sumMbps;
  }

  /** Counts a hold like the reservation that it becomes. A negative {@code mbps} removes it. */
  void addHold(int link, int priority, int mbps, int directedLinkCount) {
    if (priority != DEFAULT_PRIORITY) {
      recordCounts[priority] += Integer.signum(mbps);
      allocateValues(directedLinkCount)[PRIORITY_COUNT * link + priority] += mbps;
    }
  }

  private int[] allocateValues(int directedLinkCount) {
    if (reservedMbps.length < PRIORITY_COUNT * directedLinkCount) {
      reservedMbps = Arrays.copyOf(reservedMbps, PRIORITY_COUNT * directedLinkCount);
    }
    return reservedMbps;
  }

  /** Adds the record if {@code sign} is 1, and removes it if it is -1. */
  void addRecord(@Nullable EncodedRecord record, int sign, int directedLinkCount) {
    if (record == null || record.getPriority() == DEFAULT_PRIORITY) {
      return;
    }
    recordCounts[record.getPriority()] += sign;
    int[] values = allocateValues(directedLinkCount);
    for (int path = record.getFirstPath();
        path < record.getLength();
        path = record.getNextPath(path)) {
      for (int hop = 0; hop < record.getHopCount(path) && record.isCurrentPath(path); hop++) {
        values[PRIORITY_COUNT * record.getLink(path, hop) + record.getPriority()] +=
            sign * record.getBandwidthMbps();
      }
    }
  }
}
