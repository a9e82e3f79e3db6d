package org.netquorum.southbound.confirmation;

import java.util.ArrayDeque;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.netquorum.model.BlockedIngressListener;
import org.netquorum.model.BlockedIngressListener.BlockedIngress;
import org.netquorum.model.FlowCacheLag;
import org.netquorum.model.InstallListener;
import org.netquorum.runtime.Scheduler;

/**
 * Reports that an ingress reflects a revision, once the flow cache of its switch does too. A
 * delayed report is as valid as a delayed proposal, so later changes do not cancel it.
 */
public final class IngressReporter {
  private record Report(int slot, long revision, long startNanos) {}

  private final Scheduler scheduler;
  private final InstallListener listener;
  private final BlockedIngressListener blockedListener;
  private final Supplier<FlowCacheLag> lag;
  private final ArrayDeque<Report> delayedReports = new ArrayDeque<>();

  public IngressReporter(
      Scheduler scheduler,
      Supplier<FlowCacheLag> lag,
      InstallListener listener,
      BlockedIngressListener blockedListener) {
    this.blockedListener = blockedListener;
    this.scheduler = scheduler;
    this.listener = listener;
    this.lag = lag;
  }

  public long getLagNanos() {
    return lag.get().toNanos();
  }

  /** {@code ruleChangeNanos} is the latest time at which the rule of the match may have changed. */
  public void reportRevision(int slot, long revision, long ruleChangeNanos) {
    long nowNanos = scheduler.getNanos();
    long lagNanos = getLagNanos();
    if (nowNanos - ruleChangeNanos >= lagNanos) {
      listener.onIngressConfirmed(slot, revision);
      return;
    }
    if (delayedReports.isEmpty()) {
      scheduler.schedule(lagNanos, this::sendDueReports);
    }
    delayedReports.add(new Report(slot, revision, nowNanos));
  }

  /** Reports without the flow cache lag, so that the listener stops relying on a past state. */
  public void reportBlocked(int slot, @Nullable BlockedIngress blocked) {
    blockedListener.onBlockedIngressChanged(slot, blocked);
  }

  private void sendDueReports() {
    long nowNanos = scheduler.getNanos();
    long lagNanos = getLagNanos();
    while (!delayedReports.isEmpty()) {
      long remainingNanos = delayedReports.element().startNanos() + lagNanos - nowNanos;
      if (remainingNanos > 0) {
        scheduler.schedule(remainingNanos, this::sendDueReports);
        return;
      }
      Report report = delayedReports.remove();
      listener.onIngressConfirmed(report.slot(), report.revision());
    }
  }
}
