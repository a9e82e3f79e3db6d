package org.netquorum.server.fence;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.common.reflect.Reflection;
import org.junit.jupiter.api.Test;
import org.netquorum.consensus.ReplicatedLog;
import org.netquorum.model.ManualScheduler;
import org.netquorum.runtime.PeerChannel;
import org.netquorum.runtime.PeerHealth;

class FenceTrackerTest {
  private static final long RECOVERY_INDEX = 10;

  private final ManualScheduler scheduler = new ManualScheduler();
  private ReplicatedLog.Listener listener;
  private FenceTracker tracker;
  private long previousHistoryKey;

  /** Each read of the state by the tracker is a point at which an API thread checks a fence. */
  @Test
  void positionAfterARecoveryIsNeverVisibleWithThePreviousHistoryKey() {
    ReplicatedLog log =
        Reflection.newProxy(
            ReplicatedLog.class,
            (_, method, arguments) ->
                switch (method.getName()) {
                  case "addListener" -> {
                    listener = (ReplicatedLog.Listener) arguments[0];
                    yield null;
                  }
                  case "getAppliedIndex" -> RECOVERY_INDEX;
                  default -> throw new UnsupportedOperationException(method.getName());
                });
    tracker =
        new FenceTracker(
            "cluster",
            scheduler,
            log,
            () -> checkFenceAndReturn(1_000 + RECOVERY_INDEX),
            () -> checkFenceAndReturn(1_000),
            Reflection.newProxy(PeerChannel.class, (_, _, _) -> null),
            Reflection.newProxy(PeerHealth.class, (_, _, _) -> null));
    previousHistoryKey = tracker.getHistoryKey();

    listener.onProgress();

    assertEquals(RECOVERY_INDEX, getPublishedIndex());
    assertNotEquals(previousHistoryKey, tracker.getHistoryKey());
  }

  private long checkFenceAndReturn(long stateValue) {
    assertTrue(
        getPublishedIndex() < RECOVERY_INDEX || tracker.getHistoryKey() != previousHistoryKey,
        "a fence from before the recovery is accepted after it");
    return stateValue;
  }

  private long getPublishedIndex() {
    return tracker.getFenceAt(scheduler.getNanos()).logIndex();
  }
}
