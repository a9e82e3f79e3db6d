package org.netquorum.reservation;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.netquorum.model.ExpectedFailures.expectFailure;

import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.netquorum.api.RemoveLinkRequest;
import org.netquorum.reservation.inventory.InventoryUpdate;

/** A removal whose detours have over 8 million hops in all. */
class RemovalLimitTest {
  private static final int DETOUR_HOP_COUNT = 1000;
  private static final int RESERVATION_COUNT = 8000;

  @Test
  void removalIsRefusedAlthoughEveryDetourFits() {
    ScriptedCluster cluster =
        new ScriptedCluster(
            Stream.concat(
                    Stream.of("s0 s" + DETOUR_HOP_COUNT + " 10000 1"),
                    IntStream.range(0, DETOUR_HOP_COUNT)
                        .mapToObj(hop -> "s%d s%d 10000 1".formatted(hop, hop + 1)))
                .toArray(String[]::new));
    for (int index = 0; index < RESERVATION_COUNT; index++) {
      var _ = cluster.reserve(2, "r" + index, "s0", "s" + DETOUR_HOP_COUNT, 1);
      cluster.advanceMillis(index % 10 == 0 ? 5 : 0);
    }
    cluster.advanceMillis(1000);

    var request = RemoveLinkRequest.newBuilder().setSwitch("s0").setPort(1).build();
    CompletableFuture<InventoryUpdate> reply = new CompletableFuture<>();
    cluster
        .replicas
        .getFirst()
        .manager
        .getInventoryLoader()
        .removeLink(request, cluster.takeFence(), reply);
    expectFailure(
        "MINOR-605",
        "drain the link or switch first",
        () -> assertDoesNotThrow(() -> cluster.await(reply)));
  }
}
