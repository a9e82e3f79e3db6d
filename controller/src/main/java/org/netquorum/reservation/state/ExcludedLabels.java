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
 * The labels that may still be in use although no record has them, by switch. The two kinds have
 * disjoint ranges.
 *
 * <p>Link labels are those that the ingress rules of a removed switch push. If it returns, it
 * forwards with them until its owner has deleted those rules.
 *
 * <p>Binding labels are those of the reservations that a restore or accepted disks lost. Their
 * senders were never told, so these labels are never issued again. Only the rules of a switch show
 * them, so it issues no label until its owner has logged them.
 *
 * <p>The arrays and the bit set are immutable, so copies share them.
 */
final class ExcludedLabels {
  private final Int2ObjectRBTreeMap<int[]> sortedLabelsBySwitch = new Int2ObjectRBTreeMap<>();

  final LostLabelRanges ranges = new LostLabelRanges();

  /** Null if the log never lost entries. */
  private volatile @Nullable BitSet listedSwitches;

  void copyFrom(ExcludedLabels original) {
    sortedLabelsBySwitch.putAll(original.sortedLabelsBySwitch);
    listedSwitches = original.listedSwitches;
    ranges.copyFrom(original.ranges);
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

  int countListedSwitches() {
    BitSet listed = listedSwitches;
    return listed == null ? 0 : listed.cardinality();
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

  /** Replaces the link labels of an earlier removal, unless {@code keepsEarlier} is true. */
  void setLinkLabels(int switchIndex, IntList labels, boolean keepsEarlier) {
    if (!keepsEarlier) {
      sortedLabelsBySwitch.computeIfPresent(
          switchIndex,
          (_, earlier) -> Arrays.stream(earlier).filter(RecordStore::isBindingLabel).toArray());
    }
    addLabels(LostLabels.newBuilder().setSwitchIndex(switchIndex).addAllLabels(labels).build());
  }

  boolean isEmpty() {
    return sortedLabelsBySwitch.isEmpty() && ranges.isEmpty();
  }

  void writeHeader(SnapshotHeader.Builder header) {
    ranges.writeHeader(header);
    BitSet listed = listedSwitches;
    if (listed != null) {
      header.setListedSwitches(ByteString.copyFrom(listed.toByteArray()));
    }
    sortedLabelsBySwitch.forEach((switchIndex, labels) ->
        header.addLostLabels(
            LostLabels.newBuilder().setSwitchIndex(switchIndex).addAllLabels(IntList.of(labels))));
  }

  void readHeader(SnapshotHeader header) {
    ranges.readHeader(header);
    header.getLostLabelsList().forEach(this::addLabels);
    if (header.hasListedSwitches()) {
      listedSwitches = BitSet.valueOf(header.getListedSwitches().toByteArray());
    }
  }

  private int[] getLabels(int switchIndex) {
    return sortedLabelsBySwitch.getOrDefault(switchIndex, IntArrays.EMPTY_ARRAY);
  }
}
