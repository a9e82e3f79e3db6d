package org.netquorum.consensus.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.netquorum.model.ExpectedFailures.expectFailure;

import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Links that are slower than the offered load, with the default limits. Controller 1 leads. */
class BandwidthScenarioTest {
  private static final int BLOCK_BYTES = 10_000;

  @Test
  void messageThatOutlastsEveryTimeoutCausesNoElection() {
    Scenario scenario = createScenario(3);
    long term = scenario.getStatus(1).term();
    scenario.getController(2).killProcess();
    scenario.network.limitDownlink(3, 2);
    scenario.await(scenario.workload.appendBlock(scenario.getController(1), 1, 1_000_000));
    assertEquals(term, scenario.getStatus(1).term());
    assertTrue(scenario.getController(1).isLeader());
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void leaderWithACongestedUplinkIsReplaced(int memberCount) {
    Scenario scenario = createScenario(memberCount);
    scenario.network.limitUplinkPerConnection(1, 0.5);
    // The block takes 16 s.
    var _ = scenario.workload.appendBlock(scenario.getController(1), 1, 1_000_000);
    scenario.runFor(3000);
    assertFalse(scenario.getController(1).isLeader());
    assertTrue(scenario.measureWriteGapMillis(2) < 200);
  }

  @Test
  void slowFollowerKeepsAcknowledgingWhileTheOthersRefuseAnElection() {
    Scenario scenario = createScenario(5);
    long term = scenario.getStatus(1).term();
    // Controllers 4 and 5 are alive, but the leader's quorum needs controller 3.
    scenario.network.setDropFilter((senderId, receiverId, _) -> senderId >= 4 && receiverId == 1);
    scenario.network.limitDownlink(3, 2);
    scenario.await(scenario.workload.appendBlock(scenario.getController(1), 1, 1_000_000));
    assertEquals(term, scenario.getStatus(1).term());
  }

  @Test
  void largeBlockCommitsIfEveryUplinkIsSlow() {
    Scenario scenario = createScenario(3);
    long term = scenario.getStatus(1).term();
    List<Integer> ids = List.of(1, 2, 3);
    ids.forEach(id -> scenario.network.limitUplinkPerConnection(id, 2));
    // Each attempt takes 4 s. The first ends in an election, which lengthens the timeout.
    var _ = scenario.workload.appendBlock(scenario.getController(1), 1, 1_000_000);
    scenario.runFor(10_000);
    SimulatedController leader = scenario.getController(scenario.awaitLeader(ids));
    scenario.await(scenario.workload.appendBlock(leader, 1, 1_000_000));
    assertEquals(term + 1, scenario.getStatus(leader.getId()).term());
  }

  @Test
  void followerCatchesUpOverASlowLinkWithoutAQueue() {
    Scenario scenario = createScenario(3);
    scenario.getController(3).killProcess();
    runLoad(scenario, 1, 4000);
    SlowLink link = scenario.network.limitDownlink(3, 5);
    scenario.getController(3).start();
    // The 4 MB take 6.4 s.
    scenario.runFor(8000);
    assertEquals(scenario.write(1), scenario.read(3));
    assertDelayBelow(500, link);
  }

  @Test
  void followerThatIsSlowerThanTheLogIsUnreadyUntilItHasCaughtUp() {
    Scenario scenario = createScenario(3);
    SlowLink link = scenario.network.limitDownlink(3, 4);
    runLoad(scenario, 1, 5000);
    link.pollMaxDelayMillis();
    for (int count = 0; count < 50; count++) {
      assertFalse(scenario.getController(3).getLog().isReady(), "the follower is ready");
      assertTrue(runLoad(scenario, 1, 100) >= 9, "the follower slows the others");
    }
    assertDelayBelow(500, link);
    scenario.runFor(11_000);
    assertTrue(scenario.getController(3).getLog().isReady());
  }

  @Test
  void overloadOfTheLeadersUplinkKeepsItsThroughputAndEndsAtOnce() {
    Scenario scenario = new Scenario(ClusterSettings.createReference());
    long term = scenario.getStatus(1).term();
    SlowLink link = scenario.network.limitUplink(1, 100);
    // With one copy per region, the link carries 156 blocks per second.
    long completedCount = runLoad(scenario, 20, 5000);
    assertDelayBelow(800, link);
    assertTrue(completedCount > 5 * 125, "completedCount " + completedCount);
    scenario.runFor(1000);
    assertTrue(scenario.measureWriteGapMillis(48) < 200);
    assertEquals(term, scenario.getStatus(1).term());
    assertEquals(List.of(), scenario.getAdministration(1).getStalledIds());
  }

  /** TCP need not divide a saturated uplink evenly, and admission follows the faster majority. */
  @Test
  void followerWithTheSmallerShareOfASaturatedUplinkStaysReady() {
    Scenario scenario = createScenario(3);
    scenario.network.limitConnection(1, 2, 4);
    scenario.network.limitConnection(1, 3, 2);
    long completedCount = 0;
    for (int count = 0; count < 200; count++) {
      completedCount += runLoad(scenario, 5, 100);
      assertTrue(scenario.getController(3).getLog().isReady(), "c3 fell behind in step " + count);
    }
    assertTrue(completedCount > 800, "the majority lost throughput");
    scenario.runFor(1_000);
    assertEquals(scenario.write(1), scenario.read(3));
  }

  @Test
  void regionWithTheSmallerShareOfASaturatedUplinkFallsBehind() {
    Scenario scenario = createScenario(9);
    for (int id = 2; id <= 9; id++) {
      scenario.network.limitConnection(1, id, id <= 6 ? 4 : 1);
    }
    assertTrue(runLoad(scenario, 5, 20_000) > 800, "the majority lost throughput");
    expectFailure(
        "OUTAGE-1",
        "fell behind",
        () ->
            assertTrue(
                IntStream.rangeClosed(7, 9)
                    .anyMatch(id -> scenario.getController(id).getLog().isReady()),
                "the third region fell behind"));
  }

  @Test
  void followerWithASaturatedDownlinkCatchesUpAfterTheLoad() {
    Scenario scenario = createScenario(3);
    scenario.network.limitDownlink(2, 4);
    scenario.network.limitDownlink(3, 2);
    assertTrue(runLoad(scenario, 5, 20_000) > 800, "the majority lost throughput");
    scenario.runFor(30_000);
    assertEquals(scenario.write(1), scenario.read(3));
  }

  @Test
  void followerCatchesUpFromItsOwnRegion() {
    Scenario scenario = createScenario(3);
    scenario.getController(3).killProcess();
    runLoad(scenario, 1, 4000);
    // The 4 MB would take 32 s from the leader.
    scenario.network.limitConnection(1, 3, 1);
    scenario.getController(3).start();
    scenario.runFor(3000);
    assertEquals(scenario.write(1), scenario.read(3));
  }

  @Test
  void followerThatItsRegionCannotReachCatchesUpFromTheLeader() {
    Scenario scenario = createScenario(3);
    scenario.getController(3).killProcess();
    runLoad(scenario, 1, 4000);
    scenario.network.limitConnection(1, 3, 10);
    scenario.network.setDropFilter((senderId, receiverId, _) -> senderId == 2 && receiverId == 3);
    scenario.getController(3).start();
    scenario.runFor(6000);
    assertTrue(scenario.getController(3).getLog().isReady());
  }

  @Test
  void burstOnFastLinksReachesTheFullWindowWithinASecond() {
    Scenario scenario = new Scenario(ClusterSettings.createReference());
    long completedCount = runLoad(scenario, 5, 1000);
    assertTrue(completedCount > 400, "completedCount " + completedCount);
  }

  private static Scenario createScenario(int memberCount) {
    return new Scenario(ClusterSettings.create(memberCount).withOptions(UnaryOperator.identity()));
  }

  /** Offers {@code blockCount} blocks every 10 ms, and returns the number that completed. */
  private static long runLoad(Scenario scenario, int blockCount, long durationMillis) {
    SimulatedController leader = scenario.getController(1);
    long startCount = scenario.workload.getCompletedCount();
    for (long elapsedMillis = 0; elapsedMillis < durationMillis; elapsedMillis += 10) {
      for (int count = 0; count < blockCount && leader.getBlockLog().isWritable(); count++) {
        var _ = scenario.workload.appendBlock(leader, Scenario.KEY, BLOCK_BYTES);
      }
      scenario.runFor(10);
    }
    return scenario.workload.getCompletedCount() - startCount;
  }

  private static void assertDelayBelow(long limitMillis, SlowLink link) {
    long delayMillis = link.pollMaxDelayMillis();
    assertTrue(delayMillis < limitMillis, "a message was queued for " + delayMillis + " ms");
  }
}
