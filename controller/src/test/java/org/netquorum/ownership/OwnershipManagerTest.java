package org.netquorum.ownership;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.netquorum.api.ClusterServiceGrpc;
import org.netquorum.api.DrainRequest;
import org.netquorum.api.GetOwnerRequest;
import org.netquorum.api.OwnershipServiceGrpc;
import org.netquorum.api.QuorumServiceGrpc;
import org.netquorum.api.Reason;
import org.netquorum.api.RemoveControllerRequest;
import org.netquorum.api.SetQuorumRequest;
import org.netquorum.api.SwitchOwner;
import org.netquorum.consensus.ReplicatedLog;
import org.netquorum.model.Member;
import org.netquorum.model.OwnerTable;
import org.netquorum.model.StateClass;
import org.netquorum.runtime.ControllerThread;
import org.netquorum.server.ControllerAssembly;
import org.netquorum.simulation.ClientCall;
import org.netquorum.simulation.ControllerHost;
import org.netquorum.simulation.DeploymentSettings;
import org.netquorum.simulation.PeerMessages;
import org.netquorum.simulation.SimulatedDeployment;
import org.netquorum.simulation.SimulatedSwitch;
import org.netquorum.simulation.Topologies;

/**
 * The assignment of owners by nine whole controllers in three regions, in simulated time. A switch
 * connects to two controllers of its region and to one of the next.
 */
class OwnershipManagerTest {
  private static final int REGION_COUNT = 3;
  private static final int REGION_SIZE = 3;
  private static final int SMALL_SWITCH_COUNT = 90;
  private static final int LARGE_SWITCH_COUNT = 900;

  private final List<List<Integer>> controllerIdsBySwitch = new ArrayList<>();

  /** The number of switches that each applied command has moved. */
  private final List<Integer> batchSizes = new ArrayList<>();

  private SimulatedDeployment deployment;
  private OwnerTable newestOwners;
  private long newestIndex;

  @Test
  void regionFailsOverInOneCommandAndRebalancesGradually() {
    startCluster(270);
    List<ControllerHost> region =
        deployment.getHosts().stream()
            .filter(host -> host.getId() % REGION_COUNT == (getLeader().getId() + 1) % REGION_COUNT)
            .toList();
    region.forEach(ControllerHost::killProcess);
    advanceMillis(200);
    assertOwnersAreRunningAndConnected();
    assertEquals(List.of(90), batchSizes);

    batchSizes.clear();
    region.forEach(ControllerHost::startProcess);
    connectSwitches();
    advanceMillis(30_000);
    assertTrue(Collections.max(batchSizes) <= 8);
    assertBalancedRegionalAndStable();
  }

  @Test
  void switchesThatConnectOverSecondsGetTheirFinalOwnersAtOnce() {
    startControllers(LARGE_SWITCH_COUNT);
    advanceMillis(5_000);
    batchSizes.clear();
    for (ControllerHost host : deployment.getHosts()) {
      listSwitches()
          .forEach(index ->
              connectSwitch(
                  index,
                  controllerIdsBySwitch.get(index).stream()
                      .filter(id -> id <= host.getId())
                      .toList()));
      advanceMillis(400);
    }
    advanceMillis(1_500);
    assertEquals(1, batchSizes.size());
    assertBalancedRegionalAndStable();
  }

  @Test
  void switchesOfFailedControllersGetOwnersWhileOthersAreStillConnecting() {
    startCluster(LARGE_SWITCH_COUNT);
    List<ControllerHost> followers = listFollowers();
    followers.subList(4, 8).forEach(ControllerHost::killProcess);
    int[] orphaned =
        listSwitches().filter(index -> !getOwner(index).getProcess().isAlive()).toArray();
    IntStream.of(orphaned).forEach(index -> connectSwitch(index, List.of()));
    advanceMillis(4_000);

    ControllerHost fallback = followers.getFirst();
    for (int count = 0; count < 10; count++) {
      connectSwitch(orphaned[count], List.of(fallback.getId()));
      advanceMillis(600);
      assertEquals(fallback, getOwner(orphaned[count]));
    }
  }

  @Test
  void smallImbalanceIsNotRebalanced() {
    startCluster(LARGE_SWITCH_COUNT);
    int[] moved = listSwitches().filter(index -> getOwner(index).getId() == 1).limit(10).toArray();
    IntStream.of(moved).forEach(this::disconnectOwner);
    advanceMillis(1_000);
    connectSwitches();
    advanceMillis(10_000);
    assertEquals(moved.length, countChanges());
  }

  @Test
  void newLeaderReplacesTheOldLeaderOnly() {
    startCluster(SMALL_SWITCH_COUNT);
    long expectedCount = countOwnedSwitches(getLeader());
    getLeader().killProcess();
    deployment.runUntil(2_000, "a leader is elected", () -> deployment.findLeader().isPresent());
    advanceMillis(200);
    assertOwnersAreRunningAndConnected();
    assertEquals(expectedCount, countChanges());
  }

  @Test
  void restartThatNoPeerNoticedStillEndsTheOldIncarnation() {
    startCluster(SMALL_SWITCH_COUNT);
    ControllerHost follower = listFollowers().getFirst();
    deployment.setDropFilter((_, receiverId, topic, message) ->
        receiverId == follower.getId() && PeerMessages.carriesEntries(topic, message));
    follower.cutPower();
    follower.startProcess();
    deployment.runUntil(
        1_000,
        "the process knows the leader",
        () -> follower.getAssembly().getLog().getLeaderId() != 0);
    advanceMillis(300);
    assertOwnersAreRunningAndConnected();
    assertEquals(0, countOwnedSwitches(follower));
  }

  @Test
  void oneSidedConnectivityMovesNothing() {
    startCluster(SMALL_SWITCH_COUNT);
    List<Integer> ids = listFollowers().stream().map(ControllerHost::getId).toList();
    deployment.getNetwork().partition(ids.subList(0, 1), ids.subList(1, 8));
    advanceMillis(10_000);
    deployment.getNetwork().partition(List.of(getLeader().getId()), ids.subList(1, 4));
    advanceMillis(4_000);
    assertEquals(0, countChanges());
  }

  @Test
  void controllerThatReachesOnlyTheLeaderGetsNoSwitchesAndIsNotReady() {
    startCluster(SMALL_SWITCH_COUNT);
    List<Integer> ids = listFollowers().stream().map(ControllerHost::getId).toList();
    ControllerHost isolated = deployment.getHost(ids.getFirst());
    deployment.getNetwork().isolateControllers(ids.subList(0, 1));
    advanceMillis(6_000);
    assertEquals(0, countOwnedSwitches(isolated));

    deployment.getNetwork().healPartitions();
    deployment.getNetwork().partition(ids.subList(0, 1), ids.subList(1, 8));
    batchSizes.clear();
    advanceMillis(20_000);
    assertEquals(0, countChanges());
    assertFalse(isolated.getAssembly().isReady());

    deployment.getNetwork().healPartitions();
    advanceMillis(2_000);
    connectSwitches();
    advanceMillis(20_000);
    assertTrue(isolated.getAssembly().isReady());
    assertTrue(countOwnedSwitches(isolated) > 0);
  }

  @Test
  void ownerThatLostItsMajorityBeforeTheTakeoverIsReplaced() {
    startCluster(SMALL_SWITCH_COUNT);
    int switchIndex =
        listSwitches()
            .filter(index -> !controllerIdsBySwitch.get(index).contains(getLeader().getId()))
            .findFirst()
            .orElseThrow();
    List<Integer> candidateIds = controllerIdsBySwitch.get(switchIndex);
    ControllerHost first = getOwner(switchIndex);
    // The first owner keeps its fenced connection while another one has the switch.
    setDraining(first, true);
    advanceMillis(2_000);
    ControllerHost second = getOwner(switchIndex);
    connectSwitch(switchIndex, List.of(first.getId(), second.getId()));
    setDraining(first, false);
    advanceMillis(500);
    List<Integer> otherIds =
        listFollowers().stream()
            .map(ControllerHost::getId)
            .filter(id -> id != first.getId())
            .toList();
    deployment.getNetwork().partition(List.of(first.getId()), otherIds);
    connectSwitch(switchIndex, List.of(first.getId()));
    deployment.runUntil(
        600, "the first owner has the switch", () -> getOwner(switchIndex).equals(first));

    connectSwitch(switchIndex, candidateIds);
    advanceMillis(8_000);
    assertEquals(0, countOwnedSwitches(first));
  }

  @Test
  void pauseLongerThanEveryTimeoutMovesNothing() {
    startCluster(SMALL_SWITCH_COUNT);
    deployment.getHosts().forEach(host -> host.getProcess().pause());
    advanceMillis(60_000);
    deployment.getHosts().forEach(host -> host.getProcess().resume());
    advanceMillis(10_000);
    assertEquals(0, countChanges());
  }

  @Test
  void ownerThatStaysUnreadyIsReplaced() {
    startCluster(SMALL_SWITCH_COUNT);
    ControllerHost follower = listFollowers().getFirst();
    deployment.setDropFilter((_, receiverId, topic, _) ->
        receiverId == follower.getId() && topic == ControllerAssembly.CONSENSUS_TOPIC);
    deployment.runUntil(2_000, "the follower is not ready", () -> !follower.isReady());
    advanceMillis(4_000);
    assertEquals(0, countChanges());
    advanceMillis(2_000);
    assertEquals(0, countOwnedSwitches(follower));
  }

  @Test
  void switchMovesOnlyIfAnotherControllerIsConnected() {
    startCluster(SMALL_SWITCH_COUNT);
    disconnectOwner(7);
    advanceMillis(100);
    connectSwitch(7, List.of());
    advanceMillis(10_000);
    assertEquals(0, countChanges());
    assertRemoteControllerTakesOver(7);
  }

  @Test
  void unconnectedSwitchGetsAnInterimOwnerThatYieldsToAConnectedController() {
    startCluster(SMALL_SWITCH_COUNT);
    int switchIndex =
        listSwitches().filter(index -> !getOwner(index).isLeader()).findFirst().orElseThrow();
    connectSwitch(switchIndex, List.of());
    advanceMillis(200);
    getOwner(switchIndex).killProcess();
    advanceMillis(200);
    assertFalse(getOwner(switchIndex).getProcess().isAlive());
    advanceMillis(400);
    assertTrue(getOwner(switchIndex).getProcess().isAlive());
    assertRemoteControllerTakesOver(switchIndex);
  }

  @Test
  void switchOfARestartedOwnerHasThreeSecondsToReconnect() {
    startCluster(SMALL_SWITCH_COUNT);
    long epoch = newestOwners.getOwner(0).epoch();
    deployment.getHosts().forEach(ControllerHost::killProcess);
    deployment.getHosts().forEach(ControllerHost::startProcess);
    deployment.getHosts().forEach(this::observeOwners);
    deployment.runUntil(
        3_000,
        "all are ready",
        () -> deployment.getHosts().stream().allMatch(ControllerHost::isReady));
    advanceMillis(2_000);
    assertEquals(epoch, newestOwners.getOwner(0).epoch());
    advanceMillis(2_000);
    assertNotEquals(epoch, newestOwners.getOwner(0).epoch());
  }

  @Test
  void switchesThatLoseAllConnectionsRepeatedlyReturnToTheirRegion() {
    startCluster(SMALL_SWITCH_COUNT);
    for (int round = 0; round < 4; round++) {
      listSwitches().forEach(index -> connectSwitch(index, List.of()));
      advanceMillis(300);
      listSwitches()
          .forEach(
              index -> connectSwitch(index, List.of(controllerIdsBySwitch.get(index).getLast())));
      advanceMillis(2_000);
      connectSwitches();
      advanceMillis(13_000);
    }
    advanceMillis(5_000);
    assertBalancedRegionalAndStable();
  }

  @Test
  void drainingControllerHandsOverAllSwitchesDespiteLostCommands() {
    startCluster(LARGE_SWITCH_COUNT);
    ControllerHost leader = getLeader();
    ControllerHost follower = listFollowers().getFirst();
    setDraining(follower, true);
    deployment.setDropFilter((senderId, _, topic, _) ->
        senderId == leader.getId() && topic == ControllerAssembly.CONSENSUS_TOPIC);
    advanceMillis(200);
    assertNotEquals(0, countOwnedSwitches(follower));
    advanceMillis(1_800);
    assertNotEquals(leader, getLeader());
    deployment.setDropFilter(null);
    advanceMillis(8_000);
    assertEquals(0, countOwnedSwitches(follower));
    assertOwnersAreRunningAndConnected();

    setDraining(follower, false);
    advanceMillis(20_000);
    assertBalancedRegionalAndStable();
  }

  @Test
  void commandsThatAreRepeatedDuringASlowCommitMoveEachSwitchOnce() {
    startCluster(SMALL_SWITCH_COUNT);
    ControllerHost follower = listFollowers().getFirst();
    long expectedCount = countOwnedSwitches(follower);
    deployment.setDropFilter((_, _, topic, message) -> PeerMessages.carriesEntries(topic, message));
    follower.killProcess();
    advanceMillis(2_500);
    assertEquals(0, countChanges());
    deployment.setDropFilter(null);
    advanceMillis(3_000);
    assertOwnersAreRunningAndConnected();
    assertEquals(expectedCount, countChanges());
  }

  @Test
  void slowCommandIsProposedOnceAndDelaysNoLaterFailover() {
    startCluster(SMALL_SWITCH_COUNT);
    List<Long> commandIndexes = new ArrayList<>();
    getLeader()
        .getAssembly()
        .getLog()
        .addListener(
            new ReplicatedLog.Listener() {
              @Override
              public void onAppended(
                  long index, long term, StateClass stateClass, ByteString command) {
                if (stateClass == StateClass.OWNERSHIP) {
                  commandIndexes.add(index);
                }
              }
            });
    deployment.setDropFilter((_, _, topic, message) -> PeerMessages.carriesEntries(topic, message));
    listFollowers().getFirst().killProcess();
    advanceMillis(1_500);
    assertEquals(1, commandIndexes.size());
    disconnectOwner(
        listSwitches().filter(index -> getOwner(index).isLeader()).findFirst().orElseThrow());
    advanceMillis(1_000);
    assertEquals(2, commandIndexes.size());
    deployment.setDropFilter(null);
    advanceMillis(1_000);
    assertOwnersAreRunningAndConnected();
    assertEquals(2, commandIndexes.size());
  }

  @Test
  void leaderThatIsLateWithTooManySwitchesHandsOverTheLeadership() {
    startCluster(270);
    ControllerHost leader = getLeader();
    listSwitches().limit(150).forEach(index -> connectSwitch(index, List.of(leader.getId())));
    advanceMillis(3_000);
    assertEquals(leader, getLeader());
    delayFeed(leader);
    assertNotEquals(leader, getLeader());
    assertTrue(leader.isReady());
  }

  @Test
  void leaderKeepsItsRoleIfItsSurplusComesFromTheReturnOfOtherControllers() {
    startCluster(LARGE_SWITCH_COUNT);
    ControllerHost leader = getLeader();
    List<ControllerHost> returning = listFollowers().subList(0, 4);
    returning.forEach(ControllerHost::killProcess);
    int[] indexes = listSwitches().filter(index -> !getOwner(index).equals(leader)).toArray();
    List<Integer> otherIds =
        listFollowers().subList(4, 8).stream().map(ControllerHost::getId).toList();
    listSwitches()
        .filter(index -> getOwner(index).equals(leader))
        .forEach(index -> connectSwitch(index, List.of(leader.getId())));
    for (int count = 0; count < indexes.length; count++) {
      connectSwitch(indexes[count], count < 80 ? List.of(leader.getId()) : otherIds);
    }
    advanceMillis(3_000);
    assertTrue(countOwnedSwitches(leader) >= 170);
    returning.forEach(ControllerHost::startProcess);
    advanceMillis(2_000);
    delayFeed(leader);
    assertEquals(leader, getLeader());
  }

  @Test
  void removedMemberLosesItsSwitches() {
    startCluster(SMALL_SWITCH_COUNT);
    ControllerHost follower = listFollowers().getLast();
    deployment
        .startCall(
            getLeader().getId(),
            ClusterServiceGrpc.getRemoveControllerMethod(),
            RemoveControllerRequest.newBuilder().setId(Member.formatId(follower.getId())).build())
        .awaitResponse();
    advanceMillis(200);
    assertEquals(0, countOwnedSwitches(follower));
  }

  @Test
  void readNeedsBothQuorumsAndAKnownSwitch() {
    startCluster(SMALL_SWITCH_COUNT);
    ControllerHost leader = getLeader();
    SwitchOwner owner = readOwner(leader, "s7").getResponse();
    assertEquals(Member.formatId(getOwner(7).getId()), owner.getController());
    assertEquals(newestOwners.getOwner(7).epoch(), owner.getEpoch());
    assertEquals(Reason.NOT_FOUND, readOwner(leader, "unknown").getReason());

    deployment
        .startCall(
            leader.getId(),
            QuorumServiceGrpc.getSetQuorumMethod(),
            SetQuorumRequest.newBuilder()
                .setClass_("ownership")
                .setWriteQuorum(9)
                .setReadQuorum(5)
                .build())
        .awaitResponse();
    int switchIndex =
        listSwitches().filter(index -> !getOwner(index).isLeader()).findFirst().orElseThrow();
    getOwner(switchIndex).killProcess();
    advanceMillis(1_000);
    assertOwnersAreRunningAndConnected();
    assertEquals(
        Reason.NO_QUORUM, readOwner(leader, Topologies.formatSwitchId(switchIndex)).getReason());

    deployment.getHosts().forEach(ControllerHost::startProcess);
    advanceMillis(3_000);
    assertTrue(readOwner(leader, "s7").isSuccessful());
    deployment.getNetwork().isolateControllers(List.of(leader.getId()));
    assertEquals(Reason.NO_QUORUM, readOwner(leader, "s7").getReason());
    assertEquals(Reason.NO_QUORUM, readOwner(leader, "unknown").getReason());
  }

  private void startControllers(int switchCount) {
    deployment =
        new SimulatedDeployment(
            DeploymentSettings.create(
                    REGION_COUNT * REGION_SIZE, Topologies.createSwitches(switchCount))
                .withRegions(REGION_COUNT, 15),
            new SplittableRandom(1));
    deployment.getHosts().forEach(this::observeOwners);
    deployment.loadInventory();
    var random = new Random(1);
    for (int index = 0; index < switchCount; index++) {
      int position = random.nextInt(REGION_SIZE);
      int otherPosition = (position + random.nextInt(1, REGION_SIZE)) % REGION_SIZE;
      controllerIdsBySwitch.add(
          List.of(
              1 + position * REGION_COUNT + index % REGION_COUNT,
              1 + otherPosition * REGION_COUNT + index % REGION_COUNT,
              1 + position * REGION_COUNT + (index + 1) % REGION_COUNT));
    }
  }

  private void startCluster(int switchCount) {
    startControllers(switchCount);
    connectSwitches();
    advanceMillis(10_000);
    assertOwnersAreRunningAndConnected();
    batchSizes.clear();
  }

  /** Records each command when the first controller applies it. */
  private void observeOwners(ControllerHost host) {
    OwnerTable owners = host.getAssembly().getOwners();
    owners.addListener(changed -> {
      if (changed.length > 0 && owners.getOwner(changed[0]).index() > newestIndex) {
        newestIndex = owners.getOwner(changed[0]).index();
        newestOwners = owners;
        batchSizes.add(changed.length);
      }
    });
  }

  private void delayFeed(ControllerHost host) {
    for (int period = 0; period < 4; period++) {
      host.getThread(ControllerThread.SWITCH).pause();
      advanceMillis(450);
      host.getThread(ControllerThread.SWITCH).resume();
      advanceMillis(50);
    }
    advanceMillis(500);
  }

  private void advanceMillis(long millis) {
    deployment.getEvents().runFor(millis);
  }

  private ControllerHost getLeader() {
    return deployment.findLeader().orElseThrow();
  }

  private List<ControllerHost> listFollowers() {
    return deployment.getHosts().stream().filter(host -> !host.isLeader()).toList();
  }

  private IntStream listSwitches() {
    return IntStream.range(0, controllerIdsBySwitch.size());
  }

  private ControllerHost getOwner(int switchIndex) {
    return deployment.getHost(newestOwners.getOwner(switchIndex).controllerId());
  }

  private long countOwnedSwitches(ControllerHost host) {
    return listSwitches().filter(index -> getOwner(index).equals(host)).count();
  }

  private int countChanges() {
    return batchSizes.stream().mapToInt(Integer::intValue).sum();
  }

  private void connectSwitches() {
    listSwitches().forEach(index -> connectSwitch(index, controllerIdsBySwitch.get(index)));
  }

  private void connectSwitch(int switchIndex, List<Integer> controllerIds) {
    SimulatedSwitch simulatedSwitch = deployment.getDataPlane().getSwitch(switchIndex);
    simulatedSwitch.setControllers(controllerIds);
    simulatedSwitch.dialControllers();
  }

  private void disconnectOwner(int switchIndex) {
    connectSwitch(
        switchIndex,
        controllerIdsBySwitch.get(switchIndex).stream()
            .filter(id -> id != getOwner(switchIndex).getId())
            .toList());
  }

  private void setDraining(ControllerHost host, boolean isDraining) {
    deployment
        .startCall(
            host.getId(),
            ClusterServiceGrpc.getDrainMethod(),
            DrainRequest.newBuilder().setCancel(!isDraining).build())
        .awaitResponse();
  }

  private ClientCall<GetOwnerRequest, SwitchOwner> readOwner(ControllerHost host, String switchId) {
    return deployment
        .startCall(
            host.getId(),
            OwnershipServiceGrpc.getGetOwnerMethod(),
            GetOwnerRequest.newBuilder().setId(switchId).build())
        .awaitCompletion();
  }

  private void assertRemoteControllerTakesOver(int switchIndex) {
    int remoteId = controllerIdsBySwitch.get(switchIndex).getLast();
    connectSwitch(switchIndex, List.of(remoteId));
    advanceMillis(500);
    assertEquals(remoteId, getOwner(switchIndex).getId());
  }

  private void assertOwnersAreRunningAndConnected() {
    listSwitches()
        .forEach(index -> {
          ControllerHost owner = getOwner(index);
          assertTrue(owner.getProcess().isAlive());
          assertEquals(
              owner.getAssembly().getLog().getIncarnation(),
              newestOwners.getOwner(index).incarnation());
          assertTrue(controllerIdsBySwitch.get(index).contains(owner.getId()));
        });
  }

  private void assertBalancedRegionalAndStable() {
    assertOwnersAreRunningAndConnected();
    listSwitches()
        .forEach(index ->
            assertEquals(index % REGION_COUNT, (getOwner(index).getId() - 1) % REGION_COUNT));
    double mean = (double) controllerIdsBySwitch.size() / deployment.getHosts().size();
    deployment
        .getHosts()
        .forEach(host -> assertEquals(mean, (double) countOwnedSwitches(host), mean / 8));
    batchSizes.clear();
    advanceMillis(10_000);
    assertEquals(0, countChanges());
  }
}
