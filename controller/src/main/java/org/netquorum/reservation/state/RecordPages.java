package org.netquorum.reservation.state;

import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.lang.ref.Reference;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Spliterator;
import java.util.Spliterators;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import org.jspecify.annotations.Nullable;
import org.netquorum.model.RecordCodec;
import org.netquorum.model.ReservationRecord;

/**
 * The records by slot, encoded in cells of large int arrays. Cells are reused, so a steady load
 * leaves no long-lived garbage. A cell is never overwritten while a copy may still read it.
 */
final class RecordPages {
  private static final int OFFSET_BITS = 14;
  private static final int PAGE_LENGTH = 1 << OFFSET_BITS;

  /** The address of an empty slot; page 0 does not exist. */
  private static final int NO_ADDRESS = 0;

  private final Int2ObjectOpenHashMap<IntArrayList> freeCellsByLength =
      new Int2ObjectOpenHashMap<>();

  /** The replaced cells that an open copy contains, each as its slot and its address. */
  private IntArrayList retainedCells = new IntArrayList();

  /** Weak, since a reader may abandon its copy. */
  private final List<WeakReference<Copy>> openCopies = new ArrayList<>();

  private int[][] pages = {new int[0]};
  private int[] addresses = new int[0];
  private int pageCount = 1;
  private int usedLength = PAGE_LENGTH;

  /** Returns a newly decoded record, or null for an empty or invalid slot. */
  @Nullable ReservationRecord getRecord(int slot) {
    int address = getAddress(slot);
    return address == NO_ADDRESS ? null : decodeCell(pages, address);
  }

  /** See {@link ReservationTable#usesAny}. */
  boolean usesAny(int slot, IntPredicate sources, IntPredicate links) {
    int address = getAddress(slot);
    return address != NO_ADDRESS
        && RecordCodec.usesAny(pages[address >> OFFSET_BITS], getOffset(address), sources, links);
  }

  void setRecord(int slot, @Nullable ReservationRecord record) {
    addresses = IntArrays.grow(addresses, slot + 1);
    removeFinishedCopies();
    if (addresses[slot] != NO_ADDRESS) {
      releaseCell(slot, addresses[slot]);
    }
    addresses[slot] = record == null ? NO_ADDRESS : writeCell(RecordCodec.encode(record));
  }

  /** Returns the current records below {@code slotLimit}, which any one thread may read later. */
  Stream<ReservationRecord> copyRecords(int slotLimit) {
    Copy copy = new Copy(pages, Arrays.copyOf(addresses, slotLimit));
    openCopies.add(new WeakReference<>(copy));
    return StreamSupport.stream(copy, false);
  }

  int getPageCount() {
    return pageCount - 1;
  }

  private int getAddress(int slot) {
    return slot >= 0 && slot < addresses.length ? addresses[slot] : NO_ADDRESS;
  }

  private void removeFinishedCopies() {
    if (!openCopies.isEmpty() && openCopies.removeIf(RecordPages::isFinished)) {
      IntArrayList cells = retainedCells;
      retainedCells = new IntArrayList();
      for (int position = 0; position < cells.size(); position += 2) {
        releaseCell(cells.getInt(position), cells.getInt(position + 1));
      }
    }
  }

  private static boolean isFinished(WeakReference<Copy> reference) {
    Copy copy = reference.get();
    return copy == null || copy.finished;
  }

  private void releaseCell(int slot, int address) {
    for (int position = 0; position < openCopies.size(); position++) {
      Copy copy = openCopies.get(position).get();
      if (copy != null && slot < copy.addresses.length && copy.addresses[slot] == address) {
        retainedCells.add(slot);
        retainedCells.add(address);
        return;
      }
    }
    int length = RecordCodec.getLength(pages[address >> OFFSET_BITS], getOffset(address));
    freeCellsByLength.get(getCellLength(length)).add(address);
  }

  private int writeCell(int[] data) {
    int cellLength = getCellLength(data.length);
    IntArrayList freeCells = freeCellsByLength.computeIfAbsent(cellLength, _ -> new IntArrayList());
    int address = freeCells.isEmpty() ? allocateCell(cellLength) : freeCells.popInt();
    System.arraycopy(data, 0, pages[address >> OFFSET_BITS], getOffset(address), data.length);
    return address;
  }

  /** A cell longer than a page gets a page of its own length. */
  private int allocateCell(int cellLength) {
    if (usedLength + cellLength > PAGE_LENGTH) {
      if (pageCount == pages.length) {
        pages = Arrays.copyOf(pages, 2 * pageCount);
      }
      pages[pageCount++] = new int[Math.max(PAGE_LENGTH, cellLength)];
      usedLength = 0;
    }
    int address = Math.multiplyExact(pageCount - 1, PAGE_LENGTH) + usedLength;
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

  private static ReservationRecord decodeCell(int[][] pages, int address) {
    return RecordCodec.decode(pages[address >> OFFSET_BITS], getOffset(address));
  }

  private static final class Copy extends Spliterators.AbstractSpliterator<ReservationRecord> {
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
    public boolean tryAdvance(Consumer<? super ReservationRecord> action) {
      try {
        while (nextSlot < addresses.length) {
          int address = addresses[nextSlot++];
          if (address != NO_ADDRESS) {
            action.accept(decodeCell(pages, address));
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
