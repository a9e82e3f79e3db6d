package org.netquorum.reservation.request;

import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.Arrays;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import org.netquorum.model.LinkState;
import org.netquorum.model.LinkStateTable;
import org.netquorum.model.PathVersion;
import org.netquorum.model.ReservationRecord;
import org.netquorum.model.SwitchCondition;
import org.netquorum.reservation.wire.Request;
import org.netquorum.runtime.ClientId;
import org.netquorum.runtime.InFlightWindow;
import org.netquorum.runtime.WorkClass;

/**
 * The flow control of one write. The write counts in at most one limit at a time: the {@link
 * InFlightWindow} of its class, or the {@link SwitchLimits} of one switch. Only {@link
 * #releaseLimit} takes it out of either. State thread only.
 */
final class WritePermit {
  private sealed interface Limit {
    record None() implements Limit {}

    record Window(long entryNanos) implements Limit {}

    record Switch(int switchIndex) implements Limit {}
  }

  private static final Limit NO_LIMIT = new Limit.None();

  /** A write that has not been answered after this time is overdue. */
  private static final long OVERDUE_NANOS = InFlightWindow.TARGET_LATENCY_NANOS / 2;

  private final WriteContext context;
  private final SwitchLimits switchLimits;
  private final RecentTakeovers takeovers;
  private final ClientId client;
  private final Request.Kind kind;
  private final WorkClass workClass;

  private Limit limit = NO_LIMIT;

  /** The record whose revision the write created, until that is installed. */
  private @Nullable ReservationRecord unconfirmedRecord;

  /** The part of the installation that waits for the flow cache of the source switch. */
  private long flowCacheDelayNanos;

  private long nextPathTestAgeNanos;

  /**
   * Whether the commit alone has made the write overdue. The cluster is then saturated, and further
   * writes in flight would only delay each other and the takeovers (journal/takeover-work.md).
   */
  private boolean isCommitLate;

  WritePermit(
      WriteContext context,
      SwitchLimits switchLimits,
      RecentTakeovers takeovers,
      ClientId client,
      WriteRequest request) {
    this.context = context;
    this.switchLimits = switchLimits;
    this.takeovers = takeovers;
    this.client = client;
    kind = request.kind();
    workClass = request.getWorkClass();
  }

  boolean isHeld() {
    return !(limit instanceof Limit.None);
  }

  boolean awaitsInstallation() {
    return unconfirmedRecord != null;
  }

  /** Takes over the slot of the window that the scheduler assigned to the dequeued write. */
  void acquireSlot() {
    limit = new Limit.Window(context.stateThread().getNanos());
  }

  /** Returns to the window after {@link #suspendSlot}, even if the window is full. */
  void resumeSlot() {
    if (!isHeld()) {
      acquireSlot();
      context.searches().resumeWork(workClass);
    }
  }

  /** Leaves the window during a wait that no capacity of the cluster would shorten. */
  void suspendSlot() {
    releaseLimit(/* isCompleted= */ false);
  }

  /**
   * Counts the write until {@link #endInstallation}. Only the write that created a revision counts
   * for it, since a repetition adds no switch command.
   */
  void startInstallation(ReservationRecord record) {
    unconfirmedRecord = record;
    isCommitLate =
        limit instanceof Limit.Window(long entryNanos)
            && context.stateThread().getNanos() - entryNanos > OVERDUE_NANOS;
    flowCacheDelayNanos = context.getFlowCacheLag(record.demand().source()).getDelayNanos(record);
    if (context.isUnreachable(record.demand().source())) {
      suspendSlot();
    } else {
      moveToSwitchLimit(switchLimits::hasBacklog);
    }
  }

  void endInstallation() {
    unconfirmedRecord = null;
    if (limit instanceof Limit.Switch) {
      releaseLimit(/* isCompleted= */ false);
    }
  }

  /**
   * Frees the slot of an overdue write that waits for a switch. {@code slotKeys} collects the slots
   * that several writes share.
   */
  void checkProgress(long ageNanos, IntSet slotKeys) {
    if (!(limit instanceof Limit.Window) || ageNanos <= OVERDUE_NANOS) {
      return;
    }
    // In an overload all writes are overdue, so the intervals between tests of their paths grow.
    boolean testsPath = unconfirmedRecord != null && ageNanos >= nextPathTestAgeNanos;
    if (testsPath
        && (findAwaitedSwitch(context::isUnreachable) >= 0
            || (!isCommitLate && awaitsFailover()))) {
      releaseCommittedSlot();
    } else if (sharesSlot(slotKeys)) {
      suspendSlot();
    } else if (testsPath) {
      nextPathTestAgeNanos = ageNanos + ageNanos / 4;
      moveToSwitchLimit(switchIndex ->
          switchLimits.hasBacklog(switchIndex)
              || (kind != Request.Kind.RELEASE && installsNoRules(switchIndex)));
      if (limit instanceof Limit.Window
          && !isCommitLate
          && findAwaitedSwitch(takeovers::tryExemptWrite) >= 0) {
        releaseCommittedSlot();
      }
    }
  }

  /**
   * Counts a timely commit as a completion. In a mass takeover few writes are installed while they
   * hold a slot, and the window would otherwise shrink to its minimum although the log keeps up.
   */
  private void releaseCommittedSlot() {
    flowCacheDelayNanos = 0;
    releaseLimit(/* isCompleted= */ !isCommitLate);
  }

  /** {@code isCompleted} is false for a write that proves no capacity of the cluster. */
  void releaseLimit(boolean isCompleted) {
    Limit released = limit;
    limit = NO_LIMIT;
    switch (released) {
      case Limit.None _ -> {}
      case Limit.Window(long entryNanos) ->
          context.searches().endWork(workClass, entryNanos, isCompleted, flowCacheDelayNanos);
      case Limit.Switch(int switchIndex) -> switchLimits.addReserves(switchIndex, client, -1);
    }
  }

  /**
   * The overdue resizes in place of one switch share a slot, and so do its releases, since their
   * queue there is bounded by its reservations.
   */
  private boolean sharesSlot(IntSet slotKeys) {
    if (unconfirmedRecord == null) {
      return false;
    }
    int source = unconfirmedRecord.demand().source();
    return kind == Request.Kind.RELEASE
        ? !slotKeys.add(~source)
        : isResizeInPlace(unconfirmedRecord) && !slotKeys.add(source);
  }

  private boolean isResizeInPlace(ReservationRecord record) {
    PathVersion path = record.getCurrentPath();
    return kind == Request.Kind.RESIZE && path != null && path.revision() < record.revision();
  }

  /**
   * Leaves the window if an awaited switch meets {@code condition}. A reserve then counts against
   * that switch.
   */
  private void moveToSwitchLimit(IntPredicate condition) {
    int switchIndex = findAwaitedSwitch(condition);
    if (switchIndex >= 0) {
      suspendSlot();
      if (kind == Request.Kind.RESERVE) {
        limit = new Limit.Switch(switchIndex);
        switchLimits.addReserves(switchIndex, client, 1);
      }
    }
  }

  /** Returns a switch of the path that the write waits for, or -1. */
  private int findAwaitedSwitch(IntPredicate condition) {
    if (unconfirmedRecord == null) {
      return -1;
    }
    for (PathVersion path : unconfirmedRecord.listCurrentPaths()) {
      for (int link : path.links()) {
        int target = context.state().getInventory().getTarget(link);
        if (condition.test(target)) {
          return target;
        }
      }
    }
    int source = unconfirmedRecord.demand().source();
    return condition.test(source) ? source : -1;
  }

  /**
   * Returns whether a switch of the path has no live owner that reports it. The late reports of an
   * overloaded owner do not count, since further writes would add to its load.
   */
  private boolean awaitsFailover() {
    LinkStateTable linkStates = context.planner().getLinkStates();
    return Objects.requireNonNull(unconfirmedRecord).listCurrentPaths().stream()
        .flatMapToInt(path -> Arrays.stream(path.links()))
        .anyMatch(link -> linkStates.getReportedState(link) == LinkState.STALE);
  }

  private boolean installsNoRules(int switchIndex) {
    Map<SwitchCondition, String> conditions =
        context.planner().getSwitchStates().getConditions(switchIndex);
    return conditions.containsKey(SwitchCondition.REFUSED_RULE)
        || conditions.containsKey(SwitchCondition.UNANSWERED_BARRIER)
        || conditions.containsKey(SwitchCondition.DUPLICATE_DPID)
        || (conditions.containsKey(SwitchCondition.REFUSED_METER)
            && switchIndex == Objects.requireNonNull(unconfirmedRecord).demand().source());
  }
}
