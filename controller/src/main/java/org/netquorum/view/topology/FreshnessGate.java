package org.netquorum.view.topology;

import java.util.ArrayList;
import java.util.List;
import org.netquorum.view.feed.TopologyTable;
import org.netquorum.view.peer.Peers;
import org.netquorum.view.peer.ViewClock;
import org.netquorum.view.read.ViewRead;
import org.netquorum.view.read.ViewScope;

/**
 * Holds a read while a required switch of its scope is late and that switch's owner is alive, since
 * such a delay is usually a short pause. A read never waits for a failed or partitioned owner.
 */
public final class FreshnessGate {

  private static final long TIMEOUT_TICKS =
      1500 * ViewClock.MILLISECOND_NANOS / ViewClock.TICK_NANOS;

  /** Leaves half of the read permits to scopes that are fresh. */
  private static final int MAX_WAITER_COUNT = ViewRead.MAX_PENDING_COUNT / 2;

  /** The check resumes at {@code position}, the switch that was late in the previous one. */
  private record Waiter(ViewScope scope, int position, long arrivalTick, Runnable action) {}

  private final Peers peers;
  private final ViewClock clock;
  private final TopologyTable table;
  private final ReadBudget budget;
  private List<Waiter> waiters = new ArrayList<>();

  FreshnessGate(Peers peers, ViewClock clock, TopologyTable table, ReadBudget budget) {
    this.peers = peers;
    this.clock = clock;
    this.table = table;
    this.budget = budget;
  }

  /**
   * Runs {@code action} when no switch justifies a further wait, or at the timeout, in a tick that
   * has budget for the read.
   */
  public void runWhenRecent(ViewScope scope, Runnable action) {
    admitWaiter(new Waiter(scope, 0, clock.getTick(), action));
  }

  void onTick() {
    if (!waiters.isEmpty()) {
      List<Waiter> previous = waiters;
      waiters = new ArrayList<>();
      previous.forEach(this::admitWaiter);
    }
  }

  private void admitWaiter(Waiter waiter) {
    boolean mayWait = waiters.size() < MAX_WAITER_COUNT;
    if (mayWait && !budget.isAvailable(waiter.scope())) {
      waiters.add(waiter); // The check below costs about as much as the read.
      return;
    }
    long elapsedTicks = clock.getTicksSince(waiter.arrivalTick());
    if (elapsedTicks < TIMEOUT_TICKS && mayWait) {
      long oldestNanos =
          clock.getNanos()
              - ViewClock.RECENT_AGE_NANOS
              - (ViewClock.STALE_AGE_NANOS - ViewClock.RECENT_AGE_NANOS)
                  * elapsedTicks
                  / TIMEOUT_TICKS;
      int[] switches = waiter.scope().requiredSwitches();
      for (int step = 0; step < switches.length; step++) {
        int position = (waiter.position() + step) % switches.length;
        TopologyTable.Entry entry = table.findEntry(switches[position]);
        if (entry != null
            && entry.getVerifiedNanos() < oldestNanos
            && peers.isAlive(Peers.getControllerId(entry.feed.stream))) {
          waiters.add(new Waiter(waiter.scope(), position, waiter.arrivalTick(), waiter.action()));
          return;
        }
      }
    }
    waiter.action().run();
  }
}
