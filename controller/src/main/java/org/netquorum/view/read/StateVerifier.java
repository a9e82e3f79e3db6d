package org.netquorum.view.read;

import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.netquorum.inventory.Inventory;
import org.netquorum.view.peer.Peers;
import org.netquorum.view.peer.ViewClock;

/**
 * Tracks the last time at which the local inventory and ownership epochs were known to be current.
 * No switch can confirm either, so this takes periodic reads of the log.
 */
public final class StateVerifier {
  /** Keeps the verification within the age bound, with time for a round trip between regions. */
  private static final int MIN_PERIOD_TICKS = 12;

  /** How long {@link Verification#requestShortPeriod} lasts. */
  private static final long SHORT_PERIOD_DURATION_TICKS = 6 * ViewClock.MAX_AGE_TICKS;

  /** The newest successful read of one part of the state. */
  public final class Verification {
    private long requestedNanos = ViewClock.NEVER;
    private long shortPeriodTick = ViewClock.NEVER;
    private long verifiedTick;
    private long verifiedNanos = ViewClock.NEVER;

    /** The result applies to the state that is read after this call. */
    public long getVerifiedNanos() {
      return verifiedNanos;
    }

    /**
     * Returns whether a verification has timed out, in which case reads do not wait for the next.
     */
    public boolean isOverdue() {
      return clock.getTicksSince(verifiedTick) > getIdlePeriodTicks() + ViewClock.MAX_AGE_TICKS;
    }

    /** Keeps this part within the age bound for some time. */
    public void requestShortPeriod() {
      shortPeriodTick = clock.getTick();
    }

    /** Starts a read in the next tick. */
    void requestRead() {
      requestedNanos = ViewClock.NEVER;
    }

    private void startIfDue(Consumer<Runnable> reader) {
      boolean isShort = clock.getTicksSince(shortPeriodTick) < SHORT_PERIOD_DURATION_TICKS;
      // The period is measured in time, since late ticks must not age the inventory.
      long periodNanos = (isShort ? MIN_PERIOD_TICKS : getIdlePeriodTicks()) * ViewClock.TICK_NANOS;
      if (clock.getNanos() - requestedNanos >= periodNanos) {
        requestedNanos = clock.getNanos();
        reader.accept(createCallback());
      }
    }

    private Runnable createCallback() {
      long startTick = clock.getTick();
      long startNanos = clock.getNanos();
      return () ->
          switchThread.execute(() -> {
            verifiedTick = Math.max(verifiedTick, startTick);
            verifiedNanos = Math.max(verifiedNanos, startNanos);
            waiters.checkConditions();
          });
    }
  }

  private final ReplicatedState state;
  private final Peers peers;
  private final ViewClock clock;
  private final Executor switchThread;
  private final ReadWaiters waiters;
  private final Verification inventory = new Verification();
  private final Verification epochs = new Verification();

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

  public Verification getInventoryVerification() {
    return inventory;
  }

  public Verification getEpochVerification() {
    return epochs;
  }

  /** Returns when {@code earlier}, which was current at {@code earlierNanos}, last was so. */
  long getVerifiedNanos(Inventory earlier, long earlierNanos) {
    return state.getInventory().getRevision() <= earlier.getRevision()
        ? inventory.getVerifiedNanos()
        : earlierNanos;
  }

  /** See {@link ReplicatedState#hasPendingRemoval}. */
  boolean hasPendingRemoval() {
    return state.hasPendingRemoval();
  }

  void runAfterRemovals(Runnable action) {
    state.runAfterRemovals(() -> switchThread.execute(action));
  }

  public void onTick() {
    inventory.startIfDue(state::verifyInventory);
    epochs.startIfDue(state::verifyEpochs);
  }

  /** A read asks up to half of the members, so this bounds each controller's message rate. */
  private int getIdlePeriodTicks() {
    return Math.max(MIN_PERIOD_TICKS, peers.getMemberCount());
  }
}
