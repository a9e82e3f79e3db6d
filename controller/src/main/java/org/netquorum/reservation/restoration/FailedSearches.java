package org.netquorum.reservation.restoration;

import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.stream.Stream;
import org.netquorum.model.DemandOptions;
import org.netquorum.model.DownReason;
import org.netquorum.model.ReservationRecord;
import org.netquorum.reservation.restoration.RestorationPlanner.Plan;
import org.netquorum.reservation.state.LinkBookings;
import org.netquorum.reservation.state.PathRequirement;

/**
 * The slots of one {@link FairSlotQueue} whose search has failed. Each waits for a change of the
 * topology, for free or preemptible bandwidth on a link that blocked it, or for its timeout. Slots
 * of one priority return together, and then leave lower priorities as much time as their searches
 * took.
 */
final class FailedSearches {
  /** The least time between two searches for the standby path of one record. */
  static final long PROTECTION_PERIOD_NANOS = 1_000_000_000L;

  /** The timeout of a search whose obstacle is watched, in case it had a further one. */
  private static final long LONG_TIMEOUT_NANOS = 10_000_000_000L;

  /** The timeout of a search whose obstacle is unknown, such as a full table. */
  private static final long SHORT_TIMEOUT_NANOS = 300_000_000L;

  /** Slots that return together. */
  private static final class Group {
    final BitSet slots = new BitSet();

    /** The free bandwidth above which a link may end the wait. */
    final Int2LongOpenHashMap thresholdMbpsByLink = new Int2LongOpenHashMap();

    /** Likewise for the bandwidth that is free or that lower priorities reserve. */
    final Int2LongOpenHashMap attainableMbpsByLink = new Int2LongOpenHashMap();

    /** The lowest topology version that one of the searches has seen. */
    long topologyVersion;

    long deadlineNanos;

    void watchLink(int link, int priority, LinkBookings bookings) {
      thresholdMbpsByLink.mergeLong(link, bookings.getFreeMbps(link), Math::min);
      attainableMbpsByLink.mergeLong(
          link, bookings.getAttainableMbps(link, /* winner= */ null, priority + 1), Math::min);
    }

    boolean isDue(long nowNanos, long currentVersion, int priority, LinkBookings bookings) {
      if (slots.isEmpty()) {
        return false;
      }
      if (currentVersion != topologyVersion || nowNanos - deadlineNanos >= 0) {
        return true;
      }
      for (Int2LongMap.Entry entry : thresholdMbpsByLink.int2LongEntrySet()) {
        int link = entry.getIntKey();
        if (link >= bookings.getInventory().getDirectedLinkCount()
            || bookings.getFreeMbps(link) > entry.getLongValue()
            || bookings.getAttainableMbps(link, /* winner= */ null, priority + 1)
                > attainableMbpsByLink.get(link)) {
          return true;
        }
      }
      return false;
    }
  }

  private static final class Level {
    final Group longWaits = new Group();
    final Group shortWaits = new Group();
    final List<Group> groups = List.of(longWaits, shortWaits);

    // The start and the end of the last time in which the queue had slots that returned from here.
    long releaseNanos;
    long drainNanos;
    boolean isDraining;
  }

  private final FairSlotQueue queue;
  private final boolean isProtection;
  private final long minPeriodNanos;
  private final BitSet waitingSlots = new BitSet();
  private final List<Level> levels =
      Stream.generate(Level::new).limit(DemandOptions.LOWEST_PRIORITY + 1).toList();

  /** {@code isProtection} tells that {@code queue} searches for standby paths. */
  FailedSearches(FairSlotQueue queue, boolean isProtection, long nowNanos) {
    this.queue = queue;
    this.isProtection = isProtection;
    minPeriodNanos = isProtection ? PROTECTION_PERIOD_NANOS : 0;
    for (Level level : levels) {
      level.releaseNanos = nowNanos - minPeriodNanos;
      level.drainNanos = level.releaseNanos;
    }
  }

  /** Returns the key of a released slot. A broken standby path precedes all repeated searches. */
  int getQueueKey(int priority) {
    return isProtection ? FairSlotQueue.LOW_KEY_OFFSET + priority : priority;
  }

  /**
   * Adds the record of {@code plan}, for at most {@code maxTimeoutNanos}. {@code topologyVersion}
   * is that at the start of its search.
   */
  void addPlan(
      Plan plan, LinkBookings bookings, long topologyVersion, long nowNanos, long maxTimeoutNanos) {
    ReservationRecord record = plan.record();
    int slot = record.slot();
    boolean isObstacleKnown =
        isProtection
            || !plan.candidates().isEmpty()
            || plan.downReason() == DownReason.NO_PATH
            || lacksOnlyBandwidth(plan, bookings);
    long timeoutNanos =
        Math.min(maxTimeoutNanos, isObstacleKnown ? LONG_TIMEOUT_NANOS : SHORT_TIMEOUT_NANOS);
    removeSlot(slot);
    int priority = record.demand().options().priority();
    Level level = levels.get(priority);
    Group group = timeoutNanos < LONG_TIMEOUT_NANOS ? level.shortWaits : level.longWaits;
    boolean isFirst = group.slots.isEmpty();
    if (isFirst) {
      group.thresholdMbpsByLink.clear();
      group.attainableMbpsByLink.clear();
    }
    if (isFirst || topologyVersion < group.topologyVersion) {
      group.topologyVersion = topologyVersion;
    }
    if (isFirst || nowNanos + timeoutNanos - group.deadlineNanos < 0) {
      group.deadlineNanos = nowNanos + timeoutNanos;
    }
    group.slots.set(slot);
    waitingSlots.set(slot);
    for (int link : plan.blockingLinks()) {
      group.watchLink(link, priority, bookings);
      if (record.isBidirectional()) {
        group.watchLink(link ^ 1, priority, bookings);
      }
    }
  }

  /**
   * The blocking links omit drains, and may lack a label or a rule instead. If one has enough
   * preemptible bandwidth but the plan may not preempt, the obstacle is on an unknown further link.
   */
  private static boolean lacksOnlyBandwidth(Plan plan, LinkBookings bookings) {
    PathRequirement path = PathRequirement.ofMove(plan.record(), plan.record().bandwidthMbps());
    return !plan.blockingLinks().isEmpty()
        && bookings.getInventory().getDrains().isEmpty()
        && plan.blockingLinks()
            .intStream()
            .noneMatch(link ->
                bookings.hasCapacity(link, path)
                    || (!plan.mayPreempt()
                        && bookings.hasCapacityAfterPreemption(
                            link, path, path.getPriority() + 1)));
  }

  boolean containsSlot(int slot) {
    return waitingSlots.get(slot);
  }

  void removeSlot(int slot) {
    if (waitingSlots.get(slot)) {
      waitingSlots.clear(slot);
      levels.forEach(level -> level.groups.forEach(group -> group.slots.clear(slot)));
    }
  }

  void releaseDueSlots(
      long nowNanos, long topologyVersion, LinkBookings bookings, IntConsumer onReleased) {
    for (int priority = 0; priority < levels.size(); priority++) {
      Level level = levels.get(priority);
      int key = getQueueKey(priority);
      level.isDraining &= queue.containsKey(key);
      level.drainNanos = level.isDraining ? nowNanos : level.drainNanos;
      boolean yields =
          queue.containsKeyAbove(key)
              && nowNanos - level.drainNanos <= level.drainNanos - level.releaseNanos;
      if (yields || nowNanos - level.releaseNanos < minPeriodNanos) {
        continue;
      }
      for (Group group : level.groups) {
        if (group.isDue(nowNanos, topologyVersion, priority, bookings)) {
          level.isDraining = true;
          level.releaseNanos = nowNanos;
          level.drainNanos = nowNanos;
          releaseGroup(group, onReleased);
        }
      }
    }
  }

  /** Releases the slots whose priority is higher than {@code priority}, whatever they wait for. */
  void releaseHigherPriorities(int priority, IntConsumer onReleased) {
    levels
        .subList(0, priority)
        .forEach(level -> level.groups.forEach(group -> releaseGroup(group, onReleased)));
  }

  private void releaseGroup(Group group, IntConsumer onReleased) {
    waitingSlots.andNot(group.slots);
    group.slots.stream().forEach(onReleased);
    group.slots.clear();
  }
}
