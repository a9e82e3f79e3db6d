package org.netquorum.local;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.netquorum.server.ControllerAssembly;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sets a local controller's share of a saturated machine by its roles. Linux gives each session an
 * equal share, so the leader would otherwise limit the cluster to one follower's CPU time
 * (journal/overloaded-leader.md). Values from 0 upward need no privilege.
 */
final class ProcessPriority {
  /** The system property that enables this class. The process must have its own session. */
  static final String PROPERTY = "netquorum.priorityByRole";

  private static final Logger LOG = LoggerFactory.getLogger(ProcessPriority.class);
  private static final Path AUTOGROUP_FILE = Path.of("/proc/self/autogroup");

  /** Each step of a nice value changes the share by this factor. */
  private static final double NICE_FACTOR = 1.25;

  /** A follower with the mean number of switches, at a sixth of the leader's share. */
  private static final int FOLLOWER_NICE_VALUE = 8;

  private final ControllerAssembly controller;
  private int niceValue;

  ProcessPriority(ControllerAssembly controller) {
    this.controller = controller;
  }

  void updateNiceValue() {
    int expectedValue = computeNiceValue();
    if (expectedValue != niceValue) {
      try {
        Files.writeString(AUTOGROUP_FILE, Integer.toString(expectedValue));
        niceValue = expectedValue;
      } catch (IOException failure) {
        // Without privilege, the kernel accepts ten changes per second; the next call repeats it.
        LOG.debug("Cannot write {} to {}", expectedValue, AUTOGROUP_FILE, failure);
      }
    }
  }

  /** The mean number of switches takes half of a follower's time. */
  private int computeNiceValue() {
    var log = controller.getLog();
    if (log.getLeaderId() == log.getLocalId()) {
      return 0;
    }
    double switchRatio =
        (double) controller.getSouthbound().getReconciledSwitchCount()
            * log.getMembers().size()
            / Math.max(1, controller.getReservations().getInventory().getSwitchCount());
    long stepCount = Math.round(Math.log((1 + switchRatio) / 2) / Math.log(NICE_FACTOR));
    return Math.clamp(FOLLOWER_NICE_VALUE - stepCount, 0, FOLLOWER_NICE_VALUE);
  }
}
