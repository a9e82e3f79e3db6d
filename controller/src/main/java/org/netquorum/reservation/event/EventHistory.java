package org.netquorum.reservation.event;

import com.google.protobuf.CodedInputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;
import org.netquorum.model.DecisionCause;
import org.netquorum.model.EncodedRecord;
import org.netquorum.model.IdentifierLowerBounds;
import org.netquorum.model.ReservationRecord.Phase;
import org.netquorum.model.VersionRange;
import org.netquorum.reservation.wire.StoredEvents;

/**
 * The events of one replica: a function of the applied log, with a limit per {@link EventClass}.
 * Once a large ring is full, recording a revision allocates no memory. One thread owns it.
 */
public final class EventHistory {
  public static final int NO_LINK = -1;

  private final boolean storesEvents;
  private final EventRing[] rings = new EventRing[EventClass.ALL.size()];
  private final TenantRings[] tenantRings = new TenantRings[rings.length];
  private final EventWriter writer = new EventWriter();
  private final RevisionComparison comparison = new RevisionComparison();
  private final LinkFailures failures = new LinkFailures();
  private final PreemptedSlots preemptedSlots = new PreemptedSlots();

  /** Weak, since the log may discard a captured snapshot without closing it. */
  private final Set<EventCapture> openCaptures = Collections.newSetFromMap(new WeakHashMap<>());

  /** It never decreases, so releasing reservations discards no event. */
  private int peakRecordCount;

  private IntSupplier clusterVersion = VersionRange.SUPPORTED::max;

  public EventHistory() {
    this(/* storesEvents= */ true);
  }

  private EventHistory(boolean storesEvents) {
    this.storesEvents = storesEvents;
    Arrays.setAll(rings, _ -> new EventRing());
    Arrays.setAll(
        tenantRings, ordinal -> new TenantRings(EventClass.ALL.get(ordinal), rings[ordinal]));
  }

  /** Sets the source of the version whose formats and limits apply. */
  public void setClusterVersion(IntSupplier version) {
    clusterVersion = version;
  }

  /** Returns a history that stores nothing, but whose {@link #getLimitBytes} follows this one's. */
  public EventHistory copyLimits() {
    EventHistory copy = new EventHistory(/* storesEvents= */ false);
    copy.peakRecordCount = peakRecordCount;
    return copy;
  }

  /** Returns the size up to which the events may grow. */
  public long getLimitBytes() {
    long limitBytes = 0;
    for (int ordinal = 0; ordinal < rings.length; ordinal++) {
      limitBytes += computeLimitBytes(EventClass.ALL.get(ordinal));
    }
    return limitBytes;
  }

  private long computeLimitBytes(EventClass eventClass) {
    return eventClass.computeLimitBytes(peakRecordCount, clusterVersion.getAsInt());
  }

  /**
   * Sets the context of the following events. A {@code timeMillis} of 0 suppresses them: earlier
   * releases logged no time, and their snapshots have no events, so their logs must yield none.
   */
  public void startChange(
      long timeMillis,
      long revision,
      DecisionCause cause,
      int causeLink,
      int controllerId,
      long tokenId) {
    writer.timeMillis = timeMillis;
    writer.revision = revision;
    writer.cause = cause;
    writer.causeLink = causeLink;
    writer.controllerId = controllerId;
    writer.tokenId = tokenId;
  }

  /** Continues above the numbers that lost log entries may have used before {@code timeMicros}. */
  public void skipLostNumbers(long timeMicros) {
    writer.lastNumber = IdentifierLowerBounds.computeIndexLowerBound(writer.lastNumber, timeMicros);
  }

  /** Records a change of a record if the current decision has revised it. */
  public void recordChange(@Nullable EncodedRecord before, EncodedRecord after, int recordCount) {
    if (after.getRevision() != writer.revision || writer.timeMillis == 0) {
      return;
    }
    peakRecordCount = Math.max(peakRecordCount, recordCount);
    if (!storesEvents) {
      return;
    }
    EventKind kind = comparison.compareRecords(before, after);
    if (before != null && before.getRevision() == after.getRevision()) {
      // A further operation of the same decision, such as that of another leg.
      if (kind == EventKind.REVISED || before.getPhase() != Phase.ACTIVE) {
        return;
      }
    } else if (LinkFailures.isLinkFailure(writer.cause, writer.causeLink)) {
      countFailure(kind);
    }
    writeRevision(kind, before, after);
  }

  private void writeRevision(EventKind kind, @Nullable EncodedRecord before, EncodedRecord after) {
    int version = clusterVersion.getAsInt();
    if (version < VersionRange.SECOND_VERSION) {
      writer.writeRevision(prepareRing(kind), kind, before, after, comparison, version);
      return;
    }
    EventClass eventClass = preemptedSlots.registerEvent(after.getSlot(), kind, writer.cause);
    TenantRings classRings = tenantRings[eventClass.ordinal()];
    EventRing ring = classRings.startEvent(after, writer);
    writer.writeRevision(ring, kind, before, after, comparison, version);
    classRings.finishEvent(ring);
    long limitBytes =
        Math.clamp(
            classRings.computeRequiredBytes(),
            eventClass.computeBaseLimitBytes(peakRecordCount),
            computeLimitBytes(eventClass));
    if (classRings.getByteCount() > limitBytes) {
      classRings.discardEvents(limitBytes, writer.timeMillis, hasOpenCapture());
    }
  }

  private boolean hasOpenCapture() {
    openCaptures.removeIf(EventCapture::isClosed);
    return !openCaptures.isEmpty();
  }

  private void countFailure(EventKind kind) {
    int version = clusterVersion.getAsInt();
    while (!failures.tryCount(writer.cause, writer.causeLink, writer.timeMillis, kind, version)) {
      EventRing.Page page = writer.writeLinkFailure(prepareRing(EventKind.LINK_FAILED));
      failures.addFailure(writer.cause, writer.causeLink, page, page.length);
    }
  }

  /** Returns whether an event of the current change would be stored. */
  public boolean isRecording() {
    return storesEvents && writer.timeMillis != 0;
  }

  public void recordEvent(OperatorEvent event) {
    if (isRecording()) {
      writer.writeOperatorEvent(prepareRing(event.kind()), event);
    }
  }

  private EventRing prepareRing(EventKind kind) {
    EventClass eventClass = EventClass.classifyEvent(kind, writer.cause);
    EventRing ring = rings[eventClass.ordinal()];
    if (ring.needsPage(EventRing.PAGE_BYTES)) {
      addPage(eventClass, ring);
    }
    return ring;
  }

  private void addPage(EventClass eventClass, EventRing ring) {
    ring.addPage(
        writer.lastNumber + 1,
        writer.timeMillis,
        writer.revision,
        computeLimitBytes(eventClass),
        hasOpenCapture());
    if (eventClass == EventClass.LINK_FAILURE) {
      failures.removeDiscardedFailures();
    }
  }

  /** Returns the current events for any one thread, in time proportional to their pages. */
  public EventCapture captureEvents() {
    List<CapturedRing> capturedRings = new ArrayList<>();
    for (EventClass eventClass : EventClass.ALL) {
      CapturedRing ring = rings[eventClass.ordinal()].captureRing(eventClass, /* tenant= */ null);
      // Release 0.4.0 cannot load a snapshot with this last class, whose ring has no pages.
      if (eventClass != EventClass.PREEMPTION || ring.discardedUntilMillis() != 0) {
        capturedRings.add(ring);
      }
    }
    for (TenantRings classRings : tenantRings) {
      classRings.captureRings(capturedRings);
    }
    EventCapture capture =
        new EventCapture(
            writer.lastNumber, peakRecordCount, preemptedSlots.captureSlots(), capturedRings);
    openCaptures.removeIf(EventCapture::isClosed);
    openCaptures.add(capture);
    return capture;
  }

  /** Fills this history, which must be new, with the result of {@link EventCapture#writePages}. */
  public void readPages(StoredEvents header, CodedInputStream input) throws IOException {
    writer.lastNumber = header.getLastNumber();
    peakRecordCount = header.getPeakRecordCount();
    preemptedSlots.loadSlots(header.getPreemptedSlots());
    for (int ordinal = 0; ordinal < header.getPageCountsCount(); ordinal++) {
      rings[ordinal].setDiscardedUntilMillis(header.getDiscardedUntilMillis(ordinal));
      for (int count = header.getPageCounts(ordinal); count > 0; count--) {
        EventRing.Page page = rings[ordinal].loadPage(input.readByteArray());
        if (ordinal == EventClass.LINK_FAILURE.ordinal()) {
          loadFailures(page);
        }
      }
    }
    for (StoredEvents.TenantRing stored : header.getTenantRingsList()) {
      List<byte[]> pages = new ArrayList<>();
      while (pages.size() < stored.getPageCount()) {
        pages.add(input.readByteArray());
      }
      tenantRings[stored.getEventClass()].loadRing(
          stored.getTenant(), pages, stored.getDiscardedUntilMillis());
    }
  }

  private void loadFailures(EventRing.Page page) {
    EventReader event = new EventReader(/* ringTenant= */ null);
    for (int offset = EventFormat.PAGE_HEADER_BYTES; offset < page.length; ) {
      event.readHead(page.data, offset);
      event.readBody();
      offset += EventFormat.readEventLength(page.data, offset);
      failures.addFailure(event.getCause(), event.getLink(), page, offset);
    }
  }
}
