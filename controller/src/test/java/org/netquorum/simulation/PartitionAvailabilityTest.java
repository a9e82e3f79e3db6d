package org.netquorum.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.netquorum.simulation.OpenLoopLoad.Result;

/** Five of twelve controllers are cut off, with the leader, while reserves arrive. */
@Tag("simulation")
class PartitionAvailabilityTest {
  private static final int MEMBER_COUNT = 12;
  private static final int SWITCH_COUNT = 24;
  private static final int RATE_PER_SECOND = 200;
  private static final List<Integer> ALL_IDS =
      IntStream.rangeClosed(1, MEMBER_COUNT).boxed().toList();

  private final SimulatedDeployment deployment =
      OpenLoopLoad.createDeployment(MEMBER_COUNT, 4, SWITCH_COUNT);
  private final OpenLoopLoad load = new OpenLoopLoad(deployment);

  @Test
  void reservesEndWithinTwoSecondsIfAllSwitchesReachTheMajority() {
    load.connectSwitches(_ -> ALL_IDS);
    load.runLoad(1_000, RATE_PER_SECOND);
    deployment.getNetwork().isolateControllers(selectMinority());
    load.runLoad(3_000, RATE_PER_SECOND);
    assertTimely(load.awaitResults(_ -> true));
  }

  @Test
  void switchesThatReachOnlyTheMinorityDelayNoOtherReserve() {
    load.connectSwitches(_ -> ALL_IDS);
    List<Integer> minorityIds = selectMinority();
    List<SimulatedSwitch> lostSwitches =
        deployment.getDataPlane().getSwitches().stream()
            .filter(each -> each.getIndex() % 3 == 0)
            .toList();
    lostSwitches.forEach(each -> each.setControllers(minorityIds));
    deployment.getEvents().runFor(1_000);
    load.runLoad(1_000, RATE_PER_SECOND);
    deployment.getNetwork().isolateControllers(minorityIds);
    load.runLoad(4_000, RATE_PER_SECOND);
    lostSwitches.forEach(each -> each.setControllers(ALL_IDS));

    List<String> lostIds =
        lostSwitches.stream().map(each -> Topologies.formatSwitchId(each.getIndex())).toList();
    assertTimely(
        load.awaitResults(result ->
            !lostIds.contains(result.request().getSource())
                && !lostIds.contains(result.request().getDestination())));
  }

  @Test
  void switchesOfPausedOwnersAreReconciledWithinTheTarget() {
    load.connectSwitches(_ -> ALL_IDS);
    load.runLoad(1_000, RATE_PER_SECOND);
    List<Integer> pausedIds = selectMinority().subList(0, 2);
    pausedIds.forEach(id -> deployment.getHost(id).getProcess().pause());
    deployment.runUntil(
        1_200,
        "the other controllers have reconciled all switches",
        () ->
            ALL_IDS.stream()
                    .filter(id -> !pausedIds.contains(id))
                    .mapToInt(id ->
                        deployment
                            .getHost(id)
                            .getAssembly()
                            .getSouthbound()
                            .getReconciledSwitchCount())
                    .sum()
                == SWITCH_COUNT);
  }

  /** Returns the leader, and then the following ids. */
  private List<Integer> selectMinority() {
    int leaderId = deployment.findLeader().orElseThrow().getId();
    return IntStream.range(0, 5)
        .mapToObj(offset -> (leaderId - 1 + offset) % MEMBER_COUNT + 1)
        .toList();
  }

  private static void assertTimely(List<Result> results) {
    long p99Millis = OpenLoopLoad.computeP99Millis(results);
    assertEquals(List.of(), OpenLoopLoad.selectFailures(results));
    assertTrue(p99Millis <= 2_000, "the p99 is " + p99Millis + " ms");
  }
}
