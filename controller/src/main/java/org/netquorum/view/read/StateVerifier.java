package org.netquorum.view.read;

import java.util.concurrent.Executor;
import org.netquorum.view.Peers;
import org.netquorum.view.ReplicatedState;
import org.netquorum.view.ViewClock;

/**
 * Tracks the last time at which the local inventory and ownership epochs were known to be current.
 * No switch can confirm either, so this takes periodic reads of the log.
 */
public final class StateVerifier {
  /** Keeps the verification within the age bound, with time for a round trip between regions. */
  private static final int MIN_PERIOD_TICKS = 12;

  /** How long {@link #requestShortPeriod} lasts. */
  private static final long SHORT_PERIOD_DURATION_TICKS = 6 * ViewClock.MAX_AGE_TICKS;

  private final ReplicatedState state;
  private final Peers peers;
  private final ViewClock clock;
  private final Executor switchThread;
  private final ReadWaiters waiters;
  private long requestedTick = ViewClock.NEVER;
  private long shortPeriodTick = ViewClock.NEVER;
  private long verifiedTick;
  private long verifiedNanos = ViewClock.NEVER;

  public StateVerifier(
      ReplicatedState state,
      Peers peers,
      ViewClock clock,
      Executor switchThread,
      ReadWaiters waiters) {
    this.state = state;
    this.peers = peers;
    this.clock = clock;
    this.switchThread = switchThread;
    this.waiters = waiters;
  }

  /** The result applies to the state that is read after this call. */
  public long getVerifiedNanos() {
    return verifiedNanos;
  }

  /** Returns whether a verification has timed out, in which case reads do not wait for the next. */
  public boolean isOverdue() {
    return clock.getTicksSince(verifiedTick) > getIdlePeriodTicks() + ViewClock.MAX_AGE_TICKS;
  }

  /** Starts a verification in the next tick. */
  void requestVerification() {
    requestedTick = ViewClock.NEVER;
  }

  public void requestShortPeriod() {
    shortPeriodTick = clock.getTick();
  }

  public void onTick() {
    boolean isShort = clock.getTicksSince(shortPeriodTick) < SHORT_PERIOD_DURATION_TICKS;
    if (clock.getTicksSince(requestedTick) < (isShort ? MIN_PERIOD_TICKS : getIdlePeriodTicks())) {
      return;
    }
    long startTick = clock.getTick();
    long startNanos = clock.getNanos();
    requestedTick = startTick;
    state.verifyCurrent(() ->
        switchThread.execute(() -> {
          verifiedTick = Math.max(verifiedTick, startTick);
          verifiedNanos = Math.max(verifiedNanos, startNanos);
          waiters.checkConditions();
        }));
  }

  /** A read asks up to half of the members, so this bounds each controller's message rate. */
  private int getIdlePeriodTicks() {
    return Math.max(MIN_PERIOD_TICKS, peers.getMemberCount());
  }
}
