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
  /** The effective report of one switch. */
  static final class Entry {
    Feed feed;
    SwitchReport report;

    /** The last watermark that covered the switch, if the report is excluded. */
    private long excludedVouchedNanos = ViewClock.NEVER;

    private boolean fresh;

    private Entry(Feed feed, SwitchReport report) {
      this.feed = feed;
      this.report = report;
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
  private Inventory inventory = Inventory.EMPTY;
  private @Nullable Entry[] entries = new Entry[0];

  /** {@link PortFlags} by directed link. */
  private byte[] endFlags = new byte[0];

  /** {@link PortFlags} by link. An increment of {@link #changeCount} publishes each change. */
  private volatile byte[] linkFlags = new byte[0];

  private int freshLinkCount;
  private volatile int publishedFreshLinkCount;
  private volatile long oldestVouchedNanos;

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

  /** Returns the age of the oldest value that is not marked stale. Any thread. */
  long getAgeNanos() {
    return clock.getAgeNanos(oldestVouchedNanos);
  }

  /** Any thread. */
  int getFreshLinkCount() {
    return publishedFreshLinkCount;
  }

  byte getLinkFlags(int directedLink) {
    byte[] flags = linkFlags;
    return directedLink >> 1 < flags.length ? flags[directedLink >> 1] : PortFlags.STALE;
  }

  boolean isEndStale(int directedLink) {
    return endFlags[directedLink] == PortFlags.STALE;
  }

  Inventory getInventory() {
    return inventory;
  }

  @Nullable Entry findEntry(int switchIndex) {
    return switchIndex < entries.length ? entries[switchIndex] : null;
  }

  @Nullable Entry findFreshEntry(int switchIndex) {
    Entry entry = findEntry(switchIndex);
    return entry != null && entry.fresh ? entry : null;
  }

  void setInventory(Inventory grown) {
    int previousCount = endFlags.length;
    inventory = grown;
    endFlags = Arrays.copyOf(endFlags, grown.getDirectedLinkCount());
    Arrays.fill(endFlags, previousCount, endFlags.length, PortFlags.STALE);
    byte[] grownLinkFlags = Arrays.copyOf(linkFlags, endFlags.length / 2);
    Arrays.fill(grownLinkFlags, previousCount / 2, grownLinkFlags.length, PortFlags.STALE);
    linkFlags = grownLinkFlags;
    BitSet affectedSwitches = new BitSet();
    for (int link = previousCount; link < endFlags.length; link++) {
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
    entry.feed = feed;
    entry.report = report;
    entry.fresh = report.getExcluded() ? clock.isFresh(entry.excludedVouchedNanos) : feed.fresh;
    if (report.getExcluded() && entry.fresh) {
      freshExcludedSwitches.add(switchIndex);
      oldestVouchedNanos = Math.min(oldestVouchedNanos, entry.excludedVouchedNanos);
    } else {
      freshExcludedSwitches.remove(switchIndex);
    }
    updateLinks(switchIndex);
  }

  void setFeedFresh(Feed feed, boolean fresh) {
    feed.fresh = fresh;
    if (fresh) {
      oldestVouchedNanos = Math.min(oldestVouchedNanos, feed.vouchedNanos);
    }
    for (SwitchReport report : feed.getReports()) {
      Entry entry = entries[report.getSwitchIndex()];
      if (entry != null && entry.feed.stream == feed.stream && !entry.report.getExcluded()) {
        entry.fresh = entry.feed.fresh;
        updateLinks(report.getSwitchIndex());
      }
    }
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
        entry.fresh = false;
        updateLinks(switchIndex);
      }
    }
    oldestVouchedNanos = oldestNanos;
    publishedFreshLinkCount = freshLinkCount;
  }

  private void recordSupersession(Feed feed, SwitchReport report) {
    if (report.getOverlapping()) {
      feed.supersededTick = clock.getTick();
    }
  }

  private void updateLinks(int switchIndex) {
    if (switchIndex >= inventory.getSwitchCount()) {
      return;
    }
    Entry entry = findFreshEntry(switchIndex);
    ByteString ports = entry == null ? ByteString.EMPTY : entry.report.getPorts();
    int[] links = inventory.getOutgoingLinks(switchIndex);
    byte[] flagsByLink = linkFlags;
    boolean changed = false;
    for (int position = 0; position < links.length; position++) {
      int link = links[position];
      byte flags = position < ports.size() ? ports.byteAt(position) : PortFlags.STALE;
      if (flags != endFlags[link]) {
        endFlags[link] = flags;
        byte previous = flagsByLink[link >> 1];
        byte combined = (byte) (flags | endFlags[link ^ 1]);
        flagsByLink[link >> 1] = combined;
        freshLinkCount += countFreshLink(combined) - countFreshLink(previous);
        changed |= combined != previous;
        if ((combined & ~previous & (PortFlags.DOWN | PortFlags.UNREACHABLE)) != 0) {
          recentFailedLinks.lazySet((int) (failureCount.get() % recentFailedLinks.length()), link);
          failureCount.incrementAndGet();
        }
      }
    }
    if (changed) {
      changeCount.incrementAndGet();
    }
  }

  private static int countFreshLink(byte flags) {
    LinkState state = PortFlags.getLinkState(flags);
    return state == LinkState.STALE || state == LinkState.UNREACHABLE ? 0 : 1;
  }
}
