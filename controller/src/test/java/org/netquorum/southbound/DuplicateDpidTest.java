package org.netquorum.southbound;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.netquorum.southbound.openflow.ControllerMessage.Request;
import org.netquorum.southbound.openflow.SwitchMessage;

/** A clone has the dpid and the ports of switch 0, which controller 1 owns. */
class DuplicateDpidTest {
  private final DataPlaneFixture fixture = DataPlaneFixture.start(SeededBug.NONE);
  private final FakeController owner = fixture.getController(1);
  private final FakeSwitch original = fixture.getSwitch(0);
  private final FakeSwitch clone = new FakeSwitch(fixture, 0);

  @BeforeEach
  void configureClone() {
    clone.upByPort.putAll(original.upByPort);
    clone.host = "192.0.2.2";
  }

  private void assertNeitherIsProgrammed(FakeController reporter) {
    int slot = fixture.reserve(null, 100, 0, 1);
    fixture.events.runFor(30_000);
    assertFalse(fixture.records.get(slot).isConfirmed());
    assertEquals(List.of(), original.executed);
    assertEquals(List.of(), clone.executed);
    String detail = reporter.conditions.getOrDefault("s0 DUPLICATE_DPID", "");
    assertTrue(detail.contains(original.host) && detail.contains(clone.host), detail);
  }

  private void assertRecoveryWithoutTheClone(FakeController reporter) {
    clone.restart();
    fixture.events.runFor(13_000);
    fixture.invariants.checkConverged();
    assertEquals(Map.of(), reporter.conditions);
  }

  @Test
  void cloneThatConnectsFirstGetsNoRule() {
    original.restart();
    fixture.reserve(null, 100, 0, 1);
    fixture.events.runFor(100);
    clone.connect(owner);
    fixture.connectAll();
    assertNeitherIsProgrammed(owner);
    assertRecoveryWithoutTheClone(owner);
  }

  @Test
  void cloneGetsNoRuleWhileTheOriginalReconnectsWithTheLongestBackoff() {
    clone.connect(owner);
    fixture.events.runFor(30);
    assertNeitherIsProgrammed(owner);
    original.restart();
    fixture.events.runFor(8000);
    fixture.connectAll();
    assertNeitherIsProgrammed(owner);
    assertRecoveryWithoutTheClone(owner);
  }

  @Test
  void cloneAtAnotherControllerGetsNoRuleWhenThatControllerBecomesTheOwner() {
    FakeController other = fixture.getController(2);
    original.findConnection(other).close();
    clone.connect(other);
    fixture.events.runFor(1100);
    assertNeitherIsProgrammed(owner);
    fixture.assignOwner(0, 2);
    assertNeitherIsProgrammed(other);
    original.connect(other);
    assertRecoveryWithoutTheClone(other);
  }

  @Test
  void switchesOfOneGenerationDifferInTheirHardwareAddresses() {
    clone.messageLoss = Request.GROUPS::equals;
    clone.generation = original.generation;
    clone.hardwareAddress = 2;
    clone.connect(owner);
    fixture.events.runFor(30);
    assertNeitherIsProgrammed(owner);
  }

  @ParameterizedTest
  @CsvSource({"1, -1", "1, 1", "2, -1", "2, 1"})
  void exactCloneDiffersInItsPortDurations(int controllerId, int offsetSeconds) {
    clone.messageLoss = Request.GROUPS::equals;
    clone.generation = original.generation;
    clone.portCreationNanos += offsetSeconds * 1_000_000_000L;
    clone.connect(fixture.getController(controllerId));
    fixture.events.runFor(1100);
    assertNeitherIsProgrammed(owner);
    assertRecoveryWithoutTheClone(owner);
  }

  @Test
  void exactCloneThatReplacesTheSwitchOnlyAtItsOwnerIsDetected() {
    fixture.events.runFor(2000);
    original.findConnection(owner).close();
    clone.portCreationNanos += 1_000_000_000L;
    clone.connect(owner);
    fixture.events.runFor(100);
    assertNeitherIsProgrammed(owner);
  }

  @ParameterizedTest
  @CsvSource({"1, 0", "2, 0", "1, 1", "2, 1"})
  void cloneWithEqualPortDurationsLacksTheNewMarker(int controllerId, int markerOffset) {
    original.connect(owner);
    fixture.events.runFor(100);
    clone.generation = original.generation;
    clone.setMarker(original.getMarker() + markerOffset);
    clone.connect(fixture.getController(controllerId));
    fixture.events.runFor(1100);
    assertNeitherIsProgrammed(owner);
    fixture.assignOwner(0, 2);
    assertNeitherIsProgrammed(fixture.getController(2));
    assertRecoveryWithoutTheClone(fixture.getController(2));
  }

  @Test
  void cloneThatHoldsTheNextMarkerFailsTheRepeatedComparison() {
    fixture.events.runFor(2000);
    clone.generation = original.generation;
    clone.setMarker(original.getMarker() + 1);
    clone.connect(fixture.getController(2));
    fixture.events.runFor(1100);
    assertNeitherIsProgrammed(owner);
  }

  @Test
  void newOwnerWithoutAConnectionToTheCloneInheritsTheHoldDown() {
    fixture.events.runFor(2100);
    clone.hardwareAddress = 2;
    clone.connect(owner);
    fixture.events.runFor(1100);
    assertNeitherIsProgrammed(owner);
    fixture.assignOwner(0, 2);
    assertNeitherIsProgrammed(fixture.getController(2));
  }

  @Test
  void concurrentComparisonsDuringAnOwnerChangeFindNoDuplicate() {
    for (int delayMillis = 0; delayMillis < 30; delayMillis++) {
      List.copyOf(original.connections).forEach(FakeSwitch.Connection::close);
      fixture.connectAll();
      original.connect(owner);
      original.connect(fixture.getController(2));
      fixture.events.runFor(delayMillis);
      int nextOwnerId = 2 - delayMillis % 2;
      fixture.assignOwner(0, nextOwnerId);
      fixture.events.runFor(2000);
      assertEquals(Map.of(), fixture.getController(nextOwnerId).conditions);
    }
  }

  @Test
  void markerThatWrapsDuringConcurrentComparisonsIsNoDuplicate() {
    for (int round = 0; round < 200; round++) {
      var connections = List.of(original.connect(owner), original.connect(owner));
      fixture.events.runFor(50);
      assertEquals(Map.of(), owner.conditions);
      connections.forEach(FakeSwitch.Connection::close);
    }
  }

  @Test
  void switchThatIgnoresGroupRequestsKeepsItsComparedConnections() {
    original.messageLoss = Request.GROUPS::equals;
    original.connect(owner);
    fixture.events.runFor(15_000);
    assertEquals(4, original.connections.size());
    assertEquals(Map.of(), owner.conditions);
  }

  @Test
  void switchThatIgnoresStatisticsKeepsItsComparedConnections() {
    original.ignoresStatistics = true;
    original.connect(owner);
    fixture.events.runFor(15_000);
    assertEquals(4, original.connections.size());
    assertEquals(Map.of(), owner.conditions);
  }

  @Test
  void portThatIsRecreatedDuringTheComparisonIsNoDuplicate() {
    for (int delayMillis = 0; delayMillis < 20; delayMillis++) {
      FakeSwitch.Connection second = original.connect(owner);
      fixture.events.runFor(delayMillis);
      original.portCreationNanos = owner.scheduler.getNanos();
      fixture.events.runFor(2000);
      assertEquals(Map.of(), owner.conditions);
      second.close();
    }
  }

  @ParameterizedTest
  @CsvSource({"1, true", "1, false", "2, true", "2, false"})
  void portThatComesAndGoesDuringTheComparisonIsNoDuplicate(int controllerId, boolean hasGroups) {
    original.messageLoss = message -> !hasGroups && message == Request.GROUPS;
    for (int periodMillis = 1; periodMillis <= 6; periodMillis++) {
      FakeSwitch.Connection second = original.connect(fixture.getController(controllerId));
      for (int millis = 0; millis < 1200; millis += 2 * periodMillis) {
        original.setPortUp(20, true);
        fixture.events.runFor(periodMillis);
        original.upByPort.remove(20);
        original.sendPortStatus(new SwitchMessage.Port(20, false));
        fixture.events.runFor(periodMillis);
      }
      fixture.events.runFor(1000);
      assertEquals(Map.of(), owner.conditions);
      second.close();
    }
  }

  @Test
  void cloneWithoutGroupsIsDetectedOnceThePortsAreStable() {
    clone.messageLoss = Request.GROUPS::equals;
    clone.generation = original.generation;
    clone.hardwareAddress = 2;
    clone.upByPort.put(20, true);
    clone.connect(owner);
    for (int millis = 0; millis < 100; millis++) {
      original.setPortUp(20, millis % 2 == 1);
      fixture.events.runFor(1);
    }
    fixture.events.runFor(1100);
    assertNeitherIsProgrammed(owner);
  }

  @Test
  void switchThatChangesDuringTheComparisonOfItsConnectionsIsNoDuplicate() {
    for (int delayMillis = 0; delayMillis < 20; delayMillis++) {
      FakeSwitch.Connection second = original.connect(owner);
      fixture.events.runFor(delayMillis);
      original.hardwareAddress++;
      fixture.events.runFor(2000);
      assertEquals(Map.of(), owner.conditions);
      second.close();
    }
  }

  @Test
  void replacementOfASwitchWithHalfOpenConnectionsIsNoDuplicate() {
    original.setSilent(true);
    clone.hardwareAddress = 2;
    clone.connect(owner);
    clone.connect(fixture.getController(2));
    int slot = fixture.reserve(null, 100, 0, 1);
    fixture.events.runFor(4000);
    assertEquals(Map.of(), owner.conditions);
    assertTrue(fixture.records.get(slot).isConfirmed());
  }
}
