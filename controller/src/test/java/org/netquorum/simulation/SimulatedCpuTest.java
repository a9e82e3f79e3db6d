package org.netquorum.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** 200 reserves arrive in 100 ms. Each changes its record twice, at a cost of 2 ms. */
@Tag("simulation")
class SimulatedCpuTest {
  private static final long COST_NANOS = 2_000_000;

  @ParameterizedTest
  @CsvSource({"3, state, 600", "1, state, 1800", "3, admission, 600"})
  void burstWaitsForTheCores(int coreCount, String thread, long minP99Millis) {
    SimulatedDeployment deployment = OpenLoopLoad.createDeployment(3, 1, 9);
    OpenLoopLoad load = new OpenLoopLoad(deployment);
    load.connectSwitches(_ -> List.of(1, 2, 3));
    SimulatedCpu cpu =
        new SimulatedCpu(
            coreCount,
            thread.equals("state")
                ? new SimulatedCpu.Costs(0, 0, 0, 0, COST_NANOS, 0)
                : new SimulatedCpu.Costs(0, 0, 0, 0, 0, COST_NANOS));
    deployment.getHosts().forEach(host -> host.setCpu(cpu));
    load.runLoad(100, 2_000);

    List<OpenLoopLoad.Result> results = load.awaitResults(_ -> true);
    long p99Millis = OpenLoopLoad.computeP99Millis(results);
    assertEquals(List.of(), OpenLoopLoad.selectFailures(results));
    assertTrue(p99Millis >= minP99Millis, p99Millis + " ms");
  }
}
