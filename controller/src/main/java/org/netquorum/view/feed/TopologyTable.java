package org.netquorum.view.feed;

import it.unimi.dsi.fastutil.bytes.ByteArrays;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;
import org.netquorum.api.LinkStatus;
import org.netquorum.inventory.Inventory;
import org.netquorum.model.LinkState;
import org.netquorum.model.LinkStateTable;
import org.netquorum.model.PortState;
import org.netquorum.model.ProbeResult;
import org.netquorum.model.SwitchState;
import org.netquorum.view.peer.ViewClock;

/**
 * The report of the highest epoch for each switch, and the link states that follow from them.
 * Reports are kept by position, so they may describe switches and links that the local inventory
 * does not have yet.
 */
public final class TopologyTable implements LinkStateTable {
  public static final int MAX_FEED_COUNT = 4095;
  private static final int PORT_BYTES = 3;
  private static final int LINKS_PER_CACHE_LINE = 16;
  private static final int FLAG_BITS = PortFlags.END_BIT_COUNT;
  private static final int FLAG_MASK = (1 << FLAG_BITS) - 1;
  private static final int FAILURE_FLAGS =
      PortFlags.DOWN
          | PortFlags.UNREACHABLE
          | PortFlags.SUSPECT
          | PortFlags.BLOCKED
          | PortFlags.MISCABLED;

  /**
   * How long an excluded report has a reported state. It exceeds the time after which an owner
   * reports a silent switch as unreachable; a previous owner sends no further report.
   */
  private static final long EXCLUDED_REPORT_TICKS = 20 * ViewClock.MAX_AGE_TICKS;

  /** The effective report of one switch. */
  public static final class Entry {
    public Feed feed;
    public long epoch;

    /** The last time at which a read found {@link #epoch} to be the newest. */
    public long epochVerifiedNanos = ViewClock.NEVER;

    private long sequence;
    private boolean excluded;
    private boolean overlapping;
    private boolean unreachable;

    /** For each port: its flags, its probe code and its MTU code, as they were reported. */
    private byte[] ports = ByteArrays.EMPTY_ARRAY;

    /** The last watermark that covered the switch, if the report is excluded. */
    private long excludedVerifiedNanos = ViewClock.NEVER;

    private boolean excludedFresh;
    private long excludedTick;

    private Entry(Feed feed) {
      this.feed = feed;
    }

    private int getFlags(int position) {
      return PortFlags.combine(getReportedFlags(position), getProbeResult(position));
    }

    private int getPortCount() {
      return ports.length / PORT_BYTES;
    }

    private byte getReportedFlags(int position) {
      return ports[PORT_BYTES * position];
    }

    private ProbeResult getProbeResult(int position) {
      return ProbeResult.decode(ports[PORT_BYTES * position + 1], ports[PORT_BYTES * position + 2]);
    }

    /** Returns the first port from {@code start} on that differs, or the number of ports. */
    private int findChangedPort(Report report, int start) {
      int position = start;
      while (position < report.portCount
          && ports[PORT_BYTES * position] == report.getPortFlags(position)
          && ports[PORT_BYTES * position + 1] == report.getProbeCode(position)
          && ports[PORT_BYTES * position + 2] == report.getMtuCode(position)) {
        position++;
      }
      return position;
    }

    private void copyPort(Report report, int position) {
      ports[PORT_BYTES * position] = report.getPortFlags(position);
      ports[PORT_BYTES * position + 1] = report.getProbeCode(position);
      ports[PORT_BYTES * position + 2] = report.getMtuCode(position);
    }

    boolean isFresh() {
      return excluded ? excludedFresh : feed.fresh;
    }

    public boolean isUnreachable() {
      return unreachable;
    }

    public long getVerifiedNanos() {
      return excluded ? excludedVerifiedNanos : feed.lastVerifiedNanos;
    }
  }

  private final ViewClock clock;
  private final RecentFailures recentFailures;
  private final IntOpenHashSet freshExcludedSwitches = new IntOpenHashSet();

  /** The excluded switches that still have a reported state, oldest report first. */
  private final IntLinkedOpenHashSet reportedExcludedSwitches = new IntLinkedOpenHashSet();

  private final AtomicLong changeCount = new AtomicLong();
  private final AtomicLong failureCount = new AtomicLong();
  private final AtomicIntegerArray recentFailedLinks = new AtomicIntegerArray(1 << 14);
  private volatile Inventory inventory = Inventory.EMPTY;
  private @Nullable Entry[] entries = new Entry[0];

  /**
   * By directed link: the {@link PortFlags}, and above them the slot of their feed. An excluded
   * switch has slot 0 while it is fresh, and then the flag {@code STALE}. A feed thus becomes stale
   * or fresh at no cost per link, which overload would multiply. An increment of {@link
   * #changeCount} publishes each change.
   */
  private volatile int[] ends = new int[0];

  /** By switch index, in the format of {@link #ends}. */
  private volatile int[] switchFlags = new int[0];

  private final boolean[] staleBySlot = new boolean[MAX_FEED_COUNT + 1];

  /** Whether the ends of a slot have a {@linkplain #getReportedState reported state} when stale. */
  private final boolean[] liveBySlot = new boolean[MAX_FEED_COUNT + 1];

  private final BitSet usedSlots = new BitSet();
  private volatile long oldestVerifiedNanos;
  private volatile LiveWatermarks liveWatermarks = LiveWatermarks.of(List.of());
  private long portEventCount;
  private long dampedReportCount;

  @SuppressWarnings("unused") // Keeps the compiler from removing the loads.
  private int prefetchedSum;

  private IntConsumer probeFailureListener = _ -> {};
  private IntConsumer linkFailureListener = _ -> {};

  public TopologyTable(ViewClock clock) {
    this.clock = clock;
    recentFailures = new RecentFailures(clock);
    oldestVerifiedNanos = clock.getNanos();
  }

  /** {@code listener} gets each directed link whose source reports lost or misdirected probes. */
  public void setProbeFailureListener(IntConsumer listener) {
    probeFailureListener = listener;
  }

  /** {@code listener} gets each directed link that {@link #getFailureCount} counts. */
  public void setLinkFailureListener(IntConsumer listener) {
    linkFailureListener = listener;
  }

  @Override
  public LinkState getState(int directedLink) {
    int[] current = ends;
    return PortFlags.getLinkState(
        getFlags(current, directedLink), getFlags(current, directedLink ^ 1));
  }

  /** As {@link #getState}, but each feed that {@code view} covers counts as fresh. */
  LinkState getState(int directedLink, RequestLinkStates view) {
    int[] current = ends;
    return directedLink < current.length
        ? PortFlags.getLinkState(
            getEndFlags(current[directedLink], view), getEndFlags(current[directedLink ^ 1], view))
        : LinkState.STALE;
  }

  private int getEndFlags(int end, RequestLinkStates view) {
    return (end & PortFlags.STALE) == 0 && view.coversSlot(end >> FLAG_BITS)
        ? end & FLAG_MASK
        : getEndFlags(end);
  }

  @Override
  public LinkStateTable withAgesAt(long arrivalNanos) {
    LiveWatermarks watermarks = liveWatermarks;
    return !watermarks.hasStaleFeed() && isCurrent()
        ? this
        : new RequestLinkStates(this, watermarks, arrivalNanos);
  }

  long getOldestVerifiedNanos() {
    return oldestVerifiedNanos;
  }

  void setLiveWatermarks(LiveWatermarks watermarks) {
    liveWatermarks = watermarks;
  }

  @Override
  public LinkState getReportedState(int directedLink) {
    return PortFlags.getLinkState(getReportedLinkFlags(directedLink));
  }

  @Override
  public boolean isDamped(int directedLink) {
    return (getReportedLinkFlags(directedLink) & PortFlags.DAMPED) != 0;
  }

  @Override
  public boolean isMiscabled(int directedLink) {
    return (getReportedLinkFlags(directedLink) & PortFlags.MISCABLED) != 0;
  }

  @Override
  public boolean isVerifiedOneWay(int directedLink) {
    int[] current = ends;
    return directedLink < current.length
        && (getReportedFlags(current[directedLink]) & PortFlags.UNPREPARED) != 0
        && PortFlags.getVerification(getReportedFlags(current[directedLink ^ 1]))
            == LinkStatus.Verification.VERIFIED;
  }

  @Override
  public int getVerifiedMtuBytes(int directedLink) {
    int[] current = ends;
    return directedLink < current.length
        ? PortFlags.getMtuBytes(
            getReportedFlags(current[directedLink]), getReportedFlags(current[directedLink ^ 1]))
        : 0;
  }

  /** Returns the last result that the source of the link has reported, of any age. */
  public ProbeResult getProbeResult(int directedLink) {
    if (directedLink >= inventory.getDirectedLinkCount()) {
      return ProbeResult.UNPREPARED;
    }
    int source = inventory.getSource(directedLink);
    Entry entry = findEntry(source);
    int position = Arrays.binarySearch(getLinks(source), directedLink);
    if (entry == null || position >= entry.getPortCount()) {
      return ProbeResult.UNPREPARED;
    }
    ProbeResult result = entry.getProbeResult(position);
    // Nobody sees a carrier loss at an unreachable switch.
    return entry.unreachable && result.state() == ProbeResult.State.VERIFIED
        ? new ProbeResult(ProbeResult.State.PENDING, result.mtuBytes())
        : result;
  }

  private int getReportedLinkFlags(int directedLink) {
    int[] current = ends;
    return directedLink < current.length
        ? getReportedFlags(current[directedLink]) | getReportedFlags(current[directedLink ^ 1])
        : PortFlags.STALE;
  }

  @Override
  public int skipWorkingLinks(int firstLink) {
    int[] current = ends;
    int link = firstLink;
    while (link < current.length && (current[link] & FAILURE_FLAGS) == 0) {
      link++;
    }
    return link & ~1;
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

  public long getPortEventCount() {
    return portEventCount;
  }

  /** Returns the number of reports that changed only ports that were and remain damped. */
  long getDampedReportCount() {
    return dampedReportCount;
  }

  /** Returns the age of the oldest value that is not marked stale. Any thread. */
  public long getAgeNanos() {
    return clock.getAgeNanos(oldestVerifiedNanos);
  }

  /** Any thread. */
  public int getFreshLinkCount() {
    int[] current = ends;
    int count = 0;
    for (int link = 0; link < current.length; link += 2) {
      int flags = getEndFlags(current[link]) | getEndFlags(current[link + 1]);
      LinkStatus.State state = PortFlags.getViewState(flags);
      boolean isFresh = state == LinkStatus.State.UP || state == LinkStatus.State.DOWN;
      count += isFresh && !inventory.isLinkRemoved(link) ? 1 : 0;
    }
    return count;
  }

  /** Any thread. */
  public int getPendingLinkCount() {
    int count = 0;
    for (int link = 0; link < ends.length; link += 2) {
      count += getState(link) == LinkState.UNVERIFIED && !inventory.isLinkRemoved(link) ? 1 : 0;
    }
    return count;
  }

  public int getLinkFlags(int directedLink) {
    int[] current = ends;
    return directedLink < current.length
        ? getEndFlags(current[directedLink]) | getEndFlags(current[directedLink ^ 1])
        : PortFlags.STALE;
  }

  /** Any thread. */
  SwitchState getSwitchState(int switchIndex) {
    return switch (getFlags(switchFlags, switchIndex)) {
      case PortFlags.STALE -> SwitchState.STALE;
      case PortFlags.UNREACHABLE -> SwitchState.UNREACHABLE;
      default -> SwitchState.REACHABLE;
    };
  }

  /** Any thread. */
  public PortState getSourcePortState(int directedLink) {
    int flags = getFlags(ends, directedLink);
    if ((flags & (PortFlags.STALE | PortFlags.UNREACHABLE)) != 0) {
      return PortState.UNKNOWN;
    }
    return (flags & PortFlags.DOWN) != 0 ? PortState.DOWN : PortState.UP;
  }

  /** Returns whether the source has a fresh report that precedes the addition of the link. */
  public boolean isUnreported(int directedLink) {
    return getFlags(ends, directedLink) == PortFlags.STALE
        && getSwitchState(inventory.getSource(directedLink)) != SwitchState.STALE;
  }

  /** Only the switch thread writes the count, and an atomic increment would wait for all stores. */
  void recordChange() {
    changeCount.setRelease(changeCount.getPlain() + 1);
  }

  private int getFlags(int[] elements, int index) {
    return index < elements.length ? getEndFlags(elements[index]) : PortFlags.STALE;
  }

  private int getEndFlags(int end) {
    return staleBySlot[end >> FLAG_BITS] || (end & PortFlags.STALE) != 0
        ? PortFlags.STALE
        : end & FLAG_MASK;
  }

  private int getReportedFlags(int end) {
    return liveBySlot[end >> FLAG_BITS] ? end & FLAG_MASK & ~PortFlags.STALE : getEndFlags(end);
  }

  public RecentFailures getRecentFailures() {
    return recentFailures;
  }

  public Inventory getInventory() {
    return inventory;
  }

  public @Nullable Entry findEntry(int switchIndex) {
    return switchIndex < entries.length ? entries[switchIndex] : null;
  }

  /** Returns whether the effective report of the switch is from {@code feed}, and not excluded. */
  public boolean isIncluded(Feed feed, int switchIndex) {
    Entry entry = findEntry(switchIndex);
    return entry != null && entry.feed.equals(feed) && !entry.excluded;
  }

  public @Nullable Entry findFreshEntry(int switchIndex) {
    Entry entry = findEntry(switchIndex);
    return entry != null && entry.isFresh() ? entry : null;
  }

  public void setInventory(Inventory grown) {
    int previousCount = ends.length;
    inventory = grown;
    if (grown.getDirectedLinkCount() == previousCount) {
      return;
    }
    int[] grownEnds = padWithStale(ends, grown.getDirectedLinkCount());
    ends = grownEnds;
    BitSet affectedSwitches = new BitSet();
    for (int link = previousCount; link < grownEnds.length; link++) {
      affectedSwitches.set(grown.getSource(link));
    }
    affectedSwitches.stream().forEach(this::updateLinks);
  }

  /** Must precede the watermark that arrives with {@code report}. */
  public void applyReport(Feed feed, Report report) {
    int switchIndex = report.switchIndex;
    if (switchIndex >= entries.length) {
      entries = Arrays.copyOf(entries, Math.max(switchIndex + 1, 2 * entries.length));
      int[] grownFlags = padWithStale(switchFlags, entries.length);
      switchFlags = grownFlags;
    }
    Entry entry = entries[switchIndex];
    if (entry != null && changesOnlyPorts(entry, feed, report)) {
      entry.sequence = report.sequence;
      entry.overlapping = report.overlapping;
      applyPortChanges(entry, report);
      return;
    }
    int[] links = getLinks(switchIndex);
    for (int position = 0; position < Math.min(links.length, report.portCount); position++) {
      // Without previous ports, every port that has failed in the epoch counts.
      byte previous =
          entry != null && entry.epoch == report.epoch && position < entry.getPortCount()
              ? entry.getReportedFlags(position)
              : 0;
      recordIfFailed(feed, report, links[position], previous, report.getPortFlags(position));
    }
    if (entry == null) {
      entry = new Entry(feed);
      entries[switchIndex] = entry;
    } else if (report.epoch > entry.epoch) {
      recordSupersession(entry.feed, entry.overlapping);
      entry.excludedVerifiedNanos = ViewClock.NEVER;
    } else if (report.epoch == entry.epoch && report.sequence >= entry.sequence) {
      // A watermark that covered an unreachable switch says nothing about its ports.
      entry.excludedVerifiedNanos =
          entry.isUnreachable() ? ViewClock.NEVER : entry.getVerifiedNanos();
    } else {
      recordSupersession(feed, report.overlapping);
      return;
    }
    entry.epoch = report.epoch;
    entry.sequence = report.sequence;
    entry.overlapping = report.overlapping;
    entry.feed = feed;
    entry.ports = ByteArrays.setLength(entry.ports, PORT_BYTES * report.portCount);
    for (int position = 0; position < report.portCount; position++) {
      entry.copyPort(report, position);
    }
    entry.unreachable = report.unreachable;
    entry.excluded = report.excluded;
    entry.excludedFresh = report.excluded && clock.isFresh(entry.excludedVerifiedNanos);
    if (entry.excludedFresh) {
      freshExcludedSwitches.add(switchIndex);
      oldestVerifiedNanos = Math.min(oldestVerifiedNanos, entry.excludedVerifiedNanos);
    } else {
      freshExcludedSwitches.remove(switchIndex);
    }
    if (report.excluded) {
      entry.excludedTick = clock.getTick();
      reportedExcludedSwitches.addAndMoveToLast(switchIndex);
    } else {
      reportedExcludedSwitches.remove(switchIndex);
    }
    updateLinks(switchIndex);
  }

  private static boolean changesOnlyPorts(Entry entry, Feed feed, Report report) {
    return entry.feed.equals(feed)
        && entry.epoch == report.epoch
        && !entry.excluded
        && !report.excluded
        && entry.unreachable == report.unreachable
        && entry.sequence < report.sequence
        && entry.getPortCount() == report.portCount;
  }

  /**
   * Loads what the reports will touch. Each loop follows one more reference, so that its cache
   * misses overlap.
   */
  void prefetchEntries(List<Report> reports) {
    int sum = 0;
    for (int index = 0; index < reports.size(); index++) {
      int switchIndex = reports.get(index).switchIndex;
      Entry entry = findEntry(switchIndex);
      sum += getLinks(switchIndex).length;
      // An entry can span two cache lines.
      sum += entry == null ? 0 : (int) entry.epoch + entry.feed.slot;
    }
    for (int index = 0; index < reports.size(); index++) {
      int switchIndex = reports.get(index).switchIndex;
      Entry entry = findEntry(switchIndex);
      int[] links = getLinks(switchIndex);
      if (entry != null) {
        int count = Math.min(entry.getPortCount(), links.length);
        for (int position = 0; position < count; position += LINKS_PER_CACHE_LINE) {
          sum += links[position] + entry.getReportedFlags(position);
        }
      }
    }
    prefetchedSum = sum;
  }

  public void setFeedFresh(Feed feed, boolean fresh) {
    feed.fresh = fresh;
    if (fresh) {
      oldestVerifiedNanos = Math.min(oldestVerifiedNanos, feed.lastVerifiedNanos);
    }
    staleBySlot[feed.slot] = !fresh;
    recordChange();
  }

  public void setFeedLive(Feed feed, boolean live) {
    if (liveBySlot[feed.slot] != live) {
      liveBySlot[feed.slot] = live;
      recordChange();
    }
  }

  /** Requires fewer than {@link #MAX_FEED_COUNT} feeds. */
  public void addFeed(Feed feed) {
    feed.slot = usedSlots.nextClearBit(1);
    usedSlots.set(feed.slot);
    staleBySlot[feed.slot] = true;
  }

  /** Frees the slot of a stale feed. */
  public void removeFeed(Feed feed) {
    setFeedLive(feed, false);
    usedSlots.clear(feed.slot);
    feed.slot = 0;
    feed.reports.getSwitchIndexes().stream().forEach(this::updateLinks);
  }

  /** Expires excluded switches; {@code oldestWatermarkNanos} is that of the fresh feeds. */
  public void completeExpiry(long oldestWatermarkNanos) {
    long oldestNanos = oldestWatermarkNanos;
    for (var iterator = freshExcludedSwitches.iterator(); iterator.hasNext(); ) {
      int switchIndex = iterator.nextInt();
      Entry entry = Objects.requireNonNull(entries[switchIndex]);
      if (clock.isFresh(entry.excludedVerifiedNanos)) {
        oldestNanos = Math.min(oldestNanos, entry.excludedVerifiedNanos);
      } else {
        iterator.remove();
        entry.excludedFresh = false;
        updateLinks(switchIndex);
      }
    }
    oldestVerifiedNanos = oldestNanos;
    expireExcludedReports();
  }

  private void expireExcludedReports() {
    while (!reportedExcludedSwitches.isEmpty()) {
      Entry oldest = Objects.requireNonNull(entries[reportedExcludedSwitches.firstInt()]);
      if (clock.getTicksSince(oldest.excludedTick) <= EXCLUDED_REPORT_TICKS) {
        return;
      }
      updateLinks(reportedExcludedSwitches.removeFirstInt());
    }
  }

  private void recordIfFailed(Feed feed, Report report, int link, byte previousFlags, byte flags) {
    if (PortFlags.getFailureNumber(flags) != PortFlags.getFailureNumber(previousFlags)) {
      recentFailures.recordFailure(link, feed.stream, Math.min(feed.sequence, report.sequence - 1));
    }
  }

  private void recordSupersession(Feed feed, boolean overlapping) {
    if (overlapping) {
      feed.supersededTick = clock.getTick();
    }
  }

  /** In a storm nearly every report changes one port; the other links are not touched. */
  private void applyPortChanges(Entry entry, Report report) {
    int[] links = getLinks(report.switchIndex);
    int slotBits = entry.feed.slot << FLAG_BITS;
    int commonFlags = -1;
    for (int position = entry.findChangedPort(report, 0);
        position < report.portCount;
        position = entry.findChangedPort(report, position + 1)) {
      byte previous = entry.getReportedFlags(position);
      byte flags = report.getPortFlags(position);
      portEventCount += (flags ^ previous) & PortFlags.DOWN;
      commonFlags &= flags & previous & PortFlags.DAMPED;
      // Reading the previous end instead would wait for a cache miss.
      int previousEnd = slotBits | entry.getFlags(position);
      entry.copyPort(report, position);
      if (position < links.length) {
        recordIfFailed(entry.feed, report, links[position], previous, flags);
        replaceEnd(links[position], previousEnd, slotBits | entry.getFlags(position));
      }
    }
    dampedReportCount += commonFlags == PortFlags.DAMPED ? 1 : 0;
  }

  private void updateLinks(int switchIndex) {
    Entry entry = findEntry(switchIndex);
    boolean isExpired =
        entry != null && entry.excluded && !reportedExcludedSwitches.contains(switchIndex);
    int slot = entry == null || entry.excludedFresh || isExpired ? 0 : entry.feed.slot;
    byte staleFlag = entry != null && entry.excluded && !entry.excludedFresh ? PortFlags.STALE : 0;
    int portCount = 0;
    int flags = PortFlags.STALE;
    if (entry != null && (slot != 0 || entry.isFresh())) {
      portCount = entry.getPortCount();
      flags = slot << FLAG_BITS | staleFlag | (entry.unreachable ? PortFlags.UNREACHABLE : 0);
    }
    if (entry != null && switchFlags[switchIndex] != flags) {
      switchFlags[switchIndex] = flags;
      recordChange();
    }
    int[] links = getLinks(switchIndex);
    for (int position = 0; position < links.length; position++) {
      if (entry != null && position < portCount) {
        updateEnd(links[position], slot, entry.getFlags(position) | staleFlag);
      } else {
        updateEnd(links[position], 0, PortFlags.STALE);
      }
    }
  }

  private void updateEnd(int link, int slot, int flags) {
    replaceEnd(link, ends[link], slot << FLAG_BITS | flags);
  }

  private void replaceEnd(int link, int previous, int end) {
    if (end != previous) {
      int[] current = ends;
      current[link] = end;
      if ((end & ~previous & FAILURE_FLAGS) != 0) {
        recentFailedLinks.lazySet((int) (failureCount.get() % recentFailedLinks.length()), link);
        failureCount.setRelease(failureCount.getPlain() + 1);
        linkFailureListener.accept(link);
      }
      if ((end & ~previous & (PortFlags.SUSPECT | PortFlags.MISCABLED)) != 0) {
        probeFailureListener.accept(link);
      }
      recordChange();
    }
  }

  private static int[] padWithStale(int[] elements, int length) {
    int[] padded = Arrays.copyOf(elements, length);
    Arrays.fill(padded, elements.length, length, PortFlags.STALE);
    return padded;
  }

  /** Returns the links that a report describes; none if the inventory lacks the switch. */
  public int[] getLinks(int switchIndex) {
    return switchIndex < inventory.getSwitchCount()
        ? inventory.getAllOutgoingLinks(switchIndex)
        : IntArrays.EMPTY_ARRAY;
  }
}
