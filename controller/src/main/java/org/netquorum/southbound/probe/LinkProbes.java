package org.netquorum.southbound.probe;

import java.util.Arrays;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.netquorum.inventory.Inventory;
import org.netquorum.model.ProbeResult;
import org.netquorum.model.SwitchObserver;
import org.netquorum.runtime.Scheduler;

/**
 * What the probers of one controller share. The view is the only memory of a port's result between
 * connections and owners: a port without a prober keeps its last reported result.
 */
public final class LinkProbes {
  final ProbeScheduler scheduler;
  final Supplier<Inventory> inventory;
  final SwitchObserver observer;
  final OwnerChangeSeries ownerChanges = new OwnerChangeSeries(PortProber.MAX_FIRST_PROBE_NANOS);

  /** By directed link. */
  private @Nullable PortProber[] probers = new PortProber[0];

  private int roundCount;

  public LinkProbes(Scheduler scheduler, Supplier<Inventory> inventory, SwitchObserver observer) {
    this.scheduler = new ProbeScheduler(scheduler, observer::isFeedLate);
    this.inventory = inventory;
    this.observer = observer;
  }

  public void start() {
    observer.setProbeResults(this::getResult, this::onProbeFailure);
    scheduler.start();
  }

  /** State thread only, before the changes are handed to the switch thread. */
  public void recordOwnerChanges(int[] switchIndexes, long nowNanos) {
    for (int switchIndex : switchIndexes) {
      ownerChanges.recordChange(switchIndex, nowNanos);
    }
  }

  /** Returns whether the port has a link whose probes return from the right port. */
  public boolean isVerified(int switchIndex, int port) {
    int link = inventory.get().findLink(switchIndex, port);
    return link >= 0
        && getResult(link).state() == ProbeResult.State.VERIFIED
        && getResult(link ^ 1).state() == ProbeResult.State.VERIFIED;
  }

  /** Returns the result of the source of the link, whichever controller owns it. */
  ProbeResult getResult(int directedLink) {
    PortProber prober = findProber(directedLink);
    if (prober != null) {
      return prober.getResult();
    }
    return inventory.get().isLinkRemoved(directedLink)
        ? ProbeResult.UNPREPARED
        : observer.getReportedProbeResult(directedLink);
  }

  /**
   * Returns the state of the source of the link, which is {@code VERIFIED} as soon as the right
   * peer has answered. The reported state follows once the port accepts the peer's labels.
   */
  public ProbeResult.State getPeerState(int directedLink) {
    PortProber prober = findProber(directedLink);
    return prober != null && prober.isPeerVerified()
        ? ProbeResult.State.VERIFIED
        : getResult(directedLink).state();
  }

  private void onProbeFailure(int directedLink) {
    PortProber farEnd = findProber(directedLink ^ 1);
    if (farEnd != null) {
      farEnd.onFarEndFailed();
    }
  }

  private @Nullable PortProber findProber(int directedLink) {
    return directedLink < probers.length ? probers[directedLink] : null;
  }

  void setProber(int directedLink, @Nullable PortProber prober) {
    if (directedLink >= probers.length) {
      probers = Arrays.copyOf(probers, inventory.get().getDirectedLinkCount());
    }
    probers[directedLink] = prober;
  }

  /** The nonce need not be secret, since only a link's port leads to the controller. */
  long createNonce(long epoch) {
    return epoch << 32 | Integer.toUnsignedLong(++roundCount);
  }
}
