package org.netquorum.reservation.state;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.netquorum.model.LegRole.FORWARD_PRIMARY;
import static org.netquorum.model.LegRole.FORWARD_STANDBY;
import static org.netquorum.model.LegRole.REVERSE_PRIMARY;
import static org.netquorum.model.LegRole.REVERSE_STANDBY;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.netquorum.model.Demand;
import org.netquorum.model.DemandOptions;
import org.netquorum.model.DownReason;
import org.netquorum.model.Gate;
import org.netquorum.model.Leg;
import org.netquorum.model.LegRole;
import org.netquorum.model.ReservationRecord;
import org.netquorum.model.SegmentStack;
import org.netquorum.model.TrafficMatch;
import org.netquorum.reservation.wire.InventoryChange;

/** Slot 0 holds a record from switch 0 to switch 2. An odd link is the reverse of the previous. */
class LegsTest {
  private static final Demand DEMAND =
      new Demand(
          0,
          2,
          1000,
          new TrafficMatch(98, 5, 0, 0, 0, 0, 99, 6),
          new DemandOptions(
              true,
              true,
              DemandOptions.Payload.ETHERNET,
              0,
              DemandOptions.Protection.STANDBY,
              new DemandOptions.Exclusions(List.of("s4", "é"), List.of(), List.of("duct")),
              "a\0b 😀",
              "tenant"));

  private final DecisionFixture fixture = new DecisionFixture(100);
  private final ReplicaState state = fixture.state;
  private final BlockWriter writer = fixture.writer;
  private int nextLabel = 100;

  @AfterEach
  void assertSnapshotRestoresRecordAndBookings() throws IOException {
    ReplicaState loaded =
        DecisionFixture.readSnapshot(DecisionFixture.writeSnapshot(state)).getState();
    assertEquals(DecisionFixture.writeSnapshot(state), DecisionFixture.writeSnapshot(loaded));
    assertEquals(state.store.size.getHeapBytes(), loaded.store.size.getHeapBytes());
    assertEquals(state.getTimeMillis(), loaded.getTimeMillis());
    for (int link = 0; link < 2 * DecisionFixture.LINK_COUNT; link++) {
      assertEquals(
          state.getBookings().getBookedMbps(link), loaded.getBookings().getBookedMbps(link));
      assertEquals(
          state.getBookings().getReservedMbps(link), loaded.getBookings().getReservedMbps(link));
      assertEquals(state.getIndex().countOnLink(link), loaded.getIndex().countOnLink(link));
    }
  }

  @Test
  void everyFieldSurvivesTheLogAndASnapshot() throws IOException {
    NewPath path =
        new SegmentLabeler(state).labelPath(DEMAND, FORWARD_PRIMARY, new int[] {0, 4}, 1);
    SegmentStack segments = path.segments();
    createRecord(path, createPath(REVERSE_PRIMARY, 5, 1));
    ReservationRecord record =
        DecisionFixture.readSnapshot(DecisionFixture.writeSnapshot(state)).getRecord(0);
    assertEquals(DEMAND, record.demand());
    assertEquals(segments, record.getCurrentPath().segments());
    assertArrayEquals(new int[] {5, 1}, record.findLeg(REVERSE_PRIMARY).getCurrentPath().links());
    assertEquals((1 << 19) + 5, record.reverseBindingLabel());
    assertTrue(state.viewRecord(0).allowsOverlap());
    assertEquals(0, state.viewRecord(0).getPriority());
  }

  @Test
  void recordIsConfirmedOnlyOnceAllLegsAre() {
    createFourLegs();
    assertBookings(10, 10, 10, 10, 10, 10, 10, 10);
    for (LegRole role : LegRole.ALL.reversed()) {
      assertFalse(state.getRecord(0).isConfirmed());
      assertEquals(1, state.store.getCounts().unconfirmed());
      confirmLeg(role);
    }
    assertTrue(state.getRecord(0).isConfirmed());
    assertEquals(0, state.getRecord(0).awaitedRevision());
  }

  @Test
  void sharedLinkCarriesTheLargerBookingOfOneDirectionUntilItsLegConfirms() {
    createRecord(createPath(FORWARD_PRIMARY, 0, 4), createPath(REVERSE_PRIMARY, 5, 1));
    moveRecord(4, createPath(FORWARD_PRIMARY, 0, 6), createPath(REVERSE_PRIMARY, 7, 1));
    assertBookings(10, 10, 0, 0, 10, 10, 4, 4);
    confirmLeg(REVERSE_PRIMARY);
    assertBookings(10, 4, 0, 0, 10, 0, 4, 4);
    confirmLeg(FORWARD_PRIMARY);
    assertBookings(4, 4, 0, 0, 0, 0, 4, 4);
  }

  /** The applier does not check that a path is connected. */
  @Test
  void directionsAddOnALinkThatTheMoveReverses() {
    createRecord(createPath(FORWARD_PRIMARY, 0), createPath(REVERSE_PRIMARY, 1));
    moveRecord(30, createPath(FORWARD_PRIMARY, 1), createPath(REVERSE_PRIMARY, 0));
    assertBookings(40, 40);
    confirmLeg(FORWARD_PRIMARY);
    assertBookings(30, 40);
  }

  @Test
  void standbyLegAddedLaterSharesALinkWithItsPrimaryAndFollowsResizes() {
    fixture.createRecord("r", 10, 0, 4);
    confirmLeg(FORWARD_PRIMARY);
    moveRecord(20, createPath(FORWARD_STANDBY, 0, 6));
    assertBookings(20, 0, 0, 0, 20, 0, 20, 0);
    assertEquals(20, state.getBookings().getReservedMbps(0));
    writer.addResize(0, 5, true);
    fixture.applyDecision();
    confirmLeg(FORWARD_PRIMARY);
    assertBookings(20, 0, 0, 0, 5, 0, 20, 0);
  }

  @Test
  void standbyLegThatARestorationOmitsEndsWithItsConfirmation() {
    fixture.createRecord("r", 10, 0, 4);
    moveRecord(10, createPath(FORWARD_STANDBY, 2, 6));
    writer.addMarkDown(0, DownReason.NO_PATH);
    fixture.applyDecision();
    moveRecord(10, createPath(FORWARD_PRIMARY, 0, 4));
    assertNull(state.getRecord(0).findLeg(FORWARD_STANDBY).getCurrentPath());
    confirmLeg(FORWARD_PRIMARY);
    assertBookings(10, 0, 10, 0, 10, 0, 10, 0);
    confirmLeg(FORWARD_STANDBY);
    assertBookings(10, 0, 0, 0, 10, 0, 0, 0);
    assertEquals(1, state.getRecord(0).legs().size());
    assertTrue(state.getRecord(0).isConfirmed());
  }

  @Test
  void promotionKeepsTheConfirmedPathAndRetiresTheOtherWithItsConfirmation() {
    createFourLegs();
    long pathRevision = state.getLastSequence();
    LegRole.ALL.forEach(this::confirmLeg);
    int[] labels = state.getRecord(0).getStandbyPath().labels();
    writer.addSwapLegs();
    writer.addRetireStandby();
    writer.addResize(0, 10, false);
    fixture.applyDecision();
    ReservationRecord record = state.getRecord(0);
    assertArrayEquals(labels, record.getCurrentPath().labels());
    assertEquals(pathRevision, record.getCurrentPath().revision());
    assertTrue(record.isPathConfirmed(/* isStandby= */ false));
    assertNull(record.getStandbyPath());
    assertBookings(10, 10, 10, 10, 10, 10, 10, 10);
    LegRole.ALL.forEach(this::confirmLeg);
    assertBookings(0, 0, 10, 10, 0, 0, 10, 10);
    assertEquals(2, state.getRecord(0).legs().size());
    assertTrue(state.getRecord(0).isConfirmed());
  }

  /** The ingress may still use the first primary path, which that confirmation would free. */
  @Test
  void delayedConfirmationOfTheStandbyLegDoesNotCountForTheDemotedOne() {
    fixture.createRecord("r", 10, 0, 4);
    moveRecord(10, createPath(FORWARD_STANDBY, 2, 6));
    confirmLeg(FORWARD_STANDBY);
    moveRecord(10, createPath(FORWARD_PRIMARY, 0, 8));
    long delayedRevision = state.getLastSequence();
    writer.addSwapLegs();
    writer.addRetireStandby();
    writer.addResize(0, 10, false);
    fixture.applyDecision();
    assertFalse(state.viewRecord(0).canConfirm(FORWARD_STANDBY, delayedRevision));
  }

  @Test
  void promotionKeepsTheSharedRulesOfBothPathsUntilTheConfirmation() {
    var labeler = new SegmentLabeler(state);
    createRecord(
        labeler.labelPath(DEMAND, FORWARD_PRIMARY, new int[] {0, 4}, 0),
            createPath(REVERSE_PRIMARY, 5, 1),
        createPath(FORWARD_STANDBY, 2, 6), createPath(REVERSE_STANDBY, 7, 3));
    LegRole.ALL.forEach(this::confirmLeg);
    writer.addSwapLegs();
    writer.addRetireStandby();
    writer.addResize(0, 10, false);
    fixture.applyDecision();
    assertEquals(labeler.getAllocationCount(), state.getSharedRules().getRuleCount());
    confirmLeg(FORWARD_STANDBY);
    assertEquals(0, state.getSharedRules().getRuleCount());
  }

  @Test
  void unconfirmedStandbyPathIsNotPromoted() {
    createFourLegs();
    confirmLeg(FORWARD_STANDBY);
    writer.addSwapLegs();
    writer.addResize(0, 10, false);
    assertRejected("no confirmed path in its leg REVERSE_STANDBY");
  }

  @Test
  void releasedRecordLastsUntilItsLastLegConfirms() {
    createFourLegs();
    writer.addRelease(0, true);
    writer.addSetGates(GateCodec.encodeGates(List.of(new Gate(5, Gate.State.CLOSED, 1))));
    fixture.applyDecision();
    assertBookings(10, 0, 10, 10, 10, 0, 10, 10);
    List.of(FORWARD_PRIMARY, FORWARD_STANDBY, REVERSE_STANDBY).forEach(this::confirmLeg);
    assertBookings(0, 0, 0, 0, 0, 0, 0, 0);
    assertFalse(state.getRecord(0).hasRetiredAllPaths());
    confirmLeg(REVERSE_PRIMARY);
    assertNull(state.getRecord(0));
  }

  @Test
  void removalOfTheDestinationConfirmsOnlyTheReverseLegs() {
    createFourLegs();
    fixture.changeInventory(
        InventoryChange.newBuilder().addRemovedSwitches(2).addAllRemovedLinks(List.of(2, 3, 4, 5)));
    assertEquals(ReservationRecord.Phase.RELEASED, state.getRecord(0).phase());
    assertBookings(10, 0, 10, 0, 10, 0, 10, 0);
  }

  @Test
  void reinstallChangesOnlyThePathOfItsLeg() {
    createFourLegs();
    long pathRevision = state.getLastSequence();
    writer.addReinstallPath(0, REVERSE_PRIMARY, pathRevision);
    long revision = fixture.applyDecision();
    assertEquals(
        List.of(pathRevision, revision, pathRevision, pathRevision),
        state.getRecord(0).legs().stream().map(leg -> leg.getCurrentPath().revision()).toList());
  }

  @Test
  void lostEntriesUnconfirmEveryLeg() {
    createFourLegs();
    LegRole.ALL.forEach(this::confirmLeg);
    state.skipLostIdentifiers(100, 1_000_000);
    for (Leg leg : state.getRecord(0).legs()) {
      assertTrue(leg.confirmedRevision() < leg.getCurrentPath().revision(), leg.role().name());
    }
  }

  @Test
  void pathLimitAppliesToEachLeg() {
    createFourLegs();
    for (int count = 1; count < Leg.MAX_PATHS; count++) {
      assertTrue(state.getRecord(0).canAddPath());
      moveRecord(10, createFourPaths());
    }
    assertEquals(4 * Leg.MAX_PATHS, state.viewRecord(0).getPathCount());
    assertFalse(state.getRecord(0).canAddPath());
    writer.addMove(0, 10, List.of(createFourPaths()), false);
    assertRejected("already has 16 paths");
  }

  @Test
  void directionWithoutAPathIsRejected() {
    createFourLegs();
    writer.addMarkDown(0, DownReason.NO_PATH);
    writer.addMove(0, 10, List.of(createPath(FORWARD_PRIMARY, 0, 4)), false);
    assertRejected("lacks a path");
  }

  @Test
  void timeOfAChangeNeverDecreasesAndIgnoresConfirmations() {
    List<Long> times = new ArrayList<>();
    writer.startBlock(writer.getSequence(), 5000);
    fixture.createRecord("r", 10, 0);
    writer.startBlock(writer.getSequence(), 6000);
    confirmLeg(FORWARD_PRIMARY);
    times.add(state.getRecord(0).changedAtMillis());
    writer.startBlock(writer.getSequence(), 4000);
    writer.addMarkDown(0, DownReason.NO_PATH);
    fixture.applyDecision();
    times.add(state.getRecord(0).changedAtMillis());
    writer.startBlock(writer.getSequence(), 7000);
    writer.addSetDownReason(0, DownReason.NO_CAPACITY);
    fixture.applyDecision();
    times.add(state.getRecord(0).changedAtMillis());
    assertEquals(List.of(5000L, 6000L, 7000L), times);
  }

  /** Applies the open decision to a copy, since a failure leaves a state unusable. */
  private void assertRejected(String expectedMessage) {
    BlockReader decision = writer.endDecision();
    String message =
        assertThrows(IllegalStateException.class, () -> state.copy().applyDecision(decision, 0))
            .getMessage();
    assertTrue(message.contains(expectedMessage), message);
  }

  private NewPath createPath(LegRole role, int... links) {
    return new NewPath(role, links, Arrays.stream(links).map(_ -> nextLabel++).toArray(), null);
  }

  private NewPath[] createFourPaths() {
    return new NewPath[] {
      createPath(FORWARD_PRIMARY, 0, 4),
      createPath(REVERSE_PRIMARY, 5, 1),
      createPath(FORWARD_STANDBY, 2, 6),
      createPath(REVERSE_STANDBY, 7, 3)
    };
  }

  private void createFourLegs() {
    createRecord(createFourPaths());
  }

  private void createRecord(NewPath... paths) {
    writer.addCreate(0, "r", DEMAND, 1 << 19, (1 << 19) + 5, 10, List.of(paths), true);
    fixture.applyDecision();
  }

  private void moveRecord(long bandwidthMbps, NewPath... paths) {
    writer.addMove(0, bandwidthMbps, List.of(paths), false);
    fixture.applyDecision();
  }

  private void confirmLeg(LegRole role) {
    writer.addConfirm(0, role, state.getRecord(0).revision());
    fixture.applyDecision();
  }

  /** Also asserts that the index has the record on exactly the links that it books. */
  private void assertBookings(long... expectedMbps) {
    long[] actualMbps = new long[expectedMbps.length];
    Arrays.setAll(actualMbps, state.getBookings()::getBookedMbps);
    assertArrayEquals(expectedMbps, actualMbps, Arrays.toString(actualMbps));
    for (int link = 0; link < expectedMbps.length; link++) {
      assertEquals(expectedMbps[link] > 0 ? 1 : 0, state.getIndex().countOnLink(link));
    }
  }
}
