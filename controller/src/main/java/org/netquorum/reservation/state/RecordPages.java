package org.netquorum.reservation.state;

import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.lang.ref.Reference;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Spliterator;
import java.util.Spliterators;
import java.util.function.Consumer;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import org.jspecify.annotations.Nullable;
import org.netquorum.model.EncodedRecord;
import org.netquorum.model.RecordCopy;
import org.netquorum.model.ReservationRecord;

/**
 * The records by slot, encoded in cells of large int arrays. Cells are reused, so a steady load
 * leaves no long-lived garbage. A cell is never overwritten while a copy may still read it.
 *
 * <p>A free cell fits only records of its length. Once the free cells amount to half of the live
 * ones, a <em>compaction</em> moves all records to new pages, a few with each change, and then
 * drops the old pages. Apart from what copies retain, the pages therefore hold at most 1.5 times
 * the live cells, and 2.5 times during a compaction.
 */
final class RecordPages {
  private static final int OFFSET_BITS = 14;
  private static final int PAGE_LENGTH = 1 << OFFSET_BITS;

  private static final int CACHE_LINE_LENGTH = 16;

  /** Free cells of up to this total length start no compaction. */
  private static final int MIN_COMPACTED_LENGTH = 16 * PAGE_LENGTH;

  private static final int COMPACTED_SLOTS_PER_CHANGE = 32;

  /** The address of an empty slot; page 0 does not exist. */
  private static final int NO_ADDRESS = 0;

  private final Int2ObjectOpenHashMap<IntArrayList> freeCellsByLength =
      new Int2ObjectOpenHashMap<>();

  /** The replaced cells that an open copy contains, each as its slot and its address. */
  private IntArrayList retainedCells = new IntArrayList();

  /** Weak, since the log may discard a captured snapshot without writing it. */
  private final List<WeakReference<Copy>> openCopies = new ArrayList<>();

  private int[][] pages = {IntArrays.EMPTY_ARRAY};
  private int[] addresses = new int[0];
  private final BitSet usedPages = new BitSet();
  private int lastPage;
  private int usedLength = PAGE_LENGTH;

  /** The total length of the cells of current records. */
  private long liveLength;

  /** The total length of the cells in {@code freeCellsByLength}. */
  private long freeLength;

  /** The pages that the running compaction drops at its end. Their cells are not reused. */
  private final BitSet oldPages = new BitSet();

  private int nextCompactedSlot;

  /** The pages that are shared with another instance, and so are copied before a write. */
  private final BitSet sharedPages = new BitSet();

  private final EncodedRecord cell = new EncodedRecord();

  /** Returns an independent instance, which another thread may use. */
  RecordPages copy() {
    RecordPages copy = new RecordPages();
    freeCellsByLength.forEach(
        (length, cells) -> copy.freeCellsByLength.put((int) length, cells.clone()));
    copy.pages = pages.clone();
    copy.addresses = addresses.clone();
    copy.usedPages.or(usedPages);
    copy.lastPage = lastPage;
    copy.liveLength = liveLength;
    copy.freeLength = freeLength;
    copy.oldPages.or(oldPages);
    copy.nextCompactedSlot = nextCompactedSlot;
    copy.usedLength = usedLength;
    copy.releaseCells(retainedCells);
    copy.sharedPages.or(usedPages);
    sharedPages.or(usedPages);
    return copy;
  }

  /** Points {@code view} at the record and returns it, or null for an empty or invalid slot. */
  @Nullable EncodedRecord viewRecord(int slot, EncodedRecord view) {
    int address = getAddress(slot);
    return address == NO_ADDRESS ? null : viewCell(pages, address, view);
  }

  /** {@code record} must not be a view of these pages. */
  void setRecord(int slot, @Nullable EncodedRecord record) {
    if (slot >= addresses.length) {
      addresses = IntArrays.grow(addresses, slot + 1);
    }
    removeFinishedCopies();
    if (addresses[slot] != NO_ADDRESS) {
      liveLength -= getCellLength(viewCell(pages, addresses[slot], cell).getLength());
      releaseCell(slot, addresses[slot]);
    }
    liveLength += record == null ? 0 : getCellLength(record.getLength());
    addresses[slot] = record == null ? NO_ADDRESS : writeCell(record);
    if (!oldPages.isEmpty()) {
      continueCompaction();
    } else if (freeLength > Math.max(MIN_COMPACTED_LENGTH, liveLength / 2)) {
      startCompaction();
    }
  }

  private void startCompaction() {
    oldPages.or(usedPages);
    freeCellsByLength.clear();
    retainedCells.clear();
    freeLength = 0;
    usedLength = PAGE_LENGTH;
    nextCompactedSlot = 0;
  }

  /** An open copy has its own references to the old pages, which no longer change. */
  private void continueCompaction() {
    int endSlot = Math.min(addresses.length, nextCompactedSlot + COMPACTED_SLOTS_PER_CHANGE);
    for (; nextCompactedSlot < endSlot; nextCompactedSlot++) {
      int address = addresses[nextCompactedSlot];
      if (oldPages.get(address >> OFFSET_BITS)) {
        addresses[nextCompactedSlot] = writeCell(viewCell(pages, address, cell));
      }
    }
    if (nextCompactedSlot == addresses.length) {
      oldPages.stream().forEach(page -> pages[page] = IntArrays.EMPTY_ARRAY);
      usedPages.andNot(oldPages);
      sharedPages.andNot(oldPages);
      oldPages.clear();
    }
  }

  /**
   * Returns the current records below {@code slotLimit}, which any one thread may read later. The
   * copy retains replaced cells until it is read to its end or closed; it must not be read after it
   * is closed.
   */
  Stream<ReservationRecord> copyRecords(int slotLimit) {
    Copy copy = openCopy(slotLimit);
    return StreamSupport.stream(copy, false).onClose(copy::close);
  }

  /** The result retains replaced cells until it is closed, or no longer reachable. */
  RecordCopy copyEncodedRecords(int slotLimit) {
    return openCopy(slotLimit);
  }

  private Copy openCopy(int slotLimit) {
    Copy copy = new Copy(pages.clone(), Arrays.copyOf(addresses, slotLimit));
    openCopies.add(new WeakReference<>(copy));
    return copy;
  }

  /** See {@link BlockPrefetcher}. */
  long prefetchRecords(IntArrayList slots) {
    long sum = 0;
    for (int index = 0; index < slots.size(); index++) {
      sum += getAddress(slots.getInt(index));
    }
    for (int index = 0; index < slots.size(); index++) {
      int address = getAddress(slots.getInt(index));
      if (address != NO_ADDRESS) {
        // Four cache lines cover a record with one path of typical length.
        int[] page = pages[address >> OFFSET_BITS];
        sum +=
            page[getOffset(address)]
                + page[getOffset(address + CACHE_LINE_LENGTH)]
                + page[getOffset(address + 2 * CACHE_LINE_LENGTH)]
                + page[getOffset(address + 3 * CACHE_LINE_LENGTH)];
      }
    }
    return sum;
  }

  int getPageCount() {
    return usedPages.cardinality();
  }

  private int getAddress(int slot) {
    return slot >= 0 && slot < addresses.length ? addresses[slot] : NO_ADDRESS;
  }

  private void removeFinishedCopies() {
    if (!openCopies.isEmpty() && openCopies.removeIf(RecordPages::isFinished)) {
      IntArrayList cells = retainedCells;
      retainedCells = new IntArrayList();
      releaseCells(cells);
    }
  }

  private void releaseCells(IntArrayList cells) {
    for (int position = 0; position < cells.size(); position += 2) {
      releaseCell(cells.getInt(position), cells.getInt(position + 1));
    }
  }

  private static boolean isFinished(WeakReference<Copy> reference) {
    Copy copy = reference.get();
    return copy == null || copy.finished;
  }

  private void releaseCell(int slot, int address) {
    if (oldPages.get(address >> OFFSET_BITS)) {
      return;
    }
    for (int position = 0; position < openCopies.size(); position++) {
      Copy copy = openCopies.get(position).get();
      if (copy != null && slot < copy.addresses.length && copy.addresses[slot] == address) {
        retainedCells.add(slot);
        retainedCells.add(address);
        return;
      }
    }
    int cellLength = getCellLength(viewCell(pages, address, cell).getLength());
    freeCellsByLength.get(cellLength).add(address);
    freeLength += cellLength;
  }

  private int writeCell(EncodedRecord record) {
    int cellLength = getCellLength(record.getLength());
    IntArrayList freeCells = freeCellsByLength.computeIfAbsent(cellLength, _ -> new IntArrayList());
    freeLength -= freeCells.isEmpty() ? 0 : cellLength;
    int address = freeCells.isEmpty() ? allocateCell(cellLength) : freeCells.popInt();
    int page = address >> OFFSET_BITS;
    if (sharedPages.get(page)) {
      pages[page] = pages[page].clone();
      sharedPages.clear(page);
    }
    record.copyTo(pages[page], getOffset(address));
    return address;
  }

  /** A cell longer than a page gets a page of its own length. */
  private int allocateCell(int cellLength) {
    if (usedLength + cellLength > PAGE_LENGTH) {
      lastPage = usedPages.nextClearBit(1);
      usedPages.set(lastPage);
      if (lastPage == pages.length) {
        pages = Arrays.copyOf(pages, 2 * lastPage);
      }
      pages[lastPage] = new int[Math.max(PAGE_LENGTH, cellLength)];
      usedLength = 0;
    }
    int address = Math.multiplyExact(lastPage, PAGE_LENGTH) + usedLength;
    usedLength += cellLength;
    return address;
  }

  /** Rounds up by at most an eighth, so that few lengths exist and free cells fit again. */
  private static int getCellLength(int length) {
    int step = Math.max(1, Integer.highestOneBit(length) >> 3);
    return Math.ceilDiv(length, step) * step;
  }

  private static int getOffset(int address) {
    return address & (PAGE_LENGTH - 1);
  }

  private static EncodedRecord viewCell(int[][] pages, int address, EncodedRecord view) {
    return view.wrap(pages[address >> OFFSET_BITS], getOffset(address));
  }

  private static final class Copy extends Spliterators.AbstractSpliterator<ReservationRecord>
      implements RecordCopy {
    private final int[][] pages;
    private final int[] addresses;
    private int nextSlot;
    private volatile boolean finished;

    Copy(int[][] pages, int[] addresses) {
      super(addresses.length, Spliterator.ORDERED | Spliterator.NONNULL);
      this.pages = pages;
      this.addresses = addresses;
    }

    @Override
    public int getSlotLimit() {
      return addresses.length;
    }

    @Override
    public @Nullable EncodedRecord viewRecord(int slot, EncodedRecord view) {
      return addresses[slot] == NO_ADDRESS ? null : viewCell(pages, addresses[slot], view);
    }

    @Override
    public void close() {
      finished = true;
    }

    @Override
    public boolean tryAdvance(Consumer<? super ReservationRecord> action) {
      try {
        while (nextSlot < addresses.length) {
          int address = addresses[nextSlot++];
          if (address != NO_ADDRESS) {
            action.accept(viewCell(pages, address, new EncodedRecord()).decode());
            return true;
          }
        }
        finished = true;
        return false;
      } finally {
        Reference.reachabilityFence(this);
      }
    }
  }
}
