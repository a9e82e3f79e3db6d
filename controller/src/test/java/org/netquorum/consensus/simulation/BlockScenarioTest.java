package org.netquorum.consensus.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.netquorum.model.StateClass;

class BlockScenarioTest {
  private final Scenario scenario = new Scenario(3);

  @Test
  void newLeaderStartsItsProducerWithTheUncommittedTail() {
    scenario.network.setDropFilter((_, _, message) -> message.hasAcks());
    var _ = appendBlock(1);
    scenario.runFor(50);
    long tailIndex = scenario.getStatus(1).lastIndex();
    scenario.getController(1).crash();
    int leaderId = scenario.awaitLeader(List.of(2, 3));
    scenario.waitUntil(() -> getProducer(leaderId).isStarted());
    assertTrue(scenario.getStatus(leaderId).commitIndex() < tailIndex);
    CompletableFuture<Long> write = appendBlock(leaderId);
    scenario.network.setDropFilter(null);
    assertTrue(scenario.await(write) > tailIndex);
  }

  @Test
  void blockWithAnotherPredecessorIsRejectedAndRestartsTheProducer() {
    assertRejectedAfter(RegisterProducer::dropBlock);
  }

  @Test
  void blockOfAnotherTermIsRejectedAndRestartsTheProducer() {
    assertRejectedAfter(RegisterProducer::decrementTerm);
  }

  @Test
  void ownershipCommandBetweenBlocksDoesNotRestartTheProducer() {
    long startCount = getProducer(1).getStartCount();
    scenario.await(appendBlock(1));
    scenario.await(scenario.workload.write(scenario.getController(2), StateClass.OWNERSHIP, 1));
    assertEquals(scenario.await(appendBlock(1)), scenario.read(3));
    assertEquals(startCount, getProducer(1).getStartCount());
  }

  @Test
  void deposedLeaderEndsItsProducer() {
    scenario.network.partition(List.of(1));
    scenario.waitUntil(() -> !getProducer(1).isStarted());
    assertFalse(scenario.getController(1).getBlockLog().isWritable());
  }

  @Test
  void stalledReplicationMakesTheLogUnwritableAndDropsNoBlock() {
    scenario.network.setDropFilter((_, _, message) -> message.hasAcks());
    List<CompletableFuture<Long>> writes = new ArrayList<>();
    while (scenario.getController(1).getBlockLog().isWritable()) {
      assertTrue(writes.size() < 500, "the log is still writable");
      writes.add(appendBlock(1));
      scenario.runFor(1);
    }
    long writableCount = getProducer(1).getWritableCount();
    for (int count = 0; count < 500; count++) {
      writes.add(appendBlock(1));
    }
    scenario.network.setDropFilter(null);
    List<Long> indexes = writes.stream().map(scenario::await).toList();
    assertEquals(indexes.stream().sorted().toList(), indexes);
    scenario.waitUntil(() -> getProducer(1).getWritableCount() > writableCount);
  }

  private void assertRejectedAfter(Consumer<RegisterProducer> defect) {
    long startCount = getProducer(1).getStartCount();
    defect.accept(getProducer(1));
    List<CompletableFuture<Long>> rejected = List.of(appendBlock(1), appendBlock(1));
    scenario.runFor(100);
    assertEquals(startCount + 1, getProducer(1).getStartCount());
    scenario.await(appendBlock(1));
    assertFalse(rejected.stream().anyMatch(CompletableFuture::isDone));
  }

  private RegisterProducer getProducer(int id) {
    return scenario.workload.getProducer(scenario.getController(id));
  }

  private CompletableFuture<Long> appendBlock(int id) {
    return scenario.workload.appendBlock(scenario.getController(id), Scenario.KEY);
  }
}
