package org.netquorum.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Three of seven controllers that share their cores are cut off while reserves arrive. */
@Tag("simulation")
class PartitionCpuShortageTest {
  private static final int MEMBER_COUNT = 7;
  private static final int RATE_PER_SECOND = 200;
  private static final int PARTITION_SECONDS = 4;

  /** One core completes all reserves within their timeout if there is no partition. */
  private static final SimulatedCpu.Costs COSTS =
      new SimulatedCpu.Costs(2_000, 20_000, 2, 250_000, 10_000, 20_000);

  @Test
  void noReserveFailsWithSpareCores() {
    assertEquals(0, countFailedReserves(8));
  }

  /** Asserts the symptom of the known issue OUTAGE-171. */
  @Test
  void moreThanTwoPercentOfTheReservesFailOnSaturatedCores() {
    int failedCount = countFailedReserves(1);
    assertTrue(failedCount > PARTITION_SECONDS * RATE_PER_SECOND / 50, failedCount + " failed");
  }

  private static int countFailedReserves(int coreCount) {
    SimulatedDeployment deployment = OpenLoopLoad.createDeployment(MEMBER_COUNT, 1, 120);
    OpenLoopLoad load = new OpenLoopLoad(deployment);
    load.connectSwitches(index ->
        List.of(
            index % MEMBER_COUNT + 1,
            (index + 1) % MEMBER_COUNT + 1,
            (index + 3) % MEMBER_COUNT + 1));
    SimulatedCpu cpu = new SimulatedCpu(coreCount, COSTS);
    deployment.getHosts().forEach(host -> host.setCpu(cpu));
    load.runLoad(1_000, RATE_PER_SECOND);
    deployment.getNetwork().isolateControllers(List.of(1, 2, 3));
    load.runLoad(1_000 * PARTITION_SECONDS, RATE_PER_SECOND);
    return OpenLoopLoad.selectFailures(load.awaitResults(_ -> true)).size();
  }
}
