package org.netquorum.model;

/** Receives what the switches at the ends of a gated link have confirmed, on the state thread. */
public interface GateListener {
  /**
   * The gate of {@code link} with {@code number} may enter {@code reachedState}. The target reports
   * {@code CLOSED} and {@code OPEN}, and the source {@code OPENING}.
   */
  record Report(int link, long number, Gate.State reachedState) {}

  /** Called once per report and listing of the switch. */
  void onGateReported(Report report);
}
