package org.netquorum.consensus.replica;

import com.google.protobuf.ByteString;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.netquorum.consensus.BlockLog;
import org.netquorum.consensus.Timing;
import org.netquorum.consensus.log.ProposalQueue;
import org.netquorum.consensus.log.WireCodec;
import org.netquorum.consensus.wire.Command;
import org.netquorum.model.StateClass;

/**
 * Connects the admission thread to the leader's {@code BlockQueue}.
 *
 * <p>A session lasts from a start of the producer to its end. The start travels through the state
 * thread, which copies the state, while the end and the credit travel directly and can overtake it.
 */
public final class BlockChannel implements BlockLog {
  /** A block on its way to the consensus thread. */
  public record Block(long term, long predecessorId, Command command) {}

  /** A block id is the session number followed by this many bits that count its blocks. */
  private static final int BLOCK_COUNT_BITS = 40;

  private final Executor consensusThread;
  private final BatchExtension batchExtension;
  private volatile Executor admissionThread = _ -> {};
  private Consumer<Block> blockReceiver = _ -> {};
  private volatile @Nullable Producer<?> producer;

  // Consensus thread.
  private long sessionCount;
  private long probeWaitTicks;

  // Admission thread.
  private long startedSession;
  private long endedSession;
  private long appendedBytes;
  private long creditBytes;

  BlockChannel(Executor consensusThread, BatchExtension batchExtension) {
    this.batchExtension = batchExtension;
    this.consensusThread = consensusThread;
  }

  public void setAdmissionThread(Executor thread) {
    admissionThread = thread;
  }

  /** {@code receiver} is called on the consensus thread. */
  public void setBlockReceiver(Consumer<Block> receiver) {
    blockReceiver = receiver;
  }

  public static long getSession(long blockId) {
    return blockId >>> BLOCK_COUNT_BITS;
  }

  @Override
  public <S> void setProducer(Producer<S> newProducer) {
    producer = newProducer;
  }

  @Override
  public long append(long term, long predecessorId, long[] keys, ByteString body) {
    if (body.size() > MAX_BODY_BYTES || keys.length > MAX_KEY_COUNT) {
      throw new IllegalArgumentException(
          "block of %d bytes with %d keys exceeds %d bytes or %d keys"
              .formatted(body.size(), keys.length, MAX_BODY_BYTES, MAX_KEY_COUNT));
    }
    var block =
        new Block(term, predecessorId, WireCodec.createCommand(StateClass.RESERVATION, keys, body));
    appendedBytes += ProposalQueue.getSizeBytes(block.command());
    consensusThread.execute(() -> blockReceiver.accept(block));
    return predecessorId + 1;
  }

  @Override
  public boolean isWritable() {
    return startedSession > endedSession && appendedBytes < creditBytes;
  }

  @Override
  public long getBlockIntervalNanos() {
    return batchExtension.getInputNanos();
  }

  /** Consensus thread: begins a session, and returns the predecessor id of its first block. */
  public long beginSession() {
    return ++sessionCount << BLOCK_COUNT_BITS;
  }

  /** State thread: copies the state and starts the producer, unless the session ends first. */
  public void startProducer(Leadership leadership) {
    Producer<?> current = producer;
    if (current != null) {
      startWithStateCopy(current, leadership);
    }
  }

  /** Consensus thread: the log is writable until the session has appended {@code totalBytes}. */
  public void setCredit(long totalBytes) {
    admissionThread.execute(() -> {
      boolean wasWritable = isWritable();
      creditBytes = totalBytes;
      Producer<?> current = producer;
      if (current != null && !wasWritable && isWritable()) {
        current.onWritable();
      }
    });
  }

  /** Consensus thread: probes the admission thread, if any, unless a probe is outstanding. */
  public void onTick() {
    if (producer != null && probeWaitTicks++ == 0) {
      admissionThread.execute(() -> consensusThread.execute(() -> probeWaitTicks = 0));
    }
  }

  /**
   * Consensus thread: returns the age of the outstanding probe, or 0. It counts ticks, so a pause
   * of the whole process does not increase it.
   */
  public long getProbeAgeNanos() {
    return probeWaitTicks * Timing.TICK_NANOS;
  }

  /** Consensus thread: ends the newest session. */
  public void endSession() {
    long session = sessionCount;
    admissionThread.execute(() -> {
      endedSession = session;
      creditBytes = 0;
      Producer<?> current = producer;
      if (current != null && startedSession == session) {
        current.onLeadershipEnded();
      }
    });
  }

  private <S> void startWithStateCopy(Producer<S> current, Leadership leadership) {
    S state = current.copyState();
    long session = getSession(leadership.predecessorId());
    admissionThread.execute(() -> {
      if (session > endedSession) {
        startedSession = session;
        appendedBytes = 0;
        current.onLeadershipStarted(leadership, state);
      }
    });
  }
}
