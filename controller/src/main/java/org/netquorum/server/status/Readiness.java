package org.netquorum.server.status;

import org.netquorum.consensus.ConsensusModule;
import org.netquorum.consensus.ReplicatedLog;
import org.netquorum.runtime.Scheduler;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Publishes the controller's readiness to other threads, and logs its changes. */
public final class Readiness {
  private static final Logger LOG = LoggerFactory.getLogger(Readiness.class);

  private volatile boolean ready;
  private volatile boolean caughtUp;

  public Readiness(ConsensusModule log, QuorumProblems quorum, Scheduler stateThread) {
    stateThread.repeat(50_000_000L, () -> update(log, quorum.isReady()));
    log.addListener(
        new ReplicatedLog.Listener() {
          @Override
          public void onProgress() {
            // A pinned quorum is checked by the timer, and not for each batch of entries.
            update(log, ready ? log.isReady() : quorum.isReady());
          }
        });
  }

  public boolean isReady() {
    return ready;
  }

  /** Returns whether the log has been ready since boot. */
  public boolean hasCaughtUp() {
    return caughtUp;
  }

  private void update(ConsensusModule log, boolean isReady) {
    if (!caughtUp && log.isReady()) {
      caughtUp = true;
    }
    if (isReady != ready) {
      ready = isReady;
      String localCause = log.isAdmissionStalled() ? "the admission thread" : "the local disk";
      String stallCause = log.isReady() ? "the pinned write quorum" : localCause;
      String problem = log.getLeaderId() == 0 ? "not ready" : "stalled by " + stallCause;
      LOG.info("{} at log index {}", ready ? "ready" : problem, log.getAppliedIndex());
    }
  }
}
