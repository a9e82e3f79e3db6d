package org.netquorum.consensus.replication;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.netquorum.consensus.log.ProposalQueue;
import org.netquorum.consensus.wire.Command;
import org.netquorum.model.StateClass;

class ProposalQueueTest {
  private static final int MAX_BYTES = 10_000;

  @Test
  void fullClassDropsItsCommandsAndDoesNotDelayOwnership() {
    ProposalQueue queue = new ProposalQueue(MAX_BYTES);
    for (int count = 0; count < MAX_BYTES; count++) {
      queue.offer(createCommand(StateClass.RESERVATION));
    }
    assertEquals(MAX_BYTES, (double) queue.getQueuedBytes(), 200);
    queue.offer(createCommand(StateClass.OWNERSHIP));
    assertEquals(List.of(createCommand(StateClass.OWNERSHIP)), queue.removeBatch(1));
  }

  private static Command createCommand(StateClass stateClass) {
    return Command.newBuilder().setStateClass(stateClass.ordinal()).build();
  }
}
