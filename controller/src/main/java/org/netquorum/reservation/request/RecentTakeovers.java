package org.netquorum.reservation.request;

import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import java.util.function.IntSupplier;
import org.netquorum.runtime.Scheduler;

/**
 * The switches whose owner has changed within the timeout of a write. The new owner reports a
 * switch before it can confirm a rule, and no message says when it can. Each takeover therefore
 * exempts up to one window of overdue writes from their slots. State thread only.
 */
final class RecentTakeovers {
  private static final class Takeover {
    final long startNanos;
    int exemptedCount;

    Takeover(long startNanos) {
      this.startNanos = startNanos;
    }
  }

  private final Scheduler scheduler;
  private final IntSupplier windowSize;

  /** Oldest first. */
  private final Int2ObjectLinkedOpenHashMap<Takeover> takeoversBySwitch =
      new Int2ObjectLinkedOpenHashMap<>();

  RecentTakeovers(Scheduler scheduler, IntSupplier windowSize) {
    this.scheduler = scheduler;
    this.windowSize = windowSize;
  }

  void addSwitches(int[] switchIndexes) {
    long nowNanos = scheduler.getNanos();
    for (int switchIndex : switchIndexes) {
      takeoversBySwitch.putAndMoveToLast(switchIndex, new Takeover(nowNanos));
    }
  }

  /** Returns whether a write that waits for the switch may leave its window, and counts it. */
  boolean tryExemptWrite(int switchIndex) {
    Takeover takeover = takeoversBySwitch.get(switchIndex);
    return takeover != null && takeover.exemptedCount++ < windowSize.getAsInt();
  }

  void removeExpired(long nowNanos) {
    while (!takeoversBySwitch.isEmpty()
        && nowNanos - takeoversBySwitch.get(takeoversBySwitch.firstIntKey()).startNanos
            > Write.TIMEOUT_NANOS) {
      takeoversBySwitch.removeFirst();
    }
  }
}
