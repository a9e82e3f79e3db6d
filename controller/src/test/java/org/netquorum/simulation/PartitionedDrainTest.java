package org.netquorum.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.netquorum.api.ClusterServiceGrpc;
import org.netquorum.api.DrainRequest;
import org.netquorum.api.Reason;
import org.netquorum.api.Topology;

class PartitionedDrainTest {
  private final SimulatedDeployment deployment =
      new SimulatedDeployment(
          DeploymentSettings.create(3, Topology.getDefaultInstance()), new SplittableRandom(1));

  @Test
  void drainIsRefusedWhileTheOtherMembersDoNotReachEachOther() {
    deployment.runUntil(10_000, "a leader is elected", () -> deployment.findLeader().isPresent());
    int leaderId = deployment.findLeader().orElseThrow().getId();
    advanceMillis(1_000);
    deployment.getNetwork().partition(List.of(leaderId % 3 + 1), List.of((leaderId + 1) % 3 + 1));
    advanceMillis(5_000);
    assertEquals(Reason.INVALID_ARGUMENT, drainController(leaderId).awaitCompletion().getReason());

    deployment.getNetwork().healPartitions();
    advanceMillis(5_000);
    drainController(leaderId).awaitResponse();
  }

  private void advanceMillis(long millis) {
    deployment.getEvents().runFor(millis);
  }

  private ClientCall<?, ?> drainController(int id) {
    return deployment.startCall(
        id, ClusterServiceGrpc.getDrainMethod(), DrainRequest.getDefaultInstance());
  }
}
