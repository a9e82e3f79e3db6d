package org.netquorum.reservation.state;

import it.unimi.dsi.fastutil.ints.Int2IntRBTreeMap;
import java.util.List;
import java.util.stream.Stream;
import org.netquorum.reservation.wire.SnapshotHeader;
import org.netquorum.reservation.wire.StoredBindingCursors;

/**
 * The binding labels that a lost history has probably issued although their switch shows no rule
 * for them. They follow the cursor that the switch had at a break, and its newest lost label. A
 * switch issues them only if it has no other label, also in later cycles.
 */
final class LostLabelRanges {
  /** With the range of the newest lost label, this leaves each switch half of its labels. */
  private static final int MAX_BREAK_COUNT = 3;

  /** Immutable, the oldest break first. */
  private List<StoredBindingCursors> breakCursors = List.of();

  private final Int2IntRBTreeMap newestLabelsBySwitch = new Int2IntRBTreeMap();

  void copyFrom(LostLabelRanges original) {
    breakCursors = original.breakCursors;
    newestLabelsBySwitch.putAll(original.newestLabelsBySwitch);
  }

  boolean isEmpty() {
    return breakCursors.isEmpty();
  }

  /** Call it before {@code allocator} skips the lost labels. */
  void addBreak(LabelAllocator allocator) {
    StoredBindingCursors.Builder cursors =
        StoredBindingCursors.newBuilder().setInitialCursor(allocator.getInitialCursor());
    for (int cursor : allocator.copyCursors()) {
      cursors.addCursors(cursor);
    }
    breakCursors =
        Stream.concat(breakCursors.stream(), Stream.of(cursors.build()))
            .skip(Math.max(0, breakCursors.size() + 1 - MAX_BREAK_COUNT))
            .toList();
  }

  /** Has no effect before the first {@link #addBreak}, since version 4 stores no ranges. */
  void setNewestLabel(int switchIndex, int label) {
    if (!isEmpty()) {
      newestLabelsBySwitch.put(switchIndex, label);
    }
  }

  boolean containsLabel(int switchIndex, int label) {
    for (StoredBindingCursors cursors : breakCursors) {
      int cursor =
          switchIndex < cursors.getCursorsCount()
              ? cursors.getCursors(switchIndex)
              : cursors.getInitialCursor();
      if (isInRange(label, RecordStore.FIRST_BINDING_LABEL + cursor)) {
        return true;
      }
    }
    return newestLabelsBySwitch.containsKey(switchIndex)
        && isInRange(label, newestLabelsBySwitch.get(switchIndex) + 1);
  }

  private static boolean isInRange(int label, int firstLabel) {
    return Math.floorMod(label - firstLabel, RecordStore.BINDING_LABEL_COUNT)
        < LabelAllocator.MIN_SKIPPED_COUNT;
  }

  void writeHeader(SnapshotHeader.Builder header) {
    header.addAllBreakCursors(breakCursors);
    header.addAllNewestLostLabelSwitches(newestLabelsBySwitch.keySet());
    header.addAllNewestLostLabels(newestLabelsBySwitch.values());
  }

  void readHeader(SnapshotHeader header) {
    breakCursors = header.getBreakCursorsList();
    for (int index = 0; index < header.getNewestLostLabelsCount(); index++) {
      newestLabelsBySwitch.put(
          header.getNewestLostLabelSwitches(index), header.getNewestLostLabels(index));
    }
  }
}
