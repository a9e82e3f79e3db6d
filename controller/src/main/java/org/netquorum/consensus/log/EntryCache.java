package org.netquorum.consensus.log;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The newest entries, in a ring buffer that also gives the size of any range. It holds no object
 * per entry, since each would survive a young collection and lengthen its pause.
 */
public final class EntryCache {
  /** The heap that a {@link LogEntry} needs besides its payload; it counts in every bound. */
  public static final int ENTRY_OVERHEAD_BYTES = 80;

  private final ByteQueue payloads = new ByteQueue();
  private long[] terms = new long[64];
  private long[] startOffsets = new long[64];
  private long firstIndex = 1;
  private long nextIndex = 1;
  private long endOffset;

  public static int getSizeBytes(LogEntry entry) {
    return entry.payload().size() + ENTRY_OVERHEAD_BYTES;
  }

  public long getFirstIndex() {
    return firstIndex;
  }

  public long getLastIndex() {
    return nextIndex - 1;
  }

  public LogEntry getEntry(long index) {
    if (index < firstIndex || index >= nextIndex) {
      throw new IllegalArgumentException(
          "index %d is outside the cached range %d to %d"
              .formatted(index, firstIndex, nextIndex - 1));
    }
    long offset = getStartOffset(index);
    ByteString payload = payloads.read(offset, (int) (getStartOffset(index + 1) - offset));
    return new LogEntry(index, terms[getSlot(index)], payload);
  }

  /** Returns entries from {@code fromIndex}, stopping after the one that reaches maxBytes. */
  public List<LogEntry> getEntries(long fromIndex, long throughIndex, int maxBytes) {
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
  public long getBytesAfter(long index) {
    if (index + 1 < firstIndex) {
      return Long.MAX_VALUE;
    }
    long entryCount = Math.max(0, nextIndex - index - 1);
    return endOffset - getStartOffset(index + 1) + entryCount * ENTRY_OVERHEAD_BYTES;
  }

  void append(LogEntry entry) {
    if (entry.index() != nextIndex) {
      throw new IllegalArgumentException("entry index " + entry.index() + " must be " + nextIndex);
    }
    if (nextIndex - firstIndex == terms.length) {
      terms = repeatRing(terms);
      startOffsets = repeatRing(startOffsets);
    }
    terms[getSlot(nextIndex)] = entry.term();
    startOffsets[getSlot(nextIndex++)] = endOffset;
    payloads.write(endOffset, entry.payload());
    endOffset += entry.payload().size();
  }

  void truncateFrom(long index) {
    endOffset = getStartOffset(index);
    nextIndex = Math.min(nextIndex, index);
  }

  /** Evicts the oldest entries, none after {@code throughIndex}, until maxBytes remain. */
  public void evict(long throughIndex, long maxBytes) {
    while (firstIndex <= throughIndex && getBytesAfter(firstIndex - 1) > maxBytes) {
      firstIndex++;
    }
    payloads.discardBefore(getStartOffset(firstIndex));
  }

  void resetTo(long index) {
    firstIndex = index;
    nextIndex = index;
    payloads.discardBefore(endOffset);
  }

  private long getStartOffset(long index) {
    return index >= nextIndex ? endOffset : startOffsets[getSlot(index)];
  }

  private int getSlot(long index) {
    return (int) index & (terms.length - 1);
  }

  /** Repeating a ring puts every index in its slot for the doubled mask. */
  private static long[] repeatRing(long[] ring) {
    long[] doubled = Arrays.copyOf(ring, 2 * ring.length);
    System.arraycopy(ring, 0, doubled, ring.length, ring.length);
    return doubled;
  }
}
