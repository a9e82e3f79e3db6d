package org.netquorum.southbound;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.netquorum.southbound.openflow.Role;

class FencingTest {
  private static List<Role> getRoles(FakeSwitch fake) {
    return fake.connections.stream().map(connection -> connection.role).toList();
  }

  @Test
  void ownerIsMasterWithItsEpochAndStandbysAreSlaves() {
    DataPlaneFixture fixture = DataPlaneFixture.start(SeededBug.NONE);
    assertEquals(List.of(Role.MASTER, Role.SLAVE, Role.SLAVE), getRoles(fixture.getSwitch(0)));
    fixture.assignOwner(0, 3);
    fixture.events.runFor(100);
    assertEquals(List.of(Role.SLAVE, Role.SLAVE, Role.MASTER), getRoles(fixture.getSwitch(0)));
    assertEquals(2, fixture.getSwitch(0).generation);
    fixture.events.runFor(600);
    assertTrue(fixture.getController(1).observations.contains("released 0"));
  }

  @Test
  void previousOwnerMonitorsButDoesNotWriteUntilTheHandoverEnds() {
    DataPlaneFixture fixture = DataPlaneFixture.start(SeededBug.NONE);
    FakeController previous = fixture.getController(1);
    fixture.getController(3).partitioned = true;
    fixture.assignOwner(0, 3);
    fixture.reserve(null, 100, 1, 0);
    fixture.events.runFor(100);
    previous.lastVerifiedNanos.clear();
    fixture.events.runFor(300);
    assertTrue(previous.lastVerifiedNanos.containsKey(0));
    assertTrue(previous.observations.contains("demoted 0"));
    assertEquals(1, previous.southbound.getReconciledSwitchCount());

    fixture.events.runFor(300);
    assertTrue(previous.observations.contains("released 0"));
    assertEquals(List.of(Role.SLAVE, Role.SLAVE, Role.SLAVE), getRoles(fixture.getSwitch(0)));
    assertEquals(List.of(), fixture.getSwitch(0).executed);
  }

  @Test
  void successorListsTheTablesDuringTheReadBarrierButWritesOnlyAfterIt() {
    DataPlaneFixture fixture = DataPlaneFixture.start(SeededBug.NONE);
    FakeSwitch fake = fixture.getSwitch(0);
    fixture.getController(3).failsReservationReads = true;
    fixture.assignOwner(0, 3);
    fixture.reserve(null, 100, 1, 0);
    fixture.events.runFor(1000);
    assertEquals(2, fake.listingCount);
    assertEquals(List.of(), fake.executed);

    fixture.getController(3).failsReservationReads = false;
    fixture.events.runFor(1000);
    fixture.invariants.checkConverged();
    assertEquals(2, fake.listingCount);
  }

  @Test
  void ruleThatIsRemovedAfterTheListingAndBeforeItsRecordArrivesIsRestored() {
    DataPlaneFixture fixture = DataPlaneFixture.start(SeededBug.NONE);
    FakeSwitch fake = fixture.getSwitch(0);
    fixture.appendEntry(() -> fixture.assignOwner(0, 3));
    fixture.appendReservation(1, 0);
    fixture.events.runFor(50);
    fixture.getController(3).failsReservationReads = true;
    fixture.commitAppended(1);
    fixture.events.runFor(100);
    fake.removeRule(fake.rules.keySet().iterator().next());
    fixture.events.runFor(10);
    fixture.commitAppended();
    fixture.getController(3).failsReservationReads = false;
    fixture.events.runFor(2000);
    fixture.invariants.checkConverged();
  }

  @Test
  void portChangeEndsTheHandoverAndIsReportedOnlyByTheSuccessor() {
    DataPlaneFixture fixture = DataPlaneFixture.start(SeededBug.NONE);
    fixture.assignOwner(0, 3);
    fixture.events.runFor(100);
    fixture.getSwitch(0).setPortUp(2, false);
    fixture.events.runFor(10);
    assertEquals("released 0", fixture.getController(1).observations.getLast());
    assertFalse(fixture.getController(1).observations.contains("port 0:2 down"));
    assertTrue(fixture.getController(3).observations.contains("port 0:2 down"));
  }

  @Test
  void epochOfAnEarlierIncarnationIsNotUsed() {
    DataPlaneFixture fixture = DataPlaneFixture.start(SeededBug.NONE);
    fixture.assignOwner(0, 2, DataPlaneFixture.INCARNATION - 1);
    fixture.events.runFor(1000);
    assertEquals(List.of(Role.SLAVE, Role.SLAVE, Role.SLAVE), getRoles(fixture.getSwitch(0)));
  }

  @Test
  void deposedOwnerDoesNotFenceARestartedSwitch() {
    DataPlaneFixture fixture = DataPlaneFixture.start(SeededBug.NONE);
    fixture.reserve(null, 100, 0, 1);
    fixture.events.runFor(100);
    fixture.getController(1).partitioned = true;
    fixture.assignOwner(0, 2);
    fixture.getSwitch(0).restart();
    fixture.getSwitch(0).connect(fixture.getController(1));
    fixture.events.runFor(5000);
    assertEquals(-1, fixture.getSwitch(0).generation);
    assertEquals(Map.of(), fixture.getSwitch(0).rules);
  }

  /** The owner's connection is new, so it has write access although its request is refused. */
  private static DataPlaneFixture reconnectToSwitchWithHigherGeneration(SeededBug bug) {
    DataPlaneFixture fixture = DataPlaneFixture.start(bug);
    fixture.getSwitch(0).restart();
    fixture.getSwitch(0).generation = 50;
    fixture.reserve(null, 100, 1, 0);
    fixture.events.runFor(100);
    fixture.getSwitch(0).connect(fixture.getController(1));
    fixture.events.runFor(5000);
    return fixture;
  }

  @Test
  void refusedOwnerWritesNothingAndDoesNotAdoptTheGeneration() {
    DataPlaneFixture fixture = reconnectToSwitchWithHigherGeneration(SeededBug.NONE);
    assertEquals(List.of(), fixture.getSwitch(0).executed);
    assertEquals(
        Map.of(
            "s0 REFUSED_MASTER",
            "refused the MASTER request of epoch 1: it holds a higher generation"),
        fixture.getController(1).conditions);
  }

  @Test
  void seededWriteBeforeTheRoleReplyViolatesAnInvariant() {
    AssertionError failure =
        assertThrows(
            AssertionError.class,
            () -> reconnectToSwitchWithHigherGeneration(SeededBug.WRITE_BEFORE_ROLE_REPLY));
    assertTrue(failure.getMessage().startsWith("OnlyMasterWrites"), failure.getMessage());
  }

  @Test
  void secondConnectionOfASwitchTakesOverWhenTheFirstCloses() {
    DataPlaneFixture fixture = DataPlaneFixture.start(SeededBug.NONE);
    FakeController owner = fixture.getController(1);
    FakeSwitch.Connection first = fixture.getSwitch(0).findConnection(owner);
    FakeSwitch.Connection second = fixture.getSwitch(0).connect(owner);
    fixture.events.runFor(1000);
    assertEquals(List.of(Role.MASTER, Role.SLAVE), List.of(first.role, second.role));
    first.close();
    fixture.events.runFor(100);
    assertEquals(Role.MASTER, second.role);
    assertTrue(owner.connectedSwitches.contains(0));
  }
}
