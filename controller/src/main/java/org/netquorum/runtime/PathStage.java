package org.netquorum.runtime;

import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The steps of a write or a restoration. At the debug level, every controller logs when a fixed
 * sample of the slots reaches each, so that the logs of a cluster show where the time goes.
 */
public enum PathStage {
  /** The origin has received a write. */
  RECEIVED,
  /** A controller has found a broken path in its share. */
  DETECTED,
  /** The search has ended, and its proposal is on the way to the leader. */
  PROPOSED,
  /** The ingress owner has applied the committed decision. */
  APPLIED,
  /** The ingress owner knows that the other switches of the path have their rules. */
  HOPS_CONFIRMED,
  /** The ingress switch has acknowledged its meter and rule. */
  WRITTEN,
  /** No cached flow of the ingress switch uses an earlier rule. */
  REVALIDATED,
  /** The origin has replied. */
  REPLIED;

  private static final Logger logger = LoggerFactory.getLogger(PathStage.class);

  /** A prime, so that the sample is spread over the controllers' shares of the slots. */
  private static final int SAMPLING_PERIOD = 13;

  public static boolean isSampled(int slot) {
    return logger.isDebugEnabled() && slot % SAMPLING_PERIOD == 0;
  }

  /** Logs that the record in {@code slot} reached this stage {@code ageNanos} ago. */
  public void log(int slot, long ageNanos) {
    if (isSampled(slot)) {
      logger.debug("{} slot={} age_us={}", this, slot, ageNanos / 1000);
    }
  }

  public void log(int slot) {
    log(slot, /* ageNanos= */ 0);
  }
}
