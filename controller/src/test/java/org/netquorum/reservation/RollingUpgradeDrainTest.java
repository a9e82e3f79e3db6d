package org.netquorum.reservation;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.netquorum.model.Owner;
import org.netquorum.model.OwnerTable;
import org.netquorum.model.RecordChange;
import org.netquorum.model.ReservationRecord;
import org.netquorum.model.ReservationTable;
import org.netquorum.reservation.inventory.InventoryUpdate;

/**
 * Planned moves in a cluster of mixed releases (OUTAGE-778). A replica without an owner table
 * divides the slots among the live controllers, as release 0.4.0 does.
 */
class RollingUpgradeDrainTest {
  private static final int RESERVATION_COUNT = 12;

  private record FixedOwners(List<Integer> ownerIds) implements OwnerTable {
    @Override
    public Owner getOwner(int switchIndex) {
      return new Owner(ownerIds.get(switchIndex % ownerIds.size()), 1, 1, 1);
    }

    @Override
    public int getFirstMeterId() {
      return 1;
    }

    @Override
    public void addListener(Consumer<int[]> listener) {}
  }

  private final ScriptedCluster cluster = new ScriptedCluster("a b 1000 100", "a b 1000 200");

  static Stream<Arguments> listMixedClusters() {
    return Stream.of(List.of(1), List.of(3), List.of(1, 2), List.of(2, 3), List.of(1, 2, 3))
        .flatMap(upgradedIds ->
            Stream.of(List.of(2), List.of(1, 2), List.of(1, 3))
                .map(ownerIds -> Arguments.of(upgradedIds, ownerIds)));
  }

  @ParameterizedTest
  @MethodSource("listMixedClusters")
  void eachPathLeavesADrainOnceAndReturnsOnce(List<Integer> upgradedIds, List<Integer> ownerIds)
      throws IOException {
    cluster.useFirstVersion();
    for (int id : upgradedIds) {
      cluster.replicas.get(id - 1).manager.setOwners(new FixedOwners(ownerIds));
    }
    for (int index = 0; index < RESERVATION_COUNT; index++) {
      cluster.await(cluster.reserve(1, "r" + index, "a", "b", 10));
    }
    cluster.advanceMillis(1000);
    List<Integer> movedSlots = new ArrayList<>();
    cluster
        .getState()
        .addListener(
            new ReservationTable.Listener() {
              @Override
              public void onRecordChanged(RecordChange change) {
                if (hasNewPath(change)) {
                  movedSlots.add(change.getSlot());
                }
              }
            });

    setDrained(true);
    cluster.advanceMillis(5000);
    assertEquals(Collections.nCopies(RESERVATION_COUNT, 2), listFirstLinks());
    assertEquals(RESERVATION_COUNT, movedSlots.size());

    setDrained(false);
    cluster.advanceMillis(120_000);
    assertEquals(Collections.nCopies(RESERVATION_COUNT, 0), listFirstLinks());
    assertEquals(2 * RESERVATION_COUNT, movedSlots.size());
  }

  private static boolean hasNewPath(RecordChange change) {
    var before = change.getBefore();
    var after = change.getAfter();
    return before.getPathRevision(before.getLastPath())
        != after.getPathRevision(after.getLastPath());
  }

  private List<Integer> listFirstLinks() {
    return IntStream.range(0, RESERVATION_COUNT)
        .mapToObj(index -> cluster.getState().findRecord("r" + index))
        .map(ReservationRecord::getFirstLink)
        .toList();
  }

  private void setDrained(boolean isDrained) {
    CompletableFuture<InventoryUpdate> reply = new CompletableFuture<>();
    cluster
        .replicas
        .getFirst()
        .manager
        .getInventoryLoader()
        .setDrained("a", 1, isDrained, cluster.takeFence(), reply);
    cluster.await(reply);
  }
}
