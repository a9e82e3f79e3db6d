package org.netquorum.server.status;

import org.jspecify.annotations.Nullable;
import org.netquorum.consensus.ReplicatedLog;
import org.netquorum.consensus.Timing;
import org.netquorum.consensus.core.ConsensusModule;
import org.netquorum.reservation.state.ReservationStateMachine;
import org.netquorum.runtime.Scheduler;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Publishes the controller's readiness to other threads, and logs its changes. */
public final class Readiness {
  private static final Logger LOG = LoggerFactory.getLogger(Readiness.class);

  private final Scheduler stateThread;
  private final ReservationStateMachine reservations;
  private volatile long updateNanos;
  private volatile @Nullable String unreadyCause = "not ready";
  private volatile boolean caughtUp;

  public Readiness(
      ConsensusModule log,
      QuorumProblems quorum,
      ReservationStateMachine reservations,
      Scheduler stateThread) {
    this.reservations = reservations;
    this.stateThread = stateThread;
    updateNanos = stateThread.getNanos();
    stateThread.repeat(50_000_000L, () -> update(log, quorum.findUnreadyCause()));
    log.addListener(
        new ReplicatedLog.Listener() {
          @Override
          public void onProgress() {
            // A pinned quorum is checked by the timer, and not for each batch of entries.
            update(log, unreadyCause == null && log.isReady() ? null : quorum.findUnreadyCause());
          }
        });
  }

  /** Is false while the state thread hangs, although that thread cannot report it. */
  public boolean isReady() {
    return unreadyCause == null
        && stateThread.getNanos() - updateNanos < Timing.SHARED_STALL_TIMEOUT_NANOS;
  }

  /**
   * Returns the cause that was logged when the controller became unready, or null if it is ready.
   */
  public @Nullable String getUnreadyCause() {
    return unreadyCause;
  }

  /** Returns whether the log has been ready since boot. */
  public boolean hasCaughtUp() {
    return caughtUp;
  }

  private void update(ConsensusModule log, @Nullable String cause) {
    updateNanos = stateThread.getNanos();
    if (reservations.mayHaveOpenNotices()) {
      return;
    }
    if (!caughtUp && log.isReady()) {
      caughtUp = true;
    }
    if ((cause == null) != (unreadyCause == null)) {
      unreadyCause = cause;
      LOG.info("{} at log index {}", cause == null ? "ready" : cause, log.getAppliedIndex());
    }
  }
}
