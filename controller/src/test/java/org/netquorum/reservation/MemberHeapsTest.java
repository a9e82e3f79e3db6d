package org.netquorum.reservation;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.netquorum.model.ManualScheduler;
import org.netquorum.model.Member;
import org.netquorum.runtime.PeerChannel;
import org.netquorum.storage.FileHeapStore;

class MemberHeapsTest {
  private final ManualScheduler scheduler = new ManualScheduler();
  private final Map<Integer, PeerChannel.Receiver> receiversById = new HashMap<>();
  @TempDir private Path directory;
  private List<Integer> memberIds = List.of(1, 2, 3);

  private MemberHeaps startController(int localId, long heapBytes) {
    PeerChannel channel =
        new PeerChannel() {
          private Receiver localReceiver;

          @Override
          public void send(int controllerId, byte[] message) {
            Receiver receiver = receiversById.get(controllerId);
            if (receiver != null && localReceiver.equals(receiversById.get(localId))) {
              scheduler.execute(() -> assertDoesNotThrow(() -> receiver.receive(localId, message)));
            }
          }

          @Override
          public void setReceiver(Receiver receiver) {
            localReceiver = receiver;
            receiversById.put(localId, receiver);
          }
        };
    Path dataDirectory =
        assertDoesNotThrow(() -> Files.createDirectories(directory.resolve("c" + localId)));
    MemberHeaps heaps =
        new MemberHeaps(
            localId,
            heapBytes,
            () ->
                memberIds.stream()
                    .map(id -> new Member(id, "region", "host" + id, 1, 2, 3))
                    .toList(),
            channel,
            new FileHeapStore(dataDirectory, "cluster", Runnable::run),
            scheduler);
    scheduler.advanceMillis(1000);
    return heaps;
  }

  @Test
  void heapOfAMemberThatIsDownOutlivesARestartOfAllOthers() throws Exception {
    startController(1, 100);
    startController(2, 300);
    startController(3, 400);
    receiversById.clear();
    Files.writeString(directory.resolve("c3/heaps.json"), "damaged");
    assertEquals(100, startController(2, 300).getSmallestHeap().getSizeBytes());
    MemberHeaps third = startController(3, 400);
    assertEquals(100, third.getSmallestHeap().getSizeBytes());
    startController(1, 200);
    assertEquals(200, third.getSmallestHeap().getSizeBytes());
  }

  @Test
  void newerSizeOfAMemberThatIsDownReplacesAStoredOne() {
    startController(1, 500);
    startController(2, 500);
    startController(3, 100);
    receiversById.remove(2);
    startController(3, 600);
    receiversById.remove(3);
    assertEquals(500, startController(2, 500).getSmallestHeap().getSizeBytes());
    assertEquals(500, startController(1, 500).getSmallestHeap().getSizeBytes());
  }

  @Test
  void everyPeerLearnsEachIncreaseOfAHeap() {
    List<MemberHeaps> peers = List.of(startController(1, 500), startController(2, 500));
    for (long heapBytes : new long[] {100, 200, 300, 400}) {
      startController(3, heapBytes);
      peers.forEach(peer -> assertEquals(heapBytes, peer.getSmallestHeap().getSizeBytes()));
    }
  }

  @Test
  void sizeReachesAPeerThatItsMemberCannotReach() {
    MemberHeaps first = startController(1, 500);
    startController(2, 500);
    startController(3, 400);
    PeerChannel.Receiver receiver = receiversById.remove(1);
    startController(3, 100);
    receiversById.remove(3);
    receiversById.put(1, receiver);
    scheduler.advanceMillis(1000);
    assertEquals(100, first.getSmallestHeap().getSizeBytes());
  }

  @Test
  void memberWithAnEmptyDiskReplacesItsEarlierSizes() throws Exception {
    MemberHeaps first = startController(1, 500);
    for (long heapBytes : new long[] {100, 300, 200, 400}) {
      Files.deleteIfExists(directory.resolve("c3/heaps.json"));
      startController(3, heapBytes);
      assertEquals(heapBytes, first.getSmallestHeap().getSizeBytes());
    }
  }

  @Test
  void smallestHeapCountsWhileItsMemberIsDownUntilItGrowsOrIsRemoved() {
    startController(1, 100);
    startController(2, 300);
    startController(3, 400);
    receiversById.remove(1);
    MemberHeaps third = startController(3, 400);
    assertEquals(100, third.getSmallestHeap().getSizeBytes());
    startController(1, 200);
    assertEquals(200, third.getSmallestHeap().getSizeBytes());
    memberIds = List.of(2, 3);
    scheduler.advanceMillis(1000);
    assertEquals(2, third.getSmallestHeap().getControllerId());
  }
}
