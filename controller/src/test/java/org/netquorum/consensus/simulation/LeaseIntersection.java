package org.netquorum.consensus.simulation;

import java.util.HashMap;
import java.util.Map;
import org.netquorum.consensus.wire.PeerMessage;
import org.netquorum.consensus.wire.ReadRequest;
import org.netquorum.model.StateClass;

/** While a replica answers under a lease for W, every visible entry has reached W disks. */
final class LeaseIntersection implements Invariant {
  private final CommittedLogAgreement committedLog;
  private final DurableCopies copies;
  private final long[] visibleIndexes = new long[2];
  private final Map<Long, Integer> stateClassByNonce = new HashMap<>();

  LeaseIntersection(CommittedLogAgreement committedLog, DurableCopies copies) {
    this.committedLog = committedLog;
    this.copies = copies;
  }

  @Override
  public void onProgress(SimulatedController controller) {
    for (int ordinal = 0; ordinal < visibleIndexes.length; ordinal++) {
      long visibleIndex = controller.getLog().getVisibleIndex(StateClass.values()[ordinal]);
      visibleIndexes[ordinal] = Math.max(visibleIndexes[ordinal], visibleIndex);
    }
  }

  @Override
  public void onSend(SimulatedController sender, PeerMessage message) {
    if (message.hasReadRequest()) {
      ReadRequest request = message.getReadRequest();
      stateClassByNonce.put(request.getNonce(), request.getStateClass());
    }
    int leased = message.getReadReply().getLeasedWriteQuorum();
    long index =
        leased == 0 ? 0 : visibleIndexes[stateClassByNonce.get(message.getReadReply().getNonce())];
    if (index > 0) {
      long copyCount =
          copies.countCopies(committedLog.getEntry(index), SimulatedCluster.listIds(1, 64));
      InvariantViolation.check(
          copyCount >= leased,
          this,
          () ->
              "c%d holds a lease for W = %d, but visible entry %d is on %d disks"
                  .formatted(sender.getId(), leased, index, copyCount));
    }
  }
}
