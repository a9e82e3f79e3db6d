package org.netquorum.reservation.event;

import com.google.protobuf.CodedOutputStream;
import java.io.IOException;
import java.lang.ref.Reference;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.netquorum.reservation.wire.StoredEvents;

/**
 * The events of an {@link EventHistory} at one log index. It shares the history's pages, which are
 * not reused until it is closed or unreachable; it must not be read after it is closed.
 */
public final class EventCapture implements AutoCloseable {
  private final StoredEvents header;
  private final List<List<CapturedPage>> pagesByClass;
  private volatile boolean isClosed;

  EventCapture(StoredEvents header, List<List<CapturedPage>> pagesByClass) {
    this.header = header;
    this.pagesByClass = pagesByClass;
  }

  public StoredEvents getHeader() {
    return header;
  }

  public long getLastNumber() {
    return header.getLastNumber();
  }

  public void writePages(CodedOutputStream output) throws IOException {
    try {
      for (CapturedPage page : pagesByClass.stream().flatMap(List::stream).toList()) {
        output.writeUInt32NoTag(page.length());
        output.writeRawBytes(page.data(), 0, page.length());
      }
    } finally {
      Reference.reachabilityFence(this);
    }
  }

  /**
   * Passes the events that {@code filter} accepts to {@code visitor}, from {@code firstNumber} on,
   * until it returns false. The reader is valid only during that call.
   */
  public void visitEvents(
      EventFilter filter, boolean isNewestFirst, long firstNumber, Predicate<EventReader> visitor) {
    Comparator<EventCursor> oldestFirst =
        Comparator.comparingLong(cursor -> cursor.event.getNumber());
    var cursors = new PriorityQueue<>(isNewestFirst ? oldestFirst.reversed() : oldestFirst);
    try {
      listOrdinals(filter)
          .map(ordinal ->
              new EventCursor(pagesByClass.get(ordinal), filter, isNewestFirst, firstNumber))
          .filter(EventCursor::findNextEvent)
          .forEach(cursors::add);
      while (!cursors.isEmpty() && visitor.test(cursors.element().event)) {
        EventCursor cursor = cursors.remove();
        if (cursor.findNextEvent()) {
          cursors.add(cursor);
        }
      }
    } finally {
      Reference.reachabilityFence(this);
    }
  }

  /** Returns a bound on the times of the discarded events that may pass {@code filter}, or 0. */
  public long getDiscardedUntilMillis(EventFilter filter) {
    return listOrdinals(filter).mapToLong(header::getDiscardedUntilMillis).reduce(0, Math::max);
  }

  private static Stream<Integer> listOrdinals(EventFilter filter) {
    return EventClass.ALL.stream().filter(filter::mayAcceptClass).map(EventClass::ordinal);
  }

  boolean isClosed() {
    return isClosed;
  }

  @Override
  public void close() {
    isClosed = true;
  }
}
