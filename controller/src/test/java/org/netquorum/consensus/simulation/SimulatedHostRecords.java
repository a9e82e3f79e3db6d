package org.netquorum.consensus.simulation;

import org.netquorum.consensus.HostRecords;
import org.netquorum.consensus.wire.CommittedMembership;
import org.netquorum.consensus.wire.RuntimeRecord;

/** The records of one host. A membership record becomes durable after a disk delay. */
final class SimulatedHostRecords implements HostRecords {
  private final SimulatedController controller;
  private RuntimeRecord runtimeRecord = RuntimeRecord.getDefaultInstance();
  private CommittedMembership membership = CommittedMembership.getDefaultInstance();
  private long writeCount;
  private long durableWriteNumber;

  SimulatedHostRecords(SimulatedController controller) {
    this.controller = controller;
  }

  void restoreMembership(CommittedMembership backup) {
    membership = backup;
  }

  @Override
  public RuntimeRecord getRuntimeRecord() {
    return runtimeRecord;
  }

  @Override
  public void writeRuntimeRecord(RuntimeRecord record) {
    runtimeRecord = record;
  }

  @Override
  public CommittedMembership getMembership() {
    return membership;
  }

  @Override
  public void writeMembership(CommittedMembership newMembership, Runnable onDurable) {
    long writeNumber = ++writeCount;
    controller
        .getThread()
        .schedule(
            controller.drawDiskDelayNanos(),
            () -> {
              if (writeNumber > durableWriteNumber) {
                durableWriteNumber = writeNumber;
                membership = newMembership;
              }
              onDurable.run();
            });
  }
}
