package org.netquorum.consensus.simulation;

import org.netquorum.consensus.wire.PeerMessage;

/** A safety property that is checked as the run proceeds. */
interface Invariant {
  default void onSend(SimulatedController sender, PeerMessage message) {}

  /** The controller applied entries or advanced a visible index. */
  default void onProgress(SimulatedController controller) {}

  /** The controller ended its own process. */
  default void onExit(SimulatedController controller, String reason) {}
}
