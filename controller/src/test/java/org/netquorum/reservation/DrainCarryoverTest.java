package org.netquorum.reservation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.netquorum.reservation.ScriptedCluster.createForcedRemoval;
import static org.netquorum.reservation.ScriptedCluster.createTopology;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.netquorum.api.Topology;
import org.netquorum.inventory.Inventory;
import org.netquorum.reservation.inventory.InventoryLoader;
import org.netquorum.reservation.inventory.InventoryUpdate;

/** A drain belongs to its link, whichever end stores it (WRONG-713, WRONG-755). */
class DrainCarryoverTest {
  private final ScriptedCluster cluster = new ScriptedCluster("a b 1000 10", "a c 1000 10");
  private final InventoryLoader loader = cluster.replicas.getFirst().manager.getInventoryLoader();

  @ParameterizedTest
  @CsvSource({"a, false", "a, true", "b, false", "b, true"})
  void drainSurvivesTheReplacementOfASwitch(String namedEnd, boolean changesDpid) {
    setDrained(namedEnd, 1, true);
    setDrained("b", 0, true);
    replaceSwitchB(changesDpid);
    assertEquals(List.of(namedEnd + " 1 " + (namedEnd.equals("a") ? "b" : "a")), listDrains());

    setDrained("a", 1, false);
    replaceSwitchB(/* changesDpid= */ false);
    assertEquals(List.of(), listDrains());
  }

  @ParameterizedTest
  @ValueSource(strings = {"a", "b"})
  void drainEndsWhenAnotherLinkTakesItsPort(String namedEnd) {
    setDrained(namedEnd, 1, true);
    removeFirstLink();
    cluster.await(cluster.loadTopology(createTopology(namedEnd + " d 1000 10")));
    assertEquals(List.of(), listDrains());
  }

  @Test
  void drainReturnsWithItsLink() {
    setDrained("a", 1, true);
    removeFirstLink();
    cluster.await(cluster.loadTopology(createTopology("a b 500 10")));
    assertEquals(List.of("a 1 b"), listDrains());
  }

  private void replaceSwitchB(boolean changesDpid) {
    cluster.await(cluster.removeSwitch("b"));
    Topology.Builder topology = createTopology("a b 1000 10").toBuilder();
    if (changesDpid) {
      topology.getNodesBuilder(1).setDpid(12345);
    }
    cluster.await(cluster.loadTopology(topology.build()));
  }

  private void removeFirstLink() {
    CompletableFuture<InventoryUpdate> reply = new CompletableFuture<>();
    loader.removeLink(createForcedRemoval("a", 1), cluster.takeFence(), reply);
    cluster.await(reply);
  }

  private void setDrained(String switchId, int port, boolean isDrained) {
    CompletableFuture<InventoryUpdate> reply = new CompletableFuture<>();
    loader.setDrained(switchId, port, isDrained, cluster.takeFence(), reply);
    cluster.await(reply);
  }

  private List<String> listDrains() {
    Inventory inventory = cluster.getState().getInventory();
    return inventory.getDrains().getElements().stream()
        .map(drain -> {
          int link = inventory.findLink(drain.switchIndex(), drain.port());
          return "%s %d %s"
              .formatted(
                  inventory.getSwitch(drain.switchIndex()).id(),
                  drain.port(),
                  link < 0 ? "" : inventory.getSwitch(inventory.getTarget(link)).id());
        })
        .toList();
  }
}
