package org.netquorum.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.netquorum.api.AddControllerRequest;
import org.netquorum.api.ClusterServiceGrpc;
import org.netquorum.api.ClusterStatus;
import org.netquorum.api.ControllerStatus;
import org.netquorum.api.DrainRequest;
import org.netquorum.api.DrainResponse;
import org.netquorum.api.Reason;
import org.netquorum.api.RemoveControllerRequest;
import org.netquorum.api.Topology;
import org.netquorum.consensus.ConsensusOptions;

/** Drains and membership changes of three members, with one spare controller and one switch. */
class LifecycleTest {
  private SimulatedDeployment deployment;
  private SimulatedSwitch onlySwitch;
  private int leaderId;
  private int followerId;
  private int otherFollowerId;

  @BeforeEach
  void startCluster() {
    Topology.Builder topology = Topology.newBuilder();
    topology.addNodesBuilder().setId("a");
    deployment =
        new SimulatedDeployment(
            new DeploymentSettings(
                3, 1, 1, 0, 100, ConsensusOptions.Limits.DEFAULT, topology.build()),
            new SplittableRandom(1));
    deployment.loadInventory();
    onlySwitch = deployment.getDataPlane().getSwitches().getFirst();
    leaderId = deployment.findLeader().orElseThrow().getId();
    followerId = leaderId % 3 + 1;
    otherFollowerId = followerId % 3 + 1;
  }

  @Test
  void drainingOwnerKeepsASwitchUntilAnotherControllerIsConnected() {
    connectSwitch(followerId);
    advanceMillis(8_000);
    drainController(followerId).awaitResponse();
    advanceMillis(10_000);
    assertEquals(1, drainController(followerId).awaitResponse().getOwnedSwitchCount());
    assertEquals(0, deployment.readStatus(leaderId).getUnreachableSwitchCount());
    connectSwitch(followerId, leaderId);
    advanceMillis(8_000);
    assertEquals(0, drainController(followerId).awaitResponse().getOwnedSwitchCount());
  }

  @Test
  void memberWithAHungDiskCountsNeitherForADrainNorForReadiness() {
    deployment.getHost(otherFollowerId).degradeDisk(600_000);
    connectSwitch(leaderId);
    advanceMillis(10_000);
    assertEquals(
        Reason.INVALID_ARGUMENT, drainController(followerId).awaitCompletion().getReason());
    assertTrue(deployment.getHost(leaderId).isReady());
    deployment.getHost(followerId).killProcess();
    advanceMillis(8_000);
    assertFalse(deployment.getHost(leaderId).isReady());
  }

  @Test
  void unreachableJoiningControllerDoesNotCountAgainstTheMajority() {
    deployment.getHost(4).killProcess();
    deployment.getHost(otherFollowerId).killProcess();
    addSpareController(leaderId);
    advanceMillis(6_000);
    connectSwitch(leaderId);
    advanceMillis(10_000);
    ClusterStatus status = deployment.readStatus(leaderId);
    assertEquals(4, status.getControllersCount());
    assertEquals(1, status.getReconciledSwitchCount());
    assertFalse(status.toString().contains("no quorum"), status::toString);
  }

  @Test
  void statusAfterARebootOmitsARemovedMemberOfTheConfiguration() {
    addSpareController(leaderId).awaitResponse();
    removeController(leaderId, otherFollowerId).awaitResponse();
    advanceMillis(1_000);
    deployment.getHosts().forEach(ControllerHost::cutPower);
    deployment.getHost(leaderId).startProcess();
    deployment.getHost(4).startProcess();
    advanceMillis(4_000);
    ClusterStatus status = deployment.readStatus(leaderId);
    assertEquals(
        List.of("c" + Math.min(leaderId, followerId), "c" + Math.max(leaderId, followerId), "c4"),
        status.getControllersList().stream().map(ControllerStatus::getId).toList());
    assertEquals("no answer from c" + followerId, status.getProblems(0));
    assertFalse(status.toString().contains("no quorum"), status::toString);
  }

  private void connectSwitch(Integer... controllerIds) {
    onlySwitch.setControllers(List.of(controllerIds));
    onlySwitch.dialControllers();
  }

  private void advanceMillis(long millis) {
    deployment.getEvents().runFor(millis);
  }

  private ClientCall<DrainRequest, DrainResponse> drainController(int id) {
    return deployment.startCall(
        id, ClusterServiceGrpc.getDrainMethod(), DrainRequest.getDefaultInstance());
  }

  private ClientCall<?, ?> addSpareController(int originId) {
    return deployment.startCall(
        originId,
        ClusterServiceGrpc.getAddControllerMethod(),
        AddControllerRequest.newBuilder()
            .setId("c4")
            .setRegion("region0")
            .setHost("host4")
            .setPeerPort(1)
            .setApiPort(2)
            .setOpenflowPort(3)
            .build());
  }

  private ClientCall<?, ?> removeController(int originId, int removedId) {
    return deployment.startCall(
        originId,
        ClusterServiceGrpc.getRemoveControllerMethod(),
        RemoveControllerRequest.newBuilder().setId("c" + removedId).build());
  }
}
