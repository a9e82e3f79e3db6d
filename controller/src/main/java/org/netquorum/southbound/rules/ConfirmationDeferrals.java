package org.netquorum.southbound.rules;

import com.google.common.primitives.Ints;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.IntPredicate;
import org.netquorum.model.LinkState;
import org.netquorum.model.LinkStateTable;
import org.netquorum.model.PathVersion;
import org.netquorum.model.ReservationRecord;
import org.netquorum.runtime.Scheduler;
import org.netquorum.runtime.TimeSlicedExecutor;

/**
 * Defers the confirmations of a mass restoration until its ingress rules are written
 * (journal/deferred-confirmations.md). A confirmation costs three messages to the switch and a
 * decision on every replica, but only frees a path that carries no traffic. It is not deferred if a
 * write waits for it, or if a link that it frees is short of bandwidth. Switch thread only.
 */
public final class ConfirmationDeferrals {
  /** A burst defers nothing before it has this many moves. */
  private static final int MIN_BURST_MOVE_COUNT = 32;

  /** A burst ends after this time without a move. */
  private static final long BURST_GAP_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  /** Below the time after which restoration takes an unconfirmed path for a saturated switch. */
  private static final long MAX_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(1200);

  private static final long TICK_NANOS = BURST_GAP_NANOS / 4;

  private record Deferral(long startNanos, Runnable task) {}

  private final Scheduler scheduler;
  private final TimeSlicedExecutor ruleTasks;
  private final LinkStateTable linkStates;
  private final IntPredicate hasSpareBandwidth;
  private final ArrayDeque<Deferral> deferrals = new ArrayDeque<>();
  private long burstMoveCount;
  private long lastMoveNanos;

  /** {@code hasSpareBandwidth} tests a directed link. */
  public ConfirmationDeferrals(
      Scheduler scheduler,
      TimeSlicedExecutor ruleTasks,
      LinkStateTable linkStates,
      IntPredicate hasSpareBandwidth) {
    this.scheduler = scheduler;
    this.ruleTasks = ruleTasks;
    this.linkStates = linkStates;
    this.hasSpareBandwidth = hasSpareBandwidth;
  }

  /** Counts a rule for the current path of {@code record}, and returns whether to defer it. */
  boolean recordMove(ReservationRecord record) {
    if (record.awaitedRevision() != 0 || record.legs().size() > 1 || !canKeepPaths(record)) {
      return false;
    }
    burstMoveCount = hasBurstEnded() ? 1 : burstMoveCount + 1;
    lastMoveNanos = scheduler.getNanos();
    return burstMoveCount > MIN_BURST_MOVE_COUNT;
  }

  /**
   * Returns whether an earlier path has failed, and no other path needs the bandwidth of those. The
   * moves off damped links are paced by their confirmations, so they do not count.
   */
  private boolean canKeepPaths(ReservationRecord record) {
    List<PathVersion> paths = record.paths();
    boolean hasFailedLink = false;
    for (int index = 0; index < paths.size() - 1; index++) {
      for (int link : paths.get(index).links()) {
        if (linkStates.getReportedState(link) == LinkState.DOWN) {
          hasFailedLink |= !linkStates.isDamped(link);
        } else if (!Ints.contains(paths.getLast().links(), link) && !hasSpareBandwidth.test(link)) {
          return false;
        }
      }
    }
    return hasFailedLink;
  }

  private boolean hasBurstEnded() {
    return scheduler.getNanos() - lastMoveNanos >= BURST_GAP_NANOS;
  }

  /** Runs {@code task} when the burst has ended, or after {@link #MAX_DELAY_NANOS}. */
  void deferTask(Runnable task) {
    if (deferrals.isEmpty()) {
      scheduler.schedule(TICK_NANOS, this::runDueTasks);
    }
    deferrals.add(new Deferral(scheduler.getNanos(), task));
  }

  private void runDueTasks() {
    long lastStartNanos = scheduler.getNanos() - (hasBurstEnded() ? 0 : MAX_DELAY_NANOS);
    while (!deferrals.isEmpty() && deferrals.element().startNanos() - lastStartNanos <= 0) {
      ruleTasks.execute(deferrals.remove().task(), /* isForeground= */ false);
    }
    if (!deferrals.isEmpty()) {
      scheduler.schedule(TICK_NANOS, this::runDueTasks);
    }
  }
}
