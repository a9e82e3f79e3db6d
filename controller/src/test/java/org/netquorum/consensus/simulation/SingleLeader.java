package org.netquorum.consensus.simulation;

import java.util.HashMap;
import java.util.Map;
import org.netquorum.consensus.wire.PeerMessage;

/** At most one controller leads a term. */
final class SingleLeader implements Invariant {
  private final Map<Long, Integer> leaderIdByTerm = new HashMap<>();

  @Override
  public void onSend(SimulatedController sender, PeerMessage message) {
    if (message.hasAppend()) {
      int leaderId = message.getAppend().getLeaderId();
      int firstId = leaderIdByTerm.computeIfAbsent(message.getTerm(), _ -> leaderId);
      InvariantViolation.check(
          firstId == leaderId,
          this,
          () -> "c%d and c%d lead term %d".formatted(firstId, leaderId, message.getTerm()));
    }
  }
}
