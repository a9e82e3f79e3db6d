package org.netquorum.consensus;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.netquorum.consensus.wire.Command;
import org.netquorum.model.StateClass;

/**
 * Commands that wait for the next batch. Ownership commands pass waiting reservations.
 *
 * <p>Only reservation commands that add load are shed. From half of {@code maxBytes} new ones are
 * refused, and from {@code maxBytes} those already forwarded are dropped. All other commands have
 * another {@code maxBytes} to themselves.
 */
final class ProposalQueue {
  private static final int ENVELOPE_BYTES = 16;

  private final long maxBytes;
  private final List<StateMachine> machines;
  private final List<ArrayDeque<Command>> queues = List.of(new ArrayDeque<>(), new ArrayDeque<>());
  private final long[] queuedBytes = new long[StrongClasses.COUNT];

  ProposalQueue(long maxBytes, List<StateMachine> machines) {
    this.maxBytes = maxBytes;
    this.machines = machines;
  }

  static boolean fitsInEntry(Command command) {
    return command.getSerializedSize() + ENVELOPE_BYTES <= LogEntry.MAX_PAYLOAD_BYTES;
  }

  /** Returns false, and drops {@code command}, if it is shed or the queue of its class is full. */
  boolean offer(Command command, boolean leaderOverloaded) {
    int stateClass = command.getStateClass();
    boolean shedding = leaderOverloaded || queuedBytes[stateClass] >= maxBytes;
    if (queuedBytes[stateClass] >= 2 * maxBytes || (shedding && isSheddable(command))) {
      return false;
    }
    queuedBytes[stateClass] += getSizeBytes(command);
    return queues.get(stateClass).add(command);
  }

  /** Removes commands, stopping after the one that reaches {@code batchBytes}. */
  List<Command> removeBatch(int batchBytes) {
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

  long getQueuedBytes() {
    return queuedBytes[0] + queuedBytes[1];
  }

  /** Returns whether new commands that add load should be refused. */
  boolean isOverloaded() {
    return queuedBytes[StateClass.RESERVATION.ordinal()] >= maxBytes / 2;
  }

  private boolean isSheddable(Command command) {
    return command.getStateClass() == StateClass.RESERVATION.ordinal()
        && !machines.get(command.getStateClass()).relievesOverload(command.getBody());
  }

  static int getSizeBytes(Command command) {
    return command.getSerializedSize() + EntryCache.ENTRY_OVERHEAD_BYTES;
  }
}
