package org.netquorum.reservation.event;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;

/** The newest events of one {@link EventClass}, in pages that are discarded as a whole. */
final class EventRing {
  /** A page ends with the event that reaches this size. */
  private static final int PAGE_BYTES = 62 << 10;

  private static final int ARRAY_BYTES = 64 << 10;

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

  boolean needsPage() {
    return pages.isEmpty() || pages.getLast().length >= PAGE_BYTES;
  }

  /** Returns the last page, with space for {@code byteCount} further bytes. */
  Page getLastPage(int byteCount) {
    Page page = pages.getLast();
    if (page.length + byteCount > page.data.length) {
      page.data = Arrays.copyOf(page.data, page.length + byteCount);
    }
    return page;
  }

  /**
   * Starts a page whose first event has these values, and discards the pages beyond {@code
   * limitBytes}. It reuses the array of one of them, unless {@code hasOpenCapture}.
   */
  void addPage(
      long number, long timeMillis, long revision, long limitBytes, boolean hasOpenCapture) {
    closedBytes += pages.isEmpty() ? 0 : pages.getLast().length;
    byte[] data = null;
    while (closedBytes + ARRAY_BYTES > limitBytes) {
      Page oldest = pages.removeFirst();
      oldest.isDiscarded = true;
      closedBytes -= oldest.length;
      discardedUntilMillis =
          pages.isEmpty()
              ? timeMillis
              : EventFormat.readLong(pages.getFirst().data, EventFormat.PAGE_TIME);
      data = hasOpenCapture || oldest.data.length != ARRAY_BYTES ? null : oldest.data;
    }
    Page page =
        new Page(data == null ? new byte[ARRAY_BYTES] : data, EventFormat.PAGE_HEADER_BYTES);
    EventFormat.LONG.set(page.data, EventFormat.PAGE_NUMBER, number);
    EventFormat.LONG.set(page.data, EventFormat.PAGE_TIME, timeMillis);
    EventFormat.LONG.set(page.data, EventFormat.PAGE_REVISION, revision);
    pages.add(page);
  }

  /** Appends a page of a snapshot. */
  Page loadPage(byte[] data) {
    closedBytes += pages.isEmpty() ? 0 : pages.getLast().length;
    pages.add(new Page(Arrays.copyOf(data, Math.max(ARRAY_BYTES, data.length)), data.length));
    return pages.getLast();
  }

  void setDiscardedUntilMillis(long timeMillis) {
    discardedUntilMillis = timeMillis;
  }

  /** Returns an upper bound on the times of the discarded events, or 0 without any. */
  long getDiscardedUntilMillis() {
    return discardedUntilMillis;
  }

  /** Returns the used part of each page, oldest first, without copying it. */
  List<CapturedPage> capturePages() {
    pages.forEach(page -> page.isCaptured = true);
    return pages.stream().map(page -> new CapturedPage(page.data, page.length)).toList();
  }
}
