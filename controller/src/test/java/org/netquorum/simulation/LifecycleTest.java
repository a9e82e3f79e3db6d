package org.netquorum.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.netquorum.api.AddControllerRequest;
import org.netquorum.api.ClusterServiceGrpc;
import org.netquorum.api.ClusterStatus;
import org.netquorum.api.ControllerStatus;
import org.netquorum.api.DrainRequest;
import org.netquorum.api.DrainResponse;
import org.netquorum.api.GetQuorumsRequest;
import org.netquorum.api.Quorum;
import org.netquorum.api.QuorumServiceGrpc;
import org.netquorum.api.Reason;
import org.netquorum.api.RemoveControllerRequest;
import org.netquorum.api.SetQuorumRequest;
import org.netquorum.api.Topology;
import org.netquorum.consensus.ConsensusOptions;
import org.netquorum.model.FlowCacheLag;
import org.netquorum.reservation.state.RequestLimits;
import org.netquorum.reservation.state.ReservationStateMachine;
import org.netquorum.runtime.ControllerThread;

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
                3,
                1,
                1,
                0,
                100,
                ConsensusOptions.Limits.DEFAULT,
                topology.build(),
                FlowCacheLag.DEFAULT,
                RequestLimits.DEFAULT,
                ReservationStateMachine.MAX_LINK_LABEL_COUNT),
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
  void stalledMajorityIsNotReportedAsAPinnedQuorum() {
    deployment.getHost(otherFollowerId).degradeDisk(600_000);
    connectSwitch(leaderId);
    advanceMillis(10_000);
    deployment.getHost(followerId).killProcess();
    ControllerHost leader = deployment.getHost(leaderId);
    deployment.runUntil(20_000, "the leader is unready", () -> !leader.isReady());
    assertEquals(
        "stalled by members that do not store the log in time",
        leader.getAssembly().getReadiness().getUnreadyCause());
  }

  @Test
  void drainIsRefusedIfADiskHangsWhileTheLogIsIdle() {
    hangDiskOfIdleLog();
    assertEquals(
        Reason.INVALID_ARGUMENT, drainController(followerId).awaitCompletion().getReason());
  }

  @Test
  void onlyTheMemberWhoseDiskHangsWhileTheLogIsIdleCanBeRemoved() {
    hangDiskOfIdleLog();
    assertEquals(
        Reason.INVALID_ARGUMENT,
        removeController(leaderId, followerId).awaitCompletion().getReason());
    removeController(leaderId, otherFollowerId).awaitResponse();
    assertEquals(2, deployment.readStatus(leaderId).getControllersCount());
  }

  @Test
  void memberWhoseDiskHangsWhileTheLogIsIdleCanBeDrained() {
    hangDiskOfIdleLog();
    assertEquals(
        DrainResponse.getDefaultInstance(), drainController(otherFollowerId).awaitResponse());
  }

  @Test
  void leaderThatIsCutOffDuringTheProbeOfARemovalAnswersNoQuorum() {
    advanceMillis(10_000);
    var removal = removeController(leaderId, leaderId);
    advanceMillis(5);
    deployment.getHost(followerId).cutPower();
    deployment.getHost(otherFollowerId).cutPower();
    assertEquals(Reason.NO_QUORUM, removal.awaitCompletion().getReason());
  }

  private void hangDiskOfIdleLog() {
    advanceMillis(10_000);
    deployment.getHost(otherFollowerId).degradeDisk(600_000);
    advanceMillis(2_000);
  }

  @Test
  void memberWithAHungStateThreadIsUnready() {
    deployment.runUntil(10_000, "the follower is ready", deployment.getHost(followerId)::isReady);
    deployment.getHost(followerId).getThread(ControllerThread.STATE).pause();
    advanceMillis(4_000);
    assertTrue(deployment.getHost(followerId).isReady());
    advanceMillis(1_100);
    assertFalse(deployment.getHost(followerId).isReady());
  }

  /** OUTAGE-905. The joining controller stores nothing, so it does not become a member. */
  @Test
  void heapOfAJoiningControllerLimitsTheStateOnlyOnceItIsAMember() {
    ControllerHost joiner = deployment.getHost(4);
    joiner.killProcess();
    joiner.setHeapBytes(192 << 20);
    joiner.startProcess();
    advanceMillis(1_000);
    joiner.degradeDisk(8_000);
    addSpareController(leaderId);
    advanceMillis(4_000);
    ClusterStatus status = deployment.readStatus(leaderId);
    assertEquals(4, status.getControllersCount());
    assertFalse(status.getProblemsList().toString().contains("MiB on c4"), status::toString);
    joiner.repairDisk();
    deployment.runUntil(
        30_000,
        "c4 is a member",
        () -> deployment.getHost(leaderId).getAssembly().getLog().getVoterIds().contains(4));
    advanceMillis(1_000);
    status = deployment.readStatus(leaderId);
    assertTrue(status.getProblemsList().toString().contains("MiB on c4"), status::toString);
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
  void unreachableJoiningControllerDelaysNoFailoverAndRaisesNoQuorum() {
    connectSwitch(followerId);
    advanceMillis(8_000);
    connectSwitch(followerId, leaderId);
    deployment.getHost(4).killProcess();
    addSpareController(leaderId);
    advanceMillis(3_000);
    assertEquals(1, deployment.readStatus(followerId).getReconciledSwitchCount());
    assertEquals(2, listSettings(leaderId, "reservation").getLast().getWriteQuorum());
    deployment.getHost(followerId).killProcess();
    advanceMillis(2_000);
    assertEquals(1, deployment.readStatus(leaderId).getReconciledSwitchCount());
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

  @Test
  void drainedMemberDoesNotCountForAnotherDrainUntilItsRestart() {
    drainController(followerId).awaitResponse();
    advanceMillis(100);
    assertEquals(
        Reason.INVALID_ARGUMENT, drainController(otherFollowerId).awaitCompletion().getReason());
    deployment.getHost(followerId).killProcess();
    deployment.getHost(followerId).startProcess();
    deployment.runUntil(10_000, "the follower is ready", deployment.getHost(followerId)::isReady);
    drainController(otherFollowerId).awaitResponse();
  }

  @Test
  void removedMemberIsNotReportedAsDrainedAfterAReboot() {
    drainController(followerId).awaitResponse();
    removeController(leaderId, followerId).awaitResponse();
    advanceMillis(1_000);
    List.of(1, 2, 3).forEach(id -> deployment.getHost(id).cutPower());
    deployment.getHost(leaderId).startProcess();
    advanceMillis(3_000);
    List<String> problems = deployment.readStatus(leaderId).getProblemsList();
    assertFalse(problems.toString().contains("drained"), problems::toString);
  }

  @Test
  void drainIsRefusedWhileAPinnedWriteQuorumNeedsTheMember() {
    setQuorum(leaderId, "reservation", 3).awaitResponse();
    assertEquals(Reason.INVALID_ARGUMENT, drainController(leaderId).awaitCompletion().getReason());
    advanceMillis(5_000);
    assertEquals(List.of(), listDrainedIds(leaderId));
    assertEquals(leaderId, deployment.findLeader().orElseThrow().getId());
    setQuorum(leaderId, "reservation", 0).awaitResponse();
    drainController(leaderId).awaitResponse();
    advanceMillis(5_000);
    setQuorum(leaderId, "reservation", 3).awaitResponse();
    assertEquals(Reason.INVALID_ARGUMENT, drainController(leaderId).awaitCompletion().getReason());
    setQuorum(leaderId, "reservation", 0).awaitResponse();
    assertEquals(DrainResponse.getDefaultInstance(), drainController(leaderId).awaitResponse());
  }

  @Test
  void onlyOneOfTwoConcurrentDrainsTakesEffect() {
    advanceMillis(1_000);
    var first = drainController(followerId);
    var second = drainController(otherFollowerId);
    first.awaitCompletion();
    second.awaitCompletion();
    var accepted = first.isSuccessful() ? first : second;
    assertEquals(DrainResponse.getDefaultInstance(), accepted.getResponse());
    assertEquals(Reason.INVALID_ARGUMENT, (first.isSuccessful() ? second : first).getReason());
    advanceMillis(500);
    for (int id = 1; id <= 3; id++) {
      assertEquals(List.of("c" + accepted.getControllerId()), listDrainedIds(id));
      assertTrue(deployment.readStatus(id).getProblemsList().toString().contains("drained"));
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2, 50, 100, 150, 200, 300})
  void onlyOneOfARemovalAndAConcurrentDrainTakesEffect(int delayMillis) {
    advanceMillis(1_000);
    var removal = removeController(leaderId, otherFollowerId);
    advanceMillis(delayMillis);
    var drain = drainController(followerId);
    assertNotEquals(
        removal.awaitCompletion().isSuccessful(), drain.awaitCompletion().isSuccessful());
    advanceMillis(500);
    assertEquals(drain.isSuccessful() ? 1 : 0, listDrainedIds(leaderId).size());
    assertEquals(
        drain.isSuccessful() ? 3 : 2, deployment.readStatus(leaderId).getControllersCount());
  }

  @Test
  void drainedMemberOwnsTheSwitchesThatNoOtherMemberReaches() {
    connectSwitch(followerId, otherFollowerId);
    drainController(followerId).awaitResponse();
    advanceMillis(8_000);
    assertEquals(0, deployment.readStatus(followerId).getReconciledSwitchCount());
    deployment.getHost(otherFollowerId).killProcess();
    advanceMillis(2_000);
    assertEquals(1, deployment.readStatus(followerId).getReconciledSwitchCount());
    connectSwitch(followerId, leaderId);
    advanceMillis(2_000);
    assertEquals(1, deployment.readStatus(leaderId).getReconciledSwitchCount());
  }

  @Test
  void drainOutlastsTheRestartOfTheLeaderAndEndsWithItsCancellation() {
    drainController(followerId).awaitResponse();
    deployment.getHost(leaderId).killProcess();
    deployment.getHost(leaderId).startProcess();
    advanceMillis(10_000);
    assertEquals(List.of("c" + followerId), listDrainedIds(leaderId));
    assertEquals(Reason.INVALID_ARGUMENT, drainController(leaderId).awaitCompletion().getReason());
    cancelDrain(followerId).awaitResponse();
    assertEquals(List.of(), listDrainedIds(followerId));
    drainController(leaderId).awaitResponse();
  }

  @Test
  void drainEndsWithTheRemovalOfItsMember() {
    drainController(followerId).awaitResponse();
    assertEquals(
        Reason.INVALID_ARGUMENT,
        removeController(leaderId, otherFollowerId).awaitCompletion().getReason());
    removeController(leaderId, followerId).awaitResponse();
    advanceMillis(500);
    assertFalse(deployment.readStatus(leaderId).getProblemsList().toString().contains("drained"));
  }

  @Test
  void drainThatIsAbandonedDuringItsProbeDoesNotUndoALaterCancellation() {
    advanceMillis(1_000);
    var drain = drainController(followerId);
    advanceMillis(20);
    drain.abandon();
    cancelDrain(followerId).awaitResponse();
    advanceMillis(4_000);
    assertEquals(List.of(), listDrainedIds(leaderId));
  }

  @Test
  void failedAdditionKeepsThePins() {
    setQuorum(leaderId, "reservation", 3).awaitResponse();
    deployment.getHost(4).killProcess();
    addSpareController(leaderId);
    advanceMillis(35_000);
    assertEquals(3, deployment.readStatus(leaderId).getControllersCount());
    assertFalse(listSettings(leaderId, "reservation").getLast().getAdaptive());
  }

  @Test
  void drainOfOneOfTwoMembersIsRefused() {
    removeController(leaderId, otherFollowerId).awaitResponse();
    assertEquals(Reason.INVALID_ARGUMENT, drainController(leaderId).awaitCompletion().getReason());
  }

  @ParameterizedTest
  @ValueSource(strings = {"reservation", "load"})
  void delayedPinDoesNotUndoALaterUnpinning(String stateClass) {
    delayCall(() -> setQuorum(followerId, stateClass, 3));
    setQuorum(leaderId, stateClass, 0).awaitResponse();
    resumeFollower();
    assertTrue(listSettings(leaderId, stateClass).getLast().getAdaptive());
    for (int id = 1; id <= 3; id++) {
      setQuorum(id, stateClass, id == 2 ? 0 : 3).awaitResponse();
    }
  }

  @Test
  void delayedAdditionDoesNotFollowARemovalThatFoundNoMember() {
    delayCall(() -> addSpareController(followerId));
    assertEquals(Reason.NOT_FOUND, removeController(leaderId, 4).awaitCompletion().getReason());
    resumeFollower();
    assertEquals(3, deployment.readStatus(leaderId).getControllersCount());
  }

  @Test
  void delayedRemovalDoesNotUndoALaterAddition() {
    delayCall(() -> removeController(followerId, 4));
    addSpareController(leaderId).awaitResponse();
    resumeFollower();
    assertEquals(4, deployment.readStatus(leaderId).getControllersCount());
  }

  @Test
  void repeatedAdditionKeepsThePins() {
    addSpareController(leaderId).awaitResponse();
    setQuorum(leaderId, "reservation", 4).awaitResponse();
    addSpareController(leaderId).awaitResponse();
    assertFalse(listSettings(leaderId, "reservation").getLast().getAdaptive());
  }

  @Test
  void historyTellsAReplayedPinFromANewOneAndNamesTheCauseOfAnUnpinning() {
    setQuorum(leaderId, "load", 3).awaitResponse();
    advanceMillis(1_000);
    deployment.getHost(followerId).killProcess();
    deployment.getHost(followerId).startProcess();
    advanceMillis(5_000);
    setQuorum(followerId, "load", 0).awaitResponse();
    assertEquals(
        List.of(
            "set before this controller caught up: pinned by an operator",
            "returned to the policy by an operator"),
        listSettings(followerId, "load").stream().map(Quorum::getReason).toList());
  }

  /** Holds a call in the queue of the follower's state thread, and abandons it. */
  private void delayCall(Supplier<ClientCall<?, ?>> startCall) {
    advanceMillis(1_000);
    deployment.getHost(followerId).getThread(ControllerThread.STATE).pause();
    ClientCall<?, ?> call = startCall.get();
    advanceMillis(100);
    call.abandon();
  }

  private void resumeFollower() {
    deployment.getHost(followerId).getThread(ControllerThread.STATE).resume();
    advanceMillis(3_000);
  }

  /** A {@code writeQuorum} of 0 returns the class to the policy. */
  private ClientCall<?, ?> setQuorum(int originId, String stateClass, int writeQuorum) {
    return deployment.startCall(
        originId,
        QuorumServiceGrpc.getSetQuorumMethod(),
        SetQuorumRequest.newBuilder()
            .setClass_(stateClass)
            .setAdaptive(writeQuorum == 0)
            .setWriteQuorum(writeQuorum)
            .setReadQuorum(Math.min(1, writeQuorum))
            .build());
  }

  private List<Quorum> listSettings(int id, String stateClass) {
    return deployment
        .startCall(
            id, QuorumServiceGrpc.getGetQuorumsMethod(), GetQuorumsRequest.getDefaultInstance())
        .awaitResponse()
        .getHistoryList()
        .stream()
        .filter(quorum -> quorum.getClass_().equals(stateClass))
        .toList();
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

  private ClientCall<?, ?> cancelDrain(int id) {
    return deployment.startCall(
        id, ClusterServiceGrpc.getDrainMethod(), DrainRequest.newBuilder().setCancel(true).build());
  }

  private List<String> listDrainedIds(int observerId) {
    return deployment.readStatus(observerId).getControllersList().stream()
        .filter(ControllerStatus::getDrained)
        .map(ControllerStatus::getId)
        .toList();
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
