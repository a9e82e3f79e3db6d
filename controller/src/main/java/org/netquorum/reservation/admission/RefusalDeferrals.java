package org.netquorum.reservation.admission;

import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.netquorum.model.Demand;
import org.netquorum.model.EncodedRecord;
import org.netquorum.model.ReservationRecord.Phase;
import org.netquorum.reservation.state.LinkBookings;
import org.netquorum.reservation.state.Outcome;
import org.netquorum.reservation.state.PathRequirement;
import org.netquorum.reservation.state.ReplicaState;
import org.netquorum.reservation.state.Resize;
import org.netquorum.reservation.state.SwitchShortage;
import org.netquorum.reservation.state.WireValues;
import org.netquorum.reservation.wire.Refusal;
import org.netquorum.reservation.wire.Request;
import org.netquorum.runtime.Scheduler;

/**
 * Keeps a release or shrink in progress from causing a definite refusal. The log books the
 * bandwidth, labels, table entries and slot until the confirmation. A request that may fit without
 * them is deferred until the confirmation arrives. If none arrives in time, the request gets a
 * retryable error instead of the refusal.
 *
 * <p>A request waits only for releases that the first scan after its refusal finds. Later ones are
 * concurrent with it, and waiting for them too could last indefinitely.
 */
final class RefusalDeferrals {
  private static final long RELEASE_TIMEOUT_NANOS = 1_000_000_000L;

  /** All deferred requests share one scan of the unconfirmed records per period. */
  private static final long RETRY_PERIOD_NANOS = RELEASE_TIMEOUT_NANOS / 50;

  /** The period per scanned record, which keeps the scans of a backlog to a few percent. */
  private static final long PERIOD_NANOS_PER_RECORD = 10_000;

  private static final int MAX_DEFERRED_COUNT = 4096;
  private static final long NO_RELEASE = Long.MAX_VALUE;

  /** The last sequence number, the number of scans and the time at a request's first refusal. */
  record Deferral(long lastSequence, long scanCount, long startNanos) {}

  private record Retry(long dueNanos, Runnable task) {}

  /** No request waits again for the {@code expired} releases, whose ingress does not answer. */
  private record UnconfirmedReleases(ReleaseIndex recent, ReleaseIndex expired) {}

  private final ReplicaState state;
  private final Scheduler scheduler;
  private List<Retry> retries = new ArrayList<>();

  /** The last scan. It has every release that a request from before the scan may still await. */
  private UnconfirmedReleases releases =
      new UnconfirmedReleases(new ReleaseIndex(), new ReleaseIndex());

  private long scanCount;
  private int scannedRecordCount;

  /** A request has waited the whole timeout for the releases up to this sequence number. */
  private long expiredSequence;

  RefusalDeferrals(ReplicaState state, Scheduler scheduler) {
    this.state = state;
    this.scheduler = scheduler;
  }

  /**
   * Returns {@code outcome} if it may be decided now, or {@code RELEASE_UNCONFIRMED}, or null after
   * arranging a call of {@code retry}, which must decide the request again.
   *
   * @param resize null unless the request resizes a reservation
   */
  @Nullable Outcome checkOutcome(
      PendingProposal pending,
      Request request,
      @Nullable Resize resize,
      Outcome outcome,
      Runnable retry) {
    if (outcome == Outcome.EGRESS_UNCONFIRMED) {
      return tryDeferUntilTimeout(pending, retry) ? null : outcome;
    }
    if (!mayDependOnRelease(request, resize, outcome)) {
      return outcome;
    }
    if (pending.deferral == null) {
      pending.deferral = new Deferral(state.getLastSequence(), scanCount, scheduler.getNanos());
    }
    Deferral deferral = pending.deferral;
    long elapsedNanos = scheduler.getNanos() - deferral.startNanos();
    long remainingNanos = RELEASE_TIMEOUT_NANOS - elapsedNanos;
    if (scanCount > deferral.scanCount()) {
      if (releases.recent().findFirstScan(request, resize, outcome) > deferral.scanCount()) {
        return releases.expired().findFirstScan(request, resize, outcome) == NO_RELEASE
            ? outcome
            : Outcome.RELEASE_UNCONFIRMED;
      }
      if (remainingNanos <= 0) {
        expiredSequence = Math.max(expiredSequence, deferral.lastSequence());
        return Outcome.RELEASE_UNCONFIRMED;
      }
    }
    if (retries.size() >= MAX_DEFERRED_COUNT) {
      return Outcome.RELEASE_UNCONFIRMED;
    }
    // On busy links, each retry may need a search. The intervals between those double.
    long delayNanos = pending.searchCount == 0 ? 0 : Math.min(elapsedNanos, remainingNanos);
    pending.reportDeferral();
    addRetry(new Retry(scheduler.getNanos() + delayNanos, retry));
    return null;
  }

  /** Returns false once {@code pending} has waited too long. Otherwise {@code retry} runs soon. */
  boolean tryDeferUntilTimeout(PendingProposal pending, Runnable retry) {
    long nowNanos = scheduler.getNanos();
    pending.deferralDeadlineNanos =
        Math.min(pending.deferralDeadlineNanos, nowNanos + RELEASE_TIMEOUT_NANOS);
    if (nowNanos >= pending.deferralDeadlineNanos || retries.size() >= MAX_DEFERRED_COUNT) {
      return false;
    }
    pending.reportDeferral();
    addRetry(new Retry(nowNanos, retry));
    return true;
  }

  private void addRetry(Retry retry) {
    if (retries.isEmpty()) {
      scheduler.schedule(
          Math.clamp(
              PERIOD_NANOS_PER_RECORD * scannedRecordCount,
              RETRY_PERIOD_NANOS,
              RELEASE_TIMEOUT_NANOS / 5),
          this::retryRequests);
    }
    retries.add(retry);
  }

  /** A test without a scan of the records, which lets most refusals pass at once. */
  private boolean mayDependOnRelease(Request request, @Nullable Resize resize, Outcome outcome) {
    return switch (outcome) {
      case STATE_FULL, LABELS_EXHAUSTED -> state.findNextAwaitedSlot(0) >= 0;
      case NO_CAPACITY -> {
        if (state.findNextAwaitedSlot(0) < 0) {
          yield false;
        }
        SwitchShortage shortage = findShortage(request, resize);
        yield shortage == null
            ? findRetiringLinks(request, resize).findAny().isPresent()
            : shortage.endsWithConfirmations();
      }
      default -> false;
    };
  }

  private static Demand getDemand(Request request, @Nullable Resize resize) {
    return resize == null ? WireValues.decodeDemand(request.getDemand()) : resize.record().demand();
  }

  private @Nullable SwitchShortage findShortage(Request request, @Nullable Resize resize) {
    LinkBookings bookings = state.getBookings();
    PathRequirement path = RequestRules.createRequirement(request, resize);
    return SwitchShortage.findForRequest(
        bookings, path, resize, link -> bookings.hasCapacity(link, path));
  }

  /** Returns the full links of a refusal that have room for it without the retiring bookings. */
  private IntStream findRetiringLinks(Request request, @Nullable Resize resize) {
    Refusal refusal = request.getRefusal();
    PathRequirement path = RequestRules.createRequirement(request, resize);
    return IntStream.range(0, refusal.getFullLinksCount())
        .map(refusal::getFullLinks)
        .filter(link -> state.getBookings().fitsAfterConfirmations(link, path));
  }

  private void retryRequests() {
    List<Retry> waiting = retries;
    retries = new ArrayList<>();
    releases = scanReleases();
    scanCount++;
    for (Retry retry : waiting) {
      if (retry.dueNanos() <= scheduler.getNanos()) {
        retry.task().run();
      } else {
        addRetry(retry);
      }
    }
  }

  private UnconfirmedReleases scanReleases() {
    ReleaseIndex recent = new ReleaseIndex();
    ReleaseIndex expired = new ReleaseIndex();
    recent.scansByRecord.ensureCapacity(releases.recent().scansByRecord.size());
    scannedRecordCount = 0;
    for (int slot = state.findNextAwaitedSlot(0);
        slot >= 0;
        slot = state.findNextAwaitedSlot(slot + 1)) {
      scannedRecordCount++;
      EncodedRecord record = Objects.requireNonNull(state.viewRecord(slot));
      if (record.hasRetiringBandwidth() || record.getPhase() == Phase.RELEASED) {
        long firstScan =
            Math.min(
                scanCount,
                Math.min(
                    releases.recent().getFirstScan(record),
                    releases.expired().getFirstScan(record)));
        (record.getAwaitedRevision() <= expiredSequence ? expired : recent)
            .addRecord(record, firstScan);
      }
    }
    return new UnconfirmedReleases(recent, expired);
  }

  /** For each resource, the first scan that found one of its unconfirmed releases. */
  private final class ReleaseIndex {
    /**
     * By {@code createdRevision}: the index of the scan since which a record has had retiring
     * bandwidth. Its revision cannot tell that, since later writes may have followed an unconfirmed
     * shrink.
     */
    private final Long2LongOpenHashMap scansByRecord = new Long2LongOpenHashMap();

    /** Caches {@link #computeLinkScan} for the few links that refusals name. */
    private final Int2LongOpenHashMap scansByLink = new Int2LongOpenHashMap();

    /** A released record holds a slot, and a binding label of each ingress switch. */
    private final Int2LongOpenHashMap scansBySource = new Int2LongOpenHashMap();

    /** Any of the records can hold table entries and access ports at its source and destination. */
    private final Int2LongOpenHashMap scansByEndpoint = new Int2LongOpenHashMap();

    private long slotScan = NO_RELEASE;

    void addRecord(EncodedRecord record, long firstScan) {
      if (record.getPhase() == Phase.RELEASED) {
        slotScan = Math.min(slotScan, firstScan);
        scansBySource.mergeLong(record.getSource(), firstScan, Math::min);
        if (record.isBidirectional()) {
          scansBySource.mergeLong(record.getDestination(), firstScan, Math::min);
        }
      }
      scansByEndpoint.mergeLong(record.getSource(), firstScan, Math::min);
      scansByEndpoint.mergeLong(record.getDestination(), firstScan, Math::min);
      scansByRecord.put(record.getCreatedRevision(), firstScan);
    }

    long getFirstScan(EncodedRecord record) {
      return scansByRecord.getOrDefault(record.getCreatedRevision(), NO_RELEASE);
    }

    private long computeLinkScan(int link) {
      LongSummaryStatistics scans = new LongSummaryStatistics();
      state.forEachRetiringRecord(IntSet.of(link), record -> scans.accept(getFirstScan(record)));
      return scans.getCount() == 0 ? NO_RELEASE : scans.getMin();
    }

    private long getLinkScan(int link) {
      return scansByLink.computeIfAbsent(link, this::computeLinkScan);
    }

    private long computeSwitchScan(int switchIndex) {
      return IntStream.of(state.getInventory().getAllOutgoingLinks(switchIndex))
          .mapToLong(link -> getLinkScan(link ^ 1))
          .reduce(scansByEndpoint.getOrDefault(switchIndex, NO_RELEASE), Math::min);
    }

    /**
     * Returns the first scan that found a release on which {@code refusal} may depend, or {@code
     * NO_RELEASE}.
     */
    long findFirstScan(Request request, @Nullable Resize resize, Outcome refusal) {
      if (refusal == Outcome.STATE_FULL) {
        return slotScan;
      }
      if (refusal == Outcome.LABELS_EXHAUSTED) {
        return getDemand(request, resize).listDirections().stream()
            .mapToLong(direction -> scansBySource.getOrDefault(direction.source(), NO_RELEASE))
            .reduce(NO_RELEASE, Math::min);
      }
      SwitchShortage shortage = findShortage(request, resize);
      if (shortage != null) {
        return computeSwitchScan(shortage.switchIndex());
      }
      LinkBookings bookings = state.getBookings();
      PathRequirement path = RequestRules.createRequirement(request, resize);
      return findRetiringLinks(request, resize)
          .mapToLong(link ->
              bookings.hasFreeTransitRule(link, path)
                  ? Math.min(
                      getLinkScan(link),
                      path.isBidirectional() ? getLinkScan(link ^ 1) : NO_RELEASE)
                  : computeSwitchScan(bookings.getInventory().getTarget(link)))
          .min()
          .orElse(NO_RELEASE);
    }
  }
}
