package org.netquorum.view;

import com.google.protobuf.ByteString;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.netquorum.model.Inventory;
import org.netquorum.model.LinkState;
import org.netquorum.model.LinkStateTable;
import org.netquorum.view.wire.SwitchReport;

/**
 * The report of the highest epoch for each switch, and the link states that follow from them.
 * Reports are kept by position, so they may describe switches and links that the local inventory
 * does not have yet.
 */
final class TopologyTable implements LinkStateTable {
  static final int MAX_FEED_COUNT = 4095;
  private static final int FLAG_BITS = 4;
  private static final int FLAG_MASK = (1 << FLAG_BITS) - 1;

  /** The effective report of one switch. */
  static final class Entry {
    Feed feed;
    SwitchReport report;

    /** The last watermark that covered the switch, if the report is excluded. */
    private long excludedVouchedNanos = ViewClock.NEVER;

    private boolean excludedFresh;

    private Entry(Feed feed, SwitchReport report) {
      this.feed = feed;
      this.report = report;
    }

    boolean isFresh() {
      return report.getExcluded() ? excludedFresh : feed.fresh;
    }

    boolean isUnreachable() {
      return !report.getPorts().isEmpty() && report.getPorts().byteAt(0) == PortFlags.UNREACHABLE;
    }

    long getVouchedNanos() {
      return report.getExcluded() ? excludedVouchedNanos : feed.vouchedNanos;
    }
  }

  private final ViewClock clock;
  private final IntOpenHashSet freshExcludedSwitches = new IntOpenHashSet();
  private final AtomicLong changeCount = new AtomicLong();
  private final AtomicLong failureCount = new AtomicLong();
  private final AtomicIntegerArray recentFailedLinks = new AtomicIntegerArray(1 << 14);
  private volatile Inventory inventory = Inventory.EMPTY;
  private @Nullable Entry[] entries = new Entry[0];

  /**
   * By directed link: the {@link PortFlags}, and above them the slot of the feed whose watermark
   * covers them, or 0. A feed thus becomes stale or fresh at no cost per link, which overload would
   * multiply. An increment of {@link #changeCount} publishes each change.
   */
  private volatile char[] ends = new char[0];

  private final boolean[] staleBySlot = new boolean[MAX_FEED_COUNT + 1];
  private final BitSet usedSlots = new BitSet();
  private volatile long oldestVouchedNanos;
  private long portEventCount;

  TopologyTable(ViewClock clock) {
    this.clock = clock;
    oldestVouchedNanos = clock.getNanos();
  }

  @Override
  public LinkState getState(int directedLink) {
    return PortFlags.getLinkState(getLinkFlags(directedLink));
  }

  @Override
  public long getChangeCount() {
    return changeCount.get();
  }

  @Override
  public long getFailureCount() {
    return failureCount.get();
  }

  @Override
  public int getFailedLink(long failureNumber) {
    int link = recentFailedLinks.get((int) (failureNumber % recentFailedLinks.length()));
    return failureCount.get() - failureNumber < recentFailedLinks.length() ? link : -1;
  }

  @Override
  public boolean isCurrent() {
    return getAgeNanos() <= ViewClock.MAX_AGE_NANOS;
  }

  long getPortEventCount() {
    return portEventCount;
  }

  /** Returns the age of the oldest value that is not marked stale. Any thread. */
  long getAgeNanos() {
    return clock.getAgeNanos(oldestVouchedNanos);
  }

  /** Any thread. */
  int getFreshLinkCount() {
    char[] current = ends;
    int count = 0;
    for (int link = 0; link < current.length; link += 2) {
      int flags = getEndFlags(current[link]) | getEndFlags(current[link + 1]);
      LinkState state = PortFlags.getLinkState(flags);
      count +=
          state == LinkState.STALE
                  || state == LinkState.UNREACHABLE
                  || inventory.isLinkRemoved(link)
              ? 0
              : 1;
    }
    return count;
  }

  byte getLinkFlags(int directedLink) {
    char[] current = ends;
    return directedLink < current.length
        ? (byte) (getEndFlags(current[directedLink]) | getEndFlags(current[directedLink ^ 1]))
        : PortFlags.STALE;
  }

  boolean isEndStale(int directedLink) {
    return getEndFlags(ends[directedLink]) == PortFlags.STALE;
  }

  private int getEndFlags(char end) {
    return staleBySlot[end >> FLAG_BITS] ? PortFlags.STALE : end & FLAG_MASK;
  }

  Inventory getInventory() {
    return inventory;
  }

  @Nullable Entry findEntry(int switchIndex) {
    return switchIndex < entries.length ? entries[switchIndex] : null;
  }

  @Nullable Entry findFreshEntry(int switchIndex) {
    Entry entry = findEntry(switchIndex);
    return entry != null && entry.isFresh() ? entry : null;
  }

  void setInventory(Inventory grown) {
    int previousCount = ends.length;
    inventory = grown;
    char[] grownEnds = Arrays.copyOf(ends, grown.getDirectedLinkCount());
    Arrays.fill(grownEnds, previousCount, grownEnds.length, (char) PortFlags.STALE);
    ends = grownEnds;
    BitSet affectedSwitches = new BitSet();
    for (int link = previousCount; link < grownEnds.length; link++) {
      affectedSwitches.set(grown.getSource(link));
    }
    affectedSwitches.stream().forEach(this::updateLinks);
  }

  /** Must precede the watermark that arrives with {@code report}. */
  void applyReport(Feed feed, SwitchReport report) {
    int switchIndex = report.getSwitchIndex();
    if (switchIndex >= entries.length) {
      entries = Arrays.copyOf(entries, Math.max(switchIndex + 1, 2 * entries.length));
    }
    Entry entry = entries[switchIndex];
    if (entry == null) {
      entry = new Entry(feed, report);
      entries[switchIndex] = entry;
    } else if (report.getEpoch() > entry.report.getEpoch()) {
      recordSupersession(entry.feed, entry.report);
      entry.excludedVouchedNanos = ViewClock.NEVER;
    } else if (report.getEpoch() == entry.report.getEpoch()
        && report.getSequence() >= entry.report.getSequence()) {
      // A watermark that covered an unreachable switch says nothing about its ports.
      entry.excludedVouchedNanos =
          entry.isUnreachable() ? ViewClock.NEVER : entry.getVouchedNanos();
    } else {
      recordSupersession(feed, report);
      return;
    }
    // In a storm nearly every report changes one port; the other links need not be touched.
    boolean isSameSource =
        entry.feed.equals(feed)
            && !entry.report.getExcluded()
            && !report.getExcluded()
            && entry.report.getSequence() < report.getSequence();
    ByteString appliedPorts = isSameSource ? entry.report.getPorts() : ByteString.EMPTY;
    entry.feed = feed;
    entry.report = report;
    entry.excludedFresh = report.getExcluded() && clock.isFresh(entry.excludedVouchedNanos);
    if (entry.excludedFresh) {
      freshExcludedSwitches.add(switchIndex);
      oldestVouchedNanos = Math.min(oldestVouchedNanos, entry.excludedVouchedNanos);
    } else {
      freshExcludedSwitches.remove(switchIndex);
    }
    updateLinks(switchIndex, appliedPorts);
  }

  void setFeedFresh(Feed feed, boolean fresh) {
    feed.fresh = fresh;
    if (fresh) {
      oldestVouchedNanos = Math.min(oldestVouchedNanos, feed.vouchedNanos);
    }
    staleBySlot[feed.slot] = !fresh;
    changeCount.incrementAndGet();
  }

  /** Requires fewer than {@link #MAX_FEED_COUNT} feeds. */
  void addFeed(Feed feed) {
    feed.slot = usedSlots.nextClearBit(1);
    usedSlots.set(feed.slot);
    staleBySlot[feed.slot] = true;
  }

  /** Frees the slot of a stale feed. */
  void removeFeed(Feed feed) {
    usedSlots.clear(feed.slot);
    feed.slot = 0;
    feed.reports.getReportsAfter(0).forEach(report -> updateLinks(report.getSwitchIndex()));
  }

  /** Expires excluded switches; {@code oldestWatermarkNanos} is that of the fresh feeds. */
  void completeExpiry(long oldestWatermarkNanos) {
    long oldestNanos = oldestWatermarkNanos;
    for (var iterator = freshExcludedSwitches.iterator(); iterator.hasNext(); ) {
      int switchIndex = iterator.nextInt();
      Entry entry = Objects.requireNonNull(entries[switchIndex]);
      if (clock.isFresh(entry.excludedVouchedNanos)) {
        oldestNanos = Math.min(oldestNanos, entry.excludedVouchedNanos);
      } else {
        iterator.remove();
        entry.excludedFresh = false;
        updateLinks(switchIndex);
      }
    }
    oldestVouchedNanos = oldestNanos;
  }

  private void recordSupersession(Feed feed, SwitchReport report) {
    if (report.getOverlapping()) {
      feed.supersededTick = clock.getTick();
    }
  }

  private void updateLinks(int switchIndex) {
    updateLinks(switchIndex, ByteString.EMPTY);
  }

  /** Skips the links whose flags equal {@code appliedPorts}, which the table already has. */
  private void updateLinks(int switchIndex, ByteString appliedPorts) {
    if (switchIndex >= inventory.getSwitchCount()) {
      return;
    }
    Entry entry = findEntry(switchIndex);
    int slot = entry == null || entry.report.getExcluded() ? 0 : entry.feed.slot;
    ByteString ports =
        entry != null && (slot != 0 || entry.isFresh())
            ? entry.report.getPorts()
            : ByteString.EMPTY;
    int[] links = inventory.getAllOutgoingLinks(switchIndex);
    char[] current = ends;
    int comparableCount = Math.min(ports.size(), appliedPorts.size());
    boolean changed = false;
    for (int position = 0; position < links.length; position++) {
      if (position < comparableCount && ports.byteAt(position) == appliedPorts.byteAt(position)) {
        continue;
      }
      if (position < comparableCount) {
        portEventCount += (ports.byteAt(position) ^ appliedPorts.byteAt(position)) & PortFlags.DOWN;
      }
      int link = links[position];
      char previous = current[link];
      char end =
          (char)
              (position < ports.size()
                  ? slot << FLAG_BITS | (ports.byteAt(position) & FLAG_MASK)
                  : PortFlags.STALE);
      if (end != previous) {
        current[link] = end;
        changed = true;
        if ((end & ~previous & (PortFlags.DOWN | PortFlags.UNREACHABLE)) != 0) {
          recentFailedLinks.lazySet((int) (failureCount.get() % recentFailedLinks.length()), link);
          failureCount.incrementAndGet();
        }
      }
    }
    if (changed) {
      changeCount.incrementAndGet();
    }
  }
}
