package org.netquorum.consensus.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.netquorum.consensus.ReplicatedLog;
import org.netquorum.consensus.wire.Ack;
import org.netquorum.model.EventQueue;

/** One thread of a controller stalls while its other threads run. */
class ThreadStallScenarioTest {
  private final Scenario scenario = new Scenario(3);

  @Test
  void leaderWithABusyStateThreadCommitsAndKeepsItsTerm() {
    long term = scenario.getStatus(2).term();
    stallStateThread(1, 900);
    assertTrue(scenario.measureWriteGapMillis(2) <= 20);
    scenario.runFor(2000);
    assertEquals(term, scenario.getStatus(2).term());
  }

  @Test
  void slowTaskOfTheStateThreadThatBlocksNoCommitKeepsTheLeader() {
    long term = scenario.getStatus(2).term();
    stallStateThread(1, 2000);
    scenario.write(2);
    scenario.runFor(3000);
    assertEquals(term, scenario.getStatus(2).term());
  }

  @Test
  void leadersThatStallWhileTheyCopyTheStateCauseOneElection() {
    long term = scenario.getStatus(2).term();
    for (int stall = 0; stall < 10; stall++) {
      int leaderId = scenario.awaitLeader(List.of(1, 2, 3));
      scenario.getController(leaderId).getThread().stallFor(650 * EventQueue.MILLISECOND);
      scenario.runFor(1000);
    }
    assertEquals(term + 1, scenario.getStatus(2).term());
  }

  @Test
  void leaderWithAHungStateThreadTransfersItsLeadership() {
    stallStateThread(1, 60_000);
    scenario.write(2);
    scenario.write(scenario.awaitLeader(List.of(2, 3)));
  }

  @Test
  void leaderWithAHungAdmissionThreadTransfersItsLeadership() {
    scenario.getController(1).getAdmissionThread().stallFor(60_000 * EventQueue.MILLISECOND);
    SimulatedController leader = scenario.getController(scenario.awaitLeader(List.of(2, 3)));
    scenario.waitUntil(leader.getBlockLog()::isWritable);
    scenario.await(scenario.workload.appendBlock(leader, Scenario.KEY));
  }

  @Test
  void followerWithAHungStateThreadStillCountsTowardTheWriteQuorum() {
    scenario.resize(3, 1);
    stallStateThread(3, 60_000);
    assertEquals(scenario.write(1), scenario.read(2));
  }

  @Test
  void followerThatAppliesTooLateIsUnreadyUntilItHasCaughtUp() {
    SimulatedController follower = scenario.getController(3);
    boolean[] wasUnready = {false};
    follower
        .getLog()
        .addListener(
            new ReplicatedLog.Listener() {
              @Override
              public void onProgress() {
                wasUnready[0] |= !follower.getLog().isReady();
              }
            });
    for (int stallMillis : new int[] {4000, 6000}) {
      stallStateThread(3, stallMillis);
      scenario.write(1);
      scenario.runFor(stallMillis + 500);
      assertEquals(stallMillis > 5000, wasUnready[0]);
      assertTrue(follower.getLog().isReady());
    }
  }

  @Test
  void leasedReadWaitsUntilTheStateThreadHasAppliedTheWrite() {
    scenario.resize(3, 1);
    stallStateThread(3, 300);
    long index = scenario.write(1);
    CompletableFuture<Long> read = scenario.startRead(3);
    scenario.runFor(100);
    assertFalse(read.isDone(), "the read was answered");
    assertEquals(index, scenario.await(read));
  }

  @Test
  void followerStopsStoringEntriesAtTheApplyLagBoundAndThenCatchesUp() {
    long startIndex = scenario.write(1);
    long[] storedIndex = {0};
    scenario.network.setDropFilter((senderId, _, message) -> {
      for (Ack ack : message.getAcks().getAcksList()) {
        storedIndex[0] = senderId == 3 ? ack.getVerifiedIndex() : storedIndex[0];
      }
      return false;
    });
    stallStateThread(3, 3000);
    scenario.runTraffic(1, 2, 2500);
    assertTrue(scenario.write(1) > startIndex + 400);
    // An entry counts as more than 80 bytes.
    assertTrue(
        storedIndex[0] - startIndex < 2 * ClusterSettings.SMALL_LIMITS.cacheBytes() / 80,
        "the apply lag is unbounded");
    scenario.runFor(500);
    scenario.assertRecovers();
  }

  @Test
  void producerIsNotStartedIfTheLeadershipEndsBeforeTheStateIsCopied() {
    RegisterProducer producer = scenario.workload.getProducer(scenario.getController(2));
    long startCount = producer.getStartCount();
    stallStateThread(2, 900);
    scenario.await(scenario.getAdministration(1).transferLeadership(2));
    scenario.runFor(200);
    scenario.await(scenario.getAdministration(1).transferLeadership(1));
    scenario.runFor(1000);
    assertEquals(startCount, producer.getStartCount(), "the producer was started");
  }

  @Test
  void snapshotThatIsDueDuringAStallHoldsEveryDeliveredEntry() {
    for (int stall = 0; stall < 40; stall++) {
      stallStateThread(3, 49);
      scenario.runTraffic(1, 2, 50);
    }
    scenario.getController(3).crash();
    scenario.assertRecovers();
  }

  private void stallStateThread(int id, long durationMillis) {
    scenario.getController(id).getStateThread().stallFor(durationMillis * EventQueue.MILLISECOND);
  }
}
