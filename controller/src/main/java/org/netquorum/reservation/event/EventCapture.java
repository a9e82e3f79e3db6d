package org.netquorum.reservation.event;

import com.google.common.base.Suppliers;
import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import java.io.IOException;
import java.lang.ref.Reference;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.netquorum.reservation.wire.StoredEvents;

/**
 * The events of an {@link EventHistory} at one log index. It shares the history's pages, which are
 * not reused until it is closed or unreachable; it must not be read after it is closed.
 */
public final class EventCapture implements AutoCloseable {
  private final long lastNumber;
  private final int peakRecordCount;
  private final ByteString preemptedSlots;

  /** Those without a tenant come first, in the order of their classes. */
  private final List<CapturedRing> rings;

  private volatile boolean isClosed;

  EventCapture(
      long lastNumber, int peakRecordCount, ByteString preemptedSlots, List<CapturedRing> rings) {
    this.lastNumber = lastNumber;
    this.peakRecordCount = peakRecordCount;
    this.preemptedSlots = preemptedSlots;
    this.rings = rings;
  }

  public StoredEvents getHeader() {
    StoredEvents.Builder header =
        StoredEvents.newBuilder()
            .setLastNumber(lastNumber)
            .setPeakRecordCount(peakRecordCount)
            .setPreemptedSlots(preemptedSlots);
    for (CapturedRing ring : rings) {
      ByteString tenant = ring.tenant();
      if (tenant == null) {
        header
            .addPageCounts(ring.pages().size())
            .addDiscardedUntilMillis(ring.discardedUntilMillis());
      } else {
        header
            .addTenantRingsBuilder()
            .setEventClass(ring.eventClass().ordinal())
            .setTenant(tenant)
            .setPageCount(ring.pages().size())
            .setDiscardedUntilMillis(ring.discardedUntilMillis());
      }
    }
    return header.build();
  }

  public long getLastNumber() {
    return lastNumber;
  }

  public void writePages(CodedOutputStream output) throws IOException {
    try {
      for (CapturedPage page : rings.stream().flatMap(ring -> ring.pages().stream()).toList()) {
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
    // Only a query that meets an event before its interval pays for this scan.
    Supplier<Long> sinceNumber = Suppliers.memoize(() -> findSinceNumber(filter));
    mergeRings(
        filter,
        event -> filter.acceptsTime(event, sinceNumber),
        isNewestFirst,
        firstNumber,
        visitor);
  }

  /** Returns {@link Long#MAX_VALUE} if no event has the first time of {@code filter}. */
  private long findSinceNumber(EventFilter filter) {
    long[] number = {Long.MAX_VALUE};
    mergeRings(
        filter,
        filter::hasSinceTime,
        /* isNewestFirst= */ false,
        /* firstNumber= */ 0,
        event -> {
          number[0] = event.getNumber();
          return false;
        });
    return number[0];
  }

  private void mergeRings(
      EventFilter filter,
      Predicate<EventReader> timeTest,
      boolean isNewestFirst,
      long firstNumber,
      Predicate<EventReader> visitor) {
    Comparator<EventCursor> oldestFirst =
        Comparator.comparingLong(cursor -> cursor.event.getNumber());
    var cursors = new PriorityQueue<>(isNewestFirst ? oldestFirst.reversed() : oldestFirst);
    try {
      listRings(filter)
          .map(ring -> new EventCursor(ring, filter, timeTest, isNewestFirst, firstNumber))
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
    return listRings(filter).mapToLong(CapturedRing::discardedUntilMillis).reduce(0, Math::max);
  }

  private Stream<CapturedRing> listRings(EventFilter filter) {
    List<EventClass> sharedClasses = filter.listClasses(/* isTenantRing= */ false);
    List<EventClass> tenantClasses = filter.listClasses(/* isTenantRing= */ true);
    return rings.stream()
        .filter(ring ->
            (ring.tenant() == null ? sharedClasses : tenantClasses).contains(ring.eventClass())
                && filter.mayAcceptTenant(ring.tenant()));
  }

  boolean isClosed() {
    return isClosed;
  }

  @Override
  public void close() {
    isClosed = true;
  }
}
