package org.netquorum.consensus.simulation;

import org.netquorum.consensus.wire.PeerMessage;

/** No controller reports a fork, and a process exits only if its member has had a second one. */
final class NoFalseAlarms implements Invariant {
  @Override
  public void onSend(SimulatedController sender, PeerMessage message) {
    InvariantViolation.check(
        message.getAnnouncement().getForkedIncarnation() == 0,
        this,
        () -> "c" + sender.getId() + " reports a fork");
  }

  @Override
  public void onExit(SimulatedController controller, String reason) {
    InvariantViolation.check(
        controller.wasCloned() && reason.contains("replaces this one"),
        this,
        () -> "c" + controller.getId() + " exited: " + reason);
  }
}
