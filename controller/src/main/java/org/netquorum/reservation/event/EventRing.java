package org.netquorum.reservation.event;

import com.google.protobuf.ByteString;
import java.util.ArrayDeque;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A sequence of events of one {@link EventClass}, in pages that are discarded as a whole. */
final class EventRing {
  /** A page ends at the latest with the event that reaches this size. */
  static final int PAGE_BYTES = 62 << 10;

  static final int ARRAY_BYTES = 64 << 10;

  /** The objects of a page, and of its capture. */
  private static final int PAGE_OVERHEAD_BYTES = 64;

  static final class Page {
    byte[] data;
    int length;
    boolean isDiscarded;

    /** Whether a capture refers to {@link #data}. */
    private boolean isCaptured;

    private Page(byte[] data, int length) {
      this.data = data;
      this.length = length;
    }

    int countEvents() {
      int count = 0;
      for (int offset = EventFormat.PAGE_HEADER_BYTES; offset < length; count++) {
        offset += EventFormat.readEventLength(data, offset);
      }
      return count;
    }

    /** Returns the data for a change of stored bytes, which no capture may see. */
    byte[] getExclusiveData() {
      if (isCaptured) {
        data = data.clone();
        isCaptured = false;
      }
      return data;
    }
  }

  private final ArrayDeque<Page> pages = new ArrayDeque<>();

  /** The length of all pages but the last. */
  private long closedBytes;

  private long discardedUntilMillis;

  boolean needsPage(int pageBytes) {
    return pages.isEmpty() || pages.getLast().length >= pageBytes;
  }

  Page getOldestPage() {
    return pages.getFirst();
  }

  long getClosedBytes() {
    return closedBytes;
  }

  /** Returns the size of all pages. It does not depend on the capacity of their arrays. */
  long getByteCount() {
    return pages.isEmpty()
        ? 0
        : closedBytes + pages.getLast().length + (long) PAGE_OVERHEAD_BYTES * pages.size();
  }

  /** Returns the last page, with space for {@code byteCount} further bytes. */
  Page getLastPage(int byteCount) {
    Page page = pages.getLast();
    if (page.length + byteCount > page.data.length) {
      page.data =
          Arrays.copyOf(
              page.data, Math.max(page.length + byteCount, Math.min(2 * page.length, ARRAY_BYTES)));
    }
    return page;
  }

  /**
   * Starts a page whose first event has these values, and discards the pages beyond {@code
   * limitBytes}. It reuses the array of one of them, unless {@code hasOpenCapture}.
   */
  void addPage(
      long number, long timeMillis, long revision, long limitBytes, boolean hasOpenCapture) {
    byte[] data = null;
    while (!pages.isEmpty() && closedBytes + pages.getLast().length + ARRAY_BYTES > limitBytes) {
      byte[] discarded = discardOldestPage(timeMillis);
      data = hasOpenCapture || discarded.length != ARRAY_BYTES ? null : discarded;
    }
    startPage(data == null ? new byte[ARRAY_BYTES] : data, number, timeMillis, revision);
  }

  /** Returns the array of the page. {@code timeMillis} is at least the time of every event. */
  byte[] discardOldestPage(long timeMillis) {
    Page oldest = pages.removeFirst();
    oldest.isDiscarded = true;
    closedBytes -= pages.isEmpty() ? 0 : oldest.length;
    discardedUntilMillis =
        pages.isEmpty()
            ? timeMillis
            : EventFormat.readLong(pages.getFirst().data, EventFormat.PAGE_TIME);
    return oldest.data;
  }

  /** Starts a page in {@code data}, whose first event has these values. */
  void startPage(byte[] data, long number, long timeMillis, long revision) {
    EventFormat.LONG.set(data, EventFormat.PAGE_NUMBER, number);
    EventFormat.LONG.set(data, EventFormat.PAGE_TIME, timeMillis);
    EventFormat.LONG.set(data, EventFormat.PAGE_REVISION, revision);
    appendPage(new Page(data, EventFormat.PAGE_HEADER_BYTES));
  }

  /** Appends a page of a snapshot. */
  Page loadPage(byte[] data) {
    appendPage(new Page(data, data.length));
    return pages.getLast();
  }

  private void appendPage(Page page) {
    Page last = pages.peekLast();
    if (last != null) {
      closedBytes += last.length;
      if (last.length < PAGE_BYTES && last.length < last.data.length) {
        last.data = Arrays.copyOf(last.data, last.length);
      }
    }
    pages.add(page);
  }

  void setDiscardedUntilMillis(long timeMillis) {
    discardedUntilMillis = timeMillis;
  }

  /** Returns the used part of each page, oldest first, without copying it. */
  CapturedRing captureRing(EventClass eventClass, @Nullable ByteString tenant) {
    pages.forEach(page -> page.isCaptured = true);
    return new CapturedRing(
        eventClass,
        tenant,
        pages.stream().map(page -> new CapturedPage(page.data, page.length)).toList(),
        discardedUntilMillis);
  }
}
