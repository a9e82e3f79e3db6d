package org.netquorum.reservation.state;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;

/**
 * Allocates MPLS labels cyclically within each scope (a directed link or a switch), skipping those
 * in use. Only a scope whose cursor has wrapped can meet a label in use, so only such a scope keeps
 * a set.
 */
final class LabelAllocator {
  static final int NO_LABEL = -1;

  /** An eighth of a cycle. Skipping more would bring the lost labels back sooner. */
  static final int MIN_SKIPPED_COUNT = 1 << 16;

  private final int firstLabel;
  private final int labelCount;
  private final IntFunction<IntSet> findLabelsInUse;
  private final IntFunction<int[]> findPreviousScopes;
  private Int2ObjectOpenHashMap<IntSet> labelsOfWrappedScopes = new Int2ObjectOpenHashMap<>();

  /** The wrapped scopes whose set no copy shares. */
  private final BitSet exclusiveScopes = new BitSet();

  /** The offset of the next label, plus {@code labelCount} once the scope has wrapped. */
  private int[] cursors = new int[0];

  /** The cursor of a new scope, which a lost history may have had too. */
  private int initialCursor;

  LabelAllocator(int firstLabel, int labelCount, IntFunction<IntSet> findLabelsInUse) {
    this(firstLabel, labelCount, findLabelsInUse, _ -> IntArrays.EMPTY_ARRAY);
  }

  /** {@code findPreviousScopes} returns the scopes whose cycle a scope continues. */
  LabelAllocator(
      int firstLabel,
      int labelCount,
      IntFunction<IntSet> findLabelsInUse,
      IntFunction<int[]> findPreviousScopes) {
    this.findPreviousScopes = findPreviousScopes;
    this.firstLabel = firstLabel;
    this.labelCount = labelCount;
    this.findLabelsInUse = findLabelsInUse;
  }

  /** Advances every cursor. The caller then passes every label in use to {@link #loadLabel}. */
  void skipLostLabels(long seed) {
    labelsOfWrappedScopes.clear();
    initialCursor = advanceInitialCursor(initialCursor, labelCount, seed);
    loadCursors(
        Arrays.stream(cursors).map(cursor -> advanceCursor(cursor, labelCount, seed)).toArray());
  }

  /**
   * Skips the labels that a lost history may have issued, by a distance that {@code seed} varies.
   */
  private static int advanceCursor(int cursor, int labelCount, long seed) {
    int advanced = cursor + computeSkippedCount(seed);
    return advanced < labelCount ? advanced : labelCount + advanced % labelCount;
  }

  static int computeSkippedCount(long seed) {
    return MIN_SKIPPED_COUNT + Math.floorMod(HashCommon.murmurHash3(seed), 2 * MIN_SKIPPED_COUNT);
  }

  /** A new scope has no label in use, so it never starts as wrapped. */
  private static int advanceInitialCursor(int cursor, int labelCount, long seed) {
    return advanceCursor(cursor, labelCount, seed) % labelCount;
  }

  void setScopeCount(int scopeCount) {
    if (scopeCount == cursors.length) {
      return;
    }
    int previousCount = Math.min(cursors.length, scopeCount);
    cursors = Arrays.copyOf(cursors, scopeCount);
    Arrays.fill(cursors, previousCount, scopeCount, initialCursor);
  }

  int getInitialCursor() {
    return initialCursor;
  }

  void setInitialCursor(int cursor) {
    initialCursor = cursor;
  }

  /** See {@link BlockPrefetcher}. */
  long prefetchCursors(IntArrayList scopes) {
    long sum = 0;
    for (int index = 0; index < scopes.size(); index++) {
      int scope = scopes.getInt(index);
      sum += scope >= 0 && scope < cursors.length ? cursors[scope] : 0;
    }
    return sum;
  }

  int[] copyCursors() {
    return cursors.clone();
  }

  /** The caller then passes every label in use to {@link #loadLabel}. */
  void loadCursors(int[] stored) {
    cursors = stored;
    for (int scope = 0; scope < cursors.length; scope++) {
      if (cursors[scope] >= labelCount) {
        labelsOfWrappedScopes.put(scope, new IntOpenHashSet());
      }
    }
  }

  void loadLabel(int scope, int label) {
    if (cursors[scope] >= labelCount) {
      getMutableLabels(scope).add(label);
    }
  }

  /** Makes this new allocator an independent copy of {@code original}. */
  void copyFrom(LabelAllocator original) {
    cursors = original.copyCursors();
    initialCursor = original.initialCursor;
    labelsOfWrappedScopes = original.labelsOfWrappedScopes.clone();
    original.exclusiveScopes.clear();
  }

  /** Makes {@code scope} skip the labels that {@code previousScope} has allocated in this cycle. */
  void continueAfter(int scope, int previousScope) {
    cursors[scope] = Math.max(cursors[scope], cursors[previousScope]);
  }

  boolean isExhausted(int scope) {
    return cursors[scope] >= labelCount && getLabelsInUse(scope).size() == labelCount;
  }

  /** Returns the next free label of the cycle, or {@link #NO_LABEL} if the scope is exhausted. */
  int findFreeLabel(int scope) {
    return findFreeLabel(scope, _ -> false);
  }

  /** Also skips the labels for which {@code isExcluded} is true. */
  int findFreeLabel(int scope, IntPredicate isExcluded) {
    return findLabelFrom(scope, getStartOffset(scope), isExcluded);
  }

  /**
   * As {@link #findFreeLabel(int, IntPredicate)}, but a scope that has allocated no label starts
   * its cycle {@code spread} labels later. A restore advances that start as it does every cursor.
   */
  int findSpreadLabel(int scope, int spread, IntPredicate isExcluded) {
    return findLabelFrom(scope, getSpreadOffset(scope, spread), isExcluded);
  }

  /**
   * As {@link #findSpreadLabel}, but {@code isExcluded} must include the labels in use. The result
   * may then be behind the cursor, and taking it ends the first cycle.
   */
  int findUnusedLabel(int scope, int spread, IntPredicate isExcluded) {
    int offset = getSpreadOffset(scope, spread);
    for (int count = 0; count < labelCount; count++) {
      int label = firstLabel + (offset + count) % labelCount;
      if (!isExcluded.test(label)) {
        return label;
      }
    }
    return NO_LABEL;
  }

  private int getSpreadOffset(int scope, int spread) {
    return cursors[scope] == initialCursor && initialCursor + spread < labelCount
        ? initialCursor + spread
        : getStartOffset(scope);
  }

  /** Ends the first cycle if {@code label} is behind its cursor. */
  void wrapBefore(int scope, int label) {
    if (label - firstLabel < cursors[scope]) {
      endFirstCycle(scope);
    }
  }

  /** Returns the label that release 0.1.0 chose, which must never change. */
  int findLegacyLabel(int scope) {
    return findLabelFrom(scope, cursors[scope] % labelCount, _ -> false);
  }

  private int findLabelFrom(int scope, int offset, IntPredicate isExcluded) {
    if (isExhausted(scope)) {
      return NO_LABEL;
    }
    for (int count = 0; count < labelCount; count++) {
      int label = firstLabel + (offset + count) % labelCount;
      if (isFree(scope, label) && !isExcluded.test(label)) {
        return label;
      }
    }
    return NO_LABEL;
  }

  /** Makes the labels behind the cursor available, as if the scope had wrapped. */
  void endFirstCycle(int scope) {
    if (cursors[scope] < labelCount) {
      cursors[scope] = labelCount + getStartOffset(scope);
    }
  }

  private int getStartOffset(int scope) {
    int offset = cursors[scope] % labelCount;
    // Only a choice skips the labels of previous scopes, since older logs have repeated them.
    for (int previousScope : findPreviousScopes.apply(scope)) {
      if (cursors[previousScope] > cursors[scope]) {
        offset = Math.max(offset, cursors[previousScope] % labelCount);
      }
    }
    return offset;
  }

  /** Returns whether {@code label} may be taken. In the first cycle, none behind the cursor may. */
  boolean isFree(int scope, int label) {
    int offset = label - firstLabel;
    return offset >= 0
        && offset < labelCount
        && (cursors[scope] < labelCount
            ? offset >= cursors[scope]
            : !getLabelsInUse(scope).contains(label));
  }

  /** Marks the free {@code label} as in use, and moves the cursor past it. */
  void takeLabel(int scope, int label) {
    if (!isFree(scope, label)) {
      throw new IllegalStateException("label " + label + " is not free in scope " + scope);
    }
    int nextOffset = label - firstLabel + 1;
    if (cursors[scope] < labelCount) {
      cursors[scope] = nextOffset;
    } else {
      getMutableLabels(scope).add(label);
      cursors[scope] = labelCount + nextOffset % labelCount;
    }
  }

  void releaseLabel(int scope, int label) {
    if (labelsOfWrappedScopes.containsKey(scope)) {
      getMutableLabels(scope).remove(label);
    }
  }

  private IntSet getMutableLabels(int scope) {
    if (!exclusiveScopes.get(scope)) {
      labelsOfWrappedScopes.put(scope, new IntOpenHashSet(getLabelsInUse(scope)));
      exclusiveScopes.set(scope);
    }
    return getLabelsInUse(scope);
  }

  /** Reads the records of the scope at the first call after the scope has wrapped. */
  private IntSet getLabelsInUse(int scope) {
    return labelsOfWrappedScopes.computeIfAbsent(scope, findLabelsInUse);
  }
}
