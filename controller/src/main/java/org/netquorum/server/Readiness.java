package org.netquorum.server;

import org.netquorum.consensus.ReplicatedLog;
import org.netquorum.model.Scheduler;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Publishes the log's readiness to other threads, and logs its changes. */
final class Readiness {
  private static final Logger LOG = LoggerFactory.getLogger(Readiness.class);

  private volatile boolean ready;
  private volatile boolean caughtUp;

  Readiness(ReplicatedLog log, Scheduler logThread) {
    logThread.repeat(50_000_000L, () -> update(log));
    log.addListener(
        new ReplicatedLog.Listener() {
          @Override
          public void onProgress() {
            update(log);
          }
        });
  }

  boolean isReady() {
    return ready;
  }

  /** Returns whether the log has been ready since boot. */
  boolean hasCaughtUp() {
    return caughtUp;
  }

  private void update(ReplicatedLog log) {
    if (log.isReady() != ready) {
      ready = log.isReady();
      caughtUp = true;
      String problem = log.getLeaderId() == 0 ? "lost the quorum" : "stalled by the local disk";
      LOG.info("{} at log index {}", ready ? "ready" : problem, log.getAppliedIndex());
    }
  }
}
