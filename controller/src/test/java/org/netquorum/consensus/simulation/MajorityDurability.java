package org.netquorum.consensus.simulation;

import java.util.List;

/** An entry is applied only after a majority of its members had it on disk. */
final class MajorityDurability implements Invariant {
  private final CommittedLogAgreement committedLog;
  private final DurableCopies copies;
  private long checkedIndex;

  MajorityDurability(CommittedLogAgreement committedLog, DurableCopies copies) {
    this.committedLog = committedLog;
    this.copies = copies;
  }

  @Override
  public void onProgress(SimulatedController controller) {
    while (checkedIndex < committedLog.getLastIndex()) {
      List<Integer> memberIds = committedLog.getMemberIds(++checkedIndex);
      long copyCount = copies.countCopies(committedLog.getEntry(checkedIndex), memberIds);
      InvariantViolation.check(
          2 * copyCount > memberIds.size(),
          this,
          () -> "entry %d is on %d of %s".formatted(checkedIndex, copyCount, memberIds));
    }
  }
}
