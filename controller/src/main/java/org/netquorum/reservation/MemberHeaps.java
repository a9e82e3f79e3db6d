package org.netquorum.reservation;

import com.google.common.collect.Maps;
import java.io.IOException;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.netquorum.model.Member;
import org.netquorum.reservation.wire.Heap;
import org.netquorum.reservation.wire.HeapReport;
import org.netquorum.runtime.HeapStore;
import org.netquorum.runtime.PeerChannel;
import org.netquorum.runtime.Scheduler;

/**
 * Learns the smallest heap among the members. Each process sends the sizes that it knows to every
 * member, until that member has reported the same ones. A member that is down keeps the newest size
 * that any peer knows, also across restarts. State thread only.
 */
public final class MemberHeaps {
  private static final long QUERY_INTERVAL_NANOS = 100_000_000L;
  private static final Comparator<Heap> PRECEDENCE =
      Comparator.comparingLong(Heap::getVersion).thenComparingLong(heap -> -heap.getSizeBytes());

  private Heap localHeap;
  private final Supplier<List<Member>> members;
  private final PeerChannel channel;
  private final Map<Integer, Heap> heapsById = new HashMap<>();
  private final HeapStore store;

  /** The peers whose last report equals {@link #heapsById}. */
  private final Set<Integer> agreeingIds = new HashSet<>();

  private volatile Heap smallestHeap;

  public MemberHeaps(
      int localId,
      long heapBytes,
      Supplier<List<Member>> members,
      PeerChannel channel,
      HeapStore store,
      Scheduler scheduler) {
    this.members = members;
    this.channel = channel;
    this.store = store;
    localHeap = Heap.newBuilder().setControllerId(localId).setSizeBytes(heapBytes).build();
    smallestHeap = localHeap;
    heapsById.put(localId, localHeap);
    store
        .readSizes()
        .forEach((id, size) ->
            mergeHeap(
                Heap.newBuilder()
                    .setControllerId(id)
                    .setSizeBytes(size.bytes())
                    .setVersion(size.version())
                    .build()));
    if (localHeap.getVersion() > 0) {
      saveHeaps();
    }
    channel.setReceiver(this::receiveReport);
    scheduler.repeat(QUERY_INTERVAL_NANOS, this::queryMembers);
  }

  /** Callable from any thread. */
  public Heap getSmallestHeap() {
    return smallestHeap;
  }

  private void queryMembers() {
    updateSmallestHeap();
    for (Member member : members.get()) {
      if (member.id() != localHeap.getControllerId() && !agreeingIds.contains(member.id())) {
        sendReport(member.id(), /* isAnswer= */ false);
      }
    }
  }

  private void receiveReport(int senderId, byte[] message) throws IOException {
    HeapReport report = HeapReport.parseFrom(message);
    Map<Integer, Heap> previous = Map.copyOf(heapsById);
    report.getHeapsList().forEach(this::mergeHeap);
    if (!heapsById.equals(previous)) {
      updateSmallestHeap();
      saveHeaps();
      agreeingIds.clear();
    }
    if (Set.copyOf(report.getHeapsList()).containsAll(heapsById.values())) {
      agreeingIds.add(senderId);
    } else {
      agreeingIds.remove(senderId);
    }
    if (!report.getAnswer()) {
      sendReport(senderId, /* isAnswer= */ true);
    }
  }

  private void saveHeaps() {
    store.saveSizes(
        Map.copyOf(
            Maps.transformValues(
                heapsById, heap -> new HeapStore.Size(heap.getSizeBytes(), heap.getVersion()))));
  }

  private void sendReport(int receiverId, boolean isAnswer) {
    channel.send(
        receiverId,
        HeapReport.newBuilder()
            .addAllHeaps(heapsById.values())
            .setAnswer(isAnswer)
            .build()
            .toByteArray());
  }

  private void mergeHeap(Heap heap) {
    int id = heap.getControllerId();
    Heap known = heapsById.get(id);
    if (known != null && PRECEDENCE.compare(heap, known) <= 0) {
      return;
    }
    if (id != localHeap.getControllerId()) {
      heapsById.put(id, heap);
      return;
    }
    localHeap = localHeap.toBuilder().setVersion(heap.getVersion() + 1).build();
    heapsById.put(id, localHeap);
  }

  private void updateSmallestHeap() {
    smallestHeap =
        members.get().stream()
            .map(member -> heapsById.getOrDefault(member.id(), localHeap))
            .min(Comparator.comparingLong(Heap::getSizeBytes))
            .orElse(localHeap);
  }
}
