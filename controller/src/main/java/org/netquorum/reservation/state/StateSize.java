package org.netquorum.reservation.state;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import org.netquorum.model.EncodedRecord;
import org.netquorum.model.LegRole;
import org.netquorum.model.ReservationRecord;

/**
 * The number of records, released ones included, and the heap that they need at worst: on a
 * controller that owns all their switches and reads their tables, while it loads a snapshot beside
 * its old state (journal/state-limit.md). The <em>replicated</em> part of that is what a controller
 * without switches needs. Applying a decision depends on no estimate.
 */
public final class StateSize {
  public static final long HOP_BYTES = 280;

  /** The entry of a shared rule in two states. */
  private static final long SHARED_ENTRY_BYTES = 170;

  private static final long SHARED_RULE_BYTES = HOP_BYTES + SHARED_ENTRY_BYTES;

  /** The part of {@code HOP_BYTES} that a path with segments does not need: that of the rule. */
  static final long HOP_RULE_BYTES = 230;

  private static final long RECORD_BYTES = 1300;
  private static final long ID_CHARACTER_BYTES = 8;
  private static final long MATCH_BYTES = 400;

  private static final long REPLICATED_RECORD_BYTES = 440;

  /** An ingress rule with its meter and its decoded record. */
  private static final long INGRESS_RULE_BYTES = 1100;

  /** What the ingress holds for a standby leg, apart from its hops. */
  static final long STANDBY_LEG_BYTES = 700;

  /** The path length that is assumed while there is no record. */
  private static final int TYPICAL_HOP_COUNT = 5;

  private int recordCount;
  private int downCount;
  private long heapBytes;
  private long recordRuleBytes;
  private long overlapBytes;
  private long furtherLegBytes;
  private long sharedHopCount;
  private long perHopRuleCount;
  private long[] ingressBytesBySwitch = LongArrays.EMPTY_ARRAY;

  public static long estimateRecordBytes(int idLength, boolean hasMatch, int hopCount) {
    return RECORD_BYTES
        + ID_CHARACTER_BYTES * idLength
        + (hasMatch ? MATCH_BYTES : 0)
        + HOP_BYTES * hopCount;
  }

  /** {@code fieldCount} is the length of {@code DemandOptions.toFields}. */
  public static long estimateOptionBytes(int fieldCount) {
    return ID_CHARACTER_BYTES * Integer.BYTES * fieldCount;
  }

  StateSize copy() {
    StateSize copy = new StateSize();
    copy.recordCount = recordCount;
    copy.downCount = downCount;
    copy.heapBytes = heapBytes;
    copy.recordRuleBytes = recordRuleBytes;
    copy.overlapBytes = overlapBytes;
    copy.furtherLegBytes = furtherLegBytes;
    copy.sharedHopCount = sharedHopCount;
    copy.perHopRuleCount = perHopRuleCount;
    copy.ingressBytesBySwitch = ingressBytesBySwitch.clone();
    return copy;
  }

  /** See {@link BlockPrefetcher}. */
  long prefetchSources(IntArrayList sources) {
    long sum = 0;
    for (int index = 0; index < sources.size(); index++) {
      sum += getIngressBytes(sources.getInt(index));
    }
    return sum;
  }

  long getPerHopRuleCount() {
    return perHopRuleCount;
  }

  int getDownCount() {
    return downCount;
  }

  public int getRecordCount() {
    return recordCount;
  }

  /** Includes the last path of each {@code DOWN} record, so that it can always get one as long. */
  public long getHeapBytes() {
    return heapBytes;
  }

  /**
   * Returns what {@code ruleCount} shared rules need beyond {@link #getHeapBytes}, which has room
   * for a rule at every hop. It is 0 once a rule serves two hops on average.
   */
  long computeSharedRuleBytes(int ruleCount) {
    return Math.max(0, SHARED_RULE_BYTES * ruleCount - HOP_RULE_BYTES * sharedHopCount);
  }

  /** Returns the replicated part of the records and of {@code sharedRuleCount} shared rules. */
  long computeReplicatedBytes(int sharedRuleCount) {
    return heapBytes - recordRuleBytes + SHARED_ENTRY_BYTES * sharedRuleCount;
  }

  /** Returns the part of {@link #getHeapBytes} for the paths besides each leg's longest. */
  long getOverlapBytes() {
    return overlapBytes;
  }

  /** Returns the part of {@link #getHeapBytes} for the ingresses of reverse and standby legs. */
  long getFurtherLegBytes() {
    return furtherLegBytes;
  }

  /** Returns the size of the ingress rules of one switch. */
  long getIngressBytes(int switchIndex) {
    return switchIndex < ingressBytesBySwitch.length ? ingressBytesBySwitch[switchIndex] : 0;
  }

  public long getMeanRecordBytes() {
    int count = recordCount;
    return count == 0
        ? estimateRecordBytes(0, /* hasMatch= */ false, TYPICAL_HOP_COUNT)
        : Math.max(RECORD_BYTES, getHeapBytes() / count);
  }

  /** {@code sign} is 1 for a record that is added, and -1 for one that is removed. */
  void countRecord(EncodedRecord record, int sign) {
    int hopCount = record.getTotalHopCount();
    long pathlessBytes =
        estimateRecordBytes(record.getIdByteCount(), record.hasMatch(), 0)
            + estimateOptionBytes(record.getOptionsLength());
    recordCount += sign;
    if (record.getPhase() == ReservationRecord.Phase.DOWN) {
      downCount += sign;
    }
    heapBytes += sign * (pathlessBytes + HOP_BYTES * Math.max(hopCount, record.getLastHopCount()));
    recordRuleBytes +=
        sign
            * (RECORD_BYTES
                - REPLICATED_RECORD_BYTES
                + HOP_RULE_BYTES * Math.max(hopCount, record.getLastHopCount()));
    overlapBytes += sign * HOP_BYTES * (hopCount - sumLongestPaths(record));
    for (int path = record.getFirstPath();
        path < record.getLength();
        path = record.getNextPath(path)) {
      perHopRuleCount += (long) sign * record.getLinkLabelCount(path);
      sharedHopCount += record.hasSegments(path) ? sign * record.getHopCount(path) : 0;
    }
    countIngress(record.getSource(), sign * INGRESS_RULE_BYTES);
    countFurtherLegs(record, sign);
  }

  /** The owner of the reverse ingress holds as much as that of the forward one. */
  private void countFurtherLegs(EncodedRecord record, int sign) {
    long legBytes = 0;
    if (record.isBidirectional()) {
      legBytes += estimateRecordBytes(record.getIdByteCount(), record.hasMatch(), 0);
      countIngress(record.getDestination(), sign * INGRESS_RULE_BYTES);
    }
    if (record.hasLeg(LegRole.FORWARD_STANDBY)) {
      legBytes += STANDBY_LEG_BYTES;
      countIngress(record.getSource(), sign * STANDBY_LEG_BYTES);
    }
    if (record.hasLeg(LegRole.REVERSE_STANDBY)) {
      legBytes += STANDBY_LEG_BYTES;
      countIngress(record.getDestination(), sign * STANDBY_LEG_BYTES);
    }
    heapBytes += sign * legBytes;
    recordRuleBytes += sign * legBytes;
    furtherLegBytes += sign * legBytes;
  }

  private void countIngress(int switchIndex, long addedBytes) {
    ingressBytesBySwitch = LongArrays.grow(ingressBytesBySwitch, switchIndex + 1);
    ingressBytesBySwitch[switchIndex] += addedBytes;
  }

  private static int sumLongestPaths(EncodedRecord record) {
    int hopCount = 0;
    for (int index = 0; index < LegRole.ALL.size(); index++) {
      LegRole role = LegRole.ALL.get(index);
      hopCount += record.hasLeg(role) ? findMaxHopCount(record, role) : 0;
    }
    return hopCount;
  }

  private static int findMaxHopCount(EncodedRecord record, LegRole role) {
    int maxHopCount = 0;
    for (int path = record.getFirstPath();
        path < record.getLength();
        path = record.getNextPath(path)) {
      if (record.getPathRole(path) == role) {
        maxHopCount = Math.max(maxHopCount, record.getHopCount(path));
      }
    }
    return maxHopCount;
  }
}
