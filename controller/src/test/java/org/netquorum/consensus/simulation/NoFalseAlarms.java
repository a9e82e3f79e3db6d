package org.netquorum.consensus.simulation;

import java.util.HashSet;
import java.util.Set;
import org.netquorum.consensus.wire.PeerMessage;

/**
 * No controller reports a fork, and a process exits only if its member has had a second one, or if
 * the scenario expects that exit.
 */
final class NoFalseAlarms implements Invariant {
  private final Set<Integer> expectedExitIds = new HashSet<>();

  void allowOneExit(int id) {
    expectedExitIds.add(id);
  }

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
        expectedExitIds.remove(controller.getId())
            || (controller.wasCloned() && reason.contains("replaces this one")),
        this,
        () -> "c" + controller.getId() + " exited: " + reason);
  }
}
