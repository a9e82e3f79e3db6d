package org.netquorum.model;

/** Receives the progress of rule installation, on the state thread. */
public interface InstallListener {
  /**
   * A switch that this controller owns has confirmed that the ingress of a leg reflects {@code
   * revision}. The listener proposes the retirement until it is applied.
   */
  void onIngressConfirmed(int slot, LegRole role, long revision);
}
