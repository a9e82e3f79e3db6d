package org.netquorum.consensus.simulation;

import com.google.protobuf.ByteString;
import org.netquorum.consensus.BlockLog;
import org.netquorum.model.StateClass;

/**
 * Writes reservation registers in blocks. Each block holds the hash of the state that it was
 * created for, which {@link RegisterMachine} compares with the state that it is applied to.
 */
final class RegisterProducer implements BlockLog.Producer<Long> {
  private final BlockLog log;
  private final RegisterMachine machine;
  private boolean started;
  private long startCount;
  private long writableCount;
  private long term;
  private long predecessorId;
  private long stateHash;

  RegisterProducer(BlockLog log, RegisterMachine machine) {
    this.log = log;
    this.machine = machine;
  }

  boolean isStarted() {
    return started;
  }

  long getStartCount() {
    return startCount;
  }

  long getWritableCount() {
    return writableCount;
  }

  /** Appends a block that writes {@code key}, and returns its body. */
  ByteString appendBlock(long key, long uniqueNumber, int paddingBytes) {
    ByteString body = RegisterMachine.createBlock(key, uniqueNumber, paddingBytes, stateHash);
    stateHash = RegisterMachine.extendHash(stateHash, body);
    predecessorId = log.append(term, predecessorId, new long[] {key}, body);
    return body;
  }

  /** Simulates a defect: a block changes the producer's state but is never appended. */
  void dropBlock() {
    stateHash++;
    predecessorId++;
  }

  /** Simulates a defect: the following blocks name the previous term. */
  void decrementTerm() {
    term--;
  }

  @Override
  public Long copyState() {
    return machine.getHash();
  }

  @Override
  public void onLeadershipStarted(BlockLog.Leadership leadership, Long copiedHash) {
    InvariantViolation.check(!started, this, () -> "the producer was started twice");
    started = true;
    startCount++;
    term = leadership.term();
    predecessorId = leadership.predecessorId();
    stateHash = copiedHash;
    for (BlockLog.TailEntry entry : leadership.tail()) {
      if (entry.stateClass() == StateClass.RESERVATION) {
        stateHash = RegisterMachine.extendHash(stateHash, entry.body());
      }
    }
  }

  @Override
  public void onLeadershipEnded() {
    InvariantViolation.check(started, this, () -> "the producer was ended without a start");
    started = false;
  }

  @Override
  public void onWritable() {
    InvariantViolation.check(started, this, () -> "the log became writable without a start");
    writableCount++;
  }
}
