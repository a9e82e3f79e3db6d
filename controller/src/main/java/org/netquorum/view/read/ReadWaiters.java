package org.netquorum.view.read;

import it.unimi.dsi.fastutil.booleans.BooleanConsumer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.netquorum.view.peer.ViewClock;

/** The reads that wait for a condition, each until more than the age bound has elapsed. */
public final class ReadWaiters {
  private record Waiter(BooleanSupplier condition, long arrivalTick, BooleanConsumer action) {}

  private final ViewClock clock;
  private List<Waiter> waiters = new ArrayList<>();

  public ReadWaiters(ViewClock clock) {
    this.clock = clock;
  }

  /** Passes {@code action} true once {@code condition} holds, or false at the timeout. */
  public void waitUntil(BooleanSupplier condition, BooleanConsumer action) {
    checkWaiter(new Waiter(condition, clock.getTick(), action));
  }

  public void checkConditions() {
    if (!waiters.isEmpty()) {
      List<Waiter> previous = waiters;
      waiters = new ArrayList<>();
      previous.forEach(this::checkWaiter);
    }
  }

  private void checkWaiter(Waiter waiter) {
    boolean satisfied = waiter.condition().getAsBoolean();
    if (satisfied || clock.getTicksSince(waiter.arrivalTick()) >= ViewClock.MAX_AGE_TICKS) {
      waiter.action().accept(satisfied);
    } else {
      waiters.add(waiter);
    }
  }
}
