package org.netquorum.reservation.event;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.netquorum.model.EncodedRecord;

/**
 * The events of one {@link EventClass} from cluster version 5 on, in one ring per tenant. The rings
 * share the limit of the class, and only the largest loses events. So a tenant that is within an
 * equal share keeps its events, whatever the others write.
 */
final class TenantRings {
  /** A page is a small part of its ring, so discarding one leaves most of the tenant's events. */
  private static final int MIN_PAGE_COUNT = 8;

  private static final int MIN_PAGE_BYTES = 256;

  /** Leaves room for the estimated size of the event that ends a page. */
  private static final int PAGE_MARGIN_BYTES = 512;

  /** Leaves the documented 25,000 events after pages of much smaller ones are discarded. */
  private static final int REQUIRED_EVENT_COUNT = 32_768;

  private static final Comparator<TenantRing> LARGEST_FIRST =
      Comparator.<TenantRing>comparingLong(entry -> -entry.ring.getByteCount())
          .thenComparing(entry -> entry.key);

  private static final class TenantRing {
    final ByteBuffer key;
    final EventRing ring = new EventRing();

    /** Null if the ring has changed since its last capture. */
    @Nullable CapturedRing captured;

    TenantRing(ByteBuffer key) {
      this.key = key;
    }
  }

  private final EventClass eventClass;

  /** Holds the events of version 4, and the time of the last event of each removed ring. */
  private final EventRing sharedRing;

  private final TreeMap<ByteBuffer, TenantRing> ringsByTenant = new TreeMap<>();

  /** Arrays of discarded pages, which no capture refers to. */
  private final ArrayDeque<byte[]> freeArrays = new ArrayDeque<>();

  private ByteBuffer searchKey = ByteBuffer.allocate(0);
  private long byteCount;

  /** Without those of {@link #sharedRing}. */
  private int eventCount;

  TenantRings(EventClass eventClass, EventRing sharedRing) {
    this.eventClass = eventClass;
    this.sharedRing = sharedRing;
  }

  /**
   * Returns the ring of the record's tenant, with an open page. The caller appends the next event
   * of {@code writer}, and calls {@link #finishEvent}.
   */
  EventRing startEvent(EncodedRecord record, EventWriter writer) {
    int keyLength = record.getTenantByteCount();
    if (keyLength > searchKey.capacity()) {
      searchKey = ByteBuffer.allocate(keyLength);
    }
    if (keyLength > 0) {
      record.copyTenantBytes(searchKey.array(), 0);
    }
    TenantRing entry = ringsByTenant.get(searchKey.limit(keyLength));
    if (entry == null) {
      entry = addRing(ByteString.copyFrom(searchKey.array(), 0, keyLength));
    }
    EventRing ring = entry.ring;
    entry.captured = null;
    byteCount -= ring.getByteCount();
    int pageBytes =
        Math.clamp(ring.getClosedBytes() / MIN_PAGE_COUNT, MIN_PAGE_BYTES, EventRing.PAGE_BYTES);
    if (ring.needsPage(pageBytes)) {
      ring.startPage(
          allocateArray(pageBytes), writer.lastNumber + 1, writer.timeMillis, writer.revision);
    }
    return ring;
  }

  void finishEvent(EventRing ring) {
    byteCount += ring.getByteCount();
    eventCount++;
  }

  long getByteCount() {
    return byteCount + sharedRing.getByteCount();
  }

  /**
   * Returns the size of {@link #REQUIRED_EVENT_COUNT} average events per ring. Requires one event.
   */
  long computeRequiredBytes() {
    return getByteCount() * REQUIRED_EVENT_COUNT / eventCount * ringsByTenant.size();
  }

  private TenantRing addRing(ByteString tenant) {
    TenantRing entry = new TenantRing(ByteBuffer.wrap(tenant.toByteArray()));
    ringsByTenant.put(entry.key, entry);
    return entry;
  }

  private byte[] allocateArray(int pageBytes) {
    if (pageBytes < EventRing.PAGE_BYTES) {
      // The next page of a growing ring ends later.
      return new byte[pageBytes + pageBytes / MIN_PAGE_COUNT + PAGE_MARGIN_BYTES];
    }
    return freeArrays.isEmpty() ? new byte[EventRing.ARRAY_BYTES] : freeArrays.remove();
  }

  /** Frees a whole array below {@code limitBytes}, which amortizes the sorting of the rings. */
  void discardEvents(long limitBytes, long timeMillis, boolean hasOpenCapture) {
    long targetBytes = limitBytes - EventRing.ARRAY_BYTES;
    while (sharedRing.getByteCount() > 0 && getByteCount() > targetBytes) {
      sharedRing.discardOldestPage(timeMillis);
    }
    PriorityQueue<TenantRing> queue = new PriorityQueue<>(LARGEST_FIRST);
    queue.addAll(ringsByTenant.values());
    while (byteCount > targetBytes) {
      TenantRing largest = queue.remove();
      largest.captured = null;
      byteCount -= largest.ring.getByteCount();
      eventCount -= largest.ring.getOldestPage().countEvents();
      byte[] data = largest.ring.discardOldestPage(timeMillis);
      byteCount += largest.ring.getByteCount();
      if (!hasOpenCapture && data.length == EventRing.ARRAY_BYTES && freeArrays.size() < 2) {
        freeArrays.add(data);
      }
      if (largest.ring.getByteCount() > 0) {
        queue.add(largest);
      } else {
        ringsByTenant.remove(largest.key);
        sharedRing.setDiscardedUntilMillis(timeMillis);
      }
    }
  }

  /** Adds the rings to {@code result}, in time proportional to their number and changed pages. */
  void captureRings(List<CapturedRing> result) {
    for (TenantRing entry : ringsByTenant.values()) {
      if (entry.captured == null) {
        entry.captured =
            entry.ring.captureRing(eventClass, ByteString.copyFrom(entry.key.duplicate()));
      }
      result.add(entry.captured);
    }
  }

  /** Adds a ring of a snapshot. */
  void loadRing(ByteString tenant, List<byte[]> pages, long discardedUntilMillis) {
    EventRing ring = addRing(tenant).ring;
    pages.forEach(data -> eventCount += ring.loadPage(data).countEvents());
    ring.setDiscardedUntilMillis(discardedUntilMillis);
    byteCount += ring.getByteCount();
  }
}
