package org.netquorum.reservation.event;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Predicate;

/** Iterates over the captured events of one ring that pass a filter. */
final class EventCursor {
  final EventReader event;

  private final EventFilter filter;
  private final Predicate<EventReader> timeTest;
  private final boolean isNewestFirst;
  private final long firstNumber;
  private final Iterator<CapturedPage> pages;

  /** Of the events of the current page, ascending. */
  private final IntArrayList offsets = new IntArrayList();

  private CapturedPage page = new CapturedPage(new byte[0], 0);
  private int readCount;

  /** Skips the events that precede {@code firstNumber} in the order of the iteration. */
  EventCursor(
      CapturedRing ring,
      EventFilter filter,
      Predicate<EventReader> timeTest,
      boolean isNewestFirst,
      long firstNumber) {
    event = new EventReader(ring.tenant());
    this.filter = filter;
    this.timeTest = timeTest;
    this.isNewestFirst = isNewestFirst;
    this.firstNumber = firstNumber;
    List<CapturedPage> allPages = ring.pages();
    int startedCount = (int) allPages.stream().filter(this::startsAtOrBeforeFirstNumber).count();
    pages =
        isNewestFirst
            ? allPages.subList(0, startedCount).reversed().iterator()
            : allPages.listIterator(Math.max(0, startedCount - 1));
  }

  private boolean startsAtOrBeforeFirstNumber(CapturedPage other) {
    return EventFormat.readLong(other.data(), EventFormat.PAGE_NUMBER) <= firstNumber;
  }

  /** Moves {@link #event} to the next one, and returns false if there is none. */
  boolean findNextEvent() {
    while (readCount < offsets.size() || openNextPage()) {
      int index = isNewestFirst ? offsets.size() - 1 - readCount : readCount;
      readCount++;
      event.readHead(page.data(), offsets.getInt(index));
      if ((isNewestFirst ? event.getNumber() <= firstNumber : event.getNumber() >= firstNumber)
          && filter.acceptsHead(event)) {
        event.readBody();
        if (timeTest.test(event) && filter.acceptsBody(event)) {
          return true;
        }
      }
    }
    return false;
  }

  /** Each page has an event. */
  private boolean openNextPage() {
    if (!pages.hasNext()) {
      return false;
    }
    page = pages.next();
    offsets.clear();
    readCount = 0;
    for (int offset = EventFormat.PAGE_HEADER_BYTES;
        offset < page.length();
        offset += EventFormat.readEventLength(page.data(), offset)) {
      offsets.add(offset);
    }
    return true;
  }
}
