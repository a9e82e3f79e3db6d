package org.netquorum.emulator;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.netquorum.switchmodel.OpenFlow;

/**
 * Keeps one switch connected to its regular controllers. While none of them responds, or only one
 * accepts its connection (which may be an owner without a majority), one more connection tries the
 * other controllers in turn. That one stands for the shared address of docs/deployment.md, which a
 * switch dials again after its backoff.
 */
final class SwitchConnector {
  /** As in Open vSwitch: an idle connection is probed after 5 s, and closed after 10 s. */
  private static final long IDLE_PROBE_NANOS = 5_000_000_000L;

  /** A switch that receives from no controller probes after 1 s, and dials a fallback after 2 s. */
  private static final long SILENCE_PROBE_NANOS = 1_000_000_000L;

  /** Open vSwitch's shortest backoff, to which docs/deployment.md sets {@code max_backoff}. */
  private static final long BACKOFF_NANOS = 1_000_000_000L;

  /** The time that an unneeded fallback connection has to become the master. */
  private static final long FALLBACK_LINGER_NANOS = 10_000_000_000L;

  private final EmulatedSwitch device;
  private final ControllerDialer dialer;
  private final int[] controllerOrder;
  private final Target[] regularTargets;
  private final Target fallback = new Target();
  private int fallbackIndex;
  private long fallbackNeededNanos;
  private long redundantNanos = System.nanoTime();

  SwitchConnector(EmulatedSwitch device, ControllerDialer dialer, int[] controllerOrder) {
    this.device = device;
    this.dialer = dialer;
    this.controllerOrder = controllerOrder;
    regularTargets = new Target[Math.min(ControllerSelector.TARGET_COUNT, controllerOrder.length)];
    Arrays.setAll(regularTargets, _ -> new Target());
    device.failureListener =
        () -> {
          Arrays.stream(regularTargets).forEach(Target::resetConnection);
          fallback.resetConnection();
        };
  }

  void maintainConnections(long nowNanos) {
    if (!device.network.isSwitchUp(device.index)) {
      return;
    }
    long silenceNanos = Long.MAX_VALUE;
    boolean awaitsDial = false;
    int connectionCount = 0;
    for (int index = 0; index < regularTargets.length; index++) {
      Target target = regularTargets[index];
      if (target.isDialDue(nowNanos)) {
        awaitsDial |=
            !target.dialController(controllerOrder[index], nowNanos)
                && dialer.isReachable(controllerOrder[index]);
      }
      silenceNanos = Math.min(silenceNanos, target.getSilenceNanos(nowNanos));
      connectionCount += target.isExpectedToWork(nowNanos) ? 1 : 0;
    }
    if (connectionCount > 1) {
      redundantNanos = nowNanos;
    }
    boolean silent =
        Math.min(silenceNanos, fallback.getSilenceNanos(nowNanos)) > SILENCE_PROBE_NANOS;
    for (Target target : regularTargets) {
      target.probeConnection(nowNanos, silent);
    }
    fallback.probeConnection(nowNanos, silent);
    boolean unanswered = silenceNanos > 2 * SILENCE_PROBE_NANOS && !awaitsDial;
    // The limit on dials postpones the fallback, but does not restart its backoff.
    if (unanswered || (nowNanos - redundantNanos > BACKOFF_NANOS && !awaitsDial)) {
      fallbackNeededNanos = nowNanos;
      // Beside a responsive master, an established fallback is an idle standby.
      if (unanswered || !fallback.isEstablished()) {
        maintainFallback(nowNanos);
      }
    } else if (fallback.connection != null
        && fallback.connection.role != OpenFlow.ROLE_MASTER
        && nowNanos - fallbackNeededNanos > FALLBACK_LINGER_NANOS) {
      fallback.resetConnection();
    }
  }

  private void maintainFallback(long nowNanos) {
    if (fallback.getSilenceNanos(nowNanos) <= 2 * SILENCE_PROBE_NANOS) {
      return;
    }
    fallback.resetConnection();
    int candidateCount = controllerOrder.length - regularTargets.length;
    for (int attempt = 0; attempt < candidateCount && fallback.connection == null; attempt++) {
      fallbackIndex = (fallbackIndex + 1) % candidateCount;
      fallback.dialController(controllerOrder[regularTargets.length + fallbackIndex], nowNanos);
    }
  }

  /** The current connection to one controller. */
  private final class Target {
    private @Nullable ControllerConnection connection;
    private long probeNanos;
    private boolean isRedial;

    boolean isExpectedToWork(long nowNanos) {
      return getSilenceNanos(nowNanos) != Long.MAX_VALUE && (!isRedial || isEstablished());
    }

    boolean isEstablished() {
      return connection != null && connection.isEstablished();
    }

    boolean isDialDue(long nowNanos) {
      return connection == null
          || (connection.isClosed() && nowNanos - connection.getCloseNanos() >= BACKOFF_NANOS);
    }

    boolean dialController(int controllerIndex, long nowNanos) {
      ControllerConnection newConnection = dialer.dialController(device, controllerIndex);
      if (newConnection == null) {
        return false;
      }
      isRedial = connection != null;
      connection = newConnection;
      probeNanos = nowNanos;
      return true;
    }

    /**
     * A pending first attempt counts as a response; the retry of an unresponsive target does not.
     */
    long getSilenceNanos(long nowNanos) {
      if (connection == null
          || connection.isClosed()
          || !(connection.isEstablished() || dialer.isReachable(connection.controllerIndex))) {
        return Long.MAX_VALUE;
      }
      return nowNanos - connection.getLastReadNanos();
    }

    void probeConnection(long nowNanos, boolean switchIsSilent) {
      if (connection == null || connection.isClosed()) {
        return;
      }
      long idleNanos = nowNanos - connection.getLastReadNanos();
      boolean probeOutstanding = probeNanos - connection.getLastReadNanos() > 0;
      if (idleNanos > 2 * IDLE_PROBE_NANOS
          && (!connection.isEstablished()
              || (probeOutstanding && nowNanos - probeNanos > IDLE_PROBE_NANOS))) {
        connection.close();
      } else if (connection.isEstablished()
          && !probeOutstanding
          && (switchIsSilent || idleNanos > IDLE_PROBE_NANOS)) {
        probeNanos = nowNanos;
        connection.sendEchoRequest();
      }
    }

    void resetConnection() {
      if (connection != null) {
        connection.close();
        connection = null;
      }
    }
  }
}
