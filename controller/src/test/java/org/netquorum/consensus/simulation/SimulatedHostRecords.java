package org.netquorum.consensus.simulation;

import java.util.function.Supplier;
import org.netquorum.consensus.log.HostRecords;
import org.netquorum.consensus.wire.CommittedMembership;
import org.netquorum.consensus.wire.RuntimeRecord;

/** The records of one host. A membership record becomes durable after a disk delay. */
public final class SimulatedHostRecords implements HostRecords {
  private final Supplier<StorageHost> host;
  private RuntimeRecord runtimeRecord = RuntimeRecord.getDefaultInstance();
  private CommittedMembership membership = CommittedMembership.getDefaultInstance();
  private boolean hasRestoredMark;
  private long writeCount;
  private long durableWriteNumber;

  /** {@code host} returns the current boot. */
  public SimulatedHostRecords(Supplier<StorageHost> host) {
    this.host = host;
  }

  public void restoreMembership(CommittedMembership backup) {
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
    host.get()
        .thread()
        .schedule(
            host.get().delayNanos().getAsLong(),
            () -> {
              if (writeNumber > durableWriteNumber) {
                durableWriteNumber = writeNumber;
                membership = newMembership;
              }
              onDurable.run();
            });
  }

  @Override
  public boolean hasRestoredMark() {
    return hasRestoredMark;
  }

  @Override
  public void writeRestoredMark(boolean isMarked) {
    hasRestoredMark = isMarked;
  }
}
