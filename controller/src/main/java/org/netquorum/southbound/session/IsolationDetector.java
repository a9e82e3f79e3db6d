package org.netquorum.southbound.session;

import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.netquorum.runtime.PeerHealth;
import org.netquorum.runtime.Scheduler;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reports that this controller is not part of a majority, so that switches can use their
 * connections to reach one that is (journal/minority-connections.md). State thread only.
 */
public final class IsolationDetector {
  private static final Logger LOG = LoggerFactory.getLogger(IsolationDetector.class);
  private static final long TICK_NANOS = 100_000_000L;

  /** Counted in ticks, so that a pause of this process is no isolation. */
  private static final int TIMEOUT_TICKS = 30;

  /** The loss of the leader confirms the failure detector, through other connections. */
  private static final int LEADERLESS_TIMEOUT_TICKS = 3;

  private final int localId;
  private final Supplier<List<Integer>> voterIds;
  private final PeerHealth health;
  private final BooleanSupplier hasLostLeader;
  private final Consumer<Boolean> listener;
  private final Runnable disconnectAction;
  private int minorityTicks;
  private boolean isIsolated;

  /** {@code disconnectAction} runs while this controller is isolated and not a member. */
  public IsolationDetector(
      int localId,
      Supplier<List<Integer>> voterIds,
      PeerHealth health,
      BooleanSupplier hasLostLeader,
      Consumer<Boolean> listener,
      Runnable disconnectAction) {
    this.localId = localId;
    this.voterIds = voterIds;
    this.health = health;
    this.hasLostLeader = hasLostLeader;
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
      if (isIsolated) {
        LOG.info("Accepting switches again: a majority answers");
        listener.accept(false);
      }
      minorityTicks = 0;
      isIsolated = false;
    } else if (!isIsolated
        && ++minorityTicks
            >= (isMember && hasLostLeader.getAsBoolean()
                ? LEADERLESS_TIMEOUT_TICKS
                : TIMEOUT_TICKS)) {
      isIsolated = true;
      LOG.warn(
          "Closing standby switch connections: {}",
          isMember
              ? "only %d of %d controllers answer".formatted(liveCount, current.size())
              : "no known membership includes this controller");
      listener.accept(true);
    }
    if (!isMember && isIsolated) {
      disconnectAction.run();
    }
  }
}
