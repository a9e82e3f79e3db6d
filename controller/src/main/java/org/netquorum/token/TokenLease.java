package org.netquorum.token;

import java.util.random.RandomGenerator;
import org.netquorum.runtime.Scheduler;
import org.netquorum.token.wire.TokenCommand;

/**
 * Proves that this controller has applied every token change whose reply was sent. State thread
 * only, except for {@link #isValid}.
 *
 * <p>A proof is a linearizable read of the tokens. It is valid for {@link #DURATION_NANOS} from its
 * start, so no delay of its result extends it. A change that some controller has not confirmed
 * returns only after {@link #EXPIRY_NANOS}, when all proofs that precede it have expired.
 *
 * <p>Reads do not complete while a pinned write quorum is unmet, and the request that removes the
 * pin must be admitted. A command without effect, the <em>barrier</em>, is then the proof.
 */
final class TokenLease {
  static final long DURATION_NANOS = 2_500_000_000L;

  /** Exceeds {@link #DURATION_NANOS} by more than the 10% by which clock rates may differ. */
  static final long EXPIRY_NANOS = 3_000_000_000L;

  private static final long RENEWAL_INTERVAL_NANOS = 500_000_000L;

  private final Scheduler scheduler;
  private final TokenLog log;
  private final Runnable renewalListener;

  /** Distinguishes the probe ids of this process from those of all others. */
  private final long probeIdOffset;

  private long requestedNanos;
  private boolean hasUnconfirmedRead;
  private volatile long provenNanos;

  TokenLease(Scheduler scheduler, TokenLog log, RandomGenerator random, Runnable renewalListener) {
    this.scheduler = scheduler;
    this.log = log;
    this.renewalListener = renewalListener;
    probeIdOffset = random.nextLong();
    requestedNanos = scheduler.getNanos() - DURATION_NANOS;
    provenNanos = requestedNanos;
  }

  boolean isValid() {
    return isRecent(provenNanos);
  }

  boolean isRenewalOverdue() {
    return scheduler.getNanos() - provenNanos >= 2 * RENEWAL_INTERVAL_NANOS;
  }

  void renewIfDue() {
    if (scheduler.getNanos() - requestedNanos >= RENEWAL_INTERVAL_NANOS
        || (!isValid() && log.isReady())) {
      requestRenewal();
    }
  }

  void requestRenewal() {
    long startNanos = scheduler.getNanos();
    requestedNanos = startNanos;
    if (hasUnconfirmedRead) {
      log.proposeBarrier(
          TokenCommand.newBuilder().setBaseRevision(-1).setCommandId(createProbeId()).build());
    }
    hasUnconfirmedRead = true;
    log.readTokens(confirmed -> {
      if (confirmed) {
        hasUnconfirmedRead = false;
        recordProof(startNanos);
      }
    });
  }

  void onIgnoredCommand(TokenCommand command) {
    recordProof(command.getCommandId() - probeIdOffset);
  }

  /** Returns an id for a barrier or a query, from which this process can derive its age. */
  long createProbeId() {
    return scheduler.getNanos() + probeIdOffset;
  }

  /** Returns whether this process created {@code probeId} within {@link #DURATION_NANOS}. */
  boolean isRecentProbe(long probeId) {
    return isRecent(probeId - probeIdOffset);
  }

  private boolean isRecent(long startNanos) {
    long ageNanos = scheduler.getNanos() - startNanos;
    return ageNanos >= 0 && ageNanos < DURATION_NANOS;
  }

  private void recordProof(long startNanos) {
    if (isRecent(startNanos) && startNanos > provenNanos) {
      provenNanos = startNanos;
      scheduler.execute(renewalListener);
    }
  }
}
