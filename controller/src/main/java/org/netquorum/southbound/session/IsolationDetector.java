package org.netquorum.southbound.session;

import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.netquorum.runtime.PeerHealth;
import org.netquorum.runtime.Scheduler;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reports that this controller has not been part of a majority for several seconds, so that
 * switches can use their connections to reach one that is (journal/minority-connections.md). State
 * thread only.
 */
public final class IsolationDetector {
  private static final Logger LOG = LoggerFactory.getLogger(IsolationDetector.class);
  private static final long TICK_NANOS = 250_000_000L;

  /** Counted in ticks, so that a pause of this process is no isolation. */
  private static final int TIMEOUT_TICKS = 12;

  private final int localId;
  private final Supplier<List<Integer>> voterIds;
  private final PeerHealth health;
  private final Consumer<Boolean> listener;
  private final Runnable disconnectAction;
  private int minorityTicks;

  /** {@code disconnectAction} runs while this controller is isolated and not a member. */
  public IsolationDetector(
      int localId,
      Supplier<List<Integer>> voterIds,
      PeerHealth health,
      Consumer<Boolean> listener,
      Runnable disconnectAction) {
    this.localId = localId;
    this.voterIds = voterIds;
    this.health = health;
    this.listener = listener;
    this.disconnectAction = disconnectAction;
  }

  public void start(Scheduler scheduler) {
    scheduler.execute(() -> scheduler.repeat(TICK_NANOS, this::checkMajority));
  }

  private void checkMajority() {
    List<Integer> current = voterIds.get();
    long liveCount = current.stream().filter(health::isAlive).count();
    boolean isMember = current.contains(localId);
    if (isMember && liveCount > current.size() / 2) {
      if (minorityTicks == TIMEOUT_TICKS) {
        LOG.info("Accepting switches again: a majority answers");
        listener.accept(false);
      }
      minorityTicks = 0;
    } else if (minorityTicks < TIMEOUT_TICKS && ++minorityTicks == TIMEOUT_TICKS) {
      LOG.warn(
          "Closing standby switch connections: {}",
          isMember
              ? "only %d of %d controllers answer".formatted(liveCount, current.size())
              : "no known membership includes this controller");
      listener.accept(true);
    }
    if (!isMember && minorityTicks == TIMEOUT_TICKS) {
      disconnectAction.run();
    }
  }
}
