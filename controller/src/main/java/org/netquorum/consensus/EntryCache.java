package org.netquorum.consensus;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** The newest entries, in a ring buffer that also gives the size of any range. */
final class EntryCache {
  /** The heap that an entry needs besides its payload. */
  static final int ENTRY_OVERHEAD_BYTES = 80;

  private LogEntry[] entries = new LogEntry[64];
  private long[] startOffsets = new long[64];
  private long firstIndex = 1;
  private long nextIndex = 1;
  private long endOffset;

  static int getSizeBytes(LogEntry entry) {
    return entry.payload().size() + ENTRY_OVERHEAD_BYTES;
  }

  long getFirstIndex() {
    return firstIndex;
  }

  long getLastIndex() {
    return nextIndex - 1;
  }

  LogEntry getEntry(long index) {
    if (index < firstIndex || index >= nextIndex) {
      throw new IllegalArgumentException(
          "index %d is outside the cached range %d to %d"
              .formatted(index, firstIndex, nextIndex - 1));
    }
    return entries[getSlot(index)];
  }

  /** Returns entries from {@code fromIndex}, stopping after the one that reaches maxBytes. */
  List<LogEntry> getEntries(long fromIndex, long throughIndex, int maxBytes) {
    List<LogEntry> result = new ArrayList<>();
    long sizeBytes = 0;
    for (long index = fromIndex; index <= throughIndex && sizeBytes < maxBytes; index++) {
      LogEntry entry = getEntry(index);
      result.add(entry);
      sizeBytes += getSizeBytes(entry);
    }
    return result;
  }

  /** Returns the size of the entries after {@code index}; unbounded if some are evicted. */
  long getBytesAfter(long index) {
    if (index + 1 < firstIndex) {
      return Long.MAX_VALUE;
    }
    return index + 1 >= nextIndex ? 0 : endOffset - startOffsets[getSlot(index + 1)];
  }

  void append(LogEntry entry) {
    if (entry.index() != nextIndex) {
      throw new IllegalArgumentException("entry index " + entry.index() + " must be " + nextIndex);
    }
    if (nextIndex - firstIndex == entries.length) {
      doubleCapacity();
    }
    entries[getSlot(nextIndex)] = entry;
    startOffsets[getSlot(nextIndex++)] = endOffset;
    endOffset += getSizeBytes(entry);
  }

  void truncateFrom(long index) {
    while (nextIndex > index) {
      endOffset = startOffsets[getSlot(--nextIndex)];
      Arrays.fill(entries, getSlot(nextIndex), getSlot(nextIndex) + 1, null);
    }
  }

  /** Evicts the oldest entries, none after {@code throughIndex}, until maxBytes remain. */
  void evict(long throughIndex, long maxBytes) {
    while (firstIndex <= throughIndex && getBytesAfter(firstIndex - 1) > maxBytes) {
      Arrays.fill(entries, getSlot(firstIndex), getSlot(firstIndex) + 1, null);
      firstIndex++;
    }
  }

  void resetTo(long index) {
    Arrays.fill(entries, null);
    firstIndex = index;
    nextIndex = index;
  }

  private int getSlot(long index) {
    return (int) index & (entries.length - 1);
  }

  private void doubleCapacity() {
    // Repeating the ring puts every index in its slot for the doubled mask.
    int length = entries.length;
    LogEntry[] oldEntries = entries;
    entries = new LogEntry[2 * length];
    startOffsets = Arrays.copyOf(startOffsets, 2 * length);
    System.arraycopy(startOffsets, 0, startOffsets, length, length);
    for (long index = firstIndex; index < nextIndex; index++) {
      entries[getSlot(index)] = oldEntries[(int) index & (length - 1)];
    }
  }
}
