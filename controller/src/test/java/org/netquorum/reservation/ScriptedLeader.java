package org.netquorum.reservation;

import static org.junit.jupiter.api.Assertions.assertEquals;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import org.netquorum.consensus.BlockLog;
import org.netquorum.migration.MigratingStateMachine;
import org.netquorum.model.StateClass;
import org.netquorum.reservation.admission.Admission;
import org.netquorum.reservation.admission.ProposalExchange;
import org.netquorum.reservation.state.ReservationStateMachine;
import org.netquorum.reservation.wire.AdmissionMessage;
import org.netquorum.reservation.wire.Proposal;
import org.netquorum.runtime.PeerChannel;
import org.netquorum.runtime.Scheduler;

/**
 * The real admission over an ideal log, in which an entry commits after 5 ms by default. The
 * admission thread is infinitely fast: it has finished all its tasks when a method of this class
 * returns.
 */
final class ScriptedLeader implements BlockLog, PeerChannel, Scheduler {
  record Entry(long index, long[] keys, ByteString body) {}

  final ArrayDeque<Entry> uncommittedEntries = new ArrayDeque<>();

  /** The part of the clock's time that is due to steps of the wall clock. */
  long wallClockStepNanos;

  long commitNanos = 5_000_000;

  /** The cost of replication, for which the entries queue. */
  long commitNanosPerByte;

  private long replicatedNanos;
  private final Scheduler clock;
  private final BiConsumer<Long, ByteString> onCommit;
  private final BiConsumer<Integer, Long> onShed;
  private final ArrayDeque<Runnable> tasks = new ArrayDeque<>();
  private Producer<?> producer;
  private Receiver receiver;
  private long term;
  private long lastIndex;
  private boolean isLeading;
  private boolean hasCredit = true;

  /** {@code onShed} receives the origin id and the proposal id. */
  ScriptedLeader(
      Scheduler clock, BiConsumer<Long, ByteString> onCommit, BiConsumer<Integer, Long> onShed) {
    this.clock = clock;
    this.onCommit = onCommit;
    this.onShed = onShed;
  }

  Admission startAdmission(ReservationStateMachine state, Admission.Routing routing) {
    var exchange = new ProposalExchange(/* localId= */ 0, () -> 1, () -> 0, clock, this, this);
    var admission =
        new Admission(
            this, () -> Instant.EPOCH, this, exchange, new MigratingStateMachine(state), routing);
    admission.start();
    startLeadership();
    return admission;
  }

  void receiveProposals(int originId, List<Proposal> proposals) {
    byte[] message = AdmissionMessage.newBuilder().addAllProposals(proposals).build().toByteArray();
    execute(() -> {
      try {
        receiver.receive(originId, message);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    });
  }

  void commitAllEntries() {
    commitEntriesThrough(lastIndex);
  }

  void commitEntriesThrough(long index) {
    while (!uncommittedEntries.isEmpty() && uncommittedEntries.getFirst().index() <= index) {
      Entry entry = uncommittedEntries.removeFirst();
      onCommit.accept(entry.index(), entry.body());
    }
  }

  void truncateUncommittedEntries() {
    lastIndex -= uncommittedEntries.size();
    uncommittedEntries.clear();
  }

  void endLeadership() {
    isLeading = false;
    execute(producer::onLeadershipEnded);
  }

  /** Starts a term whose tail is the uncommitted entries. */
  void startLeadership() {
    startProducer(producer);
  }

  private <S> void startProducer(Producer<S> started) {
    List<TailEntry> tail = new ArrayList<>();
    for (Entry entry : uncommittedEntries) {
      tail.add(new TailEntry(entry.index(), StateClass.RESERVATION, entry.body()));
    }
    isLeading = true;
    var leadership = new Leadership(++term, tail, lastIndex, lastIndex);
    execute(() -> started.onLeadershipStarted(leadership, started.copyState()));
  }

  void setWritable(boolean isWritable) {
    hasCredit = isWritable;
    if (isWritable()) {
      execute(producer::onWritable);
    }
  }

  @Override
  public <S> void setProducer(Producer<S> newProducer) {
    producer = newProducer;
  }

  @Override
  public long append(long blockTerm, long predecessorId, long[] keys, ByteString body) {
    assertEquals(List.of(true, term, lastIndex), List.of(isLeading, blockTerm, predecessorId));
    return appendEntry(keys, body);
  }

  /** Returns the index of the entry. */
  long appendEntry(long[] keys, ByteString body) {
    long index = ++lastIndex;
    uncommittedEntries.add(new Entry(index, keys, body));
    replicatedNanos =
        Math.max(replicatedNanos, clock.getNanos()) + commitNanosPerByte * body.size();
    clock.schedule(
        replicatedNanos - clock.getNanos() + commitNanos, () -> commitEntriesThrough(index));
    return index;
  }

  @Override
  public boolean isWritable() {
    return isLeading && hasCredit;
  }

  @Override
  public void send(int originId, byte[] message) {
    try {
      for (long proposalId : AdmissionMessage.parseFrom(message).getShedProposalIdsList()) {
        clock.execute(() -> onShed.accept(originId, proposalId));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void setReceiver(Receiver newReceiver) {
    receiver = newReceiver;
  }

  @Override
  public long getNanos() {
    return clock.getNanos();
  }

  @Override
  public long getMonotonicNanos() {
    return clock.getNanos() - wallClockStepNanos;
  }

  @Override
  public void execute(Runnable task) {
    tasks.add(task);
    if (tasks.size() == 1) {
      for (; !tasks.isEmpty(); tasks.removeFirst()) {
        tasks.getFirst().run();
      }
    }
  }

  @Override
  public void schedule(long delayNanos, Runnable task) {
    clock.schedule(delayNanos, () -> execute(task));
  }
}
