package org.netquorum.view.publisher;

import com.google.common.base.Ascii;
import com.google.protobuf.ByteString;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import java.util.Arrays;
import java.util.BitSet;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntConsumer;
import java.util.function.IntFunction;
import org.netquorum.inventory.Inventory;
import org.netquorum.model.NestedPrefixSupport;
import org.netquorum.model.PortCounters;
import org.netquorum.model.ProbeResult;
import org.netquorum.model.SwitchCondition;
import org.netquorum.model.SwitchObserver;
import org.netquorum.model.SwitchPort;
import org.netquorum.view.feed.FeedStore;
import org.netquorum.view.feed.TopologyTable;
import org.netquorum.view.load.LoadPoller;
import org.netquorum.view.peer.ViewClock;
import org.netquorum.view.wire.SwitchReport;

/** Turns what the owned switches report into this controller's feed and its watermark. */
public final class FeedPublisher implements SwitchObserver {
  /**
   * A switch that has not been verified for this long is excluded, so that it delays no other
   * switch.
   */
  private static final long EXCLUSION_AGE_NANOS = 280 * ViewClock.MILLISECOND_NANOS;

  /** A distant switch is late only this long after its round trip: a probe period and two ticks. */
  private static final long PROBE_ALLOWANCE_NANOS = 160 * ViewClock.MILLISECOND_NANOS;

  /** Keeps the watermark before the port request of a switch that is being taken over. */
  private static final long MINIMUM_AGE_NANOS = 100 * ViewClock.MILLISECOND_NANOS;

  /** More late switches than this suggest that the delay is in this process, not in them. */
  private static final int MAX_ISOLATED_LATE_COUNT = 16;

  // Margins added to twice the mean age; healthy ages are uniform between 0 and twice their mean.
  private static final long ISOLATED_MARGIN_NANOS = 100 * ViewClock.MILLISECOND_NANOS;
  private static final long OVERLOAD_MARGIN_NANOS = 200 * ViewClock.MILLISECOND_NANOS;

  /** Overload can make all new connections seem distant, and their probes must not sustain it. */
  private static final int MAX_EXTRA_PROBES_PER_TICK = 32;

  /** 8,000 probes a second, which this many switches need without an extension. */
  private static final long PROBE_SPACING_NANOS = 125_000;

  private static final int FULL_RATE_SWITCH_COUNT = 960;

  /** With a period of 200 ms, a silent switch is excluded before its feed becomes stale. */
  private static final long MAX_EXTENSION_NANOS = 80 * ViewClock.MILLISECOND_NANOS;

  /** From this round trip on, a switch needs extra probes even without an extension. */
  private static final long DISTANT_ROUND_TRIP_NANOS = 140 * ViewClock.MILLISECOND_NANOS;

  private static final int DECAY_PERIOD_TICKS = 16;
  private static final int MAX_DETAIL_LENGTH = 200;

  private final ViewClock clock;
  private final FeedStore store;
  private final TopologyTable table;
  private final LoadPoller loadPoller;
  private final Runnable changeListener;
  private volatile long probeExtensionNanos;
  private int extraProbeCount;
  private final Int2ObjectOpenHashMap<OwnedSwitch> switches = new Int2ObjectOpenHashMap<>();
  private final Int2ObjectOpenHashMap<Map<SwitchCondition, String>> conditionsBySwitch =
      new Int2ObjectOpenHashMap<>();

  private final Int2ObjectOpenHashMap<ByteString> overridingRulesBySwitch =
      new Int2ObjectOpenHashMap<>();

  /** The switches whose details may have changed since the watermark last advanced. */
  private final BitSet dirtySwitches = new BitSet();

  /** The switches whose probe results have changed since their last report. */
  private final IntOpenHashSet reprobedSwitches = new IntOpenHashSet();

  private IntFunction<ProbeResult> probeResults = _ -> ProbeResult.FULLY_VERIFIED;

  public FeedPublisher(
      ViewClock clock,
      FeedStore store,
      TopologyTable table,
      LoadPoller loadPoller,
      Runnable changeListener) {
    this.clock = clock;
    this.store = store;
    this.table = table;
    this.loadPoller = loadPoller;
    this.changeListener = changeListener;
  }

  @Override
  public void onDescriptionRead(int switchIndex, boolean supportsNestedPrefixes) {
    switches.computeIfAbsent(switchIndex, OwnedSwitch::new).nestedPrefixSupport =
        supportsNestedPrefixes ? NestedPrefixSupport.SUPPORTED : NestedPrefixSupport.UNSUPPORTED;
  }

  @Override
  public void onPortsRead(int switchIndex, long epoch, List<SwitchPort> ports, long requestNanos) {
    OwnedSwitch owned = switches.computeIfAbsent(switchIndex, OwnedSwitch::new);
    owned.setEpoch(epoch);
    owned.reachable = true;
    owned.lastVerifiedNanos = requestNanos;
    owned.excluded = isBehindWatermark(owned);
    owned.replacePorts(ports);
    owned.overlapping = owned.demoted;
    loadPoller.addSwitch(switchIndex, epoch);
    publishDetails(owned);
    publishReport(owned);
  }

  @Override
  public void onPortChanged(int switchIndex, SwitchPort port) {
    OwnedSwitch owned = switches.get(switchIndex);
    if (owned == null || !owned.reachable) {
      return;
    }
    Inventory inventory = table.getInventory();
    boolean wasUp = owned.isUp(port.number());
    int link =
        switchIndex < inventory.getSwitchCount()
            ? inventory.findLink(switchIndex, port.number())
            : -1;
    if (owned.updatePort(port, clock.getNanos()) || link < 0) {
      markDirty(switchIndex);
    }
    if (wasUp != owned.isUp(port.number())) {
      owned.overlapping = owned.demoted;
      if (link < 0 || reprobedSwitches.contains(switchIndex) || owned.hasUnreportedLinks(table)) {
        publishReport(owned);
      } else {
        publishLinkStates(owned.createCarrierReport(table, link));
      }
    }
  }

  @Override
  public void setProbeResults(IntFunction<ProbeResult> results, IntConsumer failureListener) {
    table.setProbeFailureListener(failureListener);
    probeResults = results;
  }

  @Override
  public void setLinkFailureListener(IntConsumer listener) {
    table.setLinkFailureListener(listener);
  }

  @Override
  public void onProbeResultChanged(int switchIndex) {
    reprobedSwitches.add(switchIndex);
    changeListener.run();
  }

  @Override
  public ProbeResult getReportedProbeResult(int directedLink) {
    return table.getProbeResult(directedLink);
  }

  @Override
  public boolean isVerifiedSince(int switchIndex, long nanos) {
    TopologyTable.Entry entry = table.findEntry(switchIndex);
    return entry != null && !entry.isUnreachable() && entry.getVerifiedNanos() >= nanos;
  }

  @Override
  public boolean isFeedLate() {
    return clock.getAgeNanos(store.getLocalFeed().lastVerifiedNanos) > ViewClock.RECENT_AGE_NANOS;
  }

  @Override
  public void onConditionRaised(int switchIndex, SwitchCondition condition, String detail) {
    String text = Ascii.truncate(detail, MAX_DETAIL_LENGTH, "...");
    Map<SwitchCondition, String> conditions =
        conditionsBySwitch.computeIfAbsent(switchIndex, _ -> new EnumMap<>(SwitchCondition.class));
    if (!text.equals(conditions.put(condition, text))) {
      markDirty(switchIndex);
    }
  }

  @Override
  public void onConditionCleared(int switchIndex, SwitchCondition condition) {
    Map<SwitchCondition, String> conditions = conditionsBySwitch.get(switchIndex);
    if (conditions != null && conditions.remove(condition) != null) {
      markDirty(switchIndex);
    }
  }

  @Override
  public void onOverridingRulesListed(int switchIndex, ByteString encodedRules) {
    if (!encodedRules.equals(overridingRulesBySwitch.getOrDefault(switchIndex, ByteString.EMPTY))) {
      overridingRulesBySwitch.put(switchIndex, encodedRules);
      markDirty(switchIndex);
    }
  }

  @Override
  public void onVerified(int switchIndex, long requestNanos) {
    OwnedSwitch owned = switches.get(switchIndex);
    if (owned == null || !owned.reachable) {
      return;
    }
    owned.recordRoundTrip(clock.getNanos() - requestNanos);
    owned.lastVerifiedNanos = Math.max(owned.lastVerifiedNanos, requestNanos);
    if (owned.excluded && !isBehindWatermark(owned)) {
      owned.excluded = false;
      publishReport(owned);
    }
  }

  @Override
  public void onUnreachable(int switchIndex, long epoch) {
    OwnedSwitch owned = switches.computeIfAbsent(switchIndex, OwnedSwitch::new);
    owned.setEpoch(epoch);
    owned.reachable = false;
    owned.excluded = false;
    loadPoller.removeSwitch(switchIndex);
    publishDetails(owned);
    publishReport(owned);
  }

  @Override
  public void onDemoted(int switchIndex) {
    OwnedSwitch owned = switches.get(switchIndex);
    if (owned != null) {
      owned.demoted = true;
    }
  }

  @Override
  public void onReleased(int switchIndex) {
    overridingRulesBySwitch.remove(switchIndex);
    OwnedSwitch owned = switches.remove(switchIndex);
    if (owned != null) {
      owned.excluded = true;
      loadPoller.removeSwitch(switchIndex);
      publishReport(owned);
    }
  }

  @Override
  public void onPortStatistics(int switchIndex, PortCounters counters) {
    OwnedSwitch owned = switches.get(switchIndex);
    if (owned != null && owned.demoted && !owned.overlapping) {
      owned.overlapping = true;
      publishReport(owned);
    }
    loadPoller.recordStatistics(switchIndex, counters);
  }

  public void onInventoryChanged(Inventory previous) {
    for (OwnedSwitch owned : switches.values()) {
      if (owned.index >= previous.getSwitchCount()
          || !Arrays.equals(
              previous.getOutgoingLinks(owned.index),
              table.getInventory().getOutgoingLinks(owned.index))) {
        markDirty(owned.index);
      }
      if (owned.hasUnreportedLinks(table)) {
        publishReport(owned);
      }
    }
  }

  @Override
  public long getProbeExtensionNanos(long roundTripNanos) {
    return Math.max(probeExtensionNanos, computeExtensionNanos(switches.size(), roundTripNanos));
  }

  /**
   * An owner of many switches probes each less often, as far as the round trip leaves time for that
   * (journal/switch-thread-cost.md).
   */
  static long computeExtensionNanos(int switchCount, long roundTripNanos) {
    long extensionNanos =
        Math.min((switchCount - FULL_RATE_SWITCH_COUNT) * PROBE_SPACING_NANOS, MAX_EXTENSION_NANOS);
    return Math.max(0, Math.min(extensionNanos, DISTANT_ROUND_TRIP_NANOS - roundTripNanos));
  }

  @Override
  public boolean tryAcquireExtraProbe() {
    return ++extraProbeCount <= MAX_EXTRA_PROBES_PER_TICK;
  }

  public void setProbeExtensionNanos(long extensionNanos) {
    probeExtensionNanos = extensionNanos;
  }

  @Override
  public boolean isLoadPolled(int switchIndex) {
    return loadPoller.isPolled(switchIndex);
  }

  public void onTick() {
    extraProbeCount = 0;
    if (clock.getTick() % DECAY_PERIOD_TICKS == 0) {
      long nowNanos = clock.getNanos();
      for (OwnedSwitch owned : switches.values()) {
        if (owned.decayPenalties(nowNanos)) {
          publishReport(owned);
        }
      }
    }
  }

  /** Publishes the details and probe results that have changed since the last call. */
  public void publishPendingReports() {
    publishDirtyDetails();
    publishProbeResults();
  }

  /** Moves the watermark to the oldest verification, after excluding the switches that are late. */
  public void advanceWatermark() {
    publishPendingReports();
    long nowNanos = clock.getNanos();
    long watermarkNanos = nowNanos - MINIMUM_AGE_NANOS;
    long exclusionAgeNanos = EXCLUSION_AGE_NANOS;
    boolean isAgeAdjusted = false;
    for (OwnedSwitch owned : switches.values()) {
      if (!owned.reachable) {
        continue;
      }
      if (!isAgeAdjusted && nowNanos - owned.lastVerifiedNanos > EXCLUSION_AGE_NANOS) {
        isAgeAdjusted = true;
        exclusionAgeNanos = computeExclusionAgeNanos(nowNanos);
      }
      if (nowNanos - owned.lastVerifiedNanos
          <= Math.max(exclusionAgeNanos, getDistanceAgeNanos(owned))) {
        // An excluded switch also holds the watermark back, so that its next verification includes
        // it.
        watermarkNanos = Math.min(watermarkNanos, owned.lastVerifiedNanos);
      } else if (!owned.excluded) {
        owned.excluded = true;
        publishReport(owned);
      }
    }
    store.advanceWatermark(store.getLocalFeed(), watermarkNanos);
  }

  /** Returns the age that a switch may reach by its distance, or 0 if others would become late. */
  private static long getDistanceAgeNanos(OwnedSwitch owned) {
    long ageNanos = owned.roundTripNanos + PROBE_ALLOWANCE_NANOS;
    return ageNanos <= ViewClock.RECENT_AGE_NANOS ? ageNanos : 0;
  }

  /**
   * Every exclusion and inclusion is a report that all controllers process. If overload makes most
   * switches late, those reports would sustain the overload, so the watermark ages instead.
   */
  private long computeExclusionAgeNanos(long nowNanos) {
    long totalAgeNanos = 0;
    int includedCount = 0;
    long lateAgeNanos = 0;
    int lateCount = 0;
    for (OwnedSwitch owned : switches.values()) {
      if (owned.reachable && !owned.excluded) {
        long ageNanos = nowNanos - owned.lastVerifiedNanos;
        totalAgeNanos += ageNanos;
        includedCount++;
        if (ageNanos > EXCLUSION_AGE_NANOS) {
          lateAgeNanos += ageNanos;
          lateCount++;
        }
      }
    }
    long limitNanos =
        lateCount <= MAX_ISOLATED_LATE_COUNT
            ? 2 * (totalAgeNanos - lateAgeNanos) / Math.max(1, includedCount - lateCount)
                + ISOLATED_MARGIN_NANOS
            : 2 * totalAgeNanos / includedCount + OVERLOAD_MARGIN_NANOS;
    return Math.max(EXCLUSION_AGE_NANOS, limitNanos);
  }

  private boolean isBehindWatermark(OwnedSwitch owned) {
    return owned.lastVerifiedNanos < store.getLocalFeed().lastVerifiedNanos;
  }

  private void markDirty(int switchIndex) {
    dirtySwitches.set(switchIndex);
    changeListener.run();
  }

  private void publishDirtyDetails() {
    for (int index = dirtySwitches.nextSetBit(0);
        index >= 0;
        index = dirtySwitches.nextSetBit(index + 1)) {
      OwnedSwitch owned = switches.get(index);
      if (owned != null) {
        publishDetails(owned);
      }
    }
    dirtySwitches.clear();
  }

  private void publishProbeResults() {
    if (reprobedSwitches.isEmpty()) {
      return;
    }
    for (int index : reprobedSwitches.toIntArray()) {
      OwnedSwitch owned = switches.get(index);
      if (owned != null) {
        publishReport(owned);
      }
    }
    reprobedSwitches.clear();
  }

  private void publishDetails(OwnedSwitch owned) {
    SwitchReport.Builder report =
        owned.createDetailsReport(
            table.getInventory(),
            conditionsBySwitch.getOrDefault(owned.index, Map.of()),
            overridingRulesBySwitch.getOrDefault(owned.index, ByteString.EMPTY));
    if (report != null) {
      store.publishReport(report);
      changeListener.run();
    }
  }

  private void publishReport(OwnedSwitch owned) {
    reprobedSwitches.remove(owned.index);
    publishLinkStates(owned.createReport(table, probeResults));
  }

  private void publishLinkStates(SwitchReport.Builder report) {
    long urgentReportCount = store.getUrgentReportCount();
    store.publishReport(report);
    if (store.getUrgentReportCount() != urgentReportCount) {
      changeListener.run();
    }
  }
}
