package org.netquorum.view.feed;

import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import org.netquorum.view.peer.Peers;
import org.netquorum.view.peer.ViewClock;
import org.netquorum.view.wire.FeedCursor;
import org.netquorum.view.wire.SwitchReport;
import org.netquorum.view.wire.ViewMessage;

/** The feeds of all owner processes, this one included. Keeps the topology table up to date. */
public final class FeedStore {
  private static final long FORWARDED_AGE_NANOS = 2 * ViewClock.MAX_AGE_NANOS;

  /** The age up to which a feed of a live controller has reported link states. */
  private static final long LIVE_AGE_NANOS = 4 * ViewClock.MAX_AGE_NANOS;

  private static final long RETENTION_TICKS = 20 * ViewClock.MAX_AGE_TICKS;

  private final Peers peers;
  private final ViewClock clock;
  private final TopologyTable table;
  private final SwitchTable switchTable;
  private final SwitchClaims claims;
  private final Feed localFeed;
  private final Long2ObjectOpenHashMap<Feed> feedsByStream = new Long2ObjectOpenHashMap<>();
  private final List<Feed> feeds = new ArrayList<>();
  private long reportCount;

  public FeedStore(Peers peers, ViewClock clock, TopologyTable table, SwitchTable switchTable) {
    this.peers = peers;
    this.clock = clock;
    this.table = table;
    this.switchTable = switchTable;
    claims = new SwitchClaims(clock);
    localFeed = addFeed(peers.getLocalStream());
  }

  public SwitchClaims getClaims() {
    return claims;
  }

  public Feed getLocalFeed() {
    return localFeed;
  }

  List<Feed> getFeeds() {
    return feeds;
  }

  public @Nullable Feed findFeed(long stream) {
    return feedsByStream.get(stream);
  }

  /** Returns the number of switch reports applied since boot. */
  public long getReportCount() {
    return reportCount;
  }

  /** As {@link #getReportCount}, without the flaps of damped ports, which searches avoid anyway. */
  public long getUrgentReportCount() {
    return reportCount - table.getDampedReportCount();
  }

  /** Publishes a report of this controller under the next sequence. */
  public void publishReport(SwitchReport.Builder report) {
    applyReport(localFeed, Report.encode(report.setSequence(advanceLocalSequence()).build()));
  }

  public long advanceLocalSequence() {
    localFeed.changedTick = clock.getTick();
    return ++localFeed.sequence;
  }

  public void advanceWatermark(Feed feed, long lastVerifiedNanos) {
    if (lastVerifiedNanos > feed.lastVerifiedNanos) {
      feed.lastVerifiedNanos = lastVerifiedNanos;
      feed.refreshedTick = clock.getTick();
      if (!feed.fresh && clock.isFresh(lastVerifiedNanos)) {
        table.setFeedFresh(feed, true);
      }
    }
  }

  /** Returns false, and applies nothing, if there is a gap before {@code delta}. */
  boolean applyDelta(int senderId, Delta delta, long echoNanos) throws IOException {
    if (delta.stream == localFeed.stream) {
      return true;
    }
    Feed known = feedsByStream.get(delta.stream);
    if (known == null && feeds.size() == TopologyTable.MAX_FEED_COUNT) {
      throw new IOException("the feed count exceeds " + TopologyTable.MAX_FEED_COUNT);
    }
    Feed feed = known == null ? addFeed(delta.stream) : known;
    if (delta.fromSequence > feed.sequence) {
      return false;
    }
    if (delta.toSequence > feed.sequence) {
      table.prefetchEntries(delta.reports);
      delta.readReports(report -> {
        if (report.sequence > feed.sequence) {
          applyReport(feed, report);
        }
      });
      feed.sequence = delta.toSequence;
      feed.changedTick = clock.getTick();
      feed.loadWriteQuorum = Math.max(1, delta.loadWriteQuorum);
    }
    feed.advancePeerSequence(senderId, delta.toSequence);
    advanceWatermark(feed, ViewClock.decodeVerifiedNanos(echoNanos, delta.ageMicros));
    return true;
  }

  void applyCursor(int senderId, FeedCursor cursor) {
    Feed feed = feedsByStream.get(cursor.getStream());
    if (feed != null) {
      feed.setPeerSequence(senderId, Math.max(0, cursor.getSequence()));
    }
  }

  /** Replaces all assumptions about the peer: it lacks every feed that has no cursor. */
  void applyCompleteCursors(int senderId, List<FeedCursor> cursors) {
    feeds.forEach(feed -> feed.setPeerSequence(senderId, 0));
    cursors.forEach(cursor -> applyCursor(senderId, cursor));
  }

  void addCursors(ViewMessage.Builder message) {
    feeds.forEach(feed -> message.addCursors(feed.createCursor()));
  }

  /** Returns whether the peer lacks a change of a feed whose controller passes {@code filter}. */
  boolean hasChanges(int peerId, IntPredicate filter) {
    long nowNanos = clock.getNanos();
    for (Feed feed : feeds) {
      if (feed.getPeerSequence(peerId) < feed.sequence
          && isForwarded(feed, peerId, filter, nowNanos)) {
        return true;
      }
    }
    return false;
  }

  /** Adds the watermark, and what the peer lacks, of each feed that passes {@code filter}. */
  void addDeltas(ViewMessage.Builder message, int peerId, IntPredicate filter) {
    long nowNanos = clock.getNanos();
    long ageReferenceNanos = peers.getAgeReferenceNanos(peerId);
    for (Feed feed : feeds) {
      if (isForwarded(feed, peerId, filter, nowNanos)) {
        message.addDeltas(feed.createDelta(feed.getPeerSequence(peerId), ageReferenceNanos));
        feed.advancePeerSequence(peerId, feed.sequence);
      }
    }
  }

  /** Marks overdue values as stale, and forgets the feeds of processes that have ended. */
  public void expireFeeds() {
    long oldestNanos = clock.getNanos();
    List<Feed> liveFeeds = new ArrayList<>();
    for (Iterator<Feed> iterator = feeds.iterator(); iterator.hasNext(); ) {
      Feed feed = iterator.next();
      if (feed.fresh && !clock.isFresh(feed.lastVerifiedNanos)) {
        table.setFeedFresh(feed, false);
      }
      boolean isLive =
          feed.lastVerifiedNanos > clock.getNanos() - LIVE_AGE_NANOS
              && peers.isAlive(Peers.getControllerId(feed.stream));
      table.setFeedLive(feed, isLive);
      if (isLive) {
        liveFeeds.add(feed);
      }
      if (feed.fresh) {
        oldestNanos = Math.min(oldestNanos, feed.lastVerifiedNanos);
      } else if (feed.stream != localFeed.stream
          && clock.getTicksSince(feed.refreshedTick) > RETENTION_TICKS) {
        iterator.remove();
        feedsByStream.remove(feed.stream);
        table.removeFeed(feed);
        feed.reports = new ReportLog();
      }
    }
    table.setLiveWatermarks(LiveWatermarks.of(liveFeeds));
    table.completeExpiry(oldestNanos);
  }

  private static boolean isForwarded(Feed feed, int peerId, IntPredicate filter, long nowNanos) {
    int controllerId = Peers.getControllerId(feed.stream);
    return controllerId != peerId
        && nowNanos - feed.lastVerifiedNanos < FORWARDED_AGE_NANOS
        && filter.test(controllerId);
  }

  private void applyReport(Feed feed, Report report) {
    reportCount++;
    feed.reports.add(report);
    if (report.details == null) {
      // Nearly every report of a storm would only repeat the claim of the previous one.
      if (report.excluded || !table.isIncluded(feed, report.switchIndex)) {
        claims.recordReport(feed, report);
      }
      table.applyReport(feed, report);
    } else {
      switchTable.applyDetails(report.switchIndex, report.epoch, report.details);
    }
  }

  private Feed addFeed(long stream) {
    Feed feed = new Feed(stream, clock.getTick());
    feedsByStream.put(stream, feed);
    feeds.add(feed);
    table.addFeed(feed);
    return feed;
  }
}
