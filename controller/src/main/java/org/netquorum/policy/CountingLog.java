package org.netquorum.policy;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.BooleanSupplier;
import org.netquorum.consensus.ReplicatedLog;
import org.netquorum.model.Member;
import org.netquorum.model.StateClass;

/** Counts the operations that pass through to the log. Only reads may start on other threads. */
public final class CountingLog implements ReplicatedLog {
  private final ReplicatedLog log;
  private final AtomicLongArray readCounts = new AtomicLongArray(StateClass.values().length);
  private final long[] writeCounts = new long[StateClass.values().length];

  public CountingLog(ReplicatedLog log) {
    this.log = log;
  }

  /** Returns the operations since the previous call. */
  OperationCounts takeDemand(StateClass stateClass) {
    int index = stateClass.ordinal();
    OperationCounts demand =
        new OperationCounts(readCounts.getAndSet(index, 0), writeCounts[index]);
    writeCounts[index] = 0;
    return demand;
  }

  /** Counts writes that go to the leader's admission instead of through {@link #propose}. */
  public void countReservationWrites(int writeCount) {
    writeCounts[StateClass.RESERVATION.ordinal()] += writeCount;
  }

  @Override
  public Admission propose(StateClass stateClass, long[] keys, ByteString command) {
    // An ownership command is one operation, however many switches it moves.
    writeCounts[stateClass.ordinal()]++;
    return log.propose(stateClass, keys, command);
  }

  @Override
  public void read(
      StateClass stateClass, long key, BooleanSupplier needsCommitted, ReadCallback callback) {
    readCounts.incrementAndGet(stateClass.ordinal());
    log.read(stateClass, key, needsCommitted, callback);
  }

  @Override
  public int getLocalId() {
    return log.getLocalId();
  }

  @Override
  public long getIncarnation() {
    return log.getIncarnation();
  }

  @Override
  public List<Member> getMembers() {
    return log.getMembers();
  }

  @Override
  public List<Member> getVoters() {
    return log.getVoters();
  }

  @Override
  public int getLeaderId() {
    return log.getLeaderId();
  }

  @Override
  public boolean isMajorityReachable() {
    return log.isMajorityReachable();
  }

  @Override
  public int getProposalTargetId() {
    return log.getProposalTargetId();
  }

  @Override
  public boolean isReady() {
    return log.isReady();
  }

  @Override
  public long getAppliedIndex() {
    return log.getAppliedIndex();
  }

  @Override
  public long getAppliedTerm() {
    return log.getAppliedTerm();
  }

  @Override
  public long getVisibleIndex(StateClass stateClass) {
    return log.getVisibleIndex(stateClass);
  }

  @Override
  public void runWhenVisible(StateClass stateClass, long index, Runnable action) {
    log.runWhenVisible(stateClass, index, action);
  }

  @Override
  public void addListener(Listener listener) {
    log.addListener(listener);
  }
}
