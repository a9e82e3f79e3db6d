package org.netquorum.view.feed;

import java.util.Arrays;
import java.util.List;
import org.netquorum.view.peer.ViewClock;

/**
 * The watermarks of the feeds of live owners in one tick, for other threads. A watermark stays
 * valid for all later reports of its feed.
 */
final class LiveWatermarks {
  private final long[] nanosBySlot;
  private final boolean hasStaleFeed;

  private LiveWatermarks(long[] nanosBySlot, boolean hasStaleFeed) {
    this.nanosBySlot = nanosBySlot;
    this.hasStaleFeed = hasStaleFeed;
  }

  static LiveWatermarks of(List<Feed> liveFeeds) {
    long[] nanosBySlot =
        new long[liveFeeds.stream().mapToInt(feed -> feed.slot).max().orElse(0) + 1];
    Arrays.fill(nanosBySlot, ViewClock.NEVER);
    liveFeeds.forEach(feed -> nanosBySlot[feed.slot] = feed.lastVerifiedNanos);
    return new LiveWatermarks(nanosBySlot, liveFeeds.stream().anyMatch(feed -> !feed.fresh));
  }

  boolean hasStaleFeed() {
    return hasStaleFeed;
  }

  /** Returns {@link ViewClock#NEVER} if {@code slot} has no live feed. */
  long getVerifiedNanos(int slot) {
    return slot < nanosBySlot.length ? nanosBySlot[slot] : ViewClock.NEVER;
  }
}
