package org.netquorum.reservation.state;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.netquorum.model.EncodedRecord;

/**
 * Indexes by link the <em>retiring records</em>: those with an awaited revision and retiring
 * bandwidth. A change only marks its slot, and the next lookup adds the marked records to a linked
 * list per link. Lookups skip outdated entries, and rebuild the lists when those dominate.
 */
final class RetiringLinkIndex {
  /** A rebuild clears an array over all links, so it waits for this many additions. */
  private static final int MIN_REBUILD_RECORD_COUNT = 1024;

  private static final int NO_ENTRY = 0;

  private final RecordPages records;
  private final EncodedRecord view = new EncodedRecord();
  private final BitSet retiringSlots = new BitSet();
  private final BitSet unindexedSlots = new BitSet();

  /** Pairs of a slot and the next entry of its list. An entry is the offset after its pair. */
  private final IntArrayList entries = new IntArrayList();

  private int[] firstEntryByLink = IntArrays.EMPTY_ARRAY;
  private int retiringRecordCount;
  private int indexedRecordCount;

  RetiringLinkIndex(RecordPages records) {
    this.records = records;
  }

  /** Requires that this index is new. */
  void copyFrom(RetiringLinkIndex original) {
    retiringSlots.or(original.retiringSlots);
    unindexedSlots.or(retiringSlots);
    retiringRecordCount = original.retiringRecordCount;
  }

  void updateSlot(int slot, @Nullable EncodedRecord record) {
    boolean isRetiring =
        record != null && record.getAwaitedRevision() != 0 && record.hasRetiringBandwidth();
    boolean wasRetiring = retiringSlots.get(slot);
    if (isRetiring != wasRetiring) {
      retiringSlots.set(slot, isRetiring);
      retiringRecordCount += isRetiring ? 1 : -1;
    }
    if (isRetiring) {
      unindexedSlots.set(slot);
    }
  }

  /** See {@link ReplicaState#forEachRetiringRecord}. */
  void forEachRecord(IntSet links, Consumer<EncodedRecord> action) {
    updateLists();
    IntSet visitedSlots = new IntOpenHashSet();
    for (int link : links.toIntArray()) {
      for (int entry = link < firstEntryByLink.length ? firstEntryByLink[link] : NO_ENTRY;
          entry != NO_ENTRY;
          entry = entries.getInt(entry - 1)) {
        int slot = entries.getInt(entry - 2);
        if (retiringSlots.get(slot) && visitedSlots.add(slot)) {
          EncodedRecord record = viewRecord(slot);
          if (record.usesAny(_ -> false, links::contains)) {
            action.accept(record);
          }
        }
      }
    }
  }

  private void updateLists() {
    if (indexedRecordCount > MIN_REBUILD_RECORD_COUNT + 4 * retiringRecordCount) {
      Arrays.fill(firstEntryByLink, NO_ENTRY);
      entries.clear();
      indexedRecordCount = 0;
      unindexedSlots.or(retiringSlots);
    }
    unindexedSlots.and(retiringSlots);
    unindexedSlots.stream().forEach(this::addEntries);
    unindexedSlots.clear();
  }

  private void addEntries(int slot) {
    EncodedRecord record = viewRecord(slot);
    indexedRecordCount++;
    for (int path = record.getFirstPath();
        path < record.getLength();
        path = record.getNextPath(path)) {
      for (int hop = 0; hop < record.getHopCount(path); hop++) {
        int link = record.getLink(path, hop);
        firstEntryByLink = IntArrays.grow(firstEntryByLink, link + 1);
        entries.add(slot);
        entries.add(firstEntryByLink[link]);
        firstEntryByLink[link] = entries.size();
      }
    }
  }

  private EncodedRecord viewRecord(int slot) {
    return Objects.requireNonNull(records.viewRecord(slot, view));
  }
}
