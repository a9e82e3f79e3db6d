package org.netquorum.consensus.simulation;

import org.netquorum.consensus.wire.Ack;
import org.netquorum.consensus.wire.PeerMessage;
import org.netquorum.consensus.wire.RuntimeRecord;

/**
 * The runtime record covers every acknowledgement before it is sent, and never makes the restart of
 * a confirmed process look like a rollback.
 */
final class RecordedPromises implements Invariant {
  @Override
  public void onSend(SimulatedController sender, PeerMessage message) {
    RuntimeRecord record = sender.getRecords().getRuntimeRecord();
    for (Ack ack : message.getAcks().getAcksList()) {
      if (ack.getStatus().getIncarnation() == sender.getLog().getIncarnation()
          && ack.getMatchIndex() > 0) {
        InvariantViolation.check(
            record.getTerm() >= message.getTerm()
                && record.getDurable().getIndex() >= ack.getMatchIndex(),
            this,
            () ->
                "c%d acknowledged entry %d with the record %s"
                    .formatted(sender.getId(), ack.getMatchIndex(), record));
      }
    }
    InvariantViolation.check(
        !sender.isCleanRestart() || sender.wasCloned() || record.getStatus().getConfirmed(),
        this,
        () -> "c" + sender.getId() + " is unconfirmed after a restart of its process");
  }
}
