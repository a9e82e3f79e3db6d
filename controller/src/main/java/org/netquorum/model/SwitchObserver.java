package org.netquorum.model;

/**
 * Receives what the switches owned by this controller report, on the switch thread. The observer
 * treats an owned switch as unreachable from {@link #onUnreachable} until {@link #onPortsRead}.
 */
public interface SwitchObserver {
  /**
   * The switch accepted {@code epoch} and listed its ports in reply to a request sent at {@code
   * requestNanos}.
   */
  void onPortsRead(int switchIndex, long epoch, int[] upPorts, long requestNanos);

  void onPortChanged(int switchIndex, int port, boolean up);

  /** Returns how much later than usual the next probe of a switch should be sent. */
  default long getProbeExtensionNanos() {
    return 0;
  }

  /**
   * The switch answered a request sent at {@code requestNanos}; all earlier port changes were
   * delivered.
   */
  void onVouched(int switchIndex, long requestNanos);

  /** This controller owns the switch in {@code epoch} and has no working connection to it. */
  void onUnreachable(int switchIndex, long epoch);

  /**
   * The switch has another master, or is about to. Reports continue, so that the view stays fresh
   * during a handover, and a controller that is cut off from the log can still serve the switches
   * that it reaches.
   */
  void onDemoted(int switchIndex);

  /** This controller lost ownership. */
  void onReleased(int switchIndex);

  void onPortStatistics(int switchIndex, long requestNanos, int[] ports, long[] transmittedBytes);

  /**
   * Returns whether the load of the switch is being read, so its probes should request counters.
   */
  default boolean isLoadPolled(int switchIndex) {
    return false;
  }
}
