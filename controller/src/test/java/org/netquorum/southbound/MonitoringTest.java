package org.netquorum.southbound;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.netquorum.model.EventQueue.MILLISECOND;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.netquorum.model.FlowCacheLag;
import org.netquorum.model.MeterBurst;
import org.netquorum.model.SwitchPort;
import org.netquorum.southbound.openflow.Dialect;
import org.netquorum.southbound.openflow.Role;
import org.netquorum.southbound.openflow.SwitchMessage.Port;

/** All durations are in virtual time. Controller 3 owns only switch 2. */
class MonitoringTest {
  private final DataPlaneFixture fixture = DataPlaneFixture.start(SeededBug.NONE);
  private final FakeController owner = fixture.getController(3);
  private final FakeSwitch monitored = fixture.getSwitch(2);

  private List<String> takeObservations(long advanceMillis) {
    fixture.events.runFor(advanceMillis);
    List<String> observations = List.copyOf(owner.observations);
    owner.observations.clear();
    return observations;
  }

  private long getAgeMillis() {
    return (owner.scheduler.getNanos() - owner.lastVerifiedNanos.get(2)) / MILLISECOND;
  }

  private void assertAgeStaysWithin(long limitMillis) {
    for (int step = 0; step < 300; step++) {
      assertEquals(List.of(), takeObservations(10));
      assertTrue(getAgeMillis() <= limitMillis, "age " + getAgeMillis() + " ms");
    }
  }

  @BeforeEach
  void checkInitialPortList() {
    assertEquals(List.of("ports 2 epoch 1 [-2, 1, 2, 4, 5]"), takeObservations(500));
  }

  @Test
  void onlyTheOwnerReportsPortChangesAndCounters() {
    monitored.setPortUp(4, false);
    owner.southbound.requestPortStatistics(2);
    owner.southbound.requestPortStatistics(0);
    assertEquals(List.of("port 2:4 down", "statistics 2 [1, 2] [100, 200]"), takeObservations(10));
    assertFalse(fixture.getController(1).observations.contains("port 2:4 down"));
  }

  @Test
  void standbysAreMutedButADemotedOwnerStillGetsPortStatus() {
    assertEquals(
        List.of(true, true, false),
        monitored.connections.stream().map(c -> c.mutedAsSlave).toList());
    monitored.findConnection(owner).role = Role.SLAVE;
    monitored.setPortUp(4, false);
    assertEquals(List.of("port 2:4 down"), takeObservations(10));
  }

  @Test
  void isolatedControllerKeepsOnlyTheConnectionsThatItHasFenced() {
    owner.southbound.setIsolated(true);
    fixture.events.runFor(100);
    assertEquals(Set.of(2), owner.connectedSwitches);
    fixture.connectAll();
    monitored.setPortUp(4, false);
    assertEquals(List.of("port 2:4 down"), takeObservations(100));
    assertEquals(Set.of(2), owner.connectedSwitches);
    owner.southbound.setIsolated(false);
    fixture.events.runFor(100);
    fixture.connectAll();
    fixture.events.runFor(100);
    assertEquals(DataPlaneFixture.SWITCH_COUNT, owner.connectedSwitches.size());
  }

  @Test
  void idleSwitchIsProbedEvery120Milliseconds() {
    int echoCount = monitored.findConnection(owner).echoCount;
    fixture.events.runFor(12_000);
    assertEquals(100, monitored.findConnection(owner).echoCount - echoCount);
    assertTrue(getAgeMillis() <= 122);
  }

  @Test
  void switchThatAnswersEchoesStaysFreshWhileItsCommandsQueue() {
    monitored.prioritizesEchoes = true;
    fixture.restartWithCommandRate(monitored, 200);
    takeObservations(2000);
    long maxAgeMillis = 0;
    for (int step = 0; step < 300; step++) {
      for (int count = 0; count < 3; count++) {
        fixture.reserve(null, 1, 2, 1);
      }
      takeObservations(10);
      maxAgeMillis = Math.max(maxAgeMillis, getAgeMillis());
    }
    assertTrue(maxAgeMillis <= 162, "age " + maxAgeMillis + " ms");
  }

  @Test
  void polledSwitchIsProbedWithStatisticsRequests() {
    owner.pollsLoad = true;
    takeObservations(120);
    int echoCount = monitored.findConnection(owner).echoCount;
    assertEquals(
        Collections.nCopies(100, "statistics 2 [1, 2] [100, 200]"), takeObservations(12_000));
    assertEquals(echoCount, monitored.findConnection(owner).echoCount);
    assertTrue(getAgeMillis() <= 122);
  }

  @Test
  void pollsReplaceExtendedProbesAndVerifyAsOfTheTimeOfTheRequest() {
    owner.pollsLoad = true;
    owner.probeExtensionNanos = 140 * MILLISECOND;
    takeObservations(10);
    int echoCount = monitored.findConnection(owner).echoCount;
    for (int index = 0; index < 20; index++) {
      owner.southbound.requestPortStatistics(2);
      assertEquals(1, takeObservations(160).size());
      assertEquals(160, getAgeMillis());
    }
    assertEquals(echoCount, monitored.findConnection(owner).echoCount);
  }

  @Test
  void previousOwnerOfAPolledSwitchProbesWithEchoesDuringTheHandover() {
    fixture.assignOwner(2, 1);
    assertTrue(takeObservations(100).contains("demoted 2"));
    owner.pollsLoad = true;
    assertEquals(List.of(), takeObservations(400));
    assertTrue(getAgeMillis() <= 122);
  }

  @Test
  void ageOfADistantSwitchIsOneRoundTripAndOneProbePeriod() {
    monitored.replyDelayNanos = 200 * MILLISECOND;
    takeObservations(1000);
    assertAgeStaysWithin(322);
  }

  @Test
  void distantSwitchGetsExtraProbesWhileTheObserverPermitsThem() {
    monitored.replyDelayNanos = 220 * MILLISECOND;
    monitored.findConnection(owner).close();
    fixture.connectAll();
    owner.extraProbePermits = 1000;
    takeObservations(5000);
    assertAgeStaysWithin(282);

    monitored.replyDelayNanos = 100 * MILLISECOND;
    takeObservations(1000);
    owner.extraProbePermits = 1;
    takeObservations(1000);
    assertEquals(1, owner.extraProbePermits);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void switchGetsExtraProbesOnceItsRoundTripStaysLong(boolean pollsLoad) {
    owner.pollsLoad = pollsLoad;
    takeObservations(1000);
    owner.extraProbePermits = 1000;
    monitored.replyDelayNanos = 220 * MILLISECOND;
    takeObservations(900);
    assertEquals(1000, owner.extraProbePermits);

    takeObservations(2000);
    for (int elapsedMillis = 0; elapsedMillis < 1000; elapsedMillis++) {
      takeObservations(1);
      assertTrue(getAgeMillis() <= 282, "the age is " + getAgeMillis() + " ms");
    }
  }

  @Test
  void switchThatRefusesStatisticsIsProbedWithEchoes() {
    owner.pollsLoad = true;
    monitored.refusesStatistics = true;
    assertAgeStaysWithin(242);
    assertAgeStaysWithin(122);
  }

  @Test
  void switchWithSlowStatisticsIsProbedWithEchoes() {
    owner.pollsLoad = true;
    monitored.statisticsDelayNanos = 200 * MILLISECOND;
    owner.scheduler.repeat(160 * MILLISECOND, () -> owner.southbound.requestPortStatistics(2));
    takeObservations(1000);
    for (int step = 0; step < 300; step++) {
      takeObservations(10);
      assertTrue(getAgeMillis() <= 122, "age " + getAgeMillis() + " ms");
    }
  }

  @Test
  void unansweredStatisticsRequestDelaysOneEchoByTheUnextendedPeriod() {
    owner.pollsLoad = true;
    owner.probeExtensionNanos = 140 * MILLISECOND;
    monitored.ignoresStatistics = true;
    assertAgeStaysWithin(382);
    assertAgeStaysWithin(262);
  }

  @Test
  void silentSwitchIsUnreachableAndItsPortsAreReadAgainWhenItAnswers() {
    monitored.setSilent(true);
    assertEquals(List.of(), takeObservations(900));
    assertEquals(List.of("unreachable 2 epoch 1"), takeObservations(400));
    monitored.upByPort.put(1, false);
    monitored.setSilent(false);
    assertEquals(List.of("ports 2 epoch 1 [-2, 2, 4, 5]"), takeObservations(100));
  }

  @Test
  void connectionsOfASwitchThatStaysSilentAreClosed() {
    monitored.setSilent(true);
    fixture.events.runFor(3500);
    assertFalse(owner.connectedSwitches.contains(2));
    fixture.events.runFor(20_000);
    assertEquals(List.of(), monitored.connections);
    assertEquals(3, fixture.getSwitch(0).connections.size());
  }

  @Test
  void pauseOfTheControllerDoesNotMakeSwitchesUnreachable() {
    owner.scheduler.setPaused(true);
    fixture.events.runFor(60_000);
    owner.scheduler.setPaused(false);
    assertEquals(List.of(), takeObservations(2000));
    assertEquals(DataPlaneFixture.SWITCH_COUNT, owner.connectedSwitches.size());
  }

  @Test
  void switchLimitedTo2000CommandsPerSecondStaysWithinTheAgeBound() {
    monitored.nanosPerCommand = 500_000;
    for (int count = 0; count < 6000; count++) {
      fixture.reserve(null, 1, 0, 2);
    }
    for (int step = 0; step < 350; step++) {
      assertEquals(List.of(), takeObservations(10));
      assertTrue(getAgeMillis() < 400, "age " + getAgeMillis() + " ms");
    }
    fixture.invariants.checkConverged();
  }

  @Test
  void switchLimitedTo200CommandsPerSecondIsNotUnreachable() {
    monitored.nanosPerCommand = 5_000_000;
    for (int count = 0; count < 1000; count++) {
      fixture.reserve(null, 1, 0, 2);
    }
    assertEquals(List.of(), takeObservations(7000));
    fixture.invariants.checkConverged();
  }

  @Test
  void ownerWithoutAConnectionReportsTheSwitchUnreachable() {
    fixture.getSwitch(0).restart();
    fixture.events.runFor(10);
    fixture.assignOwner(0, 3);
    assertEquals(List.of("unreachable 0 epoch 2"), takeObservations(100));
    assertEquals(1, owner.southbound.getReconciledSwitchCount());
  }

  @Test
  void unusedAccessPortIsNoProblem() {
    monitored.setPortUp(9, true);
    fixture.events.runFor(1100);

    assertEquals(Map.of(), owner.conditions);
  }

  @Test
  void missingInventoryPortIsReported() {
    monitored.upByPort.remove(5);
    fixture.assignOwner(2, 3);
    fixture.events.runFor(1100);
    assertEquals(
        Map.of("s2 MISSING_PORTS", "lacks ports that the inventory lists: 5"), owner.conditions);
  }

  @Test
  void unknownSwitchIsReportedAndAdoptedWhenTheInventoryListsIt() {
    DataPlaneFixture empty =
        new DataPlaneFixture(SeededBug.NONE, MeterBurst.DEFAULT, FlowCacheLag.NONE);
    FakeController controller = empty.getController(1);
    controller.partitioned = true;
    empty.getSwitch(4).connect(controller);
    empty.events.runFor(2000);
    assertEquals(List.of(), controller.southbound.getProblems(), "before the controller is ready");
    controller.partitioned = false;
    empty.events.runFor(2000);
    assertEquals(
        List.of(
            "the switch with dpid 5 (0x0000000000000005) is connected but is not in the inventory"),
        controller.southbound.getProblems());
    assertEquals(Set.of(), controller.connectedSwitches);
    empty.commitInventory();
    empty.events.runFor(100);
    assertEquals(List.of(), controller.southbound.getProblems());
    assertEquals(Set.of(4), controller.connectedSwitches);
  }

  @Test
  void portWithoutTheLiveBitIsDownOnceTheSwitchUsesThatBit() {
    monitored.sendPortStatus(new Port(1, true, true, 0, 0));
    assertEquals(
        Set.of("port 2:1 up", "port 2:2 down", "port 2:4 down", "port 2:5 down"),
        Set.copyOf(takeObservations(10)));
    monitored.sendPortStatus(new Port(1, true, false, 0, 0));
    assertEquals(List.of("port 2:1 down"), takeObservations(10));
  }

  @Test
  void portOfOpenVSwitchWithoutTheLiveBitIsDownAlsoIfNoPortIsLive() {
    monitored.dialect = Dialect.OPEN_VSWITCH;
    monitored.findConnection(owner).close();
    takeObservations(10);
    fixture.connectAll();
    assertEquals(List.of("ports 2 epoch 1 [-2]"), takeObservations(100));
  }

  @Test
  void localPortIsReported() {
    monitored.sendPortStatus(new Port(SwitchPort.LOCAL_NUMBER, false));
    assertEquals(List.of("port 2:-2 down"), takeObservations(10));
  }
}
