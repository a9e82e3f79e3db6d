package org.netquorum.reservation.state;

import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.Arrays;
import java.util.function.IntFunction;

/**
 * Allocates MPLS labels cyclically within each scope (a directed link or a switch), skipping those
 * in use. Only a scope whose cursor has wrapped can meet a label in use, so only such a scope keeps
 * a set.
 */
final class LabelAllocator implements LabelPool {
  private final int firstLabel;
  private final int labelCount;
  private final IntFunction<IntSet> findLabelsInUse;
  private final Int2ObjectOpenHashMap<IntSet> labelsOfWrappedScopes = new Int2ObjectOpenHashMap<>();

  /** The offset of the next label, plus {@code labelCount} once the scope has wrapped. */
  private int[] cursors = new int[0];

  LabelAllocator(int firstLabel, int labelCount, IntFunction<IntSet> findLabelsInUse) {
    this.firstLabel = firstLabel;
    this.labelCount = labelCount;
    this.findLabelsInUse = findLabelsInUse;
  }

  void setScopeCount(int scopeCount) {
    cursors = Arrays.copyOf(cursors, scopeCount);
  }

  int[] copyCursors() {
    return cursors.clone();
  }

  void loadCursors(int[] stored) {
    cursors = stored;
  }

  /** Makes {@code scope} skip the labels that {@code previousScope} has allocated in this cycle. */
  void continueAfter(int scope, int previousScope) {
    cursors[scope] = Math.max(cursors[scope], cursors[previousScope]);
  }

  @Override
  public boolean isExhausted(int scope) {
    return cursors[scope] >= labelCount && getLabelsInUse(scope).size() == labelCount;
  }

  @Override
  public int allocateLabel(int scope) {
    if (cursors[scope] < labelCount) {
      return firstLabel + cursors[scope]++;
    }
    IntSet labelsInUse = getLabelsInUse(scope);
    int offset = cursors[scope] - labelCount;
    while (!labelsInUse.add(firstLabel + offset)) {
      offset = (offset + 1) % labelCount;
    }
    cursors[scope] = labelCount + (offset + 1) % labelCount;
    return firstLabel + offset;
  }

  /** Returns the label of the allocation after {@code skipCount} others, if none is in use. */
  int predictLabel(int scope, int skipCount) {
    return firstLabel + (cursors[scope] + skipCount) % labelCount;
  }

  @Override
  public void releaseLabel(int scope, int label) {
    IntSet labelsInUse = labelsOfWrappedScopes.get(scope);
    if (labelsInUse != null) {
      labelsInUse.remove(label);
    }
  }

  private IntSet getLabelsInUse(int scope) {
    return labelsOfWrappedScopes.computeIfAbsent(scope, findLabelsInUse);
  }
}
