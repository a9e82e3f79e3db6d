package org.netquorum.southbound.session;

import org.netquorum.runtime.Scheduler;
import org.netquorum.southbound.openflow.ControllerMessage;
import org.netquorum.southbound.openflow.FlowKey;
import org.netquorum.southbound.openflow.FlowMatch;

/**
 * Makes Open vSwitch update the counters of its tunnel and patch ports. They get the bytes of
 * cached flows only in a revalidation, which runs every 500 ms and after each flow-mod, even one
 * that changes nothing. See journal/WRONG-66-tunnel-counters.md.
 */
final class CounterRefresher {
  /** The time between the flow-mod and the read of the counters. */
  private static final long REVALIDATION_NANOS = 20_000_000;

  /** Exceeds the age bound of a load reading. */
  private static final long UNKNOWN_AGE_NANOS = 1_000_000_000;

  /** No rule of netquorum matches this Ethernet type, the second one for local experiments. */
  private static final ControllerMessage EMPTY_DELETION =
      new ControllerMessage.DeleteRule(new FlowKey(0, 0, FlowMatch.ANY.withEthType(0x88b6)));

  private final Scheduler scheduler;
  private final SwitchSession session;
  private long lastRefreshNanos;
  private boolean isPending;

  CounterRefresher(Scheduler scheduler, SwitchSession session) {
    this.scheduler = scheduler;
    this.session = session;
    lastRefreshNanos = scheduler.getNanos() - UNKNOWN_AGE_NANOS;
  }

  boolean isPending() {
    return isPending;
  }

  /**
   * Runs {@code readCounters} after a refresh, and returns a time that those counters are no older
   * than. That is the previous refresh, since a large flow cache may not have finished this one.
   */
  long refreshCounters(Runnable readCounters) {
    if (!session.isMaster()) {
      readCounters.run();
      return scheduler.getNanos() - UNKNOWN_AGE_NANOS;
    }
    long previousNanos = lastRefreshNanos;
    lastRefreshNanos = scheduler.getNanos();
    session.sendNow(EMPTY_DELETION);
    isPending = true;
    scheduler.schedule(
        REVALIDATION_NANOS,
        () -> {
          isPending = false;
          readCounters.run();
        });
    return previousNanos;
  }
}
