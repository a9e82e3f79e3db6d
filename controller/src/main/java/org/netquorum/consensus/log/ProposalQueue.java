package org.netquorum.consensus.log;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.netquorum.consensus.StrongClasses;
import org.netquorum.consensus.wire.Command;
import org.netquorum.model.StateClass;

/** Commands that wait for the next batch. Ownership commands pass waiting reservations. */
public final class ProposalQueue {
  private static final int ENVELOPE_BYTES = 16;

  private final long maxBytes;
  private final List<ArrayDeque<Command>> queues = List.of(new ArrayDeque<>(), new ArrayDeque<>());
  private final long[] queuedBytes = new long[StrongClasses.COUNT];

  public ProposalQueue(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  public static boolean fitsInEntry(Command command) {
    return command.getSerializedSize() + ENVELOPE_BYTES <= LogEntry.MAX_PAYLOAD_BYTES;
  }

  /** Drops {@code command}, like a lost message, if the queue of its class is full. */
  public void offer(Command command) {
    int stateClass = command.getStateClass();
    if (queuedBytes[stateClass] < maxBytes) {
      queuedBytes[stateClass] += getSizeBytes(command);
      queues.get(stateClass).add(command);
    }
  }

  /** Removes commands, stopping after the one that reaches {@code batchBytes}. */
  public List<Command> removeBatch(int batchBytes) {
    List<Command> batch = new ArrayList<>();
    long sizeBytes = 0;
    for (StateClass stateClass : List.of(StateClass.OWNERSHIP, StateClass.RESERVATION)) {
      ArrayDeque<Command> queue = queues.get(stateClass.ordinal());
      while (!queue.isEmpty() && sizeBytes < batchBytes) {
        Command command = queue.remove();
        batch.add(command);
        sizeBytes += getSizeBytes(command);
        queuedBytes[stateClass.ordinal()] -= getSizeBytes(command);
      }
    }
    return batch;
  }

  public long getQueuedBytes() {
    return queuedBytes[0] + queuedBytes[1];
  }

  public static int getSizeBytes(Command command) {
    return command.getSerializedSize() + EntryCache.ENTRY_OVERHEAD_BYTES;
  }
}
