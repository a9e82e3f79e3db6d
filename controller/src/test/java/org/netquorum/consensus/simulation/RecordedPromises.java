package org.netquorum.consensus.simulation;

import java.util.HashSet;
import java.util.Set;
import org.netquorum.consensus.wire.Ack;
import org.netquorum.consensus.wire.PeerMessage;
import org.netquorum.consensus.wire.RuntimeRecord;

/**
 * The runtime record covers every acknowledgement and vote before it is sent, and never makes the
 * restart of a confirmed process look like a rollback.
 */
final class RecordedPromises implements Invariant {
  private final Set<Long> electionNonces = new HashSet<>();

  @Override
  public void onSend(SimulatedController sender, PeerMessage message) {
    RuntimeRecord record = sender.getRecords().getRuntimeRecord();
    if (message.hasVoteRequest() && !message.getVoteRequest().getPreVote()) {
      electionNonces.add(message.getVoteRequest().getNonce());
    } else if (message.hasVoteReply()
        && electionNonces.contains(message.getVoteReply().getNonce())) {
      InvariantViolation.check(
          record.getTerm() > message.getTerm()
              || (record.getTerm() == message.getTerm() && record.getVotedId() != 0),
          this,
          () ->
              "c%d voted in term %d with the record %s"
                  .formatted(sender.getId(), message.getTerm(), record));
    }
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
