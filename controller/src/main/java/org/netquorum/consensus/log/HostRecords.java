package org.netquorum.consensus.log;

import org.netquorum.consensus.wire.CommittedMembership;
import org.netquorum.consensus.wire.RuntimeRecord;

/**
 * The two records that a controller keeps outside its data directory, so that they reveal a
 * rollback of it. Consensus thread only. A failed write stops the process.
 */
public interface HostRecords {
  /** Returns the record of the last process since this host booted, or the default instance. */
  RuntimeRecord getRuntimeRecord();

  /** Replaces the record atomically. It survives the end of the process, but not of the kernel. */
  void writeRuntimeRecord(RuntimeRecord record);

  /** Returns the membership record as found at the start, or the default instance. */
  CommittedMembership getMembership();

  /** Replaces the record without blocking, then runs {@code onDurable} on the consensus thread. */
  void writeMembership(CommittedMembership membership, Runnable onDurable);

  /** Returns the last value of {@link #writeRestoredMark} before this start, or false. */
  boolean hasRestoredMark();

  /**
   * Stores whether the log was found without a membership record and has not been confirmed since.
   * It does not block, and is durable before any later {@link #writeMembership}.
   */
  void writeRestoredMark(boolean isMarked);
}
