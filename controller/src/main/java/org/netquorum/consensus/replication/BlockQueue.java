package org.netquorum.consensus.replication;

import com.google.protobuf.ByteString;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import org.netquorum.consensus.BlockLog;
import org.netquorum.consensus.StrongClasses;
import org.netquorum.consensus.log.LocalLog;
import org.netquorum.consensus.log.LogEntry;
import org.netquorum.consensus.log.ProposalQueue;
import org.netquorum.consensus.log.WireCodec;
import org.netquorum.consensus.replica.BlockChannel;
import org.netquorum.consensus.replica.Replica;
import org.netquorum.consensus.wire.Command;
import org.netquorum.consensus.wire.EntryPayload;
import org.netquorum.model.StateClass;

/**
 * The blocks that a leader has accepted and that wait for its next batch. It accepts only the block
 * that continues its log, and restarts the producer if that is not possible.
 */
public final class BlockQueue {
  private final Replica replica;
  private final BlockChannel channel;
  private final ArrayDeque<Command> blocks = new ArrayDeque<>();
  private long lastBlockId;
  private long queuedBytes;

  /** The size of the blocks of the current session that have left this queue for the log. */
  private long removedBytes;

  private long creditBytes;

  public BlockQueue(Replica replica) {
    this.replica = replica;
    channel = replica.blocks();
  }

  /** Starts the producer at the end of the log. */
  public void beginSession() {
    lastBlockId = channel.beginSession();
    LocalLog log = replica.log();
    long appliedIndex = replica.commitTracker().getDeliveredIndex();
    var leadership =
        new BlockLog.Leadership(
            log.getCurrentTerm(), listTail(appliedIndex), log.getLastIndex(), lastBlockId);
    replica.state().execute(() -> channel.startProducer(leadership));
  }

  /** Discards the waiting blocks and stops the producer. */
  public void endSession() {
    blocks.clear();
    queuedBytes = 0;
    removedBytes = 0;
    creditBytes = 0;
    channel.endSession();
  }

  public void offer(BlockChannel.Block block) {
    if (BlockChannel.getSession(block.predecessorId()) < BlockChannel.getSession(lastBlockId)) {
      // The end of that session is on its way to the producer.
      return;
    }
    if (block.term() == replica.log().getCurrentTerm() && block.predecessorId() == lastBlockId) {
      lastBlockId++;
      blocks.add(block.command());
      queuedBytes += ProposalQueue.getSizeBytes(block.command());
    } else {
      endSession();
      beginSession();
    }
  }

  /** Removes blocks, stopping after the one that reaches {@code batchBytes}. */
  public List<Command> removeBatch(int batchBytes) {
    List<Command> batch = new ArrayList<>();
    long sizeBytes = 0;
    while (!blocks.isEmpty() && sizeBytes < batchBytes) {
      batch.add(blocks.remove());
      sizeBytes += ProposalQueue.getSizeBytes(batch.getLast());
    }
    queuedBytes -= sizeBytes;
    removedBytes += sizeBytes;
    return batch;
  }

  public long getQueuedBytes() {
    return queuedBytes;
  }

  /**
   * Allows the producer {@code freeBytes} of blocks beyond those in the log. A small fraction of
   * {@code windowBytes} is not worth a wake-up of the admission thread; a paused producer gets a
   * large change when the log drains.
   */
  public void grantCredit(long freeBytes, long windowBytes) {
    if (Math.abs(removedBytes + freeBytes - creditBytes) >= windowBytes / 8) {
      creditBytes = removedBytes + freeBytes;
      channel.setCredit(creditBytes);
    }
  }

  private List<BlockLog.TailEntry> listTail(long appliedIndex) {
    List<BlockLog.TailEntry> tail = new ArrayList<>();
    for (long index = appliedIndex + 1; index <= replica.log().getLastIndex(); index++) {
      LogEntry entry = replica.log().getCache().getEntry(index);
      EntryPayload payload = WireCodec.parseStoredPayload(entry);
      if (payload.hasCommand()) {
        Command command = payload.getCommand();
        tail.add(
            new BlockLog.TailEntry(
                index, StrongClasses.ALL.get(command.getStateClass()), command.getBody()));
      } else if (payload.hasRecoveryTimeMicros()) {
        tail.add(
            new BlockLog.TailEntry(
                index,
                StateClass.OWNERSHIP,
                ByteString.EMPTY,
                OptionalLong.of(payload.getRecoveryTimeMicros())));
      }
    }
    return tail;
  }
}
