package org.netquorum.reservation.state;

import com.google.common.math.IntMath;
import com.google.protobuf.ByteString;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.IntPredicate;
import org.netquorum.model.FlowCacheLag;
import org.netquorum.reservation.wire.StoredLabelCycles;

/**
 * Chooses the segment labels, or the service labels, of shared rules (journal/shared-labels.md).
 * Each switch visits all labels cyclically, in an order of its own.
 *
 * <p>A label that any switch has freed is in quarantine for at least the longest flow cache lag, in
 * logged time. While fewer than half of the labels are in use, a new rule gets one that no switch
 * uses, so a packet at a wrong switch matches no rule.
 */
final class SharedLabelAllocator {
  /** A cursor that has not allocated. */
  private static final int NO_CURSOR = 0;

  /** Bounds a search among exhausted labels. Its path then gets per-hop rules. */
  private static final int MAX_STEP_COUNT = 4096;

  /** The leader logs no time for a quarantine of fewer than one label in this many. */
  private static final int IDLE_QUARANTINE_DIVISOR = 1024;

  /** A prime, so that every stride visits all labels. */
  private final int labelCount;

  private final int firstLabel;

  /** Indexed, like the quarantine, by the offset from {@link #firstLabel}. */
  private final LabelUsage usage;

  /** The last allocated label, by switch. */
  private int[] cursors = IntArrays.EMPTY_ARRAY;

  /** The steps that recoveries have skipped, at which a cursor starts. */
  private int skippedStepCount;

  // The labels that were freed in the open period of the quarantine, and in the one before.
  private BitSet youngLabels = new BitSet();
  private BitSet oldLabels = new BitSet();
  private long periodMillis;

  SharedLabelAllocator(int firstLabel, int maxLabelCount) {
    this.firstLabel = firstLabel;
    int prime = Math.max(2, maxLabelCount);
    while (!IntMath.isPrime(prime)) {
      prime--;
    }
    labelCount = prime;
    usage = new LabelUsage(labelCount);
  }

  SharedLabelAllocator copy() {
    SharedLabelAllocator copy = new SharedLabelAllocator(firstLabel, labelCount);
    copy.usage.copyFrom(usage);
    copy.cursors = cursors.clone();
    copy.skippedStepCount = skippedStepCount;
    copy.youngLabels.or(youngLabels);
    copy.oldLabels.or(oldLabels);
    copy.periodMillis = periodMillis;
    return copy;
  }

  /**
   * Returns the next label of a switch for which {@code isExcluded} is false, or {@link
   * LabelAllocator#NO_LABEL}. The predicate must cover the labels that the switch uses.
   */
  int findFreeLabel(int switchIndex, IntPredicate isExcluded) {
    boolean mustBeUnique = usage.getUsedLabelCount() < labelCount / 2;
    int label =
        switchIndex < cursors.length && cursors[switchIndex] != NO_CURSOR
            ? cursors[switchIndex]
            : advanceLabel(
                switchIndex,
                firstLabel + Math.floorMod(HashCommon.murmurHash3(~switchIndex), labelCount),
                skippedStepCount);
    for (int step = Math.min(labelCount, MAX_STEP_COUNT); step > 0; step--) {
      label = advanceLabel(switchIndex, label, 1);
      if (!(mustBeUnique && usage.isUsed(label - firstLabel))
          && !isQuarantined(label)
          && !isExcluded.test(label)) {
        return label;
      }
    }
    return LabelAllocator.NO_LABEL;
  }

  /** Counts the label of a decision, and moves the cursor to it. */
  void takeLabel(int switchIndex, int label) {
    if (label < firstLabel || label >= firstLabel + labelCount || isQuarantined(label)) {
      throw new IllegalStateException("label " + label + " is not free on switch " + switchIndex);
    }
    cursors = IntArrays.grow(cursors, switchIndex + 1);
    cursors[switchIndex] = label;
    loadLabel(label);
  }

  /** Counts the label of a rule of a snapshot. */
  void loadLabel(int label) {
    usage.addUse(label - firstLabel);
  }

  void releaseLabel(int label) {
    usage.removeUse(label - firstLabel);
    youngLabels.set(label - firstLabel);
  }

  /** Ends the quarantine of the labels that were freed before the open period, if it has ended. */
  void advanceTime(long elapsedMillis) {
    if (youngLabels.isEmpty() && oldLabels.isEmpty()) {
      return;
    }
    periodMillis += elapsedMillis;
    if (periodMillis >= FlowCacheLag.MAX_MILLIS) {
      BitSet expired = oldLabels;
      oldLabels = youngLabels;
      expired.clear();
      youngLabels = expired;
      periodMillis = 0;
    }
  }

  /** Returns whether so many labels are in quarantine that the leader must log the time. */
  boolean dependsOnLoggedTime() {
    return youngLabels.cardinality() + oldLabels.cardinality()
        > labelCount / IDLE_QUARANTINE_DIVISOR;
  }

  /** Skips the labels that a lost history may have issued. */
  void skipSteps(int stepCount) {
    skippedStepCount = (skippedStepCount + stepCount) % labelCount;
    for (int switchIndex = 0; switchIndex < cursors.length; switchIndex++) {
      if (cursors[switchIndex] != NO_CURSOR) {
        cursors[switchIndex] = advanceLabel(switchIndex, cursors[switchIndex], stepCount);
      }
    }
  }

  /** Returns everything but the use of the labels, which the rules imply. */
  StoredLabelCycles captureState() {
    int cursorCount = cursors.length;
    while (cursorCount > 0 && cursors[cursorCount - 1] == NO_CURSOR) {
      cursorCount--;
    }
    return StoredLabelCycles.newBuilder()
        .addAllCursors(IntList.of(Arrays.copyOf(cursors, cursorCount)))
        .setSkippedStepCount(skippedStepCount)
        .setYoungLabels(ByteString.copyFrom(youngLabels.toByteArray()))
        .setOldLabels(ByteString.copyFrom(oldLabels.toByteArray()))
        .setPeriodMillis(periodMillis)
        .build();
  }

  void loadState(StoredLabelCycles stored) {
    cursors = WireValues.toArray(stored.getCursorsCount(), stored::getCursors);
    skippedStepCount = stored.getSkippedStepCount();
    youngLabels = BitSet.valueOf(stored.getYoungLabels().toByteArray());
    oldLabels = BitSet.valueOf(stored.getOldLabels().toByteArray());
    periodMillis = stored.getPeriodMillis();
  }

  private boolean isQuarantined(int label) {
    return youngLabels.get(label - firstLabel) || oldLabels.get(label - firstLabel);
  }

  private int advanceLabel(int switchIndex, int label, int stepCount) {
    long stride = 1L + Math.floorMod(HashCommon.murmurHash3(switchIndex + 1), labelCount - 1);
    return firstLabel + (int) ((label - firstLabel + stride * stepCount) % labelCount);
  }
}
