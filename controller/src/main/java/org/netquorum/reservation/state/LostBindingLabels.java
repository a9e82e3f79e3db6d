package org.netquorum.reservation.state;

import com.google.protobuf.ByteString;
import it.unimi.dsi.fastutil.ints.Int2ObjectRBTreeMap;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.netquorum.reservation.wire.LostLabels;
import org.netquorum.reservation.wire.SnapshotHeader;

/**
 * The binding labels of the reservations that a restore or accepted disks lost. Their senders were
 * never told, so these labels are never issued again. Only the rules of a switch show them, so it
 * issues no label until its owner has logged them.
 *
 * <p>The arrays and the bit set are immutable, so copies share them.
 */
final class LostBindingLabels {
  private final Int2ObjectRBTreeMap<int[]> sortedLabelsBySwitch = new Int2ObjectRBTreeMap<>();

  /** Null if the log never lost entries. */
  private volatile @Nullable BitSet listedSwitches;

  void copyFrom(LostBindingLabels original) {
    sortedLabelsBySwitch.putAll(original.sortedLabelsBySwitch);
    listedSwitches = original.listedSwitches;
  }

  /** Applies also to the switches that are added later, since the log may have lost their entry. */
  void requireListings() {
    listedSwitches = new BitSet();
  }

  /** Callable from any thread. */
  boolean awaitsListing(int switchIndex) {
    BitSet listed = listedSwitches;
    return listed != null && !listed.get(switchIndex);
  }

  boolean containsLabel(int switchIndex, int label) {
    return Arrays.binarySearch(getLabels(switchIndex), label) >= 0;
  }

  void addLabels(LostLabels added) {
    int switchIndex = added.getSwitchIndex();
    if (added.getLabelsCount() > 0) {
      sortedLabelsBySwitch.put(
          switchIndex,
          IntStream.concat(
                  Arrays.stream(getLabels(switchIndex)),
                  added.getLabelsList().stream().mapToInt(Integer::intValue))
              .sorted()
              .distinct()
              .toArray());
    }
    BitSet previous = listedSwitches;
    if (added.getLast() && previous != null) {
      BitSet listed = (BitSet) previous.clone();
      listed.set(switchIndex);
      listedSwitches = listed;
    }
  }

  void writeHeader(SnapshotHeader.Builder header) {
    BitSet listed = listedSwitches;
    if (listed != null) {
      header.setListedSwitches(ByteString.copyFrom(listed.toByteArray()));
    }
    sortedLabelsBySwitch.forEach((switchIndex, labels) ->
        header.addLostLabels(
            LostLabels.newBuilder().setSwitchIndex(switchIndex).addAllLabels(IntList.of(labels))));
  }

  void readHeader(SnapshotHeader header) {
    header.getLostLabelsList().forEach(this::addLabels);
    if (header.hasListedSwitches()) {
      listedSwitches = BitSet.valueOf(header.getListedSwitches().toByteArray());
    }
  }

  private int[] getLabels(int switchIndex) {
    return sortedLabelsBySwitch.getOrDefault(switchIndex, IntArrays.EMPTY_ARRAY);
  }
}
